#include "ingest/cache/cache_plan.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "ingest/shuffle/byte_stream.h"
#include "io/input_partitions.h"

namespace dsgd::shuffle {

uint64_t HashPartitionKey(std::string_view key) { return HashBytes(key.data(), key.size(), 0); }

void ValidateCachePlan(const CachePlan& plan) {
  RequireValid(std::cmp_less_equal(plan.partitions_size(), kMaxPartitionCount), kIngestSubject,
               "partition count");
  for (const CachePlan::Source& source : plan.sources()) {
    RequireValid(std::cmp_less(source.partition_set(), plan.partition_sets_size()), kIngestSubject,
                 "partition set");
  }
  for (const CachePlan::PartitionSet& set : plan.partition_sets()) {
    for (const uint32_t partition : set.partitions())
      RequireValid(std::cmp_less(partition, plan.partitions_size()), kIngestSubject, "partition");
  }
}

HashRange GetSourceUsers(const CachePlan& plan, uint32_t source) {
  return HashRange::Parse(plan.sources(static_cast<int>(source)).users());
}

std::span<const uint32_t> GetSourcePartitions(const CachePlan& plan, uint32_t source) {
  const uint32_t set = plan.sources(static_cast<int>(source)).partition_set();
  return plan.partition_sets(static_cast<int>(set)).partitions();
}

bool HasPartition(const CachePlan& plan, uint32_t source, uint32_t partition) {
  return std::ranges::binary_search(GetSourcePartitions(plan, source), partition);
}

HashRanges ListUncachedUsers(const CachePlan& plan, uint32_t partition) {
  HashRanges cached;
  for (uint32_t source = 0; std::cmp_less(source, plan.sources_size()); ++source) {
    if (HasPartition(plan, source, partition)) cached.push_back(GetSourceUsers(plan, source));
  }
  return SubtractRanges({}, cached);
}

}  // namespace dsgd::shuffle
