#include "model/blocks/block_packer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "base/huge_pages.h"
#include "model/blocks/block_format.h"

namespace dsgd {
namespace {

uint32_t CountBits(uint64_t value) { return static_cast<uint32_t>(std::bit_width(value)); }

// Counts the distinct values, and then numbers them by descending count.
class LevelTable {
 public:
  bool HasOverflowed() const { return levels_.size() > size_t{1} << kMaxLevelBits; }
  const std::vector<float>& GetLevels() const { return levels_; }

  // Requires !HasOverflowed().
  void CountValue(float value) {
    Slot& slot = FindSlot(value);
    if (slot.count_or_code++ > 0) [[likely]] {
      return;
    }
    slot.bits = std::bit_cast<uint32_t>(value);
    levels_.push_back(value);
  }

  void AssignCodes() {
    std::ranges::stable_sort(levels_, std::greater(),
                             [this](float level) { return FindSlot(level).count_or_code; });
    for (uint32_t code = 0; const float level : levels_) FindSlot(level).count_or_code = code++;
  }

  uint32_t GetCode(float value) { return FindSlot(value).count_or_code; }

 private:
  // A low load avoids mispredicted probes.
  static constexpr uint32_t kSlotBits = kMaxLevelBits + 3;
  static constexpr uint32_t kEmptyBits = UINT32_MAX;  // A NaN.

  struct Slot {
    uint32_t bits = kEmptyBits;
    uint32_t count_or_code = 0;
  };

  Slot& FindSlot(float value) {
    const auto bits = std::bit_cast<uint32_t>(value);
    for (uint32_t index = bits * 0x9E3779B1U >> (32 - kSlotBits);; ++index) {
      Slot& slot = slots_[index % (1U << kSlotBits)];
      if (slot.bits == bits || slot.bits == kEmptyBits) [[likely]] {
        return slot;
      }
    }
  }

  std::vector<Slot> slots_{size_t{1} << kSlotBits};
  std::vector<float> levels_;
};

// Returns the multiple of the spacing that represents `value`. Only 0 becomes 0.
int64_t RoundToGrid(float value, double inverse_spacing) {
  const double scaled = value * inverse_spacing;
  const auto nearest = static_cast<int64_t>(scaled + std::copysign(0.5, scaled));
  return nearest != 0 ? nearest : int{value > 0} - int{value < 0};
}

// Writes bits [first_bit, first_bit + field_bits) of each of `numbers`, and returns their end.
// `field_bits` is at most 32. It overwrites up to 8 bytes past the end.
std::byte* WriteFields(std::span<const uint64_t> numbers, uint32_t first_bit, uint32_t field_bits,
                       std::byte* output) {
  if (field_bits == 0) return output;
  const uint64_t mask = (uint64_t{1} << field_bits) - 1;
  uint64_t pending = 0;
  uint32_t pending_bits = 0;
  for (const uint64_t number : numbers) {
    pending |= (number >> first_bit & mask) << pending_bits;
    pending_bits += field_bits;
    std::memcpy(output, &pending, sizeof(pending));
    output += pending_bits / 8;
    pending >>= pending_bits / 8 * 8;
    pending_bits %= 8;
  }
  return output + CountFieldBytes(1, pending_bits);
}

class BlockPacker {
 public:
  explicit BlockPacker(const UnpackedBlockTable& table) : table_(table) {}

  BlockTable Pack(float value_spacing) {
    for (size_t column = 0; column + 1 < table_.offsets.size(); ++column) ScanBlock(column);
    if (levels_.GetLevels().empty()) return {};
    ChooseCoding(value_spacing);
    std::vector<uint64_t> offsets = {0};
    uint64_t max_byte_count = kBlockPaddingBytes;
    for (const BlockShape& shape : shapes_) max_byte_count += CountMaxBytes(shape);
    Buffer scratch = AllocateScratchBuffer(max_byte_count);
    for (size_t column = 0; column < shapes_.size(); ++column) {
      offsets.push_back(WriteBlock(column, scratch.mutable_data() + offsets.back()) -
                        scratch.data());
    }
    std::memset(scratch.mutable_data() + offsets.back(), 0, kBlockPaddingBytes);
    const Buffer entries = Buffer::CopyFrom(scratch.data(), offsets.back() + kBlockPaddingBytes);
    return {Buffer::FromVector(std::move(offsets)), entries, EncodeCoding()};
  }

 private:
  struct BlockShape {
    PackedBlockHeader header;
    uint32_t max_gap_bits;
  };

  std::span<const BlockEntry> GetBlock(size_t column) const {
    return table_.entries.AsSpan<BlockEntry>().subspan(
        table_.offsets[column], table_.offsets[column + 1] - table_.offsets[column]);
  }

  void ScanBlock(size_t column) {
    uint32_t rating_count = 0;
    uint32_t user_union = 0;
    uint32_t item_delta_union = 0;
    uint32_t last_item = 0;
    float min_value = min_value_;
    float max_value = max_value_;
    VisitRatings(GetBlock(column), [&](uint32_t item, uint32_t user, float value) {
      ++rating_count;
      user_union |= user;
      item_delta_union |= item - std::exchange(last_item, item);
      min_value = std::min(min_value, value);
      max_value = std::max(max_value, value);
      if (!levels_.HasOverflowed()) levels_.CountValue(value);
    });
    min_value_ = min_value;
    max_value_ = max_value;
    const uint32_t user_bits = CountBits(user_union);
    shapes_.push_back(
        {{rating_count, static_cast<uint8_t>(user_bits)}, user_bits + CountBits(item_delta_union)});
  }

