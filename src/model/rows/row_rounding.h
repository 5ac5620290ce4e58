// Rounds the factors of items to a coarse grid, so that model/rows/row_codec.h can send them in a
// few bits. It is part of the model's definition; journal/design/compact-rows.md has the
// measurements.
//
// A row's spacing is a power of two, and at least its quantum. Each factor gets a dither below the
// spacing, and is then rounded down.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "model/options.h"
#include "model/rows/row.h"

namespace dsgd {

// Items with fewer than 16 ratings are rounded like those with 16.
inline constexpr float kMaxRoundedInverseSqrtCount = 1.0F / 4;
// Limits how far rounding lengthens a short row, whose dot products must still fit 32 bits.
inline constexpr float kMaxSpacingQuanta = 2048;
// The dither of factor k is a hash of the row's factor_accumulator plus k * kDitherStride, modulo
// the spacing.
inline constexpr uint32_t kDitherHashMultiplier = 0x9E3779B1;
inline constexpr int16_t kDitherStride = 1273;

// Returns options.item_precision, or its default for a job of that size.
ItemPrecision GetItemPrecision(const TrainingOptions& options, uint64_t user_count,
                               uint64_t item_count);

// Returns the `spacing_scale` of an epoch whose training error is about `noise`, in normalized
// units, or 0 for ItemPrecision::kFull.
float GetSpacingScale(ItemPrecision precision, double noise);

// Returns the limit on the spacing of an item that takes gradient steps.
inline float GetCountSpacing(float spacing_scale, const RowState& state) {
  return spacing_scale * std::min(kMaxRoundedInverseSqrtCount, state.GetInverseSqrtCount());
}

// Rounds each row to its GetCountSpacing. Does nothing if `spacing_scale` is 0.
void RoundItemRows(const RowLayout& layout, float spacing_scale, std::span<std::byte> rows);

// Rounds without a dither, to the largest power of two up to `spacing`.
void RoundRowToNearest(const RowLayout& layout, float spacing, std::byte* row);

}  // namespace dsgd
