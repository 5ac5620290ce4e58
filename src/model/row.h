// The layout of a user or item row: half-precision factors, padded with zeros to a multiple of
// kLaneCount, then a RowState. journal/row-format.md has the measurements behind it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace dsgd {

// The logical vector width that fixes the order of every sum, whatever the instruction set.
inline constexpr uint32_t kLaneCount = 16;

constexpr size_t PadToLanes(size_t count) {
  return (count + kLaneCount - 1) / kLaneCount * kLaneCount;
}

struct RowState {
  float bias;                // Always 0 for plays.
  float inverse_sqrt_count;  // 1 / sqrt(training ratings of the row).
  float factor_accumulator;  // The factors' step size decreases as this sum grows.
  float bias_accumulator;    // The same for the bias.
};

struct RowLayout {
  explicit constexpr RowLayout(uint32_t factor_count)
      : rank(factor_count),
        padded_rank(PadToLanes(factor_count)),
        row_bytes(padded_rank * sizeof(uint16_t) + sizeof(RowState)) {}

  RowState& GetState(std::byte* row) const {
    return *reinterpret_cast<RowState*>(row + padded_rank * sizeof(uint16_t));
  }
  const RowState& GetState(const std::byte* row) const {
    return *reinterpret_cast<const RowState*>(row + padded_rank * sizeof(uint16_t));
  }

  uint32_t rank;
  uint32_t padded_rank;
  size_t row_bytes;
};

}  // namespace dsgd
