#pragma once

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

#include "scoring/score.h"
#include "scoring/tile_kernel.h"

namespace dsgd {

// Covers the rounding of a few float32 operations.
inline constexpr float kRoundingMargin = 1e-6F;

// Upper bounds for one or more items. Neither is NaN.
struct ItemBounds {
  static ItemBounds Compute(std::span<const float> features, float bias) {
    return {.norm = ComputeNormBound(ComputeDot(features, features)),
            .bias = std::isfinite(bias) ? bias + std::abs(bias) * kRoundingMargin
                                        : std::numeric_limits<float>::infinity()};
  }

  void Include(ItemBounds other) {
    norm = std::max(norm, other.norm);
    bias = std::max(bias, other.bias);
  }

  float norm = 0;
  float bias = -std::numeric_limits<float>::infinity();
};

}  // namespace dsgd
