#pragma once

#include <initializer_list>
#include <numbers>

namespace dsgd {

// Returns 2^fraction for a fraction in [0, 1]. The last bit of std::exp2 depends on the C library.
inline double ComputeExp2(double fraction) {
  const double exponent = fraction * std::numbers::ln2;
  double series = 0;
  for (const double coefficient : {1. / 39916800, 1. / 3628800, 1. / 362880, 1. / 40320, 1. / 5040,
                                   1. / 720, 1. / 120, 1. / 24, 1. / 6, 1. / 2, 1., 1.}) {
    series = series * exponent + coefficient;
  }
  return series;
}

}  // namespace dsgd
