#include "io/content_evidence.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "base/hash.h"
#include "io/time_parser.h"

namespace dsgd {
namespace {

using proto::input::IdEvidence;
using proto::input::TimeEvidence;

constexpr uint64_t kMinUniqueUserRowCount = 100;

void KeepSmallestText(const std::string& text, std::string& smallest) {
  if (!text.empty() && (smallest.empty() || text < smallest)) smallest = text;
}

void MergeIdEvidence(const IdEvidence& evidence, IdEvidence& sum) {
  KeepSmallestText(evidence.last_row(), *sum.mutable_last_row());
  sum.set_has_other_text_id(sum.has_other_text_id() || evidence.has_other_text_id());
  sum.set_has_integer_id(sum.has_integer_id() || evidence.has_integer_id());
}

void MergeTimeEvidence(const TimeEvidence& evidence, TimeEvidence& sum) {
  sum.set_excluded_formats(sum.excluded_formats() | evidence.excluded_formats());
  for (const auto& [format, use] : evidence.uses_by_format()) {
    TimeEvidence::FormatUse& total = (*sum.mutable_uses_by_format())[format];
    total.set_min_number(total.row_count() == 0 ? use.min_number()
                                                : std::min(total.min_number(), use.min_number()));
    total.set_row_count(total.row_count() + use.row_count());
  }
}

}  // namespace

void AddTimeEvidence(const TimeEvidence& times, ContentEvidence& evidence) {
  const std::string key = times.option_name() + times.location();
  (*evidence.mutable_times_by_input())[HashBytes(key.data(), key.size(), 0)] = times;
}

void MergeContentEvidence(const ContentEvidence& evidence, ContentEvidence& sum) {
  for (const auto& [key, times] : evidence.times_by_input()) {
    const auto [entry, is_new] = sum.mutable_times_by_input()->try_emplace(key, times);
    if (!is_new) MergeTimeEvidence(times, entry->second);
  }
  MergeIdEvidence(evidence.users(), *sum.mutable_users());
  MergeIdEvidence(evidence.items(), *sum.mutable_items());
  KeepSmallestText(evidence.unnamed_user_location(), *sum.mutable_unnamed_user_location());
  KeepSmallestText(evidence.table_text_row(), *sum.mutable_table_text_row());
}

void CheckTimeFormats(const ContentEvidence& sum) {
  // The order of a protobuf map differs between processes.
  const std::map<uint64_t, TimeEvidence> inputs(sum.times_by_input().begin(),
                                                sum.times_by_input().end());
  for (const auto& [key, times] : inputs) CheckTimeFormat(times);
}

void CheckTrailers(const ContentEvidence& sum) {
  for (const IdEvidence* ids : {&sum.users(), &sum.items()}) {
    if (ids->last_row().empty() || ids->has_other_text_id() || !ids->has_integer_id()) continue;
    throw Error(ErrorCode::kInvalidInput,
                "{} has the only {} id that is text, as a total or a row count would; remove the "
                "row, or set --literal-ids if it is data",
                ids->last_row(), ids == &sum.users() ? "user" : "item");
  }
}

void RequireIntegerTableIds(const ContentEvidence& sum) {
  if (sum.table_text_row().empty()) return;
  throw Error(ErrorCode::kInvalidInput,
              "{}: the id is not an integer, as all ids of that column are in the model",
              sum.table_text_row());
}

void CheckUniqueUsers(const ContentEvidence& sum, uint64_t row_count) {
  if (sum.unnamed_user_location().empty() || row_count < kMinUniqueUserRowCount) return;
  throw Error(ErrorCode::kInvalidInput,
              "{}: the input has no header, and no user repeats in its {} rows, so column 0 may be "
              "a row index; set --user-column 1 --item-column 2 if it is, or else --user-column 0",
              sum.unnamed_user_location(), row_count);
}

}  // namespace dsgd
