// An item's trend rises with the recency of its pairs, relative to that of all pairs. A model of
// plays may scale each item's vector by a power of it. journal/design/item-trends.md has the
// measurements.
#pragma once

#include <algorithm>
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

// The exponents from which a job chooses. The range that recommends new items without a loss spans
// a factor of about 2, but only 0.4 to 0.5 with more items than users. A ranking's time and memory
// grow with their number.
inline constexpr auto kTrendExponents =
    std::to_array<double>({0, 0.125, 0.25, 0.375, 0.4375, 0.5, 0.75, 1});

inline constexpr int kTrendLevelsPerOctave = 16;
inline constexpr int kLimitLevelsPerOctave = 8;
inline constexpr int kLimitLevelBits = 5;
inline constexpr int kLimitLevelCount = 1 << kLimitLevelBits;
// A hit reaches most of its audience at this scale. At a higher one, the errors of its scores for
// other tastes reach the top of their lists.
inline constexpr double kHitScaleLimit = 3.25;

struct Trend {
  int8_t level = 0;  // The trend is 2^(level / kTrendLevelsPerOctave).
  // The scale is at most kHitScaleLimit * 2^(limit_level / kLimitLevelsPerOctave).
  uint8_t limit_level = 0;
};

struct ItemTrend {
  static ItemTrend Compute(const RecencySums& item, const TotalRecencySums& all_items);

  Trend validated;  // It does not depend on the held-out rows.
  Trend committed;
};

// Each trend to the power `exponent`, up to its limit, with the same bits on every machine.
class TrendScales {
 public:
  explicit TrendScales(double exponent);

  float GetScale(Trend trend) const {
    return std::min(powers_[static_cast<uint8_t>(trend.level)],
                    limits_[trend.limit_level % kLimitLevelCount]);
  }

 private:
  std::array<float, UINT8_MAX + 1> powers_{};
  std::array<float, kLimitLevelCount> limits_{};
};

}  // namespace dsgd
