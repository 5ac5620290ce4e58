// Comparison and copying of texts that usually have the length of an id.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace dsgd {

// For typical ids, three overlapping chunks are faster than a call of memcmp.
[[gnu::always_inline]] inline bool AreEqualTexts(std::string_view left, std::string_view right) {
  using Chunk = uint64_t __attribute__((vector_size(16)));
  const size_t size = left.size();
  if (size != right.size() || size < sizeof(Chunk) || size > 3 * sizeof(Chunk))
    return left == right;
  const auto compare_chunks = [&](size_t offset) {
    Chunk left_chunk;
    Chunk right_chunk;
    std::memcpy(&left_chunk, &left[offset], sizeof(Chunk));
    std::memcpy(&right_chunk, &right[offset], sizeof(Chunk));
    return left_chunk ^ right_chunk;
  };
  const size_t last = size - sizeof(Chunk);
  const Chunk differences = compare_chunks(0) | compare_chunks(last / 2) | compare_chunks(last);
  return (differences[0] | differences[1]) == 0;
}

// Returns the end of the copy.
[[gnu::always_inline]] inline char* CopyShortText(std::string_view text, char* output) {
  constexpr size_t kChunkBytes = 16;
  if (text.size() < kChunkBytes || text.size() > 3 * kChunkBytes)
    return std::ranges::copy(text, output).out;
  const size_t last = text.size() - kChunkBytes;
  std::memcpy(output, text.data(), kChunkBytes);
  std::memcpy(output + last / 2, &text[last / 2], kChunkBytes);
  std::memcpy(output + last, &text[last], kChunkBytes);
  return output + text.size();
}

}  // namespace dsgd
