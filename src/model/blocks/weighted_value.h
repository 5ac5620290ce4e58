// A rating and its weight in one float, so that ingest, block packing and the core carry weights
// without a further field. The low bits of the mantissa hold the weight, as a float with four steps
// per power of two.
#pragma once

#include <bit>
#include <cstdint>

namespace dsgd {

inline constexpr uint32_t kWeightCodeMask = 63;
inline constexpr int kWeightCodeShift = 21;
inline constexpr auto kMinWeightBits = std::bit_cast<uint32_t>(0x1p-10F);

inline float RemoveRatingWeight(float weighted_value) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(weighted_value) & ~kWeightCodeMask);
}

inline float GetRatingWeight(float weighted_value) {
  const uint32_t code = std::bit_cast<uint32_t>(weighted_value) & kWeightCodeMask;
  return std::bit_cast<float>(kMinWeightBits + (code << kWeightCodeShift));
}

// Rounds `value` to 18 significant bits, and `weight`, from 2^-10 to 32, to 3.
inline float AttachRatingWeight(float value, float weight) {
  constexpr uint32_t kExponentMask = 0x7f800000;
  uint32_t bits = (std::bit_cast<uint32_t>(value) + kWeightCodeMask / 2) & ~kWeightCodeMask;
  if ((bits & kExponentMask) == kExponentMask) bits -= kWeightCodeMask + 1;  // It stays finite.
  if (bits << 1 == 0) bits = 0;  // A sum would not keep the sign of -0.
  const uint32_t code =
      (std::bit_cast<uint32_t>(weight) - kMinWeightBits + (1U << (kWeightCodeShift - 1))) >>
      kWeightCodeShift;
  return std::bit_cast<float>(bits | code);
}

}  // namespace dsgd
