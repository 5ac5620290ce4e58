// Gathers and scatters the bits that a mask selects, as the instructions PEXT and PDEP do.
#pragma once

#include <bit>
#include <cstdint>

namespace dsgd {

#ifdef __x86_64__
// Before Zen 3, AMD's processors take hundreds of cycles for these instructions.
inline bool HasFastBitGather() {
  return __builtin_cpu_supports("bmi2") && !__builtin_cpu_is("amdfam15h") &&
         !__builtin_cpu_is("amdfam17h");
}
#else
inline bool HasFastBitGather() { return false; }
#endif

enum class BitMove : uint8_t { kGather, kScatter };

// `is_fast` is the result of HasFastBitGather. Assembly needs no other target for the caller.
template <BitMove kMove>
[[gnu::always_inline]] inline uint64_t MoveBits(uint64_t word, uint64_t mask,
                                                [[maybe_unused]] bool is_fast) {
#ifdef __x86_64__
  if (is_fast) [[likely]] {
    if constexpr (kMove == BitMove::kGather)
      asm volatile("pext %1, %0, %0" : "+r"(word) : "rm"(mask));
    if constexpr (kMove == BitMove::kScatter)
      asm volatile("pdep %1, %0, %0" : "+r"(word) : "rm"(mask));
    return word;
  }
#endif
  uint64_t result = 0;
  // Each step moves one run of set bits.
  for (int gathered_count = 0; mask != 0;) {
    const int first = std::countr_zero(mask);
    const int distance = first - gathered_count;
    const uint64_t carry = mask + (uint64_t{1} << first);
    const uint64_t field = mask & ~carry;
    result |= kMove == BitMove::kGather ? (word & field) >> distance : word << distance & field;
    gathered_count += std::countr_zero(carry) - first;
    mask &= carry;
  }
  return result;
}

inline uint64_t GatherBits(uint64_t word, uint64_t mask, bool is_fast) {
  return MoveBits<BitMove::kGather>(word, mask, is_fast);
}

inline uint64_t ScatterBits(uint64_t word, uint64_t mask, bool is_fast) {
  return MoveBits<BitMove::kScatter>(word, mask, is_fast);
}

}  // namespace dsgd
