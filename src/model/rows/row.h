// The layout of a user or item row: 16-bit fixed-point factors, padded with zeros to a multiple of
// kGroupSize, then a RowState. journal/design/row-format.md has the measurements behind it.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace dsgd {

enum class Side : uint8_t { kUsers, kItems };

// The logical vector width that fixes the order of every floating-point sum, whatever the
// instruction set. A group of factors fills the same number of bytes.
inline constexpr uint32_t kLaneCount = 16;
inline constexpr uint32_t kGroupSize = 2 * kLaneCount;

// The fixed-point value that stands for 1, in a coefficient or as a share of a row's range.
inline constexpr float kFixedPointOne = 32768;

constexpr size_t PadToLanes(size_t count) {
  return (count + kLaneCount - 1) / kLaneCount * kLaneCount;
}

constexpr size_t PadToGroups(size_t count) {
  return (count + kGroupSize - 1) / kGroupSize * kGroupSize;
}

struct RowState {
  static constexpr uint32_t kUpperHalf = 0xFFFF0000;
  static constexpr uint32_t kExponentMask = 0x7F800000;

  // These turn the exponent of the squared bound into that of the quantum, and negate it.
  static constexpr uint32_t kQuantumAddend = (127 - 2 * 14) << 23;
  static constexpr uint32_t kInverseMinuend = (2 * 127) << 23;

  // An item's bound is its norm before rounding. A user's is fixed for an epoch, and leaves the row
  // room to grow.
  float GetSquaredBound() const { return std::bit_cast<float>(packed_scalars & kUpperHalf); }
  void SetSquaredBound(float value) {
    packed_scalars = (packed_scalars & ~kUpperHalf) | (std::bit_cast<uint32_t>(value) & kUpperHalf);
  }

  // Returns the value of one fixed-point step. The row's range, kFixedPointOne such steps, is the
  // smallest power of two above its bound.
  float GetQuantum() const {
    return std::bit_cast<float>((packed_scalars + kQuantumAddend) >> 1 & kExponentMask);
  }
  float GetInverseQuantum() const {
    return std::bit_cast<float>(kInverseMinuend - std::bit_cast<uint32_t>(GetQuantum()));
  }

  // 1 / sqrt(training ratings of the row).
  float GetInverseSqrtCount() const { return std::bit_cast<float>(packed_scalars << 16); }
  void SetInverseSqrtCount(float value) {
    packed_scalars = (packed_scalars & kUpperHalf) | std::bit_cast<uint32_t>(value) >> 16;
  }

  // In a committed model, an item's vector is its factors times this (model/trends/item_trend.h).
  // It replaces bias_accumulator, which plays do not use and which is otherwise never negative.
  float GetTrendScale() const { return bias_accumulator < 0 ? -bias_accumulator : 1; }
  void SetTrendScale(float scale) { bias_accumulator = -scale; }

  float bias;                // Always 0 for plays.
  uint32_t packed_scalars;   // Two floats, truncated to their upper halves.
  float factor_accumulator;  // The factors' step size decreases as this sum grows.
  float bias_accumulator;    // The same for the bias.
};

// `value` is positive. Infinity stays infinite.
inline float RoundDownToPowerOfTwo(float value) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(value) & RowState::kExponentMask);
}

// Returns the squared bound of a row whose factors have `squared_norm`. No factor then rounds past
// the range, and a dot product fits 32 bits until the user's norm is twice its range.
inline float ComputeSquaredBound(Side side, float squared_norm) {
  // A user's step can be as long as the learning rate, whatever its norm.
  return side == Side::kUsers ? std::max(2 * squared_norm, 4.0F)
                              : squared_norm * (1 + 0x1p-8F) + 0x1p-80F;
}

struct RowLayout {
  explicit constexpr RowLayout(uint32_t factor_count)
      : rank(factor_count),
        padded_rank(PadToGroups(factor_count)),
        row_bytes(padded_rank * sizeof(int16_t) + sizeof(RowState)) {}

  RowState& GetState(std::byte* row) const {
    return *reinterpret_cast<RowState*>(row + padded_rank * sizeof(int16_t));
  }
  const RowState& GetState(const std::byte* row) const {
    return *reinterpret_cast<const RowState*>(row + padded_rank * sizeof(int16_t));
  }

  uint32_t rank;
  uint32_t padded_rank;
  size_t row_bytes;
};

}  // namespace dsgd
