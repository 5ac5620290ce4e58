#include "model/blocks/block_table.h"

#include <algorithm>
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
  const PackedGroupHeader* group_headers;
  std::span<const std::byte> groups;
};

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

using FieldTag = hn::CappedTag<uint32_t, kBlockPaddingBytes / sizeof(uint32_t)>;
using Words = hn::Vec<FieldTag>;
constexpr FieldTag kWords;
constexpr hn::RebindToSigned<FieldTag> kIntegers;
constexpr hn::RebindToFloat<FieldTag> kFloats;
constexpr uint32_t kWordLaneCount = hn::MaxLanes(kWords);
// Ratings are decoded in chunks whose intermediate arrays stay in the L1 cache.
constexpr uint32_t kEntryChunkSize = 256;
// The hardware prefetches too late for a block of a few pages.
constexpr size_t kPrefetchBytes = 1024;
// A part of a block starts and ends at a multiple of it. The sum of that many users fits 32 bits.
constexpr uint32_t kSkippedChunkSize = 128;

// Returns the `field_bits` <= 32 bit fields from `index` on, which is a multiple of kWordLaneCount.
// They are within one vector's bytes.
HWY_INLINE Words LoadFields(const std::byte* fields, uint32_t field_bits, uint64_t index) {
  const uint64_t first_bit = index * field_bits;
  const Words words =
      hn::BitCast(kWords, hn::LoadU(hn::Repartition<uint8_t, FieldTag>(),
                                    reinterpret_cast<const uint8_t*>(fields + first_bit / 8)));
  // Eight fields end at a byte boundary.
  const Words bits = hn::MulAdd(hn::Iota(kWords, 0), hn::Set(kWords, field_bits),
                                hn::Set(kWords, kWordLaneCount % 8 == 0 ? 0 : first_bit % 8));
  const Words lanes = hn::ShiftRight<5>(bits);
  const Words next_lanes =
      hn::Min(hn::Add(lanes, hn::Set(kWords, 1)), hn::Set(kWords, kWordLaneCount - 1));
  const Words low = hn::TableLookupLanes(words, hn::IndicesFromVec(kWords, lanes));
  const Words high = hn::TableLookupLanes(words, hn::IndicesFromVec(kWords, next_lanes));
  const Words shift_mask = hn::Set(kWords, 31);
  return hn::And(hn::Or(hn::Shr(low, hn::And(bits, shift_mask)),
                        hn::Shl(hn::Add(high, high), hn::AndNot(bits, shift_mask))),
                 hn::Set(kWords, static_cast<uint32_t>((uint64_t{1} << field_bits) - 1)));
}

template <uint32_t kDistance = 1>
HWY_INLINE Words ComputePrefixSums(Words words) {
  if constexpr (kDistance < kWordLaneCount) {
    return ComputePrefixSums<2 * kDistance>(
        hn::Add(words, hn::SlideUpLanes(kWords, words, kDistance)));
  }
  return words;
}

class BlockDecoder {
 public:
  BlockDecoder(const PackedBlock& block, BlockEntry* output)
      : block_(block), next_header_(block.group_headers), groups_(block.groups), output_(output) {}

  // Returns the end of the entries.
  BlockEntry* Decode(ItemInterval items) {
    uint32_t remaining_count = block_.header.rating_count;
    while (items.first > 0 && remaining_count > kSkippedChunkSize && TrySkipChunk(items.first))
      remaining_count -= kSkippedChunkSize;
    if (last_item_ > 0) *output_++ = {.user_and_delta = BlockEntry::kJumpUser, .item = last_item_};
    const uint32_t chunk_size = items.end == UINT32_MAX ? kEntryChunkSize : kSkippedChunkSize;
    while (remaining_count > 0 && last_item_ < items.end) {
      const uint32_t count = std::min(chunk_size, remaining_count);
      ReadGroups(count);
      DecodeValues(count);
      if (!TryWriteWithoutJumps(count)) WriteWithJumps(count);
      remaining_count -= count;
    }
    return output_;
  }

