#include "base/buffer_concatenation.h"

#include <algorithm>

namespace dsgd {

Buffer ConcatenateBuffers(std::span<const Buffer> buffers) {
  uint64_t size = 0;
  for (const Buffer& buffer : buffers) size += GetPaddedBufferSize(buffer.size());
  Buffer content = Buffer::Allocate(size);
  std::byte* output = content.mutable_data();
  for (const Buffer& buffer : buffers) {
    output = std::ranges::copy(buffer.AsSpan<std::byte>(), output).out;
    output = std::fill_n(output, GetPaddedBufferSize(buffer.size()) - buffer.size(), std::byte{0});
  }
  return content;
}

std::vector<Buffer> SplitBuffers(const Buffer& content, std::span<const uint64_t> sizes) {
  std::vector<Buffer> buffers;
  uint64_t offset = 0;
  for (const uint64_t size : sizes) {
    buffers.push_back(size == 0 ? Buffer() : content.Slice(offset, size));
    offset += GetPaddedBufferSize(size);
  }
  return buffers;
}

}  // namespace dsgd
