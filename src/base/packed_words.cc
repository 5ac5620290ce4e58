#include "base/packed_words.h"

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/validation.h"

namespace dsgd {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);

size_t GetPackedWordsSize(uint8_t position_mask, size_t size) {
  const auto tail_mask = static_cast<uint8_t>(position_mask & ((1 << size % kWordBytes) - 1));
  return 1 + size / kWordBytes * std::popcount(position_mask) + std::popcount(tail_mask);
}

// Calls visit(index) for the original bytes that are kept, in their packed order.
void VisitKeptBytes(uint8_t position_mask, size_t size, auto visit) {
  for (size_t position = 0; position < kWordBytes; ++position) {
    if ((position_mask >> position & 1) == 0) continue;
    for (size_t index = position; index < size; index += kWordBytes) visit(index);
  }
}

}  // namespace

Buffer PackWords(const Buffer& bytes) {
  const std::span<const std::byte> input = bytes.AsSpan<std::byte>();
  uint8_t position_mask = 0;
  for (size_t position = 0; position < kWordBytes; ++position) {
    size_t index = position;
    while (index < input.size() && input[index] == std::byte{0}) index += kWordBytes;
    if (index < input.size()) position_mask |= 1 << position;
  }
  const size_t size = GetPackedWordsSize(position_mask, input.size());
  if (size >= input.size()) return bytes;
  Buffer packed = Buffer::Allocate(size);
  *packed.mutable_data() = std::byte{position_mask};
  VisitKeptBytes(
      position_mask, input.size(),
      [input, next = packed.mutable_data()](size_t index) mutable { *++next = input[index]; });
  return packed;
}

void UnpackWords(const Buffer& packed, std::span<std::byte> output) {
  if (packed.size() == output.size()) {
    std::ranges::copy(packed.AsSpan<std::byte>(), output.begin());
    return;
  }
  const auto position_mask = std::to_integer<uint8_t>(*packed.Slice(0, 1).data());
  RequireValid(packed.size() == GetPackedWordsSize(position_mask, output.size()), "a word array",
               "packed size");
  std::ranges::fill(output, std::byte{0});
  VisitKeptBytes(position_mask, output.size(),
                 [output, next = packed.data()](size_t index) mutable { output[index] = *++next; });
}

}  // namespace dsgd
