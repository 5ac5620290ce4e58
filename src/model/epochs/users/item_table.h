// The whitened item rows (model/epochs/users/whitening.h) that a user epoch reads.
//
// A row has a header and, for each factor, a code of `width` bits. The factor is the header's scale
// times the level (2 code + 1 - 2^width) kLevelMultipliers[width], an odd 8-bit integer.
//
// The packed form travels and is never stored. It has the number of rows and their headers, in 32
// bits each, and then each row's bit planes of padded_rank bits, the least significant one first.
// In the table, a row has padded_rank levels. The lowest bits of its last 32 hold the header.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "model/kernel/solver.h"

namespace dsgd {

// The header's fields, from the lowest bit: the width, which is 0 for a row of zeros; half the mean
// square of the levels; and the scale, a positive float with 8 bits of mantissa.
inline constexpr uint32_t kItemWidthMask = 7;
inline constexpr int kItemSquareShift = 3;
inline constexpr int kItemScaleShift = 16;
inline constexpr std::array<int, 8> kLevelMultipliers = {0, 127, 41, 17, 7, 3, 1, 1};

// Returns the packed form of `item_rows`, with the widths that `parameters` give them.
Buffer PackItems(const SolverParameters& parameters, std::span<const std::byte> item_rows);

// Returns the packed form of the rows with the ascending `indices`. Throws kCorruption.
Buffer SelectPackedItems(const RowLayout& layout, const Buffer& packed,
                         std::span<const uint32_t> indices);

// Writes `row_count` rows of layout.padded_rank bytes to `table`, which is aligned to 32 bytes.
// Throws kCorruption unless `packed` has exactly that many.
void UnpackItems(const RowLayout& layout, const Buffer& packed, size_t row_count, std::byte* table);

// Packs and unpacks `item_rows`.
Buffer CreateItemTable(const SolverParameters& parameters, std::span<const std::byte> item_rows);

}  // namespace dsgd
