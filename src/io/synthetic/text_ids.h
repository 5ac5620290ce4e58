// The text ids of synthetic data. Distinct numbers give distinct texts.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/hash.h"

namespace dsgd {

using UserIdText = std::array<char, 36>;  // In the form of a UUID.
using ItemIdText = std::array<char, 22>;  // "t" and 21 digits of base 32.

// Returns 8 * WordCount digits of DigitBits each, from 0-9 and a-v. The first 64 bits are a
// bijection of `number`. It converts eight digits at a time, one in each byte of a word.
template <int DigitBits, size_t WordCount>
[[gnu::always_inline]] inline std::array<char, 8 * WordCount> FormatIdDigits(uint64_t number) {
  static_assert(std::endian::native == std::endian::little);
  constexpr uint64_t kEachByte = 0x0101010101010101;
  const auto split_lanes = [](uint64_t word, int bit_count, int shift, uint64_t each_lane) {
    const uint64_t mask = ((uint64_t{1} << bit_count) - 1) * each_lane;
    return (word & mask) | (word >> bit_count & mask) << shift;
  };
  auto bits = static_cast<unsigned __int128>(HashCounter(number, 0)) << 64 | MixBits(number);
  std::array<uint64_t, WordCount> words;
#pragma GCC unroll 4
  for (uint64_t& word : words) {
    word = split_lanes(static_cast<uint64_t>(bits), 4 * DigitBits, 32, 1);
    word = split_lanes(word, 2 * DigitBits, 16, 0x0000000100000001);
    word = split_lanes(word, DigitBits, 8, 0x0001000100010001);
    const uint64_t is_letter = (word + (128 - 10) * kEachByte) >> 7 & kEachByte;
    word += '0' * kEachByte + ('a' - '0' - 10) * is_letter;
    bits >>= 8 * DigitBits;
  }
  return std::bit_cast<std::array<char, 8 * WordCount>>(words);
}

inline UserIdText FormatUserId(uint64_t number) {
  const auto digits = FormatIdDigits<4, 4>(number);
  UserIdText text;
  text.fill('-');
  std::memcpy(text.data(), digits.data(), 8);
  std::memcpy(&text[9], &digits[8], 4);
  std::memcpy(&text[14], &digits[12], 4);
  std::memcpy(&text[19], &digits[16], 4);
  std::memcpy(&text[24], &digits[20], 12);
  return text;
}

// Writes the bytes of an ItemIdText to `output`.
inline void WriteItemId(uint64_t number, char* output) {
  const auto digits = FormatIdDigits<5, 3>(number);
  output[0] = 't';
  std::memcpy(output + 1, digits.data(), 8);
  std::memcpy(output + 9, &digits[8], 8);
  std::memcpy(output + 17, &digits[16], 5);
}

}  // namespace dsgd
