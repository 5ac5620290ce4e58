// Measures how fast a worker can train, before it joins the cluster
// (journal/design/unequal-segments.md).
#pragma once

#include <cstdint>

#include "protocol/node_identity.h"

namespace dsgd {

// Runs the kernel for 0.1 s on each CPU that `thread_count` threads can use.
ComputeCapacity MeasureComputeCapacity(uint32_t thread_count);

}  // namespace dsgd
