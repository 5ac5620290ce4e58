#include "model/trends/item_trend.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "base/exp2.h"

namespace dsgd {
namespace {

// Returns the level that is nearest to `trend`, which is positive.
TrendLevel RoundToLevel(double trend) {
  static const auto kMidpoints = [] {
    std::array<double, kTrendLevelsPerOctave> midpoints{};
    for (int index = 0; index < kTrendLevelsPerOctave; ++index)
      midpoints[index] = ComputeExp2((index + 0.5) / kTrendLevelsPerOctave);
    return midpoints;
  }();
  int exponent = 0;
  const double mantissa = 2 * std::frexp(trend, &exponent);
  const int64_t level =
      int64_t{exponent - 1} * kTrendLevelsPerOctave +
      std::ranges::count_if(kMidpoints, [&](double midpoint) { return midpoint <= mantissa; });
  using Limits = std::numeric_limits<TrendLevel>;
  return static_cast<TrendLevel>(std::clamp<int64_t>(level, Limits::min(), Limits::max()));
}

// One pair of `prior_weight` is added to both sides, so an item with few pairs has a trend near 1.
TrendLevel ComputeLevel(const RecencySums& item, const RecencySums& all_items, double prior_weight,
                        double typical_pair_count) {
  const double mean_recency = static_cast<double>(all_items.recency) /
                              static_cast<double>(std::max<uint64_t>(all_items.pair_count, 1));
  const double ratio = (static_cast<double>(item.recency) + prior_weight) /
                       (static_cast<double>(item.pair_count) * mean_recency + prior_weight);
  // Ratios below this one predict little: a hit gains few new pairs once most fans have one.
  constexpr double kWeakRatio = 3;
  const double growth = (ratio * ratio + kWeakRatio * kWeakRatio) / (1 + kWeakRatio * kWeakRatio);
  // Scores rise with the pair count n about as n / (n + half_count). A hit's are already high, and
  // multiplying them by its growth would recommend it to users of any taste.
  constexpr double kHalfCountRatio = 4;
  const double half_count = kHalfCountRatio * std::max(typical_pair_count, 1.0);
  const auto count = static_cast<double>(item.pair_count);
  return RoundToLevel(growth * (count + half_count) / (growth * count + half_count));
}

RecencySums IncludeLaterPairs(const RecencySums& sums) {
  return {sums.pair_count + sums.later_pair_count,
          sums.recency + kLaterPairWeight * sums.later_pair_count};
}

}  // namespace

ItemTrend ItemTrend::Compute(const RecencySums& item, const TotalRecencySums& all_items) {
  const TrendLevel validated =
      ComputeLevel(item, all_items, kLatestPairWeight, all_items.typical_pair_count);
  if (all_items.later_pair_count == 0) return {validated, validated};
  return {validated, ComputeLevel(IncludeLaterPairs(item), IncludeLaterPairs(all_items),
                                  kLaterPairWeight, all_items.typical_pair_count)};
}

TrendScales::TrendScales(double exponent) {
  for (int level = INT8_MIN; level <= INT8_MAX; ++level) {
    const double logarithm = level * exponent / kTrendLevelsPerOctave;
    const double octaves = std::floor(logarithm);
    scales_[static_cast<uint8_t>(level)] =
        static_cast<float>(std::ldexp(ComputeExp2(logarithm - octaves), static_cast<int>(octaves)));
  }
}

}  // namespace dsgd
