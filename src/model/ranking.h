// NDCG@10 and recall@20 of the sampled users. Each stripe ranks its home column, and the best items
// of all columns are merged.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "model/dataset.h"
#include "model/rows/row.h"
#include "model/training.pb.h"
#include "scoring/query_batch.h"

namespace dsgd {

// Adds the most rated items of the stripe's home column, for a ranking of `user_count` users.
void AddPopularItems(const RowLayout& layout, uint32_t grid_size, uint32_t user_count,
                     const StripeData& stripe, const Buffer& item_rows,
                     proto::model::Statistics& statistics);

// Returns the users of the merged `statistics`, with bounds from ranking only its popular items.
// The bounds change no result, but most columns then score few items and report none for a user.
proto::model::SampledUsers PlanRanking(const RowLayout& layout, const DatasetSummary& summary,
                                       const proto::model::Statistics& statistics);

// Ranks columns for each of `users`. Thread-safe.
class ScoreRanker {
 public:
  ScoreRanker(const RowLayout& layout, const proto::model::SampledUsers& users,
              IdType item_id_type);

  // Ranks the stripe's home column, without the training items. It omits items that cannot be among
  // the best after a merge with the earlier results. So one result depends on the order of the
  // calls, but the merge of all results does not.
  proto::model::Ranking RankColumn(const StripeData& stripe, const Buffer& item_rows);

 private:
  struct UnpackedRows {
    UnpackedRows(const RowLayout& layout, std::span<const std::byte> rows);

    std::vector<float> biases;
    std::vector<float> features;
  };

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

// Returns NDCG@10 by slot. It is 0 for a user without a validation pair.
std::vector<float> ComputeUserNdcgs(const proto::model::Ranking& ranking);

// Averages over the users that have a validation pair.
proto::model::RankingMetrics ComputeRankingMetrics(const proto::model::Ranking& ranking);

}  // namespace dsgd
