// Ranges of the hashes of users.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "engine/grid.h"
#include "ingest/cache/partition_cache.pb.h"

namespace dsgd::shuffle {

// Both bounds are included.
struct HashRange {
  static HashRange Parse(const proto::ingest::HashRange& range) {
    return {range.first(), range.last()};
  }
  // Returns the hashes that ReduceToRange maps to `count` stripes from `first`. `count` is not 0.
  static HashRange OfStripes(uint32_t first, uint32_t count, uint32_t grid_size);
  // It is empty for a worker without a segment.
  static HashRange OfWorker(const Grid& grid, uint32_t worker);

  proto::ingest::HashRange ToProto() const;
  bool IsEmpty() const { return first > last; }
  bool Contains(uint64_t hash) const { return hash >= first && hash <= last; }
  bool Contains(HashRange other) const { return other.first >= first && other.last <= last; }
  // Of all hashes.
  double GetFraction() const {
    return IsEmpty() ? 0 : (static_cast<double>(last - first) + 1) * 0x1p-64;
  }
  HashRange Intersect(HashRange other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }

  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

// Ranges in ascending order that do not overlap.
using HashRanges = std::vector<HashRange>;

bool ContainsHash(const HashRanges& ranges, uint64_t hash);

// Returns the parts of `range` that are not in `taken`.
HashRanges SubtractRanges(HashRange range, const HashRanges& taken);

}  // namespace dsgd::shuffle
