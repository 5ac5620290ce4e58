// How many of a job's users or items a previous model has too.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace dsgd {

struct IdCounts {
  // The first pair of an id does not count, since many ids with one pair come and go by chance.
  enum Field : uint8_t { kIds, kKnownIds, kPairs, kKnownPairs, kFieldCount };

  void AddId(uint64_t pair_count, bool is_known) {
    const auto weight = static_cast<int64_t>(std::max<uint64_t>(pair_count, 1) - 1);
    sums[kIds] += 1;
    sums[kPairs] += weight;
    sums[kKnownIds] += is_known ? 1 : 0;
    sums[kKnownPairs] += is_known ? weight : 0;
  }

  // Returns the smaller of two shares: the previous model's ids that are gone, and the job's pairs
  // whose id is new. Neither growth nor shrinkage alone raises it.
  double ComputeReplacedShare(uint64_t id_count, uint64_t previous_id_count) const {
    if (sums[kPairs] == 0) return 0;
    const auto divide = [](auto part, auto total) {
      return static_cast<double>(part) / static_cast<double>(total);
    };
    return 1 - std::max(divide(sums[kKnownIds], sums[kIds]) * divide(id_count, previous_id_count),
                        divide(sums[kKnownPairs], sums[kPairs]));
  }

  std::array<int64_t, kFieldCount> sums{};
};

}  // namespace dsgd