 private:
  // For each vector of the next `count` ratings, calls visit(index, user bits of the gaps, their
  // item bits, value codes). Returns the groups after them.
  template <typename Visitor>
  HWY_INLINE std::span<const std::byte> VisitGaps(uint32_t count, const Visitor& visit) const {
    const int user_bits = block_.header.user_bits;
    const Words user_mask = hn::Set(kWords, (1U << user_bits) - 1);
    std::span<const std::byte> groups = groups_;
    const PackedGroupHeader* next_header = next_header_;
    for (uint32_t first = 0; first < count; first += kRatingsPerGroup) {
      const uint32_t size = std::min(kRatingsPerGroup, count - first);
      const PackedGroupHeader header = *next_header++;
      __builtin_prefetch(groups.data() + std::min(kPrefetchBytes, groups.size()));
      const uint32_t low_bits = std::min<uint32_t>(header.gap_bits, 32);
      const uint32_t high_bits = header.gap_bits - low_bits;
      const size_t high_offset = CountFieldBytes(size, low_bits);
      const size_t code_offset = high_offset + CountFieldBytes(size, high_bits);
      const size_t byte_count = code_offset + CountFieldBytes(size, header.code_bits);
      RequireValid(high_bits <= block_.header.user_bits &&
                       header.code_bits <= block_.coding.code_bits && byte_count <= groups.size(),
                   kTableSubject, "group header");
      for (uint32_t index = 0; index < size; index += kWordLaneCount) {
        const Words gaps = LoadFields(groups.data(), low_bits, index);
        Words high = hn::ShiftRightSame(gaps, user_bits);
        if (high_bits > 0) [[unlikely]] {
          const Words rest = LoadFields(groups.data() + high_offset, high_bits, index);
          high = hn::Or(high, hn::ShiftLeftSame(rest, 32 - user_bits));
        }
        visit(first + index, hn::And(gaps, user_mask), high,
              LoadFields(groups.data() + code_offset, header.code_bits, index));
      }
      groups = groups.subspan(byte_count);
    }
    return groups;
  }

  // Skips the next kSkippedChunkSize ratings if their items are below `first_item`.
  bool TrySkipChunk(uint32_t first_item) {
    Words low_sum = hn::Zero(kWords);
    Words high_sum = hn::Zero(kWords);
    const auto groups =
        VisitGaps(kSkippedChunkSize, [&](uint32_t, Words low, Words high, Words) HWY_ATTR {
          low_sum = hn::Add(low_sum, low);
          high_sum = hn::Add(high_sum, high);
        });
    const uint32_t user_bits = block_.header.user_bits;
    const uint32_t user = last_user_ + hn::ReduceSum(kWords, low_sum);
    const uint32_t item = last_item_ + hn::ReduceSum(kWords, high_sum) + (user >> user_bits);
    if (item >= first_item) return false;
    groups_ = groups;
    next_header_ += CountGroups(kSkippedChunkSize);
    last_user_ = user & ((1U << user_bits) - 1);
    last_item_ = item;
    return true;
  }

  // Fills users_, item_deltas_ and codes_.
  void ReadGroups(uint32_t count) {
    const Words user_mask = hn::Set(kWords, (1U << block_.header.user_bits) - 1);
    Words gap_sum = hn::Set(kWords, last_user_);
    groups_ = VisitGaps(count, [&](uint32_t index, Words low, Words high, Words codes) HWY_ATTR {
      const Words sums = ComputePrefixSums(low);
      const Words users = hn::And(hn::Add(gap_sum, sums), user_mask);
      gap_sum = hn::Add(gap_sum, hn::BroadcastLane<kWordLaneCount - 1>(sums));
      hn::Store(users, kWords, &users_[index]);
      // A user index that wraps around carries into the item index.
      hn::Store(hn::Sub(high, hn::VecFromMask(kWords, hn::Lt(users, low))), kWords,
                &item_deltas_[index]);
      hn::Store(codes, kWords, &codes_[index]);
    });
    next_header_ += CountGroups(count);
    last_user_ = users_[count - 1];
  }

