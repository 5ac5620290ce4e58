// A Rice code for the rows of model/epochs/items/whitened_items.h. It keeps all that the kernel
// reads, so of a row's rating count only the class.
//
// A chunk of rows has the sizes of its first two parts in 4 bytes each, and three parts:
//   1. For each row a header, and unless the row is empty, a width of 4 bits for each group of
//      factors.
//   2. For each group, that many planes of 32 bits.
//   3. A bit stream with the quotient of each factor in unary: that many zeros, then a one.
// The factors are divided by the largest power of two that divides them all, and then mapped to 0,
// 1, 2, ... in the order 0, -1, 1, ... The planes have the low bits of those numbers, highest
// first. Their other bits are the quotient. A group of zeros has neither.
#pragma once

#include <cstddef>
#include <span>

#include "model/rows/row.h"

namespace dsgd {

size_t GetMaxItemChunkBytes(const RowLayout& layout, size_t row_count);

// Returns the size of the encoding. It may write up to GetMaxItemChunkBytes.
size_t EncodeItemChunk(const RowLayout& layout, std::span<const std::byte> rows, std::byte* output);

// Throws kCorruption unless `encoded` has exactly the `rows`. Any result is safe for the kernel.
void DecodeItemChunk(const RowLayout& layout, std::span<const std::byte> encoded,
                     std::span<std::byte> rows);

}  // namespace dsgd
