// Decides which partitions a job records, and which of their users' rows it must read.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "ingest/cache/partition_cache.pb.h"
#include "io/input_source.h"

namespace dsgd::shuffle {

using proto::ingest::CacheOffer;
using proto::ingest::CachePlan;

// A recorded row takes 5 to 16 bytes in a RecordedLog, which is not compacted.
inline constexpr uint64_t kRecordedRowBytes = 12;

// Hashes of users. Both bounds are included.
struct HashRange {
  static HashRange Parse(const proto::ingest::HashRange& range) {
    return {range.first(), range.last()};
  }
  // Returns the hashes that ReduceToRange maps to `count` stripes from `first`. `count` is not 0.
  static HashRange OfStripes(uint32_t first, uint32_t count, uint32_t grid_size);

  proto::ingest::HashRange ToProto() const;
  bool IsEmpty() const { return first > last; }
  bool Contains(uint64_t hash) const { return hash >= first && hash <= last; }
  HashRange Intersect(HashRange other) const {
    return {std::max(first, other.first), std::min(last, other.last)};
  }

  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

// Ranges in ascending order that do not overlap.
using HashRanges = std::vector<HashRange>;

bool ContainsHash(const HashRanges& ranges, uint64_t hash);

struct ListedPartition {
  InputPartition partition;
  uint64_t estimated_row_count = 0;
};

struct PlannedCache {
  CachePlan plan;
  std::vector<std::optional<uint32_t>> indices;  // In the plan, by listed partition.
};

// `offers` are by worker. Partitions that must be read are recorded in the order of `partitions`,
// while the rows that each of `worker_count` workers expects fit into a part of its memory.
PlannedCache PlanCache(std::span<const ListedPartition> partitions,
                       const std::map<uint32_t, CacheOffer>& offers, uint32_t worker_count,
                       uint64_t memory_limit_bytes);

// Throws kCorruption.
void ValidateCachePlan(const CachePlan& plan, uint32_t worker_count);

// Returns the index of a snapshot that has all rows of `source`.
std::optional<int> FindSourceSnapshot(const CacheOffer& offer, const CachePlan& plan,
                                      uint32_t source);

// Returns the users whose rows in `partition` no source has.
HashRanges ListUncachedUsers(const CachePlan& plan, const CachePlan::Partition& partition);

}  // namespace dsgd::shuffle
