#include "scoring/least_squares.h"

#include <limits>
#include <numeric>

namespace dsgd {
namespace {

// Makes the system regular if the model was trained without regularization.
constexpr double kRelativeRidge = 1e-9;

std::vector<double> MultiplyVector(const Matrix& matrix, const std::vector<double>& vector) {
  std::vector<double> result(matrix.size);
  for (size_t row = 0; row < matrix.size; ++row) {
    result[row] = std::inner_product(vector.begin(), vector.end(), matrix[row], 0.0);
  }
  return result;
}

}  // namespace

void LeastSquares::AddObservation(std::span<const float> features, double target, double weight) {
  AddLinearTerm(features, weight * target);
  for (size_t row = 0; row < matrix_.size; ++row) {
    for (size_t k = 0; k <= row; ++k) matrix_[row][k] += weight * features[row] * features[k];
  }
}

void LeastSquares::AddLinearTerm(std::span<const float> features, double weight) {
  for (size_t row = 0; row < matrix_.size; ++row) right_side_[row] += weight * features[row];
}

void LeastSquares::AddGramian(const Matrix& gramian, double weight) {
  for (size_t row = 0; row < gramian.size; ++row) {
    for (size_t k = 0; k <= row; ++k) matrix_[row][k] += weight * gramian[row][k];
  }
}

std::vector<float> LeastSquares::Solve() && {
  for (size_t index = 0; index < matrix_.size; ++index) matrix_[index][index] *= 1 + kRelativeRidge;
  // With matrix = L L^T and U = L^-T, the solution is U U^T right_side.
  const Matrix upper = SolveTransposed(FactorCholesky(matrix_, std::numeric_limits<float>::min()),
                                       Matrix::CreateIdentity(matrix_.size));
  const auto solution = MultiplyVector(upper, MultiplyVector(Transpose(upper), right_side_));
  return {solution.begin(), solution.end()};
}

}  // namespace dsgd
