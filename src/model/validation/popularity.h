// The baseline that scores an item by its number of training ratings. Each stripe ranks its home
// column, and the best items of all columns are merged.
#pragma once

#include <cstdint>
#include <vector>

#include "model/dataset.h"
#include "model/training.pb.h"
#include "scoring/metrics.h"

namespace dsgd {

// Adds the most rated items of the stripe's home column, for a ranking of `user_count` users.
void AddPopularItems(uint32_t grid_size, uint32_t user_count, const StripeData& stripe,
                     proto::model::Statistics& statistics);

// Sets users.min_rating_counts from the popular items of the merged `statistics`. They change no
// result, but most columns then report no item for a user.
void BoundRatingCounts(const proto::model::Statistics& statistics,
                       proto::model::SampledUsers& users);

proto::model::Ranking RankByPopularity(const StripeData& stripe,
                                       const proto::model::SampledUsers& users,
                                       IdType item_id_type);

void MergeRanking(const proto::model::Ranking& addend, proto::model::Ranking& sum);

// Returns by slot where the ranking has the user's validation items.
std::vector<RankingHits> ListPopularityHits(const proto::model::Ranking& ranking);

}  // namespace dsgd
