#include "base/matrix.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "base/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "base/matrix.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Calls visit(tag, index) for whole vectors, and then for single elements. An element-wise
// operation has the same result at any vector width.
HWY_INLINE void VisitVectors(size_t count, const auto& visit) {
  const hn::ScalableTag<double> tag;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= count; index += hn::Lanes(tag)) visit(tag, index);
  for (; index < count; ++index) visit(hn::CappedTag<double, 1>(), index);
}

HWY_INLINE void AddScaled(double scale, const double* source, size_t count, double* target) {
  VisitVectors(count, [=](auto tag, size_t index) HWY_ATTR {
    const auto addend = hn::Set(tag, scale) * hn::LoadU(tag, source + index);
    hn::StoreU(hn::LoadU(tag, target + index) + addend, tag, target + index);
  });
}

HWY_INLINE void RotateRows(double cosine, double sine, size_t count, double* first,
                           double* second) {
  VisitVectors(count, [=](auto tag, size_t index) HWY_ATTR {
    const auto upper = hn::LoadU(tag, first + index);
    const auto lower = hn::LoadU(tag, second + index);
    hn::StoreU(hn::Set(tag, sine) * upper + hn::Set(tag, cosine) * lower, tag, second + index);
    hn::StoreU(hn::Set(tag, cosine) * upper - hn::Set(tag, sine) * lower, tag, first + index);
  });
}

// Returns the sum of weights[row] * matrix[row] over the rows from `first`.
Matrix::Values CombineRows(const Matrix& matrix, const Matrix::Values& weights, size_t first) {
  Matrix::Values sum(matrix.size);
  for (size_t row = first; row < matrix.size; ++row) {
    AddScaled(weights[row], matrix[row], matrix.size, sum.data());
  }
  return sum;
}

// Makes `matrix` tridiagonal with Householder reflections, and applies them to the rows of `basis`.
void Tridiagonalize(Matrix& matrix, Matrix& basis) {
  const size_t size = matrix.size;
  for (size_t first = 1; first + 1 < size; ++first) {
    Matrix::Values normal(matrix[first - 1], matrix[first - 1] + size);
    std::fill_n(normal.begin(), first, 0);
    const double squared_norm =
        std::inner_product(normal.begin(), normal.end(), normal.begin(), 0.);
    if (squared_norm < std::numeric_limits<double>::min()) continue;
    const double norm = std::copysign(std::sqrt(squared_norm), normal[first]);
    normal[first] += norm;
    const double scale = 1 / (norm * normal[first]);  // The reflection is I - scale * n n^T.

    Matrix::Values update = CombineRows(matrix, normal, first);
    const double projection = std::inner_product(normal.begin(), normal.end(), update.begin(), 0.);
    AddScaled(-scale * projection / 2, normal.data(), size, update.data());
    std::fill_n(update.begin(), first, 0);
    const Matrix::Values reflected = CombineRows(basis, normal, first);
    const size_t column = first / 8 * 8;  // Aligned; both vectors are zero before `first`.
    for (size_t row = first; row < size; ++row) {
      AddScaled(-scale * normal[row], &update[column], size - column, matrix[row] + column);
      AddScaled(-scale * update[row], &normal[column], size - column, matrix[row] + column);
      AddScaled(-scale * normal[row], reflected.data(), size, basis[row]);
    }
    matrix[first - 1][first] = -norm;
  }
}

// Runs one implicit QL step with a Wilkinson shift on rows [first, last] of a tridiagonal matrix.
void RunQlStep(size_t first, size_t last, std::vector<double>& diagonal,
               std::vector<double>& off_diagonal, Matrix& basis) {
  const double ratio = (diagonal[first + 1] - diagonal[first]) / (2 * off_diagonal[first]);
  double pivot = diagonal[last] - diagonal[first] +
                 off_diagonal[first] / (ratio + std::copysign(std::sqrt(ratio * ratio + 1), ratio));
  double sine = 1;
  double cosine = 1;
  double shift = 0;
  for (size_t row = last; row-- > first;) {
    const double bulge = sine * off_diagonal[row];
    const double coupling = cosine * off_diagonal[row];
    const double radius = std::sqrt(bulge * bulge + pivot * pivot);
    off_diagonal[row + 1] = row + 1 == last ? 0 : radius;
    if (radius == 0) {
      diagonal[row + 1] -= shift;
      return;
    }
    sine = bulge / radius;
    cosine = pivot / radius;
    const double shifted = diagonal[row + 1] - shift;
    const double rotated = (diagonal[row] - shifted) * sine + 2 * cosine * coupling;
    shift = sine * rotated;
    diagonal[row + 1] = shifted + shift;
    pivot = cosine * rotated - coupling;
    RotateRows(cosine, sine, basis.size, basis[row], basis[row + 1]);
  }
  diagonal[first] -= shift;
  off_diagonal[first] = pivot;
}

