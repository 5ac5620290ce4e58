#include "ingest/shuffle/refit_statistics.h"

#include <algorithm>
#include <numeric>

#include "model/refit.h"

namespace dsgd::shuffle {

using proto::ingest::RefitStatistics;

namespace {

struct ValueSums {
  double magnitude_sum = 0;
  double square_sum = 0;
};

// Flattening keeps the sums in registers.
[[gnu::flatten]] ValueSums AddBlockValues(ValueSums sums, std::span<const BlockEntry> block,
                                          bool has_dislikes) {
  VisitRatings(block, [&](uint32_t, uint32_t, double value) {
    sums.magnitude_sum += has_dislikes ? std::abs(value) : value;
    sums.square_sum += value * value;
  });
  return sums;
}

}  // namespace

RefitStatistics MeasureRefitPairs(const StripeData& stripe, uint32_t grid_size, bool has_dislikes) {
  RefitStatistics result;
  result.set_new_user_count(std::ranges::count(stripe.user_rating_counts.AsSpan<uint64_t>(), 0U));
  result.set_new_item_count(std::ranges::count(stripe.item_rating_counts.AsSpan<uint64_t>(), 0U));
  const auto user_counts = stripe.refit_user_rating_counts.AsSpan<uint64_t>();
  result.set_training_count(std::reduce(user_counts.begin(), user_counts.end()));
  SumCountPowers(stripe.refit_user_rating_counts, stripe.refit_item_rating_counts, result);
  ValueSums sums;
  for (uint32_t column = 0; column < grid_size; ++column) {
    result.set_changed_pair_count(result.changed_pair_count() +
                                  stripe.refit.GetRatingCount(column));
    sums = stripe.refit.GetRatingCount(column) > 0
               ? AddBlockValues(sums, MergeRefitBlock(stripe, column), has_dislikes)
               : AddBlockValues(sums, stripe.training.DecodeBlock(column), has_dislikes);
  }
  result.set_magnitude_sum(sums.magnitude_sum);
  result.set_squared_value_sum(sums.square_sum);
  return result;
}

RefitStatistics MeasureTrainingPairs(const StripeData& stripe, uint32_t grid_size,
                                     bool has_dislikes) {
  return MeasureRefitPairs({.user_rating_counts = stripe.user_rating_counts,
                            .item_rating_counts = stripe.item_rating_counts,
                            .training = stripe.training,
                            .refit_user_rating_counts = stripe.user_rating_counts,
                            .refit_item_rating_counts = stripe.item_rating_counts},
                           grid_size, has_dislikes);
}

RefitSummary SummarizeRefit(std::span<const proto::ingest::StripeStatistics> stripes,
                            uint64_t user_count) {
  const auto sum_field = [&]<typename Value>(Value (RefitStatistics::*get_field)() const) {
    Value sum = 0;
    for (const auto& stripe : stripes) sum += (stripe.refit().*get_field)();
    return sum;
  };
  const uint64_t training_count = sum_field(&RefitStatistics::training_count);
  const auto count = static_cast<double>(training_count);
  const double mean = sum_field(&RefitStatistics::magnitude_sum) / count;
  const double variance = sum_field(&RefitStatistics::squared_value_sum) / count - mean * mean;
  return {.new_user_count = sum_field(&RefitStatistics::new_user_count),
          .new_item_count = sum_field(&RefitStatistics::new_item_count),
          .changed_pair_count = sum_field(&RefitStatistics::changed_pair_count),
          .training_count = training_count,
          .value_mean = mean,
          .value_stddev = std::sqrt(std::max(variance, 0.0)),
          .mean_sqrt_user_ratings =
              sum_field(&RefitStatistics::sqrt_user_ratings_sum) / static_cast<double>(user_count),
          .weighted_item_ratings = sum_field(&RefitStatistics::squared_item_ratings_sum) / count};
}

}  // namespace dsgd::shuffle
