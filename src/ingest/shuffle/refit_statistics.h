// Computes the RefitSummary of a dataset.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "ingest/shuffle/shuffle.pb.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

// The order of a stripe's rows is defined, so these sums have the same bits on every cluster.
void SumCountPowers(const Buffer& user_counts, const Buffer& item_counts, auto& statistics) {
  double root_sum = 0;
  double square_sum = 0;
  for (const uint64_t count : user_counts.AsSpan<uint64_t>()) root_sum += std::sqrt(count);
  for (const uint64_t count : item_counts.AsSpan<uint64_t>())
    square_sum += static_cast<double>(count) * static_cast<double>(count);
  statistics.set_sqrt_user_ratings_sum(root_sum);
  statistics.set_squared_item_ratings_sum(square_sum);
}

// `stripe` has its blocks and its home column.
proto::ingest::RefitStatistics MeasureRefitPairs(const StripeData& stripe, uint32_t grid_size,
                                                 bool has_dislikes);

// The same for a stripe whose training pairs are final, as those of a sampled holdout are.
proto::ingest::RefitStatistics MeasureTrainingPairs(const StripeData& stripe, uint32_t grid_size,
                                                    bool has_dislikes);

// `stripes` are in index order. `user_count` includes the new users.
RefitSummary SummarizeRefit(std::span<const proto::ingest::StripeStatistics> stripes,
                            uint64_t user_count);

}  // namespace dsgd::shuffle
