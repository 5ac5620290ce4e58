// The layout of a BlockTable (journal/packed-ratings.md).
//
// A block's keys, item << user_bits | user, ascend, so they are stored in Elias-Fano coding. An
// empty block has no bytes. Any other has four parts, each of whole bytes:
//   1. PackedBlockHeader.
//   2. The low `low_bits` bits of each key.
//   3. The code of each value, in ValueCoding::code_bits bits.
//      With kEscapedLevels, the number of escape codes follows in 32 bits, and then the level of
//      each in 16.
//   4. A bitmap in which rating i sets bit i + (key >> low_bits).
// Bits are numbered from the least significant one of the first byte.
#pragma once

#include <cstddef>
#include <cstdint>

namespace dsgd {

// Follows the last block, so that a decoder may load whole vectors.
inline constexpr size_t kBlockPaddingBytes = 64;
inline constexpr uint32_t kMaxLowBits = 31;
inline constexpr uint32_t kMaxLevelBits = 12;
inline constexpr uint32_t kMaxGridBits = 24;  // A float holds every such code exactly.

struct [[gnu::packed]] PackedBlockHeader {
  uint32_t rating_count;
  uint8_t user_bits;
  uint8_t low_bits;
};

// The start of BlockTable::value_coding.
struct ValueCoding {
  enum class Kind : uint32_t {
    kLevels,  // The code indexes float[1 << code_bits], which follows this struct.
    kGrid,    // The value is grid_origin + code * grid_spacing.
    kFloat,   // The code is the value's 32 bits.
    // As kLevels, but the highest code is an escape, and further levels follow the struct.
    kEscapedLevels,
  };

  Kind kind = Kind::kFloat;
  uint32_t code_bits = 32;
  float grid_origin = 0;
  float grid_spacing = 0;
};

constexpr uint64_t CountFieldBytes(uint64_t field_count, uint64_t field_bits) {
  return (field_count * field_bits + 7) / 8;
}

}  // namespace dsgd
