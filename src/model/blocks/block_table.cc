#include "model/blocks/block_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <string_view>
#include <utility>

#include "base/simd_targets.h"
#include "base/validation.h"
#include "model/blocks/block_format.h"

#ifndef DSGD_BLOCK_TABLE_TYPES
#define DSGD_BLOCK_TABLE_TYPES
namespace dsgd {
namespace {

// The parts of a block that is not empty.
struct PackedBlock {
  PackedBlockHeader header;
  ValueCoding coding;
  const float* levels;
  const std::byte* low_fields;
  const std::byte* value_codes;
  std::span<const std::byte> bitmap;
  size_t level_count;
  std::span<const std::byte> escaped_levels;
};

// For each byte, the number of zeros below each of its ones.
alignas(64) constexpr auto kZeroCounts = [] {
  std::array<std::array<uint32_t, 8>, 256> counts{};
  for (uint32_t byte = 0; byte < counts.size(); ++byte) {
    for (uint32_t bit = 0, one_count = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) == 0) continue;
      counts[byte][one_count] = bit - one_count;
      ++one_count;
    }
  }
  return counts;
}();

constexpr std::string_view kTableSubject = "a block table";

}  // namespace
}  // namespace dsgd
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/blocks/block_table.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using WordTag = hn::CappedTag<uint32_t, kBlockPaddingBytes / sizeof(uint32_t)>;
using Words = hn::Vec<WordTag>;
constexpr WordTag kWords;
constexpr hn::RebindToSigned<WordTag> kIntegers;
constexpr hn::RebindToFloat<WordTag> kFloats;
constexpr uint32_t kLaneCount = hn::MaxLanes(kWords);
// Ratings are decoded in chunks whose intermediate arrays stay in the L1 cache.
constexpr uint32_t kChunkSize = 256;

// Returns the `field_bits` <= 32 bit fields from `index` on, which is a multiple of kLaneCount.
// They are within one vector's bytes.
HWY_INLINE Words LoadFields(const std::byte* fields, uint32_t field_bits, uint64_t index) {
  const uint64_t first_bit = index * field_bits;
  const Words words =
      hn::BitCast(kWords, hn::LoadU(hn::Repartition<uint8_t, WordTag>(),
                                    reinterpret_cast<const uint8_t*>(fields + first_bit / 8)));
  // Eight fields end at a byte boundary.
  const Words bits = hn::MulAdd(hn::Iota(kWords, 0), hn::Set(kWords, field_bits),
                                hn::Set(kWords, kLaneCount % 8 == 0 ? 0 : first_bit % 8));
  const Words lanes = hn::ShiftRight<5>(bits);
  const Words next_lanes =
      hn::Min(hn::Add(lanes, hn::Set(kWords, 1)), hn::Set(kWords, kLaneCount - 1));
  const Words low = hn::TableLookupLanes(words, hn::IndicesFromVec(kWords, lanes));
  const Words high = hn::TableLookupLanes(words, hn::IndicesFromVec(kWords, next_lanes));
  const Words shift_mask = hn::Set(kWords, 31);
  return hn::And(hn::Or(hn::Shr(low, hn::And(bits, shift_mask)),
                        hn::Shl(hn::Add(high, high), hn::AndNot(bits, shift_mask))),
                 hn::Set(kWords, static_cast<uint32_t>((uint64_t{1} << field_bits) - 1)));
}

// Writes `base` plus the number of zeros below each one of `word`. It may write 64 values.
HWY_INLINE void WriteZeroCounts(uint64_t word, uint32_t base, uint32_t* output) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
  const hn::ScalableTag<uint8_t> bytes;
  const hn::Rebind<uint8_t, WordTag> quarter;
  const auto mask = hn::LoadMaskBits(bytes, reinterpret_cast<const uint8_t*>(&word));
  HWY_ALIGN uint8_t counts[64];
  hn::Store(hn::Sub(hn::Compress(hn::Iota(bytes, 0), mask), hn::Iota(bytes, 0)), bytes, counts);
  // Two fifths of the bits are ones, so most words have at most 32.
  const size_t count = std::popcount(word) <= 32 ? 32 : 64;
  for (size_t index = 0; index < count; index += kLaneCount) {
    hn::StoreU(
        hn::Add(hn::PromoteTo(kWords, hn::Load(quarter, counts + index)), hn::Set(kWords, base)),
        kWords, output + index);
  }
#else
  const hn::CappedTag<uint32_t, 8> tag;
