// A lossless encoding of rows, which is short if their factors are small multiples of a power of
// two (model/rows/row_rounding.h). It is a wire format and is never stored. Each row is one of:
//
//   raw:     a tag, then the row.
//   packed:  a tag with the power of two, a 4-bit width for each vector of kLaneCount factors, the
//            RowState (without its bias fields if both are 0), then the vectors.
//
// A vector has `width` bits per factor, lowest first: its multiple, in two's complement. The rows
// are followed by 16 zero bytes, so that the decoder may load whole registers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/rows/row.h"

namespace dsgd {

// With kFactors, the fields of the RowState other than packed_scalars may be decoded as 0.
enum class RowContent : uint8_t { kAll, kFactors };

// Returns the size of the output that EncodeRows needs; it may write beyond the encoding's end.
size_t GetMaxEncodedBytes(const RowLayout& layout, size_t row_count);

// Returns a lower bound on the size of the encoding.
size_t GetMinEncodedBytes(size_t row_count);

// Encodes the rows with the given `indices` in the array `rows`. Returns the size of the encoding,
// whose bytes are the same on every instruction set.
size_t EncodeRows(const RowLayout& layout, const std::byte* rows, std::span<const uint32_t> indices,
                  std::byte* output, RowContent content = RowContent::kAll);

// Writes the rows with the given `indices` in the array `rows`. Throws kCorruption unless `encoded`
// holds exactly that many.
void DecodeRows(const RowLayout& layout, std::span<const std::byte> encoded,
                std::span<const uint32_t> indices, std::byte* rows);

}  // namespace dsgd
