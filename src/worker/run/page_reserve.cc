#include "worker/run/page_reserve.h"

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/huge_pages.h"
#include "base/resident_size.h"

namespace dsgd {

ReleaseHandle ReservePages(uint64_t byte_count, uint64_t max_resident_bytes, size_t task_count,
                           Executor& executor) {
  constexpr int64_t kStepBytes = 16 * kHugePageBytes;
  const auto missing_bytes = std::make_shared<std::atomic<int64_t>>(byte_count);
  for (size_t task = 0; task < std::min(task_count, byte_count / kStepBytes); ++task) {
    executor.Submit([missing_bytes, max_resident_bytes] {
      while ((*missing_bytes -= kStepBytes) >= 0 && GetResidentBytes() < max_resident_bytes &&
             TryGrowHugePageCache(kStepBytes)) {
      }
    });
  }
  return MakeReleaseHandle([missing_bytes] { *missing_bytes = 0; });
}

ReleaseHandle ReserveReplicaPages(const SegmentData& segment, size_t row_bytes,
                                  uint32_t replica_count, uint64_t copied_bytes,
                                  uint64_t memory_limit_bytes, Executor& executor) {
  replica_count = std::min(replica_count, segment.grid.segment_count);
  size_t table_bytes = 0;
  for (const StripeData& stripe : segment.stripes) {
    for (const size_t row_count : {stripe.GetUserCount(), stripe.GetItemCount()})
      table_bytes += replica_count * RoundDownToHugePages(row_count * row_bytes);
  }
  size_t byte_count = table_bytes;
  for (const Buffer& buffer : segment.Encode())
    byte_count += (replica_count - 1) * RoundDownToHugePages(buffer.size());
  byte_count -= RoundDownToHugePages(std::min(byte_count - table_bytes, copied_bytes));
  const size_t cached_bytes = GetHugePageCacheBytes();
  if (cached_bytes > byte_count)
    executor.Submit([size = cached_bytes - byte_count] { ShrinkHugePageCache(size); });
  if (cached_bytes >= byte_count) return {};
  // The tasks that decode the copies touch the pages that those lack. Half of the threads leave the
  // processors that the network needs.
  return ReservePages(std::min(table_bytes, byte_count - cached_bytes), memory_limit_bytes / 4 * 3,
                      (executor.GetThreadCount() + 1) / 2, executor);
}

}  // namespace dsgd