#pragma GCC unroll 8
  for (int shift = 0; shift < 64; shift += 8) {
    const auto byte = static_cast<uint32_t>(word >> shift & 0xFF);
    for (size_t lane = 0; lane < 8; lane += hn::Lanes(tag)) {
      hn::StoreU(hn::Add(hn::Load(tag, &kZeroCounts[byte][lane]), hn::Set(tag, base)), tag,
                 output + lane);
    }
    output += std::popcount(byte);
    base += 8 - std::popcount(byte);
  }
#endif
}

class BlockDecoder {
 public:
  BlockDecoder(const PackedBlock& block, BlockEntry* output)
      : block_(block),
        bitmap_(block.bitmap),
        escaped_levels_(block.escaped_levels),
        output_(output) {
    items_[kLaneCount - 1] = 0;
  }

  // Returns the end of the entries.
  BlockEntry* Decode() {
    for (uint32_t first = 0; first < block_.header.rating_count;) {
      const uint32_t count = std::min(kChunkSize, block_.header.rating_count - first);
      ReadHighParts(count);
      DecodeKeys(first, count);
      DecodeValues(first, count);
      if (!TryWriteWithoutJumps(count)) WriteWithJumps(count);
      items_[kLaneCount - 1] = items_[kLaneCount - 1 + count];
      high_count_ -= count;
      std::memmove(high_parts_, high_parts_ + count, high_count_ * sizeof(uint32_t));
      first += count;
    }
    return output_;
  }

 private:
  // Fills high_parts_ to at least `count`, and zeroes the lanes after them.
  void ReadHighParts(uint32_t count) {
    uint32_t high_count = high_count_;
    uint32_t zero_count = zero_count_;
    size_t index = 0;
    for (const auto bitmap = bitmap_; high_count < count && index < bitmap.size(); index += 8) {
      uint64_t word = 0;
      std::memcpy(&word, &bitmap[index], sizeof(word));
      if (bitmap.size() - index < 8) word &= (uint64_t{1} << (bitmap.size() - index) * 8) - 1;
      WriteZeroCounts(word, zero_count, &high_parts_[high_count]);
      high_count += std::popcount(word);
      zero_count += 64 - std::popcount(word);
    }
    RequireValid(high_count >= count, kTableSubject, "bitmap");
    hn::StoreU(hn::Zero(kWords), kWords, &high_parts_[high_count]);
    bitmap_ = bitmap_.subspan(std::min(index, bitmap_.size()));
    high_count_ = high_count;
    zero_count_ = zero_count;
  }

  void DecodeKeys(uint64_t first, uint32_t count) {
    const std::byte* const fields = block_.low_fields;
    const int low_bits = block_.header.low_bits;
    const int user_bits = block_.header.user_bits;
    for (uint32_t index = 0; index < count; index += kLaneCount) {
      const Words low = LoadFields(fields, low_bits, first + index);
      const Words high = hn::Load(kWords, &high_parts_[index]);
      hn::Store(hn::And(hn::Or(hn::ShiftLeftSame(high, low_bits), low),
                        hn::Set(kWords, (1U << user_bits) - 1)),
                kWords, &users_[index]);
      hn::Store(low_bits <= user_bits ? hn::ShiftRightSame(high, user_bits - low_bits)
                                      : hn::Or(hn::ShiftLeftSame(high, low_bits - user_bits),
                                               hn::ShiftRightSame(low, user_bits)),
                kWords, &items_[kLaneCount + index]);
    }
  }

  void DecodeValues(uint64_t first, uint32_t count) {
    const std::byte* const fields = block_.value_codes;
    const float* const levels = block_.levels;
    const ValueCoding coding = block_.coding;
    const size_t level_count = size_t{1} << coding.code_bits;
    const bool has_few_levels =
        coding.kind == ValueCoding::Kind::kLevels && level_count <= kLaneCount;
    const auto few_levels = hn::LoadN(kFloats, levels, has_few_levels ? level_count : 0);
    for (uint32_t index = 0; index < count; index += kLaneCount) {
      const auto codes =
          hn::BitCast(kIntegers, LoadFields(fields, coding.code_bits, first + index));
      auto values = hn::BitCast(kFloats, codes);
      if (has_few_levels) {
        values = hn::TableLookupLanes(few_levels, hn::IndicesFromVec(kFloats, codes));
      } else if (coding.kind == ValueCoding::Kind::kGrid) {
        values =
            hn::Add(hn::Mul(hn::ConvertTo(kFloats, codes), hn::Set(kFloats, coding.grid_spacing)),
                    hn::Set(kFloats, coding.grid_origin));
      }
      hn::Store(values, kFloats, &values_[index]);
    }
    if (coding.kind == ValueCoding::Kind::kEscapedLevels) {
      ReplaceEscapeCodes(count);
    } else if (coding.kind != ValueCoding::Kind::kLevels || has_few_levels) {
      return;
    }
    // Scalar loads are faster than a gather on AMD cores.
#pragma GCC unroll 8
    for (uint32_t index = 0; index < count; ++index) {
      values_[index] = levels[std::bit_cast<uint32_t>(values_[index])];
    }
  }

