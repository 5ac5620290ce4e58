// Enforces a worker's memory limit.
#pragma once

#include <cstdint>

#include "base/error.h"

namespace dsgd {

// Returns the bytes at which a worker sends the pairs that it has combined for other workers.
uint64_t GetCombinerCapacity(uint64_t limit_bytes);

// Returns the kResourceExhausted error that names both amounts.
Error MakeMemoryError(uint64_t required_bytes, uint64_t limit_bytes, bool is_lower_bound);

// Throws that error if `required_bytes`, a lower bound, exceeds `limit_bytes`.
void CheckMemoryLimit(uint64_t required_bytes, uint64_t limit_bytes);

}  // namespace dsgd
