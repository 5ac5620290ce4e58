#include "ingest/memory_estimate.h"

#include "base/error.h"
#include "model/dataset.h"
#include "model/pass.h"

namespace dsgd {
namespace {

// A record of sorted input with small integer ids.
constexpr uint64_t kMinRecordBytes = 6;
constexpr uint64_t kIngestBytesPerRow = 64;
// The id and the rating count of a row.
constexpr uint64_t kRowMetadataBytes = 16;
constexpr uint64_t kRouteBytesPerStop = 2;

}  // namespace

MemoryEstimate EstimateWorkerMemory(const JobSize& size) {
  const uint64_t stripe_count = (size.grid_size + size.worker_count - 1) / size.worker_count;
  const auto get_share = [&](uint64_t count) {
    return (count * stripe_count + size.grid_size - 1) / size.grid_size;
  };
  const uint64_t rating_count = get_share(size.rating_count);
  const uint64_t row_count = get_share(size.user_count + size.item_count);
  const uint64_t replica_bytes = rating_count * sizeof(BlockEntry) +
                                 row_count *
                                     (GetRowBytes({.rank = size.rank}) + kRowMetadataBytes) *
                                     (size.is_warm_start ? 2 : 1) +
                                 std::min(rating_count, size.item_count) * kRouteBytesPerStop +
                                 stripe_count * size.grid_size * sizeof(uint64_t);
  // One eighth is for rows in transit and for allocator overhead.
  return {.ingest_bytes = EstimateIngestBytes(rating_count * kMinRecordBytes, rating_count) +
                          row_count * kIngestBytesPerRow,
          .training_bytes = (replica_bytes + replica_bytes / 8) * size.replicas_per_worker};
}

// Fitted to the peaks that bench/ingest_benchmark.cc reports for integer and text ids.
uint64_t EstimateIngestBytes(uint64_t record_bytes, uint64_t record_count) {
  return record_bytes + record_bytes / 2 + record_count * 16;
}

void CheckMemoryLimit(uint64_t required_bytes, uint64_t limit_bytes) {
  if (required_bytes <= limit_bytes) return;
  constexpr double kMebibyte = 1 << 20;
  throw Error(ErrorCode::kResourceExhausted,
              "not enough memory: the job needs at least {:.1f} MiB per worker, but the limit is "
              "{:.1f} MiB; add workers or memory, or lower the rank or the replica count",
              required_bytes / kMebibyte, limit_bytes / kMebibyte);
}

}  // namespace dsgd
