// journal/design/quality-gate.md has the measurements behind the sizes.
#include "model/sampled_users.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.h"
#include "model/rows/row_array.h"
#include "model/training.pb.h"

namespace dsgd {
namespace {

// An RMSE needs far fewer users than kRankedUserCount. Up to this many rows travel without
// rounding.
constexpr uint32_t kExactUserCount = 8192;

constexpr uint64_t kTrainedPairBytes = 5;  // With an item id of 32 bits.
constexpr uint64_t kMaxTrainedPairBytes = 64 << 20;

}  // namespace

double GetTrainedPairShare(uint64_t pair_count, uint64_t item_text_bytes) {
  const uint64_t max_count =
      std::min(kMaxSampledPairCount, kMaxTrainedPairBytes / (kTrainedPairBytes + item_text_bytes));
  return static_cast<double>(max_count) / static_cast<double>(std::max(pair_count, max_count));
}

uint64_t EstimateTrainedPairBytes(uint64_t pair_count, uint64_t item_text_bytes) {
  return std::min(kMaxTrainedPairBytes, std::min(pair_count, kMaxSampledPairCount) *
                                            (kTrainedPairBytes + item_text_bytes));
}

uint32_t GetMaxSampleSize(bool is_ranked, uint64_t user_count, uint64_t pair_count) {
  if (!is_ranked) return kExactUserCount;
  return static_cast<uint32_t>(
      std::clamp<uint64_t>(kMaxSampledPairCount * user_count / std::max<uint64_t>(pair_count, 1),
                           kMaxProgressUserCount, kRankedUserCount));
}

// Every stripe scores every user, so a larger grid takes fewer.
uint32_t GetProgressSampleSize(uint32_t grid_size) {
  return std::clamp((1U << 20) / std::max(grid_size, 1U), 512U, kMaxProgressUserCount);
}

uint32_t CountRankedUsers(const DatasetSummary& summary, bool may_be_kept) {
  return may_be_kept
             ? summary.sampled_user_count + summary.group_sample_count
             : std::min(summary.sampled_user_count, GetProgressSampleSize(summary.grid_size));
}

void AddSampledRow(uint32_t slot, std::string_view row, proto::model::Statistics& statistics) {
  statistics.mutable_sampled_rows()->add_slots(slot);
  statistics.mutable_sampled_rows()->mutable_rows()->append(row);
}

void MergeSampledRows(const proto::model::Statistics& addend, proto::model::Statistics& sum) {
  if (addend.sampled_rows().slots().empty()) return;
  const proto::model::SampledRows previous = std::exchange(*sum.mutable_sampled_rows(), {});
  std::vector<std::pair<uint32_t, std::string_view>> rows;
  for (const auto* part : {&previous, &addend.sampled_rows()}) {
    for (std::string_view rest = part->rows(); const uint32_t slot : part->slots()) {
      rows.emplace_back(slot, rest.substr(0, part->rows().size() / part->slots_size()));
      rest.remove_prefix(rows.back().second.size());
    }
  }
  std::ranges::inplace_merge(rows, rows.begin() + previous.slots_size());
  for (const auto& [slot, row] : rows) AddSampledRow(slot, row, sum);
}

proto::model::SampledUsers EncodeSampledUsers(const RowLayout& layout,
                                              const DatasetSummary& summary,
                                              const proto::model::Statistics& statistics) {
  const proto::model::SampledRows& sampled = statistics.sampled_rows();
  Buffer rows = Buffer::CopyFrom(sampled.rows());
  constexpr float kRelativeSpacing = 0.125F;
  if (summary.sampled_user_count > kExactUserCount) RoundRowArray(layout, kRelativeSpacing, rows);
  proto::model::SampledUsers users;
  users.set_user_count(static_cast<uint32_t>(sampled.slots_size()));
  users.set_grid_size(summary.grid_size);
  users.set_rows(EncodeRowArray(layout, rows));
  return users;
}

Buffer DecodeSampledUsers(const RowLayout& layout, const proto::model::SampledUsers& users) {
  return users.user_count() == 0 ? Buffer()
                                 : DecodeRowArray(layout, users.rows(), users.user_count());
}

}  // namespace dsgd
