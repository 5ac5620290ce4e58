// An item's trend rises with the recency of its pairs, relative to that of all pairs. A model of
// plays may scale each item's vector by a power of it. journal/design/item-trends.md has the
// measurements.
#pragma once

#include <array>
#include <cstdint>

namespace dsgd {

// The weights of a pair in its item's recency, by the time of its first row. An older one has 0,
// and so has one whose value is not positive.
inline constexpr uint32_t kRecentPairWeight = 1;  // From PairRules::recent_since on.
inline constexpr uint32_t kLatestPairWeight = 8;  // From PairRules::latest_since on.
inline constexpr uint32_t kLaterPairWeight = 16;  // From PairRules::validation_after on.

// Of one item, or of all.
struct RecencySums {
  uint64_t pair_count = 0;        // Without those that only the held-out rows have.
  uint64_t recency = 0;           // The sum of the weights of those pairs.
  uint64_t later_pair_count = 0;  // Only those with a positive value.
};

struct TotalRecencySums : RecencySums {
  double typical_pair_count = 0;  // The mean over the earlier pairs of their item's pair_count.
};

// The exponents from which a job chooses. New items have similar trends, so their share of the
// lists can triple with each step, from an exponent that depends on the catalog. Only hits need
// more than 1. The memory of a ranking grows with their number.
inline constexpr auto kTrendExponents =
    std::to_array<double>({0, 0.0625, 0.125, 0.1875, 0.25, 0.3125, 0.375, 0.4375, 0.5, 0.5625,
                           0.625, 0.6875, 0.75, 0.8125, 0.875, 1, 1.5});

// The trend is 2^(level / kTrendLevelsPerOctave).
using TrendLevel = int8_t;
inline constexpr int kTrendLevelsPerOctave = 16;

struct ItemTrend {
  static ItemTrend Compute(const RecencySums& item, const TotalRecencySums& all_items);

  TrendLevel validated = 0;  // It does not depend on the held-out rows.
  TrendLevel committed = 0;
};

// Each trend to the power `exponent`, with the same bits on every machine.
class TrendScales {
 public:
  explicit TrendScales(double exponent);

  float GetScale(TrendLevel level) const { return scales_[static_cast<uint8_t>(level)]; }

 private:
  std::array<float, UINT8_MAX + 1> scales_{};
};

}  // namespace dsgd