// Returns the eigenvalues of the symmetric `matrix`; the rows of `basis` become eigenvectors.
std::vector<double> Diagonalize(Matrix matrix, Matrix& basis) {
  constexpr int kMaxStepsPerValue = 64;  // Two or three are typical.
  Tridiagonalize(matrix, basis);
  const size_t size = matrix.size;
  std::vector<double> diagonal(size);
  std::vector<double> off_diagonal(size);
  double tolerance = 0;
  for (size_t row = 0; row < size; ++row) {
    diagonal[row] = matrix[row][row];
    if (row + 1 < size) off_diagonal[row] = matrix[row][row + 1];
    tolerance =
        std::max(tolerance, 0x1p-52 * (std::abs(diagonal[row]) + std::abs(off_diagonal[row])));
  }
  for (size_t first = 0; first < size; ++first) {
    for (int step = 0; step < kMaxStepsPerValue; ++step) {
      size_t last = first;
      while (last + 1 < size && std::abs(off_diagonal[last]) > tolerance) ++last;
      if (last == first) break;
      RunQlStep(first, last, diagonal, off_diagonal, basis);
    }
  }
  return diagonal;
}

Matrix MultiplyOnTarget(const Matrix& left, const Matrix& right) {
  Matrix result(left.size);
  for (size_t row = 0; row < left.size; ++row) {
    for (size_t inner = 0; inner < left.size; ++inner) {
      if (left[row][inner] != 0) AddScaled(left[row][inner], right[inner], left.size, result[row]);
    }
  }
  return result;
}

Matrix SolveTransposedOnTarget(const Matrix& lower, Matrix right) {
  for (size_t row = lower.size; row-- > 0;) {
    for (size_t column = 0; column < lower.size; ++column) right[row][column] /= lower[row][row];
    for (size_t earlier = 0; earlier < row; ++earlier) {
      AddScaled(-lower[row][earlier], right[row], lower.size, right[earlier]);
    }
  }
  return right;
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(Diagonalize);
HWY_EXPORT(MultiplyOnTarget);
HWY_EXPORT(SolveTransposedOnTarget);

Matrix Matrix::CreateIdentity(size_t dimension) {
  Matrix identity(dimension);
  for (size_t row = 0; row < dimension; ++row) identity[row][row] = 1;
  return identity;
}

Matrix Transpose(const Matrix& matrix) {
  Matrix result(matrix.size);
  for (size_t row = 0; row < matrix.size; ++row) {
    for (size_t column = 0; column < matrix.size; ++column) {
      result[column][row] = matrix[row][column];
    }
  }
  return result;
}

Matrix Multiply(const Matrix& left, const Matrix& right) {
  return HWY_DYNAMIC_DISPATCH(MultiplyOnTarget)(left, right);
}

Matrix ScaleColumns(Matrix matrix, std::span<const double> scales) {
  for (size_t row = 0; row < matrix.size; ++row) {
    for (size_t column = 0; column < matrix.size; ++column) matrix[row][column] *= scales[column];
  }
  return matrix;
}

Matrix FactorCholesky(const Matrix& matrix, double min_pivot) {
  Matrix lower(matrix.size);
  for (size_t row = 0; row < matrix.size; ++row) {
    for (size_t column = 0; column <= row; ++column) {
      const double rest = matrix[row][column] -
                          std::inner_product(lower[row], lower[row] + column, lower[column], 0.0);
      lower[row][column] =
          column == row ? std::sqrt(std::max(rest, min_pivot)) : rest / lower[column][column];
    }
  }
  return lower;
}

Matrix SolveTransposed(const Matrix& lower, Matrix right) {
  return HWY_DYNAMIC_DISPATCH(SolveTransposedOnTarget)(lower, std::move(right));
}

EigenDecomposition DecomposeSymmetric(Matrix matrix) {
  Matrix basis = Matrix::CreateIdentity(matrix.size);
  const std::vector<double> values = HWY_DYNAMIC_DISPATCH(Diagonalize)(std::move(matrix), basis);
  std::vector<size_t> order(basis.size);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t index) { return values[index]; });
  EigenDecomposition result{{}, Matrix(basis.size)};
  for (size_t column = 0; column < basis.size; ++column) {
    result.values.push_back(values[order[column]]);
    for (size_t row = 0; row < basis.size; ++row) {
      result.vectors[row][column] = basis[order[column]][row];
    }
  }
  return result;
}

}  // namespace dsgd
#endif
