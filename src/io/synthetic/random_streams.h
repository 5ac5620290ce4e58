// The random numbers of a synthetic data set. They use only correctly rounded operations.
#pragma once

#include <cmath>
#include <cstdint>

#include "base/hash.h"

namespace dsgd {

// Independent random sequences.
enum class RandomStream : uint8_t {
  kActivity,
  kCluster,
  kHit,
  kDraws,
  kNoise,
  kUser,
  kItem,
  kCentroid,
  kLeaves,
  kUserOrder,
};

inline uint64_t GetRandomBits(uint64_t key, RandomStream stream, uint64_t counter) {
  return HashCounter(HashCounter(key, static_cast<uint64_t>(stream)), counter);
}

// Returns a uniform value in (0, 1).
inline double ToUniform(uint64_t bits) {
  return (static_cast<uint32_t>(bits >> 32) + 0.5) * 0x1p-32;
}

// Returns a log-logistic value with median 1 and tail exponent 1.6.
inline double ToHeavyTailed(uint64_t bits) {
  const double uniform = ToUniform(bits);
  const double root = std::sqrt(uniform / (1 - uniform));
  return root * std::sqrt(std::sqrt(root));
}

}  // namespace dsgd
