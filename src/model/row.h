// The layout of a user or item row: half-precision factors, padded with zeros to a multiple of
// kLaneCount, then a RowState. journal/row-format.md has the measurements behind it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace dsgd {

// The logical vector width that fixes the order of every sum, whatever the instruction set.
inline constexpr uint32_t kLaneCount = 16;

// Compiling with -DDSGD_ROW_FORMAT=kFloat32 or kBfloat16 selects another factor type. Neither gains
// quality or speed (journal/row-format.md), and their shards are incompatible with a default build;
// bench/experiments/row_format.sh uses them to repeat that comparison.
enum class RowFormat : uint8_t { kFloat16, kBfloat16, kFloat32 };
#ifndef DSGD_ROW_FORMAT
#define DSGD_ROW_FORMAT kFloat16
#endif
inline constexpr RowFormat kRowFormat = RowFormat::DSGD_ROW_FORMAT;
inline constexpr size_t kFactorBytes = kRowFormat == RowFormat::kFloat32 ? 4 : 2;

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
        row_bytes(padded_rank * kFactorBytes + sizeof(RowState)) {}

  RowState& GetState(std::byte* row) const {
    return *reinterpret_cast<RowState*>(row + padded_rank * kFactorBytes);
  }
  const RowState& GetState(const std::byte* row) const {
    return *reinterpret_cast<const RowState*>(row + padded_rank * kFactorBytes);
  }

  uint32_t rank;
  uint32_t padded_rank;
  size_t row_bytes;
};

}  // namespace dsgd
