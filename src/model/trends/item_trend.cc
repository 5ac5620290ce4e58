#include "model/trends/item_trend.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/exp2.h"

namespace dsgd {
namespace {

// Returns the integer that is nearest to kTrendLevelsPerOctave * log2(value), for a positive value.
int RoundToLevel(double value) {
  static const auto kMidpoints = [] {
    std::array<double, kTrendLevelsPerOctave> midpoints{};
    for (int index = 0; index < kTrendLevelsPerOctave; ++index)
      midpoints[index] = ComputeExp2((index + 0.5) / kTrendLevelsPerOctave);
    return midpoints;
  }();
  int exponent = 0;
  const double mantissa = 2 * std::frexp(value, &exponent);
  const auto fraction =
      std::ranges::count_if(kMidpoints, [&](double midpoint) { return midpoint <= mantissa; });
  return (exponent - 1) * kTrendLevelsPerOctave + static_cast<int>(fraction);
}

double ComputePowerOfTwo(double logarithm) {
  const double octaves = std::floor(logarithm);
  return std::ldexp(ComputeExp2(logarithm - octaves), static_cast<int>(octaves));
}

// One pair of `prior_weight` is added to both sides, so an item with few pairs has a trend near 1.
Trend ComputeTrend(const RecencySums& item, const RecencySums& all_items, double prior_weight,
                   double typical_pair_count) {
  const double mean_recency = static_cast<double>(all_items.recency) /
                              static_cast<double>(std::max<uint64_t>(all_items.pair_count, 1));
  const double ratio = (static_cast<double>(item.recency) + prior_weight) /
                       (static_cast<double>(item.pair_count) * mean_recency + prior_weight);
  // Ratios below this one predict little: a hit gains few new pairs once most fans have one.
  constexpr double kWeakRatio = 3;
  const double trend = (ratio * ratio + kWeakRatio * kWeakRatio) / (1 + kWeakRatio * kWeakRatio);
  // Scores and their errors rise with the pair count n about as n / (n + typical_pair_count).
  const double inverse_score =
      1 + typical_pair_count / static_cast<double>(std::max<uint64_t>(item.pair_count, 1));
  const int limit_level =
      RoundToLevel(inverse_score) / (kTrendLevelsPerOctave / kLimitLevelsPerOctave);
  return {static_cast<int8_t>(std::min<int>(RoundToLevel(trend), INT8_MAX)),
          static_cast<uint8_t>(std::min(limit_level, kLimitLevelCount - 1))};
}

RecencySums IncludeLaterPairs(const RecencySums& sums) {
  return {sums.pair_count + sums.later_pair_count,
          sums.recency + kLaterPairWeight * sums.later_pair_count};
}

}  // namespace

ItemTrend ItemTrend::Compute(const RecencySums& item, const TotalRecencySums& all_items) {
  const Trend validated =
      ComputeTrend(item, all_items, kLatestPairWeight, all_items.typical_pair_count);
  if (all_items.later_pair_count == 0) return {validated, validated};
  return {validated, ComputeTrend(IncludeLaterPairs(item), IncludeLaterPairs(all_items),
                                  kLaterPairWeight, all_items.typical_pair_count)};
}

TrendScales::TrendScales(double exponent) {
  for (int level = INT8_MIN; level <= INT8_MAX; ++level) {
    powers_[static_cast<uint8_t>(level)] =
        static_cast<float>(ComputePowerOfTwo(level * exponent / kTrendLevelsPerOctave));
  }
  for (int level = 0; level < kLimitLevelCount; ++level) {
    limits_[level] = static_cast<float>(
        kHitScaleLimit * ComputePowerOfTwo(static_cast<double>(level) / kLimitLevelsPerOctave));
  }
}

}  // namespace dsgd
