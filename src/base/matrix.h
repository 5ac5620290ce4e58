// Small square matrices. Linear algebra libraries choose their summation order by instruction set
// and cache size; this code has one order, so every machine computes the same bits.
#pragma once

#include <hwy/aligned_allocator.h>

#include <cstddef>
#include <span>
#include <vector>

namespace dsgd {

struct Matrix {
  using Values = hwy::AlignedVector<double>;

  explicit Matrix(size_t dimension) : size(dimension), values(dimension * dimension) {}
  static Matrix CreateIdentity(size_t dimension);

  // Returns row `index`.
  double* operator[](size_t index) { return values.data() + index * size; }
  const double* operator[](size_t index) const { return values.data() + index * size; }

  size_t size;
  Values values;
};

Matrix Transpose(const Matrix& matrix);
Matrix Multiply(const Matrix& left, const Matrix& right);
Matrix ScaleColumns(Matrix matrix, std::span<const double> scales);

// Returns the lower triangular L with L L^T = matrix. Smaller pivots are raised to `min_pivot`.
Matrix FactorCholesky(const Matrix& matrix, double min_pivot);

// Returns X with lower^T X = right.
Matrix SolveTransposed(const Matrix& lower, Matrix right);

// matrix = vectors * diag(values) * vectors^T, with values in descending order.
struct EigenDecomposition {
  std::vector<double> values;
  Matrix vectors;
};
EigenDecomposition DecomposeSymmetric(Matrix matrix);

}  // namespace dsgd
