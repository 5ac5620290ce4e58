// Hashes and counter-based random numbers. Their values are part of the model's definition and of
// stored formats, so they must never change.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace dsgd {

// A bijective mix of 64 bits (the SplitMix64 finalizer).
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Returns element `counter` of the random sequence named by `key`.
constexpr uint64_t HashCounter(uint64_t key, uint64_t counter) {
  return MixBits(key + (counter + 1) * 0x9e3779b97f4a7c15);
}

// Maps a uniform 64-bit value to [0, bound).
constexpr uint64_t ReduceToRange(uint64_t hash, uint64_t bound) {
  return static_cast<uint64_t>((static_cast<unsigned __int128>(hash) * bound) >> 64);
}

// XXH3, 64 bits.
uint64_t HashBytes(const void* data, size_t size, uint64_t seed = 0);

// XXH3, 128 bits. It detects accidental corruption and is not cryptographic.
struct Digest {
  uint64_t high = 0;
  uint64_t low = 0;

  static Digest Compute(std::string_view bytes);
  // Throws kCorruption unless `text` is 32 hexadecimal digits.
  static Digest ParseHex(std::string_view text);
  std::string ToHex() const;

  auto operator<=>(const Digest&) const = default;
};

}  // namespace dsgd
