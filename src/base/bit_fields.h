// Gathers and scatters the bits that a mask selects, as the instructions PEXT and PDEP do.
#pragma once

#include <bit>
#include <cstdint>

namespace dsgd {

// Calls visit(field, distance) for each run of set bits of `mask`, which gathering moves that far.
void VisitBitFields(uint64_t mask, const auto& visit) {
  for (int gathered_count = 0; mask != 0;) {
    const int first = std::countr_zero(mask);
    const uint64_t carry = mask + (uint64_t{1} << first);
    visit(mask & ~carry, first - gathered_count);
    gathered_count += std::countr_zero(carry) - first;
    mask &= carry;
  }
}

inline uint64_t GatherBitsPortably(uint64_t word, uint64_t mask) {
  uint64_t result = 0;
  VisitBitFields(mask, [&](uint64_t field, int distance) { result |= (word & field) >> distance; });
  return result;
}

inline uint64_t ScatterBitsPortably(uint64_t word, uint64_t mask) {
  uint64_t result = 0;
  VisitBitFields(mask, [&](uint64_t field, int distance) { result |= word << distance & field; });
  return result;
}

#ifdef __x86_64__
// Before Zen 3, AMD's processors take hundreds of cycles for these instructions.
inline bool HasFastBitGather() {
  return __builtin_cpu_supports("bmi2") && !__builtin_cpu_is("amdfam15h") &&
         !__builtin_cpu_is("amdfam17h");
}
#else
inline bool HasFastBitGather() { return false; }
#endif

// `is_fast` is the result of HasFastBitGather. Assembly needs no other target for the caller.
inline uint64_t GatherBits(uint64_t word, uint64_t mask, [[maybe_unused]] bool is_fast) {
#ifdef __x86_64__
  if (is_fast) [[likely]] {
    asm volatile("pext %1, %0, %0" : "+r"(word) : "rm"(mask));
    return word;
  }
#endif
  return GatherBitsPortably(word, mask);
}

inline uint64_t ScatterBits(uint64_t word, uint64_t mask, [[maybe_unused]] bool is_fast) {
#ifdef __x86_64__
  if (is_fast) [[likely]] {
    asm volatile("pdep %1, %0, %0" : "+r"(word) : "rm"(mask));
    return word;
  }
#endif
  return ScatterBitsPortably(word, mask);
}

}  // namespace dsgd