  void ChooseCoding(float value_spacing) {
    if (!levels_.HasOverflowed()) {
      coding_ = {ValueCoding::Kind::kLevels, CountBits(levels_.GetLevels().size() - 1)};
      return levels_.AssignCodes();
    }
    // With a wider range, rounding would save little.
    const double range = double{max_value_} - min_value_;
    if (!(range < std::ldexp(double{value_spacing}, kMaxGridBits - 1)) ||
        std::max(-min_value_, max_value_) > std::numeric_limits<float>::max() / 4) {
      return;
    }
    inverse_spacing_ = 1 / double{value_spacing};
    first_multiple_ = RoundToGrid(min_value_, inverse_spacing_);
    coding_ = {ValueCoding::Kind::kGrid,
               CountBits(RoundToGrid(max_value_, inverse_spacing_) - first_multiple_),
               static_cast<float>(first_multiple_) * value_spacing, value_spacing};
  }

  Buffer EncodeCoding() const {
    std::vector<float> levels;
    if (!levels_.HasOverflowed()) {
      levels = levels_.GetLevels();
      levels.resize(size_t{1} << coding_.code_bits);
    }
    Buffer encoded = Buffer::Allocate(sizeof(coding_) + levels.size() * sizeof(float));
    std::memcpy(encoded.mutable_data(), &coding_, sizeof(coding_));
    std::ranges::copy(std::as_bytes(std::span(levels)), encoded.mutable_data() + sizeof(coding_));
    return encoded;
  }

  uint64_t CountMaxBytes(const BlockShape& shape) const {
    const uint64_t group_bytes =
        sizeof(PackedGroupHeader) +
        CountFieldBytes(kRatingsPerGroup, shape.max_gap_bits + coding_.code_bits);
    return sizeof(shape.header) + CountGroups(shape.header.rating_count) * group_bytes;
  }

  // Returns the end of the block.
  std::byte* WriteBlock(size_t column, std::byte* output) {
    if (shapes_[column].header.rating_count == 0) return output;
    if (coding_.kind == ValueCoding::Kind::kLevels) {
      return WriteGroups(column, output, [this](float value) { return levels_.GetCode(value); });
    }
    if (coding_.kind == ValueCoding::Kind::kGrid) {
      return WriteGroups(column, output, [this](float value) {
        return RoundToGrid(value, inverse_spacing_) - first_multiple_;
      });
    }
    return WriteGroups(column, output, [](float value) { return std::bit_cast<uint32_t>(value); });
  }

  std::byte* WriteGroups(size_t column, std::byte* output, const auto& encode_value) {
    const PackedBlockHeader header = shapes_[column].header;
    std::memcpy(output, &header, sizeof(header));
    auto* next_group = reinterpret_cast<PackedGroupHeader*>(output + sizeof(header));
    output = reinterpret_cast<std::byte*>(next_group + CountGroups(header.rating_count));
    std::array<uint64_t, kRatingsPerGroup> gaps;
    std::array<uint64_t, kRatingsPerGroup> codes;
    uint64_t gap_union = 0;
    uint64_t code_union = 0;
    uint64_t last_key = 0;
    uint32_t rating_count = 0;
    VisitRatings(GetBlock(column), [&](uint64_t item, uint32_t user, float value) {
      const uint64_t key = item << header.user_bits | user;
      const uint32_t index = rating_count++ % kRatingsPerGroup;
      gap_union |= gaps[index] = key - std::exchange(last_key, key);
      code_union |= codes[index] = encode_value(value);
      if (index + 1 < kRatingsPerGroup && rating_count < header.rating_count) return;
      const PackedGroupHeader group{static_cast<uint8_t>(CountBits(std::exchange(gap_union, 0))),
                                    static_cast<uint8_t>(CountBits(std::exchange(code_union, 0)))};
      const uint32_t low_bits = std::min<uint32_t>(group.gap_bits, 32);
      *next_group++ = group;
      output = WriteFields({gaps.data(), index + 1}, 0, low_bits, output);
      output = WriteFields({gaps.data(), index + 1}, low_bits, group.gap_bits - low_bits, output);
      output = WriteFields({codes.data(), index + 1}, 0, group.code_bits, output);
    });
    return output;
  }

  const UnpackedBlockTable& table_;
  std::vector<BlockShape> shapes_;
  LevelTable levels_;
  float min_value_ = std::numeric_limits<float>::max();
  float max_value_ = std::numeric_limits<float>::lowest();
  ValueCoding coding_;
  double inverse_spacing_ = 0;
  int64_t first_multiple_ = 0;
};

}  // namespace

float GetValueSpacing(double value_stddev) {
  constexpr int kFractionBits = 8;
  if (!(value_stddev > 0)) return 0;
  const auto spacing = static_cast<float>(std::ldexp(1, std::ilogb(value_stddev) - kFractionBits));
  return std::isnormal(spacing) ? spacing : 0;
}

BlockTable PackBlocks(const UnpackedBlockTable& table, float value_spacing) {
  return BlockPacker(table).Pack(value_spacing);
}

}  // namespace dsgd
