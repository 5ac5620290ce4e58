// The memory that a job needs on one worker.
#pragma once

#include <algorithm>
#include <cstdint>

namespace dsgd {

struct JobSize {
  uint64_t rating_count = 0;  // Training and validation ratings.
  uint64_t user_count = 0;    // 0 if unknown, which gives a lower bound.
  uint64_t item_count = 0;
  uint32_t rank = 0;
  uint32_t grid_size = 1;
  uint32_t worker_count = 1;
  uint32_t replicas_per_worker = 1;
  bool is_warm_start = false;  // Each replica then also keeps the initial rows.
};

struct MemoryEstimate {
  uint64_t GetPeakBytes() const { return std::max(ingest_bytes, training_bytes); }

  uint64_t ingest_bytes = 0;
  uint64_t training_bytes = 0;  // Of all replicas.
};

// Returns the replicas for which a worker needs room: its own, and those that it takes over when
// its neighbours fail or are drained.
inline uint32_t GetReservedReplicaCount(uint32_t replica_count, uint32_t worker_count) {
  return std::min(worker_count, replica_count + std::min(replica_count, 2U));
}

// Estimates the memory of a worker that has the largest segment, for integer ids.
MemoryEstimate EstimateWorkerMemory(const JobSize& size);

// Estimates the peak of ingest on a worker that has received these records, with any type of id.
uint64_t EstimateIngestBytes(uint64_t record_bytes, uint64_t record_count);

// Throws kResourceExhausted, naming both amounts, if `required_bytes` exceeds `limit_bytes`.
void CheckMemoryLimit(uint64_t required_bytes, uint64_t limit_bytes);

}  // namespace dsgd
