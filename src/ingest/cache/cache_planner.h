// Decides from the listing and the workers' offers what the cache of partitions holds, and which
// worker loads which snapshot. It runs on worker 0.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "engine/grid.h"
#include "ingest/cache/cache_plan.h"
#include "io/input_source.h"

namespace dsgd::shuffle {

using proto::ingest::CacheOffer;

struct ListedPartition {
  InputPartition partition;
  uint64_t estimated_row_count = 0;
};

struct PlannedCache {
  CachePlan plan;
  std::vector<std::optional<uint32_t>> indices;  // In the plan, by listed partition.
};

// The sorted lists of a CacheOffer::Snapshot.
struct OfferedKeys {
  auto operator<=>(const OfferedKeys&) const = default;

  std::vector<uint64_t> usable;
  std::vector<uint64_t> unusable;
  std::vector<uint64_t> pooled;
};

struct OfferedSnapshot {
  uint32_t worker = 0;
  uint32_t index = 0;  // In the worker's offer.
  HashRange users;
  uint64_t byte_count = 0;
  bool is_copy = false;
  const OfferedKeys* keys = nullptr;
};

class CachePlanner {
 public:
  CachePlanner() = default;
  CachePlanner(CachePlanner&&) = default;
  CachePlanner& operator=(CachePlanner&&) = default;

  void AddOffer(uint32_t worker, const CacheOffer& offer);

  // The partitions that must be read are recorded in the order of `partitions`, while the cached
  // and the recorded rows of each of `worker_count` workers fit into a part of its memory.
  PlannedCache PlanCache(std::span<const ListedPartition> partitions, uint32_t worker_count,
                         uint64_t memory_limit_bytes) const;

  // Returns the snapshot with all rows of `source` whose worker sends the fewest, or null.
  const OfferedSnapshot* FindSnapshot(const CachePlan& plan, uint32_t source,
                                      const Grid& grid) const;

 private:
  // It takes the partitions of `pooled_keys` only from the snapshots that have pooled just those.
  PlannedCache PlanWithPools(std::span<const ListedPartition> partitions,
                             const std::vector<uint64_t>& pooled_keys, uint32_t worker_count,
                             uint64_t memory_limit_bytes) const;

  std::set<OfferedKeys> key_lists_;  // The snapshots of one job share an element.
  std::vector<OfferedSnapshot> snapshots_;
  bool has_capacity_ = false;
};

}  // namespace dsgd::shuffle
