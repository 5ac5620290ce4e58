#include "io/content_evidence.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>

#include "base/error.h"
#include "base/hash.h"
#include "io/time_parser.h"

namespace dsgd {
namespace {

using proto::input::IdEvidence;
using proto::input::TimeEvidence;
using proto::input::UnusedColumn;

constexpr uint64_t kMinUniqueUserRowCount = 100;

void KeepSmallestText(const std::string& text, std::string& smallest) {
  if (!text.empty() && (smallest.empty() || text < smallest)) smallest = text;
}

void MergeIdEvidence(const IdEvidence& evidence, IdEvidence& sum) {
  KeepSmallestText(evidence.last_row(), *sum.mutable_last_row());
  KeepSmallestText(evidence.binary_location(), *sum.mutable_binary_location());
  KeepSmallestText(evidence.non_hexadecimal_location(), *sum.mutable_non_hexadecimal_location());
  KeepSmallestText(evidence.signed_hash_location(), *sum.mutable_signed_hash_location());
  KeepSmallestText(evidence.unsigned_hash_location(), *sum.mutable_unsigned_hash_location());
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

void AddIdSpellings(const IdColumn& ids, const std::string& location, IdEvidence& evidence) {
  constexpr size_t kTextSampleSize = 16;
  constexpr int64_t kMaxSignedHash = -(int64_t{1} << 32);
  // The word of a text id is an offset, so only a negative id or an unsigned hash sets bit 63.
  const std::span words = ids.GetUnsignedIds();
  const bool may_have_hash =
      std::reduce(words.begin(), words.end(), uint64_t{0}, std::bit_or()) >> 63;
  if (ids.HasOnlyUnsignedIds()) {
    if (may_have_hash) evidence.set_unsigned_hash_location(location);
    return;
  }
  bool has_signed_hash = false;
  bool has_unsigned_hash = false;
  const size_t count = may_have_hash ? ids.size() : std::min(ids.size(), kTextSampleSize);
  for (size_t index = 0; index < count; ++index) {
    const IdView id = ids[index];
    const auto number = static_cast<int64_t>(id.bits);
    if (index < kTextSampleSize && id.text.find_first_not_of("0123456789abcdef") != id.text.npos)
      evidence.set_non_hexadecimal_location(location);
    has_signed_hash |= id.kind == IdKind::kNegative && number < kMaxSignedHash;
    has_unsigned_hash |= id.kind == IdKind::kUnsigned && number < 0;
  }
  if (has_signed_hash) evidence.set_signed_hash_location(location);
  if (has_unsigned_hash) evidence.set_unsigned_hash_location(location);
}

void MergeContentEvidence(const ContentEvidence& evidence, ContentEvidence& sum) {
  for (const auto& [key, times] : evidence.times_by_input()) {
    const auto [entry, is_new] = sum.mutable_times_by_input()->try_emplace(key, times);
    if (!is_new) MergeTimeEvidence(times, entry->second);
  }
  for (const auto& [key, column] : evidence.unused_columns()) {
    UnusedColumn& total = (*sum.mutable_unused_columns())[key];
    total.set_number_count(total.number_count() + column.number_count());
    total.set_text_count(total.text_count() + column.text_count());
    KeepSmallestText(column.description(), *total.mutable_description());
  }
  MergeIdEvidence(evidence.users(), *sum.mutable_users());
  MergeIdEvidence(evidence.items(), *sum.mutable_items());
  KeepSmallestText(evidence.unnamed_user_location(), *sum.mutable_unnamed_user_location());
  KeepSmallestText(evidence.table_text_row(), *sum.mutable_table_text_row());
  KeepSmallestText(evidence.table_signed_location(), *sum.mutable_table_signed_location());
  KeepSmallestText(evidence.table_unsigned_location(), *sum.mutable_table_unsigned_location());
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

void RequireIntegerTableIds(const ContentEvidence& sum, IdType id_type) {
  const bool is_signed = id_type == IdType::kInt64;
  const std::string& location =
      is_signed ? sum.table_unsigned_location() : sum.table_signed_location();
  if (!location.empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "{}: an id does not fit the model's type {}; write 64-bit hashes with that type",
                location, is_signed ? "int64" : "uint64");
  }
  if (sum.table_text_row().empty()) return;
  throw Error(ErrorCode::kInvalidInput,
              "{}: the id is not an integer, as all ids of that column are in the model",
              sum.table_text_row());
}

void CheckIdSpellings(const ContentEvidence& sum) {
  for (const IdEvidence* ids : {&sum.users(), &sum.items()}) {
    const char* role = ids == &sum.users() ? "user" : "item";
    if (!ids->binary_location().empty() && !ids->non_hexadecimal_location().empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "the {} ids of {} are binary and are read as hexadecimal digits, but those of {} "
                  "are text or UUIDs; write the column with one type in all files",
                  role, ids->binary_location(), ids->non_hexadecimal_location());
    }
    if (!ids->signed_hash_location().empty() && !ids->unsigned_hash_location().empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "the {} ids of {} are signed and those of {} unsigned 64-bit integers, so one "
                  "hash would be two ids; write them with one type in all files, or set "
                  "--literal-ids if they are different ids",
                  role, ids->signed_hash_location(), ids->unsigned_hash_location());
    }
  }
}

void CheckUnusedColumns(const ContentEvidence& sum) {
  std::string description;
  for (const auto& [key, column] : sum.unused_columns()) {
    if (column.number_count() >= column.text_count())
      KeepSmallestText(column.description(), description);
  }
  if (description.empty()) return;
  throw Error(ErrorCode::kInvalidInput,
              "{} has numbers, so the value column is ambiguous. Set --value-column to a name or a "
              "0-based index, or with --objective plays to \"none\" to count each row as 1",
              description);
}

void CheckUniqueUsers(const ContentEvidence& sum, uint64_t row_count) {
  if (sum.unnamed_user_location().empty() || row_count < kMinUniqueUserRowCount) return;
  throw Error(ErrorCode::kInvalidInput,
              "{}: the input has no header, and no user repeats in its {} rows, so column 0 may be "
              "a row index; set --user-column 1 --item-column 2 if it is, or else --user-column 0",
              sum.unnamed_user_location(), row_count);
}

}  // namespace dsgd
