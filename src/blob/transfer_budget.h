#pragma once

#include <cstdint>

namespace dsgd {

// Returns the memory for the chunks that a node is sending, and also for the copies that it is
// receiving. A job's estimate includes neither.
inline uint64_t GetBlobTransferBudget(uint64_t memory_limit_bytes) {
  return memory_limit_bytes / 64 + 1;
}

}  // namespace dsgd
