#pragma once

#include <cstddef>
#include <cstdint>

namespace dsgd {

// Equals HashBytes(data, size). It uses AVX2 if the CPU has it, which the packaged xxHash library
// does not, and is then about three times as fast (journal/transport.md).
uint64_t HashChunk(const void* data, size_t size);

}  // namespace dsgd
