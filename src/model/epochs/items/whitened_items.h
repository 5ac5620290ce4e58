// The rows of the items during an epoch that solves them. They have the layout of ordinary rows,
// with whitened factors in [-kItemFactorLimit, kItemFactorLimit). The state has their quantum, a
// power of two, in place of the squared bound, and the index of their slice in place of the bias.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "model/epochs/items/item_plan.h"
#include "model/rows/row.h"
#include "model/rows/row_rounding.h"

namespace dsgd {

// A step that is within the same limit cannot overflow, nor can a dot product with high bytes.
inline constexpr int16_t kItemFactorLimit = 16384;
inline constexpr float kMinItemQuantum = 0x1p-60F;

inline float GetItemQuantum(const RowState& item) { return item.GetSquaredBound(); }
inline void SetItemQuantum(float quantum, RowState& item) { item.SetSquaredBound(quantum); }

// It is 0 unless the item is sliced.
inline uint32_t GetItemSlice(const RowState& item) { return static_cast<int32_t>(item.bias); }
inline void SetItemSlice(uint32_t index, RowState& item) { item.bias = static_cast<float>(index); }

// The sum of an item's squared weights has this many zeros as its lowest bits, which do not travel.
inline constexpr int kDroppedWeightBits = 6;
inline float RoundSquaredWeights(float sum) {
  constexpr uint32_t kUnit = 1 << kDroppedWeightBits;
  return std::bit_cast<float>((std::bit_cast<uint32_t>(sum) + kUnit / 2) & -kUnit);
}

// Returns the spacing of compact factors, a power of two. It and its `limit` are in quanta.
inline uint32_t GetSpacingQuanta(float limit) {
  return static_cast<int32_t>(
      RoundDownToPowerOfTwo(std::min(kMaxSpacingQuanta, std::max(1.0F, limit))));
}

// Factor k has a dither of 16 bits: this seed times a hash of k. The seed of the sum 0 is 0. A step
// uses the difference of two dithers, so neither hash may be linear.
inline constexpr int16_t kItemDitherStride = 25033;
inline uint32_t GetDitherSeed(float squared_weight_sum) {
  const uint32_t hash = std::bit_cast<uint32_t>(squared_weight_sum) * kDitherHashMultiplier;
  return (hash ^ hash >> 15) * kDitherHashMultiplier >> 16;
}

// Turns ordinary `items` into the start of their solution, in the basis after `rotation`.
void StartItemRows(const ItemPlan& plan, std::span<const float> rotation, Buffer& items);

// Turns solved `items` into ordinary rows.
void FinishItemRows(const ItemPlan& plan, Buffer& items);

}  // namespace dsgd
