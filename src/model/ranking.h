// NDCG@10 and recall@20 of the sampled users need only the positions of their held-out items. So a
// ranking takes two passes (model/validation/column_ranker.h): the first scores the held-out pairs,
// and the second counts the items that precede each. An item with an equal score precedes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "model/dataset.h"
#include "model/training.pb.h"
#include "model/trends/item_trend.h"
#include "scoring/metrics.h"

namespace dsgd {

inline constexpr size_t kNdcgCutoff = 10;
inline constexpr size_t kRecallCutoff = 20;  // No later position is determined.

// Its bits, as an integer, ascend with the slot.
struct ScoredPair {
  static constexpr int kSlotBits = 17;

  Trend GetTrend() const {
    return {static_cast<int8_t>(trend_level), static_cast<uint8_t>(limit_level)};
  }

  float score;  // Without the trend. It is not finite if the item is not ranked.
  int32_t trend_level : 8;
  uint32_t limit_level : kLimitLevelBits;
  uint32_t is_new_item : 1;
  uint32_t is_compared : 1;  // See SampledPair.
  uint32_t slot : kSlotBits;
};

// Returns the value of Statistics::scored_pairs.
std::string EncodeScoredPairs(std::vector<ScoredPair> pairs);

// Merges the results of both passes.
void MergeRankings(const proto::model::Statistics& addend, proto::model::Statistics& sum);

// Returns the ScoredPair[] of `users`. Throws kCorruption.
Buffer ReadScoredPairs(const proto::model::SampledUsers& users);

// Sets the input of the second pass from the merged `statistics` of the first. It keeps the pairs
// that fewer than kRecallCutoff pairs of their user and kind precede at some exponent. Throws
// kCorruption.
void SetScoredPairs(const proto::model::Statistics& statistics, proto::model::SampledUsers& users);

enum class Relevance : uint8_t { kAllItems, kNewItems, kComparedPairs };

// Returns by slot the positions of the user's validation items, or only of the new ones. Those with
// SampledPair::is_compared are separate, and neither kind takes a position from the other.
// `statistics` are the merged ones of the second pass.
std::vector<RankingHits> ListHits(const proto::model::SampledUsers& users,
                                  const proto::model::Statistics& statistics, Relevance relevance,
                                  int exponent_index = 0);

// Returns NDCG@10 by slot. It is 0 for a user without a validation pair.
std::vector<float> ComputeUserNdcgs(std::span<const RankingHits> slots);

// Averages over those of the first `max_user_count` slots that have a validation pair.
proto::model::RankingMetrics ComputeRankingMetrics(std::span<const RankingHits> slots,
                                                   uint32_t max_user_count);

}  // namespace dsgd
