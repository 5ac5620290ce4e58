// The layout of a BlockTable (journal/design/packed-ratings.md).
//
// A block's keys, item << user_bits | user, ascend, so it stores the gaps between them. An empty
// block has no bytes. The ratings of any other form groups of kRatingsPerGroup, of which the last
// may have fewer. It has a PackedBlockHeader, each group's PackedGroupHeader, and then three parts
// of whole bytes for each group:
//   1. The low bits of each gap, at most 32.
//   2. The remaining bits of each gap, usually none.
//   3. The code of each value.
// Bits are numbered from the least significant one of the first byte.
#pragma once

#include <cstddef>
#include <cstdint>

namespace dsgd {

// Follows the last block, so that a decoder may load whole vectors.
inline constexpr size_t kBlockPaddingBytes = 64;
inline constexpr uint32_t kRatingsPerGroup = 16;
inline constexpr uint32_t kMaxLevelBits = 12;
inline constexpr uint32_t kMaxGridBits = 24;  // A float holds every such code exactly.

struct [[gnu::packed]] PackedBlockHeader {
  uint32_t rating_count;
  uint8_t user_bits;
};

// The widths of the group's largest gap and largest value code. The ratings of a popular item have
// small gaps, and frequent levels have small codes.
struct PackedGroupHeader {
  uint8_t gap_bits;
  uint8_t code_bits;
};

// The start of BlockTable::value_coding.
struct ValueCoding {
  enum class Kind : uint32_t {
    kLevels,  // The code indexes float[1 << code_bits], which follows this struct.
    kGrid,    // The value is grid_origin + code * grid_spacing.
    kFloat,   // The code is the value's 32 bits.
  };

  Kind kind = Kind::kFloat;
  uint32_t code_bits = 32;  // The maximum of any group.
  float grid_origin = 0;
  float grid_spacing = 0;
};

constexpr uint64_t CountGroups(uint64_t rating_count) {
  return (rating_count + kRatingsPerGroup - 1) / kRatingsPerGroup;
}

constexpr uint64_t CountFieldBytes(uint64_t field_count, uint64_t field_bits) {
  return (field_count * field_bits + 7) / 8;
}

}  // namespace dsgd
