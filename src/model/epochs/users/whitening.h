// The coordinates in which a user epoch computes (journal/design/plays-kernel.md).
//
// With the diagonal penalty M and an orthogonal H, an item y becomes z = H M^-1/2 y, and a user x
// becomes u = H M^1/2 x. Scores do not change, and a play adds a multiple of z to u. H consists of
// Hadamard transforms. It spreads a row over all dimensions, so that one spacing suits them all.
#pragma once

#include <cmath>
#include <vector>

#include "model/kernel/solver.h"

namespace dsgd {

// Returns the diagonal of M^-1/2, with 0 for the padding.
inline std::vector<float> ComputeInverseSqrtPenalties(const SolverParameters& parameters) {
  std::vector<float> result(PadToGroups(parameters.rank));
  for (size_t k = 0; k < parameters.rank; ++k) {
    result[k] = 1 / std::sqrt(parameters.penalties[k] + parameters.regularization);
  }
  return result;
}

}  // namespace dsgd