  // values_ holds the codes.
  void ReplaceEscapeCodes(uint32_t count) {
    const Words escape_code = hn::Set(kWords, (1U << block_.coding.code_bits) - 1);
    uint32_t indices[kChunkSize + kLaneCount];
    size_t escape_count = 0;
    for (uint32_t index = 0; index < count; index += kLaneCount) {
      const Words codes = hn::BitCast(kWords, hn::Load(kFloats, &values_[index]));
      const auto is_escape = hn::And(hn::Eq(codes, escape_code), hn::FirstN(kWords, count - index));
      escape_count +=
          hn::CompressStore(hn::Iota(kWords, index), is_escape, kWords, indices + escape_count);
    }
    RequireValid(escape_count * sizeof(uint16_t) <= escaped_levels_.size(), kTableSubject,
                 "escape count");
    for (size_t escape = 0; escape < escape_count; ++escape) {
      uint16_t level = 0;
      std::memcpy(&level, &escaped_levels_[escape * sizeof(level)], sizeof(level));
      RequireValid(level < block_.level_count, kTableSubject, "escaped level");
      values_[indices[escape]] = std::bit_cast<float>(uint32_t{level});
    }
    escaped_levels_ = escaped_levels_.subspan(escape_count * sizeof(uint16_t));
  }

  bool TryWriteWithoutJumps(uint32_t count) {
    auto* const output = reinterpret_cast<uint32_t*>(output_);
    Words delta_union = hn::Zero(kWords);
    for (size_t index = 0; index < count; index += kLaneCount) {
      const Words deltas =
          hn::IfThenElseZero(hn::FirstN(kWords, count - index),
                             hn::Sub(hn::Load(kWords, &items_[kLaneCount + index]),
                                     hn::LoadU(kWords, &items_[kLaneCount + index - 1])));
      delta_union = hn::Or(delta_union, deltas);
      hn::StoreInterleaved2(
          hn::Or(hn::ShiftLeft<BlockEntry::kUserBits>(deltas), hn::Load(kWords, &users_[index])),
          hn::BitCast(kWords, hn::Load(kFloats, &values_[index])), kWords, output + 2 * index);
    }
    if (hn::ReduceMax(kWords, delta_union) > BlockEntry::kMaxItemDelta) return false;
    output_ += count;
    return true;
  }

  void WriteWithJumps(uint32_t count) {
    BlockWriter writer(output_, items_[kLaneCount - 1]);
    for (uint32_t index = 0; index < count; ++index) {
      writer.Append(items_[kLaneCount + index], users_[index], values_[index]);
    }
    output_ = writer.GetEnd();
  }

  HWY_ALIGN uint32_t high_parts_[kChunkSize + 64 + kLaneCount];
  HWY_ALIGN uint32_t users_[kChunkSize];
  HWY_ALIGN float values_[kChunkSize];
  // The chunk's items start at kLaneCount, after the last item of the previous chunk.
  HWY_ALIGN uint32_t items_[kLaneCount + kChunkSize];
  const PackedBlock& block_;
  std::span<const std::byte> bitmap_;          // The part that has not been read.
  std::span<const std::byte> escaped_levels_;  // Likewise.
  BlockEntry* output_;
  uint32_t high_count_ = 0;
  uint32_t zero_count_ = 0;
};

