// The regularized least-squares problem that folds in one user, with the item rows fixed.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/matrix.h"

namespace dsgd {

// Accumulates the normal equations of a sum of squares in the unknown vector x.
class LeastSquares {
 public:
  explicit LeastSquares(size_t dimension) : matrix_(dimension), right_side_(dimension) {}

  // Adds weight * (target - x . features)^2.
  void AddObservation(std::span<const float> features, double target, double weight);

  // Adds -2 * weight * x . features.
  void AddLinearTerm(std::span<const float> features, double weight);

  // Adds weight * x[index]^2.
  void AddPenalty(size_t index, double weight) { matrix_[index][index] += weight; }

  // Adds weight * y^T gramian y, where y is the start of x. It reads only the lower triangle.
  void AddGramian(const Matrix& gramian, double weight);

  // Returns the x that minimizes the sum.
  std::vector<float> Solve() &&;

 private:
  Matrix matrix_;  // Only the lower triangle.
  std::vector<double> right_side_;
};

}  // namespace dsgd
