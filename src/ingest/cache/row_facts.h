// What a job needs to know about rows besides the rows themselves. Every split yields its facts,
// and the totals follow from them, so they are the same for rows that are read and rows that are
// cached.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "gate/pair_sample.h"
#include "ingest/cache/partition_cache.pb.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "io/content_evidence.h"
#include "io/input_source.h"

namespace dsgd::shuffle {

using proto::ingest::RowFacts;

// The key of the cell that sums those of a partition which are in a pool (cell_pools.h).
inline constexpr int64_t kPooledCell = INT64_MAX;

// Returns 0 for the value 1, 1 for another integer below 256, and otherwise 4.
inline uint32_t GetValueByteCount(float value) {
  if (value == 1) return 0;
  const bool is_byte = value >= 0 && value < 256 &&
                       std::bit_cast<uint32_t>(static_cast<float>(static_cast<uint8_t>(value))) ==
                           std::bit_cast<uint32_t>(value);
  return is_byte ? 1 : sizeof(float);
}

RowTime GetMicroseconds(RowFacts::TimeUnit unit);

// The input that rows come from.
struct RowOrigin {
  bool is_validation = false;
  bool is_rating = false;
};

// Collects the facts of one split.
class FactCollector {
 public:
  // The time unit and the bytes of the values are set only if `is_recorded`.
  FactCollector(const PairRules& rules, bool is_validation_split, bool is_recorded);

  void AddBatch(const RatingBatch& batch);
  RowFacts Finish(const SplitSummary& summary);

 private:
  struct Cell {
    void AddRows(uint64_t count, RowTime first, RowTime last) {
      *this = {row_count + count, std::min(first_time, first), std::max(last_time, last)};
    }

    uint64_t row_count = 0;
    RowTime first_time = INT64_MAX;
    RowTime last_time = INT64_MIN;
  };

  void AddTimes(std::span<const RowTime> times, bool is_validation);
  void MeasureWidths(const RatingBatch& batch);

  const std::optional<RowTime> half_life_;
  const bool is_validation_split_;
  const bool is_recorded_;
  RowFacts facts_;
  absl::flat_hash_map<int64_t, Cell> cells_;
  PairSampler pair_sampler_;
  std::vector<uint64_t> pair_hashes_;
};

// Merges the fields that RowFacts and Totals have in common.
template <typename Source, typename Sum>
void MergeSplitFacts(const Source& source, Sum& sum) {
  sum.set_content_digest(sum.content_digest() + source.content_digest());
  sum.set_row_checksum(sum.row_checksum() + source.row_checksum());
  sum.set_skipped_row_count(sum.skipped_row_count() + source.skipped_row_count());
  if (!source.skip_reason().empty() &&
      (sum.skip_reason().empty() || source.skip_reason() < sum.skip_reason())) {
    sum.set_skip_reason(source.skip_reason());
  }
  sum.set_has_string_users(sum.has_string_users() || source.has_string_users());
  sum.set_has_string_items(sum.has_string_items() || source.has_string_items());
  sum.set_has_float_users(sum.has_float_users() || source.has_float_users());
  sum.set_has_float_items(sum.has_float_items() || source.has_float_items());
  if (source.has_content_evidence())
    MergeContentEvidence(source.content_evidence(), *sum.mutable_content_evidence());
  if (source.pair_sample().empty()) return;
  const PairSample sample = MergePairSamples(sum.pair_sample(), source.pair_sample());
  sum.mutable_pair_sample()->Assign(sample.begin(), sample.end());
}

void MergeCell(const proto::ingest::TimeCell& cell, proto::ingest::TimeCell& sum);
// Both are of one partition in one job. The order of calls does not affect `sum`.
void MergeRowFacts(const RowFacts& facts, RowFacts& sum);

// Returns whether the facts and the rows of an earlier job also serve a job with these options.
bool CanReuse(const RowFacts& facts, const TimeWindow& window, std::optional<RowTime> half_life);
// Returns the facts that such a job would have collected.
RowFacts AdaptRowFacts(RowFacts facts, const PairRules& rules, const std::string& layout_location);

proto::ingest::Totals ComputeReadTotals(const RowFacts& facts, RowOrigin origin,
                                        const PairRules& rules, bool is_refit);

}  // namespace dsgd::shuffle
