// NDCG@10 and recall@20 of the sampled users. Each stripe ranks its home column, and the best items
// of all columns are merged.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "model/dataset.h"
#include "model/rows/unpacked_rows.h"
#include "model/training.pb.h"
#include "scoring/metrics.h"
#include "scoring/query_batch.h"

namespace dsgd {

inline constexpr size_t kNdcgCutoff = 10;
inline constexpr size_t kRecallCutoff = 20;  // The size of a complete ranking.

// Ranks columns for each of `users`. Thread-safe.
class ScoreRanker {
 public:
  ScoreRanker(const RowLayout& layout, const proto::model::SampledUsers& users,
              IdType item_id_type);

  // Ranks the stripe's home column, without the training items. It omits items that cannot be among
  // the best after a merge with the earlier results. So one result depends on the order of the
  // calls, but the merge of all results does not. If `rating_counts` is not empty, the factors of
  // the items whose entry is 0 count as zeros.
  proto::model::Ranking RankColumn(const StripeData& stripe, const Buffer& item_rows,
                                   std::span<const uint64_t> rating_counts = {});

 private:
  const RowLayout layout_;
  const IdType item_id_type_;
  const UnpackedRows users_;
  const QueryBatch queries_;
  std::mutex mutex_;
  // By slot: a lower bound of the last score in the merged ranking.
  std::vector<double> thresholds_;
};

// Ranks the stripe's home column for the baseline that scores an item by its number of training
// ratings.
proto::model::Ranking RankByPopularity(const StripeData& stripe,
                                       const proto::model::SampledUsers& users,
                                       IdType item_id_type);

void MergeRanking(const proto::model::Ranking& addend, proto::model::Ranking& sum);

enum class Relevance : uint8_t { kAllItems, kNewItems, kComparedPairs };

// Returns by slot where the ranking has the user's validation items, or only the new ones. Those
// with SampledPair::is_compared are separate, and neither kind takes a position from the other.
std::vector<RankingHits> ListHits(const proto::model::Ranking& ranking, Relevance relevance);

// Returns the number of distinct items among the first kNdcgCutoff of the first `user_count` slots.
size_t CountRecommendedItems(const proto::model::Ranking& ranking, uint32_t user_count);

// Returns NDCG@10 of Relevance::kAllItems by slot. It is 0 for a user without a validation pair.
std::vector<float> ComputeUserNdcgs(const proto::model::Ranking& ranking);

// Averages over those of the first `max_user_count` slots that have a validation pair.
proto::model::RankingMetrics ComputeRankingMetrics(const proto::model::Ranking& ranking,
                                                   uint32_t max_user_count = UINT32_MAX);

}  // namespace dsgd