  void DecodeValues(uint32_t count) {
    const float* const levels = block_.levels;
    const ValueCoding coding = block_.coding;
    const size_t level_count =
        coding.kind == ValueCoding::Kind::kLevels ? size_t{1} << coding.code_bits : 0;
    if (level_count > size_t{2} * kWordLaneCount) {
      // Scalar loads are faster than a gather on AMD cores.
#pragma GCC unroll 8
      for (uint32_t index = 0; index < count; ++index) values_[index] = levels[codes_[index]];
      return;
    }
    const size_t lower_count = std::min<size_t>(level_count, kWordLaneCount);
    const auto lower_levels = hn::LoadN(kFloats, levels, lower_count);
    const auto upper_levels = hn::LoadN(kFloats, levels + lower_count, level_count - lower_count);
    for (uint32_t index = 0; index < count; index += kWordLaneCount) {
      const auto codes = hn::BitCast(kIntegers, hn::Load(kWords, &codes_[index]));
      auto values = hn::BitCast(kFloats, codes);
      if (level_count > 0) {
        values = hn::TwoTablesLookupLanes(kFloats, lower_levels, upper_levels,
                                          hn::IndicesFromVec(kFloats, codes));
      } else if (coding.kind == ValueCoding::Kind::kGrid) {
        values =
            hn::Add(hn::Mul(hn::ConvertTo(kFloats, codes), hn::Set(kFloats, coding.grid_spacing)),
                    hn::Set(kFloats, coding.grid_origin));
      }
      hn::Store(values, kFloats, &values_[index]);
    }
  }

  bool TryWriteWithoutJumps(uint32_t count) {
    auto* const output = reinterpret_cast<uint32_t*>(output_);
    Words delta_union = hn::Zero(kWords);
    Words delta_sum = hn::Zero(kWords);
    for (size_t index = 0; index < count; index += kWordLaneCount) {
      const Words deltas = hn::IfThenElseZero(hn::FirstN(kWords, count - index),
                                              hn::Load(kWords, &item_deltas_[index]));
      delta_union = hn::Or(delta_union, deltas);
      delta_sum = hn::Add(delta_sum, deltas);
      hn::StoreInterleaved2(
          hn::Or(hn::ShiftLeft<BlockEntry::kUserBits>(deltas), hn::Load(kWords, &users_[index])),
          hn::BitCast(kWords, hn::Load(kFloats, &values_[index])), kWords, output + 2 * index);
    }
    if (hn::ReduceMax(kWords, delta_union) > BlockEntry::kMaxItemDelta) return false;
    last_item_ += hn::ReduceSum(kWords, delta_sum);
    output_ += count;
    return true;
  }

  void WriteWithJumps(uint32_t count) {
    BlockWriter writer(output_, last_item_);
    for (uint32_t index = 0; index < count; ++index) {
      writer.Append(last_item_ += item_deltas_[index], users_[index], values_[index]);
    }
    output_ = writer.GetEnd();
  }

  HWY_ALIGN uint32_t users_[kEntryChunkSize];
  HWY_ALIGN uint32_t item_deltas_[kEntryChunkSize];
  HWY_ALIGN uint32_t codes_[kEntryChunkSize];
  HWY_ALIGN float values_[kEntryChunkSize];
  const PackedBlock& block_;
  const PackedGroupHeader* next_header_;
  std::span<const std::byte> groups_;  // Those that have not been read.
  BlockEntry* output_;
  uint32_t last_user_ = 0;
  uint32_t last_item_ = 0;
};

BlockEntry* DecodeBlockOnTarget(const PackedBlock& block, ItemInterval items, BlockEntry* output) {
  return BlockDecoder(block, output).Decode(items);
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
  const size_t header_bytes =
      sizeof(header) + CountGroups(header.rating_count) * sizeof(PackedGroupHeader);
  RequireValid(header.user_bits <= BlockEntry::kUserBits && header_bytes <= bytes.size(),
               kTableSubject, "block header");
  return {header, coding, reinterpret_cast<const float*>(value_coding.data() + sizeof(coding)),
          reinterpret_cast<const PackedGroupHeader*>(bytes.data() + sizeof(header)),
          bytes.subspan(header_bytes)};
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
  RequireValid(coding.kind == ValueCoding::Kind::kLevels
                   ? coding.code_bits <= kMaxLevelBits &&
                         value_coding.size() >= sizeof(coding) + (sizeof(float) << coding.code_bits)
                   : coding.kind <= ValueCoding::Kind::kFloat && coding.code_bits <= 32,
               kTableSubject, "value coding");
}

uint32_t BlockTable::GetRatingCount(uint32_t column) const {
  const auto bytes = GetBlockBytes(*this, column);
  return bytes.empty() ? 0 : ReadHeader<PackedBlockHeader>(bytes).rating_count;
}

DecodedBlock BlockTable::DecodeBlock(uint32_t column, ItemInterval items) const {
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
  const BlockEntry* const end = HWY_DYNAMIC_DISPATCH(DecodeBlockOnTarget)(block, items, output);
  return {std::move(storage), static_cast<size_t>(end - output)};
}

}  // namespace dsgd
#endif
