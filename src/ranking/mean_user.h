// The fallback for a user without a personal ranking: an unknown one, or one with a zero vector.
#pragma once

#include <algorithm>
#include <span>

#include "io/factor_source.h"

namespace dsgd {

inline bool IsZeroRow(std::span<const float> features, float bias) {
  return bias == 0 && std::ranges::all_of(features, [](float feature) { return feature == 0; });
}

// Returns the mean of the users of the model's first parts, without those that have a zero vector.
FactorRow ComputeMeanUser(const FactorSource& model);

}  // namespace dsgd
