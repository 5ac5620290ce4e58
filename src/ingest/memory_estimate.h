// The memory that a job needs on one worker (journal/measurements/memory.md).
#pragma once

#include <algorithm>
#include <cstdint>

#include "ingest/job_size.h"

namespace dsgd {

// If pairs repeat, a stripe's log is compacted whenever it has grown by this factor.
inline constexpr uint64_t kLogGrowthFactor = 4;
// An id is in a dictionary and a rating group, or in a segment and a shard, and in a third copy
// while it passes from one to the other.
inline constexpr uint64_t kIdCopyCount = 3;

struct MemoryEstimate {
  uint64_t GetPeakBytes() const { return std::max(ingest_bytes, training_bytes); }

  // Returns the least limit at which the job runs. Up to half of ingest's memory may be on disk.
  uint64_t GetRequiredBytes(bool can_spill) const {
    const uint64_t spilled_bytes = can_spill ? std::min(spillable_bytes, ingest_bytes / 2) : 0;
    return std::max(ingest_bytes - spilled_bytes, training_bytes);
  }

  uint64_t ingest_bytes = 0;
  uint64_t training_bytes = 0;   // Of all replicas.
  uint64_t spillable_bytes = 0;  // Of ingest_bytes.
};

// Estimates the memory of a worker that has the largest segment.
MemoryEstimate EstimateWorkerMemory(const JobSize& size);

// Estimates the round of ingest that distributes JobSize::fetched_versions. `sampled_share` is the
// part of all hashes that the user sample covers.
uint64_t EstimateVersionShuffleBytes(const JobSize& size, double sampled_share);

// Returns the bytes that the job's version takes on the disk of a worker with all its replicas.
uint64_t EstimateVersionBytes(const JobSize& size);

// Returns the highest replicas_per_worker whose training_bytes are at most `limit_bytes`.
uint64_t CountFittingReplicas(const JobSize& size, uint64_t limit_bytes);

// What a memory limit leaves to each replica beyond its estimate.
struct SpareMemory {
  bool can_copy_rows = false;
  // What remains after that copy. It is at most the size of the rows, which is what a joining
  // replica receives while its sources retain its parcels.
  uint64_t parcel_bytes = 0;
};

// Returns the part of one replica's estimate that a user epoch may fill with waves.
uint64_t EstimateWaveMemory(const JobSize& size);

SpareMemory EstimateSpareMemory(const JobSize& size, uint64_t limit_bytes);

}  // namespace dsgd
