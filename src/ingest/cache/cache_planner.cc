#include "ingest/cache/cache_planner.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>

namespace dsgd::shuffle {
namespace {

// A recorded row takes 5 to 16 bytes in a RecordedLog, which is not compacted.
constexpr double kRecordedRowBytes = 12;
// The parts of a worker's memory up to which its cache grows, and is loaded. The difference covers
// the error of the estimate, so that a job can load what the previous one has stored.
constexpr double kMaxRecordedMemoryFraction = 0.5;
constexpr double kMaxLoadedMemoryFraction = 0.67;

constexpr std::string_view kUncachedMiss = "new, changed or not cached";
constexpr std::string_view kPartialMiss = "cached for only some users";
constexpr std::string_view kOptionMiss = "cached with other time bounds or excluded users";
constexpr std::string_view kPoolMiss = "of many days, and reused only with all such partitions";
constexpr std::string_view kMemoryMiss = "beyond the part of the memory limit for the cache";
constexpr std::string_view kCapacityMiss = "not stored, since segment_cache_bytes is 0";

std::vector<uint64_t> SortKeys(std::span<const uint64_t> keys) {
  std::vector<uint64_t> sorted(keys.begin(), keys.end());
  std::ranges::sort(sorted);
  return sorted;
}

// A worker loads a whole snapshot, and then holds the rows of its share of all users.
double EstimateLoadedBytes(const OfferedSnapshot& snapshot, uint32_t worker_count) {
  return static_cast<double>(snapshot.byte_count) *
         std::max(1.0, 1 / (snapshot.users.GetFraction() * worker_count));
}

// The users whose snapshots have the same partitions.
struct SourceGroup {
  std::vector<bool> has_partition;  // By listed partition.
  uint64_t row_count = 0;           // Of those partitions, over all users.
  double worker_bytes = 0;          // What a worker with these users holds.
  uint32_t first_source = UINT32_MAX;
  std::vector<uint32_t> planned_partitions;
};

using SourceGroups = std::map<const OfferedKeys*, SourceGroup>;

SourceGroup CreateSourceGroup(const OfferedKeys& keys, const std::vector<uint64_t>& pooled_keys,
                              std::span<const ListedPartition> partitions) {
  const bool has_pools = keys.pooled == pooled_keys;
  SourceGroup group;
  for (const auto& [partition, row_count] : partitions) {
    const uint64_t key = HashPartitionKey(partition.key);
    group.has_partition.push_back(std::ranges::binary_search(pooled_keys, key)
                                      ? has_pools
                                      : std::ranges::binary_search(keys.usable, key));
    if (group.has_partition.back()) group.row_count += row_count + 1;
  }
  return group;
}

// Gives each hash to the first of `snapshots` that has it. Returns the snapshot of each source.
std::vector<const OfferedSnapshot*> AddSources(std::span<const OfferedSnapshot> snapshots,
                                               HashRanges& taken, CachePlan& plan) {
  std::map<uint64_t, const OfferedSnapshot*> snapshots_by_first_hash;
  for (const OfferedSnapshot& snapshot : snapshots) {
    for (const HashRange part : SubtractRanges(snapshot.users, taken)) {
      taken.insert(std::ranges::lower_bound(taken, part.first, {}, &HashRange::first), part);
      snapshots_by_first_hash[part.first] = &snapshot;
    }
  }
  std::vector<const OfferedSnapshot*> source_snapshots;
  for (const HashRange range : taken) {
    *plan.add_sources()->mutable_users() = range.ToProto();
    source_snapshots.push_back(snapshots_by_first_hash.at(range.first));
  }
  return source_snapshots;
}

CachePlan::Partition DescribePartition(const InputPartition& listed) {
  CachePlan::Partition partition;
  partition.set_key(listed.key);
  partition.set_layout_location(listed.layout_location);
  partition.set_is_validation(listed.is_validation);
  partition.set_is_rating(listed.is_rating);
  partition.set_is_group(listed.is_group);
  return partition;
}

// Returns the cause for a partition that no source has.
std::string_view FindMissCause(const std::set<OfferedKeys>& key_lists,
                               const std::set<const OfferedKeys*>& oversized_lists,
                               std::string_view key) {
  const uint64_t hash = HashPartitionKey(key);
  for (const OfferedKeys* keys : oversized_lists) {
    if (std::ranges::binary_search(keys->usable, hash)) return kMemoryMiss;
  }
  for (const OfferedKeys& keys : key_lists) {
    if (std::ranges::binary_search(keys.unusable, hash)) return kOptionMiss;
    if (std::ranges::binary_search(keys.pooled, hash)) return kPoolMiss;
  }
  return kUncachedMiss;
}

std::string DescribeMisses(const std::map<std::string_view, size_t>& counts_by_cause) {
  std::vector<std::string> parts;
  parts.reserve(counts_by_cause.size());
  for (const auto& [cause, count] : counts_by_cause) {
    parts.push_back(
        fmt::format("{} {} {}", count, count == 1 ? "partition is" : "partitions are", cause));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace

void CachePlanner::AddOffer(uint32_t worker, const CacheOffer& offer) {
  has_capacity_ |= offer.capacity_bytes() > 0;
  for (uint32_t index = 0; const CacheOffer::Snapshot& snapshot : offer.snapshots()) {
    const auto keys =
        key_lists_.insert({SortKeys(snapshot.usable_keys()), SortKeys(snapshot.unusable_keys()),
                           SortKeys(snapshot.pooled_keys())});
    snapshots_.push_back({worker, index++, HashRange::Parse(snapshot.users()),
                          snapshot.byte_count(), snapshot.is_copy(), &*keys.first});
  }
}

PlannedCache CachePlanner::PlanCache(std::span<const ListedPartition> partitions,
                                     uint32_t worker_count, uint64_t memory_limit_bytes) const {
  const auto count_rows = [&](const OfferedKeys& keys) {
    return CreateSourceGroup(keys, keys.pooled, partitions).row_count;
  };
  if (const auto best = std::ranges::max_element(key_lists_, {}, count_rows);
      best != key_lists_.end() && !best->pooled.empty()) {
    PlannedCache result = PlanWithPools(partitions, best->pooled, worker_count, memory_limit_bytes);
    const auto is_reused = [](const CachePlan::Partition& partition) {
      return partition.is_pooled() && partition.is_complete();
    };
    if (std::ranges::count_if(result.plan.partitions(), is_reused) == std::ssize(best->pooled))
      return result;
  }
  return PlanWithPools(partitions, {}, worker_count, memory_limit_bytes);
}

PlannedCache CachePlanner::PlanWithPools(std::span<const ListedPartition> partitions,
                                         const std::vector<uint64_t>& pooled_keys,
                                         uint32_t worker_count, uint64_t memory_limit_bytes) const {
  const auto limit_bytes = static_cast<double>(memory_limit_bytes);
  SourceGroups groups;
  for (const OfferedKeys& keys : key_lists_)
    groups[&keys] = CreateSourceGroup(keys, pooled_keys, partitions);
  std::vector<OfferedSnapshot> ranked;
  std::set<const OfferedKeys*> oversized_lists;
  for (const OfferedSnapshot& snapshot : snapshots_) {
    if (groups.at(snapshot.keys).row_count == 0 || snapshot.users.IsEmpty()) continue;
    if (EstimateLoadedBytes(snapshot, worker_count) > limit_bytes * kMaxLoadedMemoryFraction) {
      oversized_lists.insert(snapshot.keys);
    } else {
      ranked.push_back(snapshot);
    }
  }
  // The result does not depend on the order in which the offers have arrived.
  std::ranges::sort(ranked, std::greater(), [&](const OfferedSnapshot& snapshot) {
    return std::tuple(groups.at(snapshot.keys).row_count, ~snapshot.index, ~snapshot.worker);
  });

  PlannedCache result;
  CachePlan& plan = result.plan;
  HashRanges cached_users;
  std::vector<SourceGroup*> used_groups;
  for (uint32_t source = 0;
       const OfferedSnapshot* snapshot : AddSources(ranked, cached_users, plan)) {
    SourceGroup& group = groups.at(snapshot->keys);
    if (group.first_source == UINT32_MAX) used_groups.push_back(&group);
    group.first_source = std::min(group.first_source, source);
    group.worker_bytes = std::max(group.worker_bytes, EstimateLoadedBytes(*snapshot, worker_count));
    plan.mutable_sources(static_cast<int>(source++))
        ->set_partition_set(std::ranges::find(used_groups, &group) - used_groups.begin());
  }
  SourceGroup uncached_group = {std::vector<bool>(partitions.size())};
  if (!SubtractRanges({}, cached_users).empty()) used_groups.push_back(&uncached_group);

  std::map<std::string_view, size_t> miss_counts;
  for (size_t listed = 0; listed < partitions.size(); ++listed) {
    const double added_bytes = static_cast<double>(partitions[listed].estimated_row_count) *
                               kRecordedRowBytes / worker_count;
    const auto has_partition = [&](const SourceGroup* group) {
      return group->has_partition[listed];
    };
    const bool is_complete = std::ranges::all_of(used_groups, has_partition);
    const bool fits = std::ranges::all_of(used_groups, [&](const SourceGroup* group) {
      return has_partition(group) ||
             group->worker_bytes + added_bytes <= limit_bytes * kMaxRecordedMemoryFraction;
    });
    std::optional<uint32_t>& index = result.indices.emplace_back();
    if (!is_complete && (!has_capacity_ || !fits)) {
      ++miss_counts[has_capacity_ ? kMemoryMiss : kCapacityMiss];
      continue;
    }
    if (!is_complete) {
      ++miss_counts[std::ranges::any_of(used_groups, has_partition)
                        ? kPartialMiss
                        : FindMissCause(key_lists_, oversized_lists,
                                        partitions[listed].partition.key)];
    }
    index = plan.partitions_size();
    CachePlan::Partition& partition = *plan.add_partitions() =
        DescribePartition(partitions[listed].partition);
    partition.set_is_complete(is_complete);
    partition.set_is_pooled(
        std::ranges::binary_search(pooled_keys, HashPartitionKey(partition.key())));
    for (SourceGroup* group : used_groups) {
      if (!has_partition(group)) {
        group->worker_bytes += added_bytes;
        continue;
      }
      group->planned_partitions.push_back(*index);
      if (!partition.has_first_source()) partition.set_first_source(group->first_source);
    }
  }
  for (const SourceGroup* group : used_groups) {
    plan.add_partition_sets()->mutable_partitions()->Assign(group->planned_partitions.begin(),
                                                            group->planned_partitions.end());
  }
  plan.set_miss_reason(DescribeMisses(miss_counts));
  return result;
}

const OfferedSnapshot* CachePlanner::FindSnapshot(const CachePlan& plan, uint32_t source,
                                                  const Grid& grid) const {
  const HashRange users = GetSourceUsers(plan, source);
  std::vector<const OfferedSnapshot*> candidates;
  for (const OfferedSnapshot& snapshot : snapshots_) {
    if (snapshot.users.Contains(users)) candidates.push_back(&snapshot);
  }
  // A copy is not in the page cache, and its worker probably loads another snapshot too.
  std::ranges::sort(candidates, {}, [&](const OfferedSnapshot* snapshot) {
    const HashRange own_users = users.Intersect(HashRange::OfWorker(grid, snapshot->worker));
    return std::tuple(2 * own_users.GetFraction() <= users.GetFraction(), snapshot->is_copy,
                      snapshot->index, snapshot->worker);
  });
  std::vector<uint64_t> usable_keys;
  std::vector<uint64_t> pooled_keys;
  for (const uint32_t index : GetSourcePartitions(plan, source)) {
    const CachePlan::Partition& partition = plan.partitions(static_cast<int>(index));
    (partition.is_pooled() ? pooled_keys : usable_keys)
        .push_back(HashPartitionKey(partition.key()));
  }
  std::ranges::sort(usable_keys);
  std::ranges::sort(pooled_keys);
  const auto best = std::ranges::find_if(candidates, [&](const OfferedSnapshot* snapshot) {
    return std::ranges::includes(snapshot->keys->usable, usable_keys) &&
           (pooled_keys.empty() || pooled_keys == snapshot->keys->pooled);
  });
  return best != candidates.end() ? *best : nullptr;
}

}  // namespace dsgd::shuffle
