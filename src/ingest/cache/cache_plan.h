// Reads a CachePlan: which partitions a job records, and which of their users' rows it must read.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "ingest/cache/hash_range.h"
#include "ingest/cache/partition_cache.pb.h"

namespace dsgd::shuffle {

using proto::ingest::CachePlan;

// Offers name partitions by this hash. The worker that loads a snapshot compares the whole keys.
uint64_t HashPartitionKey(std::string_view key);

// Throws kCorruption. The other functions need a valid plan, and indices within it.
void ValidateCachePlan(const CachePlan& plan);

HashRange GetSourceUsers(const CachePlan& plan, uint32_t source);
// Returns them in ascending order.
std::span<const uint32_t> GetSourcePartitions(const CachePlan& plan, uint32_t source);
bool HasPartition(const CachePlan& plan, uint32_t source, uint32_t partition);

// Returns the users whose rows in `partition` no source has.
HashRanges ListUncachedUsers(const CachePlan& plan, uint32_t partition);

}  // namespace dsgd::shuffle
