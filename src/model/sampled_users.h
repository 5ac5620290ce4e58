// The users on whom a model is validated without a rotation. One pass collects their rows in its
// statistics, and the next one receives them all and scores them against each home column.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/buffer.h"
#include "model/dataset.h"
#include "model/rows/row.h"

namespace dsgd {

namespace proto::model {
class SampledUsers;
class Statistics;
}  // namespace proto::model

// On this many users, a loss of 2% in NDCG@10 is 3 to 5 standard errors of a paired comparison.
inline constexpr uint64_t kRankedUserCount = 32768;
// A ranked sample's pairs are stored a second time, and users with more pairs also vary less. So it
// ends at this many pairs, unless it would have fewer than kMaxProgressUserCount users.
inline constexpr uint64_t kMaxSampledPairCount = 4'000'000;
inline constexpr uint32_t kMaxProgressUserCount = 2048;

// Returns the share of its users whose trained pairs a version keeps
// (ingest/shuffle/trained_pairs.h): about kMaxSampledPairCount pairs, or fewer if
// `item_text_bytes`, the mean per id, is large.
double GetTrainedPairShare(uint64_t pair_count, uint64_t item_text_bytes);
uint64_t EstimateTrainedPairBytes(uint64_t pair_count, uint64_t item_text_bytes);

// Returns the most users that ingest samples from a dataset of that size. `is_ranked` is
// IsValidatedByRanking.
uint32_t GetMaxSampleSize(bool is_ranked, uint64_t user_count, uint64_t pair_count);

// Returns the most of those users, from slot 0, that are ranked only to show an epoch's progress.
uint32_t GetProgressSampleSize(uint32_t grid_size);

// Returns the users that are ranked after an epoch. It is all of them if the job may keep its
// model.
uint32_t CountRankedUsers(const DatasetSummary& summary, bool may_be_kept);

// `slot` exceeds all slots of `statistics`.
void AddSampledRow(uint32_t slot, std::string_view row, proto::model::Statistics& statistics);

void MergeSampledRows(const proto::model::Statistics& addend, proto::model::Statistics& sum);

// Returns the sampled rows of the merged `statistics`, by ascending slot. Those of a large sample
// are rounded to about 7 bits per factor, because every worker receives them.
proto::model::SampledUsers EncodeSampledUsers(const RowLayout& layout,
                                              const DatasetSummary& summary,
                                              const proto::model::Statistics& statistics);

// Returns the array of rows. Throws kCorruption.
Buffer DecodeSampledUsers(const RowLayout& layout, const proto::model::SampledUsers& users);

}  // namespace dsgd
