#include "ingest/memory_limit.h"

#include <algorithm>

namespace dsgd {
namespace {

constexpr uint64_t kMaxCombinerBytes = uint64_t{512} << 20;

}  // namespace

uint64_t GetCombinerCapacity(uint64_t limit_bytes) {
  return std::min(kMaxCombinerBytes, limit_bytes / 16);
}

Error MakeMemoryError(uint64_t required_bytes, uint64_t limit_bytes, bool is_lower_bound) {
  // Whole MiB, which --memory-limit accepts: required_bytes rounds up and limit_bytes down.
  constexpr uint64_t kMebibyte = 1 << 20;
  return {ErrorCode::kResourceExhausted,
          "not enough memory: the job needs {} {} MiB per worker, but the limit is {} MiB; "
          "add workers or memory, or lower the rank or the replica count",
          is_lower_bound ? "at least" : "about", (required_bytes + kMebibyte - 1) / kMebibyte,
          limit_bytes / kMebibyte};
}

void CheckMemoryLimit(uint64_t required_bytes, uint64_t limit_bytes) {
  if (required_bytes > limit_bytes) {
    throw MakeMemoryError(required_bytes, limit_bytes, /*is_lower_bound=*/true);
  }
}

}  // namespace dsgd
