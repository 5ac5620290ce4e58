// The whitened item rows (model/epochs/users/whitening.h) that a user epoch reads.
//
// A row has a header and, for each factor, a code of `width` bits. The factor is the header's scale
// times the level 2 code + 1 - 2^width, and times kCompactLevelUnit if the items are compact.
//
// The packed form travels and is never stored. It has the number of rows and their headers, in 32
// bits each, and then each row's bit planes of padded_rank bits, the least significant one first.
//
// A table has the levels in two's complement. They are odd, so the lowest bits of a row's first 32
// levels hold its header. At full precision a level is a byte. A compact row has one cache line for
// every four groups of kGroupSize levels: nibble g of its 16-bit word k is level k of group g.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "model/kernel/solver.h"

namespace dsgd {

// The header's fields, from the lowest bit: the width, which is 0 for a row of zeros; half the mean
// square of the factors over the scale; and the scale, a positive float with 8 bits of mantissa.
inline constexpr uint32_t kItemWidthMask = 7;
inline constexpr int kItemSquareShift = 3;
inline constexpr int kItemScaleShift = 16;

inline constexpr uint32_t kFullItemWidth = 7;
inline constexpr uint32_t kMaxCompactItemWidth = 3;
inline constexpr int kCompactLevelUnit = 16;
inline constexpr size_t kGroupsPerCompactLine = 4;

inline bool HasCompactItems(const SolverParameters& parameters) {
  return parameters.item_width_unit > 0;
}

inline uint32_t GetItemWidth(const SolverParameters& parameters, const RowState& item) {
  if (!HasCompactItems(parameters)) return kFullItemWidth;
  if (parameters.rounds_items_to_signs) return 1;
  const float ratio = item.GetInverseSqrtCount() * parameters.item_width_unit;
  const uint32_t exponent = std::bit_cast<uint32_t>(ratio) >> 23;
  return std::clamp(127 - std::min(exponent, 127U), parameters.min_item_width,
                    kMaxCompactItemWidth);
}

// Returns the size of a row of a table, a multiple of 32.
constexpr size_t GetItemTableRowBytes(size_t padded_rank, bool is_compact) {
  constexpr size_t kLineLevelCount = kGroupsPerCompactLine * kGroupSize;
  return is_compact ? (padded_rank + kLineLevelCount - 1) / kLineLevelCount * 64 : padded_rank;
}
inline size_t GetItemTableRowBytes(const SolverParameters& parameters) {
  return GetItemTableRowBytes(PadToGroups(parameters.rank), HasCompactItems(parameters));
}

// Gives all whitened factors of each row the same magnitude, and keeps their signs and their norm.
void RoundItemsToSigns(const SolverParameters& parameters, std::span<std::byte> item_rows);

// Returns the packed form of `item_rows`, with the widths that `parameters` give them.
Buffer PackItems(const SolverParameters& parameters, std::span<const std::byte> item_rows);

// Returns the packed form of the rows with the ascending `indices`. Throws kCorruption.
Buffer SelectPackedItems(const SolverParameters& parameters, const Buffer& packed,
                         std::span<const uint32_t> indices);

// Writes `row_count` rows to `table`, which is aligned to 64 bytes.
// Throws kCorruption unless `packed` has exactly that many.
void UnpackItems(const SolverParameters& parameters, const Buffer& packed, size_t row_count,
                 std::byte* table);

// Packs and unpacks `item_rows`.
Buffer CreateItemTable(const SolverParameters& parameters, std::span<const std::byte> item_rows);

}  // namespace dsgd
