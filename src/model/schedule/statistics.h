// Fixed-point sums, which are exact and so do not depend on the order of their terms.
#pragma once

#include <cstdint>
#include <limits>

namespace dsgd {

// Sums up to 2^39 (5e11) are representable, with a resolution of 6e-8.
inline constexpr double kFixedPointScale = 1 << 24;
inline constexpr int64_t kMaxFixedPoint = std::numeric_limits<int64_t>::max();

// Returns kMaxFixedPoint if `value` is out of range or not a number.
inline int64_t ToFixedPoint(double value) {
  const double scaled = value * kFixedPointScale;
  return scaled > -0x1p63 && scaled < 0x1p63 ? static_cast<int64_t>(scaled) : kMaxFixedPoint;
}

// Returns kMaxFixedPoint if the sum is out of range.
inline int64_t AddFixedPoint(int64_t left, int64_t right) {
  int64_t sum = 0;
  return __builtin_add_overflow(left, right, &sum) ? kMaxFixedPoint : sum;
}

inline double FromFixedPoint(int64_t value) {
  return static_cast<double>(value) / kFixedPointScale;
}

}  // namespace dsgd
