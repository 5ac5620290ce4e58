#include "model/blocks/block_packer.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#include "model/blocks/block_format.h"

namespace dsgd {
namespace {

uint32_t CountBits(uint64_t value) { return static_cast<uint32_t>(std::bit_width(value)); }

// Numbers distinct values in the order of their first occurrence.
class LevelTable {
 public:
  bool HasOverflowed() const { return levels_.size() > size_t{1} << kMaxLevelBits; }
  const std::vector<float>& GetLevels() const { return levels_; }

  // Requires !HasOverflowed().
  uint32_t FindOrInsert(float value) {
    const auto bits = std::bit_cast<uint32_t>(value);
    for (uint32_t index = bits * 0x9E3779B1U >> (32 - kSlotBits);; ++index) {
      Slot& slot = slots_[index % (1U << kSlotBits)];
      if (slot.bits == bits) [[likely]] {
        return slot.code;
      }
      if (slot.bits != kEmptyBits) continue;
      slot = {bits, static_cast<uint32_t>(levels_.size())};
      levels_.push_back(value);
      return slot.code;
    }
  }

  // Renumbers the levels by descending `counts`, and sorts those too.
  void SortByCount(std::vector<uint64_t>& counts) {
    std::vector<float> sorted = levels_;
    std::ranges::stable_sort(sorted, std::greater(),
                             [&](float level) { return counts[FindOrInsert(level)]; });
    std::ranges::sort(counts, std::greater());
    *this = {};
    for (const float level : sorted) FindOrInsert(level);
  }

 private:
  static constexpr uint32_t kSlotBits = kMaxLevelBits + 1;
  static constexpr uint32_t kEmptyBits = UINT32_MAX;  // A NaN.

  struct Slot {
    uint32_t bits = kEmptyBits;
    uint32_t code = 0;
  };

  std::vector<Slot> slots_{size_t{1} << kSlotBits};
  std::vector<float> levels_;
};

// Returns the multiple of the spacing that represents `value`. Only 0 becomes 0.
int64_t RoundToGrid(float value, double inverse_spacing) {
  const double scaled = value * inverse_spacing;
  const auto nearest = static_cast<int64_t>(scaled + std::copysign(0.5, scaled));
  return nearest != 0 ? nearest : int{value > 0} - int{value < 0};
}

// Appends fields of up to 32 bits. It overwrites up to 8 bytes past the last field.
class FieldWriter {
 public:
  FieldWriter(std::byte* output, uint32_t field_bits) : output_(output), field_bits_(field_bits) {}

  void Append(uint64_t field) {
    pending_ |= field << pending_bits_;
    pending_bits_ += field_bits_;
    std::memcpy(output_, &pending_, sizeof(pending_));
    output_ += pending_bits_ / 8;
    pending_ >>= pending_bits_ / 8 * 8;
    pending_bits_ %= 8;
  }

 private:
  std::byte* output_;
  const uint32_t field_bits_;
  uint64_t pending_ = 0;
  uint32_t pending_bits_ = 0;
};

class BlockPacker {
 public:
  explicit BlockPacker(const UnpackedBlockTable& table) : table_(table) {}

  BlockTable Pack(float value_spacing) {
    for (size_t column = 0; column + 1 < table_.offsets.size(); ++column) ScanBlock(column);
    if (levels_.GetLevels().empty()) return {};
    ChooseCoding(value_spacing);
    std::vector<uint64_t> offsets = {0};
    size_t byte_count = escape_count_ * sizeof(uint16_t) + kBlockPaddingBytes;
    for (const BlockShape& shape : shapes_) byte_count += CountBytes(shape);
    Buffer entries = Buffer::Allocate(byte_count);
    for (size_t column = 0; column < shapes_.size(); ++column) {
      offsets.push_back(WriteBlock(column, entries.mutable_data() + offsets.back()) -
                        entries.data());
    }
    std::memset(entries.mutable_data() + offsets.back(), 0, kBlockPaddingBytes);
    return {Buffer::FromVector(std::move(offsets)), entries, EncodeCoding()};
  }

 private:
  struct BlockShape {
    PackedBlockHeader header;
    uint64_t bitmap_bytes;
  };

  std::span<const BlockEntry> GetBlock(size_t column) const {
    return table_.entries.AsSpan<BlockEntry>().subspan(
        table_.offsets[column], table_.offsets[column + 1] - table_.offsets[column]);
  }

  void ScanBlock(size_t column) {
    uint32_t rating_count = 0;
    uint32_t user_union = 0;
    uint64_t last_item = 0;
    uint32_t last_user = 0;
    float min_value = min_value_;
    float max_value = max_value_;
    VisitRatings(GetBlock(column), [&](uint32_t item, uint32_t user, float value) {
      ++rating_count;
      user_union |= user;
      last_item = item;
      last_user = user;
      min_value = std::min(min_value, value);
      max_value = std::max(max_value, value);
      if (!levels_.HasOverflowed()) ++level_counts_[levels_.FindOrInsert(value)];
    });
    min_value_ = min_value;
    max_value_ = max_value;
    const uint32_t user_bits = CountBits(user_union);
    const uint64_t last_key = last_item << user_bits | last_user;
    const uint32_t low_bits =
        std::min(kMaxLowBits, CountBits(last_key / std::max(1U, rating_count) / 2));
    shapes_.push_back(
        {{rating_count, static_cast<uint8_t>(user_bits), static_cast<uint8_t>(low_bits)},
         CountFieldBytes(rating_count + (last_key >> low_bits), 1)});
  }

