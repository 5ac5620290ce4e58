// Several buffers in one, each at a multiple of 64 bytes and padded with zeros.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace dsgd {

constexpr uint64_t GetPaddedBufferSize(uint64_t size) { return (size + 63) / 64 * 64; }

Buffer ConcatenateBuffers(std::span<const Buffer> buffers);

// Returns slices of `content`. Throws kCorruption if `sizes` exceed it.
std::vector<Buffer> SplitBuffers(const Buffer& content, std::span<const uint64_t> sizes);

}  // namespace dsgd
