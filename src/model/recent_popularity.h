// The baseline that recommends the chart of the user's group: the items with the most recent pairs.
// Ties go to the item with more pairs, and then to the smaller id as text.
//
// A training pair is recent if all of its rows are from PairRules::recent_since on, and an item is
// new if all of its training pairs are recent. Dislikes do not count in a chart.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/id.h"

namespace dsgd {

inline constexpr int kRecentDayCount = 7;
inline constexpr size_t kChartLength = 512;
// A count of the users that pass IsChartUser fits into this many bits.
inline constexpr int kChartCountBits = 18;

// Returns what one pair adds to its item's score.
inline uint64_t GetChartScore(bool is_recent) {
  return (is_recent ? uint64_t{1} << kChartCountBits : 0) + 1;
}

// Returns whether the pairs of `user` count. The chart of a larger group is that of a sample.
inline bool IsChartUser(IdView user, uint64_t group_user_count, uint64_t seed) {
  constexpr uint64_t kMeanSampleSize = 32768;
  constexpr uint64_t kKeyIndex = 0x6368617274;
  return group_user_count <= kMeanSampleSize ||
         user.ComputeHash(HashCounter(seed, kKeyIndex)) % group_user_count < kMeanSampleSize;
}

}  // namespace dsgd
