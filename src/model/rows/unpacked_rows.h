// Packed rows as the float32 rows that scoring/score.h reads.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "model/rows/row_math.h"
#include "scoring/score.h"

namespace dsgd {

struct UnpackedRows {
  FactorRows GetView() const { return {rank, features, biases}; }

  size_t rank = 0;  // Padded.
  std::vector<float> features;
  std::vector<float> biases;
};

inline UnpackedRows UnpackRows(const RowLayout& layout, std::span<const std::byte> rows) {
  const size_t row_count = rows.size() / layout.row_bytes;
  UnpackedRows result{layout.padded_rank, std::vector<float>(row_count * layout.padded_rank),
                      std::vector<float>(row_count)};
  for (size_t index = 0; index < row_count; ++index) {
    const std::byte* const row = &rows[index * layout.row_bytes];
    result.biases[index] = layout.GetState(row).bias;
    UnpackFactors(layout, row, &result.features[index * layout.padded_rank]);
  }
  return result;
}

}  // namespace dsgd