BlockEntry* DecodeBlockOnTarget(const PackedBlock& block, BlockEntry* output) {
  return BlockDecoder(block, output).Decode();
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {
namespace {

// A thread keeps no larger buffer between blocks.
constexpr size_t kMaxSpareBytes = size_t{16} << 20;

thread_local Buffer spare_storage;

std::span<const std::byte> GetBlockBytes(const BlockTable& table, uint32_t column) {
  if (table.entries.empty()) return {};
  const auto bounds = table.offsets.AsSpan<uint64_t>();
  return table.entries.AsSpan<std::byte>().subspan(bounds[column],
                                                   bounds[column + 1] - bounds[column]);
}

template <typename Header>
Header ReadHeader(std::span<const std::byte> bytes) {
  RequireValid(bytes.size() >= sizeof(Header), kTableSubject, "header size");
  Header header;
  std::memcpy(&header, bytes.data(), sizeof(header));
  return header;
}

PackedBlock ParseBlock(std::span<const std::byte> bytes, const Buffer& value_coding) {
  const auto header = ReadHeader<PackedBlockHeader>(bytes);
  const auto coding = ReadHeader<ValueCoding>(value_coding.AsSpan<std::byte>());
  const uint64_t codes_offset =
      sizeof(header) + CountFieldBytes(header.rating_count, header.low_bits);
  uint64_t escapes_offset = codes_offset + CountFieldBytes(header.rating_count, coding.code_bits);
  uint64_t escape_bytes = 0;
  if (coding.kind == ValueCoding::Kind::kEscapedLevels && escapes_offset <= bytes.size()) {
    escape_bytes = ReadHeader<uint32_t>(bytes.subspan(escapes_offset)) * sizeof(uint16_t);
    escapes_offset += sizeof(uint32_t);
  }
  const uint64_t bitmap_offset = escapes_offset + escape_bytes;
  RequireValid(header.user_bits <= BlockEntry::kUserBits && header.low_bits <= kMaxLowBits &&
                   bitmap_offset + CountFieldBytes(header.rating_count, 1) <= bytes.size(),
               kTableSubject, "block header");
  return {header,
          coding,
          reinterpret_cast<const float*>(value_coding.data() + sizeof(coding)),
          bytes.data() + sizeof(header),
          bytes.data() + codes_offset,
          bytes.subspan(bitmap_offset),
          (value_coding.size() - sizeof(coding)) / sizeof(float),
          bytes.subspan(escapes_offset, escape_bytes)};
}

}  // namespace

HWY_EXPORT(DecodeBlockOnTarget);

DecodedBlock::~DecodedBlock() {
  if (storage_.size() <= kMaxSpareBytes && storage_.size() > spare_storage.size()) {
    spare_storage = std::move(storage_);
  }
}

void BlockTable::ValidateLayout(uint32_t column_count) const {
  if (entries.empty()) return;
  const auto bounds = offsets.AsSpan<uint64_t>();
  RequireValid(bounds.size() == column_count + 1 && std::ranges::is_sorted(bounds) &&
                   entries.size() >= kBlockPaddingBytes &&
                   bounds.back() == entries.size() - kBlockPaddingBytes,
               kTableSubject, "offset table");
  const auto coding = ReadHeader<ValueCoding>(value_coding.AsSpan<std::byte>());
  RequireValid(
      coding.kind == ValueCoding::Kind::kLevels || coding.kind == ValueCoding::Kind::kEscapedLevels
          ? coding.code_bits <= kMaxLevelBits &&
                value_coding.size() >= sizeof(coding) + (sizeof(float) << coding.code_bits)
          : coding.kind <= ValueCoding::Kind::kFloat && coding.code_bits <= 32,
      kTableSubject, "value coding");
}

uint32_t BlockTable::GetRatingCount(uint32_t column) const {
  const auto bytes = GetBlockBytes(*this, column);
  return bytes.empty() ? 0 : ReadHeader<PackedBlockHeader>(bytes).rating_count;
}

DecodedBlock BlockTable::DecodeBlock(uint32_t column) const {
  const auto bytes = GetBlockBytes(*this, column);
  if (bytes.empty()) return {};
  const PackedBlock block = ParseBlock(bytes, value_coding);
  // Each rating may need a jump, and the last stores are of whole vectors.
  const size_t required_bytes =
      2 * (block.header.rating_count * sizeof(BlockEntry) + kBlockPaddingBytes);
  Buffer storage = spare_storage.size() >= required_bytes
                       ? std::exchange(spare_storage, {})
                       : Buffer::Allocate(std::bit_ceil(required_bytes));
  BlockEntry* const output = storage.AsMutableSpan<BlockEntry>().data();
  const BlockEntry* const end = HWY_DYNAMIC_DISPATCH(DecodeBlockOnTarget)(block, output);
  return {std::move(storage), static_cast<size_t>(end - output)};
}

}  // namespace dsgd
#endif
