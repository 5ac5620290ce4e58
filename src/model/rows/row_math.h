// Bulk arithmetic on rows. Every result has the same bits on every instruction set.
#pragma once

#include <cstddef>
#include <cstdint>

#include "model/rows/row.h"

namespace dsgd {

// Writes the layout.padded_rank factors of `row`, times `scale`.
void UnpackFactors(const RowLayout& layout, const std::byte* row, float* factors, float scale = 1);

// Adds the output of UnpackFactors to layout.padded_rank `sums`.
void AddFactors(const RowLayout& layout, const std::byte* row, double* sums, float scale);

// Sets the factors and the bound of `count` rows from a matrix with layout.padded_rank columns.
void PackFactors(const RowLayout& layout, Side side, const float* factors, size_t count,
                 std::byte* rows);

// Packs one row with the smallest range that holds its factors, so that the output of UnpackFactors
// loses nothing. Such a row is for reading only: its dot products may overflow.
void PackTightly(const RowLayout& layout, const float* factors, std::byte* row);

// Returns the number of rows with a value that is not finite, or so large that training cannot
// have converged.
uint64_t CountDivergedRows(const RowLayout& layout, const std::byte* rows, size_t count);

// output = left * right. Each element is a chain of fused multiply-adds in ascending inner index.
// row_count and column_count are multiples of kLaneCount; `right` and `output` are row-major.
struct MatrixProduct {
  size_t row_count = 0;
  size_t inner_count = 0;
  size_t column_count = 0;
  const float* left = nullptr;
  bool is_left_transposed = false;  // Whether `left` is stored as inner_count x row_count.
  const float* right = nullptr;
  float* output = nullptr;
  bool is_lower_triangle = false;  // Whether elements above the diagonal may be left unwritten.
};
void MultiplyMatrices(const MatrixProduct& product);

}  // namespace dsgd