  void ChooseCoding(float value_spacing) {
    if (!levels_.HasOverflowed()) {
      coding_ = {ValueCoding::Kind::kLevels, CountBits(levels_.GetLevels().size() - 1)};
      return ChooseEscapeCode();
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

  // Most play counts are small, so short codes with an escape for the rare levels save half the
  // bits.
  void ChooseEscapeCode() {
    level_counts_.resize(levels_.GetLevels().size());
    levels_.SortByCount(level_counts_);
    const uint64_t rating_count = std::reduce(level_counts_.begin(), level_counts_.end());
    const uint32_t full_bits = coding_.code_bits;
    // It must save a bit per rating, to pay for the slower decoding.
    uint64_t best_size = rating_count * (std::max(full_bits, 1U) - 1);
    for (uint32_t bits = 1; bits < full_bits; ++bits) {
      const uint64_t escape_count =
          std::reduce(level_counts_.begin() + (1 << bits) - 1, level_counts_.end());
      const uint64_t size = rating_count * bits + escape_count * 16 + shapes_.size() * 32;
      if (size >= best_size) continue;
      best_size = size;
      escape_count_ = escape_count;
      coding_ = {ValueCoding::Kind::kEscapedLevels, bits};
    }
  }

  Buffer EncodeCoding() const {
    std::vector<float> levels;
    if (!levels_.HasOverflowed()) {
      levels = levels_.GetLevels();
      levels.resize(std::max(levels.size(), size_t{1} << coding_.code_bits));
    }
    Buffer encoded = Buffer::Allocate(sizeof(coding_) + levels.size() * sizeof(float));
    std::memcpy(encoded.mutable_data(), &coding_, sizeof(coding_));
    std::ranges::copy(std::as_bytes(std::span(levels)), encoded.mutable_data() + sizeof(coding_));
    return encoded;
  }

  // Without the levels of escape codes.
  uint64_t CountBytes(const BlockShape& shape) const {
    const uint32_t count = shape.header.rating_count;
    if (count == 0) return 0;
    return sizeof(PackedBlockHeader) + CountFieldBytes(count, shape.header.low_bits) +
           CountFieldBytes(count, coding_.code_bits) + shape.bitmap_bytes +
           (coding_.kind == ValueCoding::Kind::kEscapedLevels ? sizeof(uint32_t) : 0);
  }

  // Writes the parts in their order, because each overwrites the start of the next. Returns
  // their end.
  std::byte* WriteBlock(size_t column, std::byte* output) {
    const PackedBlockHeader header = shapes_[column].header;
    if (header.rating_count == 0) return output;
    std::memcpy(output, &header, sizeof(header));
    output += sizeof(header);
    bitmap_.assign(shapes_[column].bitmap_bytes / 8 + 1, 0);
    WriteKeys(GetBlock(column), header, output, bitmap_.data());
    output += CountFieldBytes(header.rating_count, header.low_bits);
    output = WriteValues(GetBlock(column), header.rating_count, output);
    std::memcpy(output, bitmap_.data(), shapes_[column].bitmap_bytes);
    return output + shapes_[column].bitmap_bytes;
  }

  static void WriteKeys(std::span<const BlockEntry> block, PackedBlockHeader header,
                        std::byte* low_output, uint64_t* bitmap) {
    FieldWriter writer(low_output, header.low_bits);
    const uint64_t low_mask = (uint64_t{1} << header.low_bits) - 1;
    uint64_t index = 0;
    VisitRatings(block, [&](uint64_t item, uint32_t user, float) {
      const uint64_t key = item << header.user_bits | user;
      writer.Append(key & low_mask);
      const uint64_t position = index++ + (key >> header.low_bits);
      bitmap[position / 64] |= uint64_t{1} << position % 64;
    });
  }

  std::byte* WriteValues(std::span<const BlockEntry> block, uint32_t rating_count,
                         std::byte* output) {
    const auto write_codes = [&](const auto& encode) {
      FieldWriter writer(output, coding_.code_bits);
      VisitRatings(block, [&](uint32_t, uint32_t, float value) { writer.Append(encode(value)); });
      return output + CountFieldBytes(rating_count, coding_.code_bits);
    };
    switch (coding_.kind) {
      case ValueCoding::Kind::kLevels:
        return write_codes([this](float value) { return levels_.FindOrInsert(value); });
      case ValueCoding::Kind::kGrid:
        return write_codes([scale = inverse_spacing_, first = first_multiple_](float value) {
          return RoundToGrid(value, scale) - first;
        });
      case ValueCoding::Kind::kFloat:
        return write_codes([](float value) { return std::bit_cast<uint32_t>(value); });
      case ValueCoding::Kind::kEscapedLevels:
        break;
    }
    escaped_levels_.resize(rating_count);
    uint32_t count = 0;
    std::byte* const end =
        write_codes([&, escape_code = (1U << coding_.code_bits) - 1](float value) {
          const uint32_t level = levels_.FindOrInsert(value);
          escaped_levels_[count] = level;
          count += level >= escape_code ? 1 : 0;
          return std::min(level, escape_code);
        });
    std::memcpy(end, &count, sizeof(count));
    return std::ranges::copy(std::as_bytes(std::span(escaped_levels_).first(count)),
                             end + sizeof(count))
        .out;
  }

  const UnpackedBlockTable& table_;
  std::vector<BlockShape> shapes_;
  LevelTable levels_;
  std::vector<uint64_t> level_counts_ = std::vector<uint64_t>((1 << kMaxLevelBits) + 1);
  uint64_t escape_count_ = 0;
  std::vector<uint16_t> escaped_levels_;
  float min_value_ = std::numeric_limits<float>::max();
  float max_value_ = std::numeric_limits<float>::lowest();
  ValueCoding coding_;
  double inverse_spacing_ = 0;
  int64_t first_multiple_ = 0;
  std::vector<uint64_t> bitmap_;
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
