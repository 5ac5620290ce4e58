// NDCG@10 and recall@20 of the sampled users. Each stripe ranks its home column, and the best items
// of all columns are merged.
#pragma once

#include <cstdint>
#include <string_view>

#include "model/dataset.h"
#include "model/row.h"
#include "model/training.pb.h"

namespace dsgd {

// Ranks the stripe's home column for each of `sampled_user_rows`, without the training items.
proto::model::Ranking RankByScore(const RowLayout& layout, const StripeData& stripe,
                                  const Buffer& item_rows, std::string_view sampled_user_rows);

// The same for the baseline that scores an item by its number of training ratings.
proto::model::Ranking RankByPopularity(const StripeData& stripe, uint32_t slot_count);

void MergeRanking(const proto::model::Ranking& addend, proto::model::Ranking& sum);

// Averages over the users that have a validation pair.
proto::model::RankingMetrics ComputeRankingMetrics(const proto::model::Ranking& ranking);

}  // namespace dsgd
