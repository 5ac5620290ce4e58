#include "model/epochs/items/item_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/simd_targets.h"
#include "base/validation.h"
#include "model/epochs/items/whitened_items.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/items/item_codec.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/row_shape-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

constexpr std::string_view kItemChunkSubject = "a chunk of items";
constexpr size_t kFactorsPerPart = 2 * kPartLanes;
using BitPlane = uint32_t;

// A group has the smallest width at which its quotients are known to sum to at most this.
constexpr uint32_t kMaxQuotientSum = 2 * kGroupSize;
constexpr size_t kMaxUnaryBits = kGroupSize + kMaxQuotientSum;
constexpr uint32_t kZeroGroupWidth = 15;

// An empty row has no factors and no weights, and only the first two bytes of the header.
struct ItemRowHeader {
  static constexpr uint32_t kEmptyShift = 15;
  static constexpr size_t kEmptyBytes = 2;
  static constexpr size_t kBytes = 6;

  uint64_t shift : 4;
  uint64_t class_index : 9;
  uint64_t slice : 2;
  uint64_t quantum_exponent : 8;
  uint64_t squared_weights : 31 - kDroppedWeightBits;
};
static_assert(ItemPlan::kClassCount == 1 << 9 && ItemPlan::kMaxSliceCount == 1 << 2 &&
              23 + 31 - kDroppedWeightBits == 48);

// A step whose floats overflow may exceed kItemFactorLimit, on which the size of a code relies.
HWY_INLINE Group LoadLimitedGroup(const std::byte* row, size_t index) {
  Group factors = LoadGroup(row, index);
  DSGD_UNROLL for (auto& part : factors.parts) part = hn::ShiftRight<1>(hn::Add(part, part));
  return factors;
}

template <uint32_t kPaddedRank>
class ItemChunkEncoder {
 public:
  ItemChunkEncoder(uint32_t rank, size_t row_count, std::byte* output)
      : shape_{rank},
        start_(output),
        output_(output + sizeof(uint32_t)),
        storage_(Buffer::Allocate(row_count * CountGroups() * kMaxUnaryBits + kCacheLineBytes)),
        unary_(storage_.AsMutableSpan<int8_t>().data()) {}

  HWY_INLINE void AppendRow(const std::byte* row) {
    auto bits = hn::Zero(FactorTag());
    DSGD_FOR_EACH_GROUP {
      const Group factors = LoadLimitedGroup(row, index);
      DSGD_UNROLL for (const auto& part : factors.parts) bits = hn::Or(bits, part);
    }
    // Each lane has the bits below its lowest one, so their minimum has the common zeros.
    const hn::RebindToUnsigned<FactorTag> tag;
    const int shift = std::countr_one(hn::ReduceMin(
        tag, hn::BitCast(tag, hn::AndNot(bits, hn::Sub(bits, hn::Set(FactorTag(), 1))))));
    const RowState state = shape_.GetLayout().GetState(row);
    const bool is_empty =
        shift == 16 && state.factor_accumulator == 0 && GetItemQuantum(state) == kMinItemQuantum;
    const ItemRowHeader header{
        .shift = is_empty ? ItemRowHeader::kEmptyShift : shift % 16U,
        .class_index = ItemPlan::GetClassIndex(state),
        .slice = GetItemSlice(state),
        .quantum_exponent = is_empty ? 0 : std::bit_cast<uint32_t>(GetItemQuantum(state)) >> 23,
        .squared_weights = std::bit_cast<uint32_t>(state.factor_accumulator) >> kDroppedWeightBits};
    std::memcpy(output_, &header, ItemRowHeader::kBytes);
    output_ += is_empty ? ItemRowHeader::kEmptyBytes : ItemRowHeader::kBytes;
    if (!is_empty) AppendFactors(row, shift % 16);
  }

  // Returns the size of the chunk.
  size_t Finish() {
    const auto first_part_bytes = static_cast<uint32_t>(output_ - start_ - sizeof(uint32_t));
    std::memcpy(start_, &first_part_bytes, sizeof(uint32_t));
    const hn::Repartition<int8_t, FactorTag> tag;
    const int8_t* const flags = storage_.AsSpan<int8_t>().data();
    const auto bit_count = static_cast<size_t>(unary_ - flags);
    std::memset(unary_, 0, kCacheLineBytes);
    for (size_t bit = 0; bit < bit_count; bit += hn::MaxLanes(tag)) {
      hn::StoreMaskBits(tag, hn::IsNegative(hn::Load(tag, flags + bit)),
                        reinterpret_cast<uint8_t*>(output_) + bit / 8);
    }
    return output_ - start_ + (bit_count + 7) / 8;
  }

 private:
  HWY_INLINE size_t CountGroups() const { return shape_.GetLayout().padded_rank / kGroupSize; }

  HWY_INLINE void AppendFactors(const std::byte* row, int shift) {
    typename RowShape<kPaddedRank>::Groups numbers;
    uint32_t widths[RowShape<kPaddedRank>::kMaxGroupCount + 1];
    widths[CountGroups()] = 0;
    DSGD_FOR_EACH_GROUP {
      numbers[index] = LoadLimitedGroup(row, index);
      ProductAccumulator sums;
      DSGD_UNROLL for (auto& part : numbers[index].parts) {
        part = hn::ShiftRightSame(part, shift);
        part = hn::Xor(hn::Add(part, part), hn::BroadcastSignBit(part));
        sums.Add(part, hn::Set(FactorTag(), 1));
      }
      const auto sum = static_cast<uint32_t>(hn::ReduceSum(PairTag(), sums.Finish()));
      widths[index] = sum == 0 ? kZeroGroupWidth : std::bit_width((sum - 1) / kMaxQuotientSum);
    }
    std::byte* output = output_;
    for (size_t index = 0; index < CountGroups(); index += 2)
      *output++ = static_cast<std::byte>(widths[index] | widths[index + 1] << 4);
    HWY_ALIGN int16_t quotients[RowShape<kPaddedRank>::kMaxGroupCount * kGroupSize];
    size_t group_count = 0;
    DSGD_FOR_EACH_GROUP {
      if (widths[index] == kZeroGroupWidth) continue;
      output = AppendGroup(numbers[index], static_cast<int>(widths[index]), output,
                           quotients + kGroupSize * group_count++);
    }
    output_ = output;
    int8_t* unary = unary_;
    std::memset(unary, 0, CountGroups() * kMaxUnaryBits);
    for (size_t index = 0; index < group_count; ++index) {
      DSGD_UNROLL for (size_t k = 0; k < kGroupSize; ++k) {
        unary += quotients[index * kGroupSize + k];
        unary[k] = -1;
      }
      unary += kGroupSize;
    }
    unary_ = unary;
  }

  // Returns the end of the planes.
  HWY_INLINE static std::byte* AppendGroup(Group numbers, int width, std::byte* output,
                                           int16_t* quotients) {
    DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
      auto& values = numbers.parts[part];
      hn::Store(hn::ShiftRightSame(values, width), FactorTag(), quotients + part * kFactorsPerPart);
      values = hn::ShiftLeftSame(values, 15 - width);
    }
    for (int plane = 0; plane < width; ++plane, output += sizeof(BitPlane)) {
      BitPlane bits = 0;
      DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
        auto& values = numbers.parts[part];
        values = hn::Add(values, values);
        bits |= hn::BitsFromMask(FactorTag(), hn::IsNegative(values)) << part * kFactorsPerPart;
      }
      std::memcpy(output, &bits, sizeof(bits));
    }
    return output;
  }

  const RowShape<kPaddedRank> shape_;
  std::byte* const start_;
  std::byte* output_;
  Buffer storage_;  // One byte for each bit of the second part.
  int8_t* unary_;
};

// For each byte, the positions of its ones.
constexpr auto kOnePositions = [] {
  std::array<std::array<int16_t, 8>, 256> table{};
  for (uint32_t byte = 0; byte < table.size(); ++byte) {
    for (uint32_t rest = byte, count = 0; rest != 0; rest &= rest - 1)
      table[byte][count++] = static_cast<int16_t>(std::countr_zero(rest));
  }
  return table;
}();

template <uint32_t kPaddedRank>
class ItemChunkDecoder {
 public:
  ItemChunkDecoder(uint32_t rank, size_t row_count, std::span<const std::byte> encoded)
      : shape_{rank}, input_(encoded) {
    uint32_t first_part_bytes = 0;
    std::memcpy(&first_part_bytes, TakeBytes(sizeof(uint32_t)), sizeof(uint32_t));
    const std::byte* const first_part = TakeBytes(first_part_bytes);
    FindOnes(input_, row_count * shape_.GetLayout().padded_rank);
    input_ = {first_part, first_part_bytes};
  }

  HWY_INLINE void ReadRow(std::byte* row) {
    ItemRowHeader header{};
    std::memcpy(&header, TakeBytes(ItemRowHeader::kEmptyBytes), ItemRowHeader::kEmptyBytes);
    RowState state{};
    SetItemQuantum(kMinItemQuantum, state);
    if (header.shift == ItemRowHeader::kEmptyShift) {
      std::memset(row, 0, shape_.GetLayout().padded_rank * sizeof(int16_t));
    } else {
      const std::byte* const rest = TakeBytes(ItemRowHeader::kBytes - ItemRowHeader::kEmptyBytes);
      std::memcpy(&header, rest - ItemRowHeader::kEmptyBytes, ItemRowHeader::kBytes);
      SetItemQuantum(std::bit_cast<float>(static_cast<uint32_t>(header.quantum_exponent) << 23),
                     state);
      state.factor_accumulator =
          std::bit_cast<float>(static_cast<uint32_t>(header.squared_weights) << kDroppedWeightBits);
      ReadFactors(header.shift, row);
    }
    ItemPlan::SetClassIndex(header.class_index, state);
    SetItemSlice(header.slice, state);
    shape_.GetLayout().GetState(row) = state;
  }

  void Finish() const {
    RequireValid(input_.empty() && positions_.size() == 1, kItemChunkSubject, "size");
  }

 private:
  HWY_INLINE static hn::Mask<FactorTag> LoadBits(BitPlane bits, size_t part) {
    const uint64_t word = bits >> part * kFactorsPerPart;
    return hn::LoadMaskBits(FactorTag(), reinterpret_cast<const uint8_t*>(&word));
  }

  HWY_INLINE const std::byte* TakeBytes(size_t size) {
    RequireValid(size <= input_.size(), kItemChunkSubject, "size");
    return std::exchange(input_, input_.subspan(size)).data();
  }

  // Sets positions_ to -1 and then the positions of the ones, modulo 2^16.
  HWY_INLINE void FindOnes(std::span<const std::byte> stream, size_t max_count) {
    const hn::FixedTag<int16_t, 8> tag;
    RequireValid(stream.size() * 8 < max_count / kGroupSize * kMaxUnaryBits + 8, kItemChunkSubject,
                 "size");
    storage_ = Buffer::Allocate((1 + 8 * stream.size()) * sizeof(int16_t));
    int16_t* const positions = storage_.AsMutableSpan<int16_t>().data();
    positions[0] = -1;
    size_t count = 1;
    auto first = hn::Zero(tag);
#pragma GCC unroll 4
    for (const std::byte byte : stream) {
      const auto bits = static_cast<uint32_t>(byte);
      hn::StoreU(hn::Add(hn::LoadU(tag, kOnePositions[bits].data()), first), tag,
                 positions + count);
      count += hwy::PopCount(bits);
      first = hn::Add(first, hn::Set(tag, 8));
    }
    positions_ = {positions, count};
  }

  HWY_INLINE void ReadFactors(int shift, std::byte* row) {
    const std::byte* const widths =
        TakeBytes((shape_.GetLayout().padded_rank / kGroupSize + 1) / 2);
    DSGD_FOR_EACH_GROUP {
      const uint32_t width = static_cast<uint32_t>(widths[index / 2]) >> index % 2 * 4 & 15;
      StoreGroup(width == kZeroGroupWidth ? BroadcastCoefficient(0) : ReadGroup(width, shift), row,
                 index);
    }
  }

  HWY_INLINE Group ReadGroup(size_t width, int shift) {
    RequireValid(positions_.size() > kGroupSize, kItemChunkSubject, "number of factors");
    const auto one = hn::Set(FactorTag(), 1);
    Group numbers;
    DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
      const int16_t* const previous = positions_.data() + part * kFactorsPerPart;
      numbers.parts[part] = hn::Sub(hn::LoadU(FactorTag(), previous + 1),
                                    hn::Add(hn::LoadU(FactorTag(), previous), one));
    }
    positions_ = positions_.subspan(kGroupSize);
    const std::byte* const planes = TakeBytes(width * sizeof(BitPlane));
    for (size_t plane = 0; plane < width; ++plane) {
      BitPlane bits = 0;
      std::memcpy(&bits, planes + plane * sizeof(bits), sizeof(bits));
      DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
        auto& values = numbers.parts[part];
        values = hn::Add(values, values);
        values = hn::MaskedAddOr(values, LoadBits(bits, part), values, one);
      }
    }
    DSGD_UNROLL for (auto& part : numbers.parts) {
      part = hn::Xor(hn::ShiftRight<1>(part), hn::Neg(hn::And(part, one)));
      // The two shifts keep a malformed factor within kItemFactorLimit.
      part = hn::ShiftRight<1>(hn::ShiftLeftSame(part, shift + 1));
    }
    return numbers;
  }

  const RowShape<kPaddedRank> shape_;
  std::span<const std::byte> input_;
  Buffer storage_;
  std::span<const int16_t> positions_;  // From that of the last one that was read.
};

size_t EncodeItemChunkOnTarget(RowLayout layout, std::span<const std::byte> rows,
                               std::byte* output) {
  return VisitPaddedRank(layout.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    ItemChunkEncoder<kPaddedRank> encoder(layout.rank, rows.size() / layout.row_bytes, output);
    for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes)
      encoder.AppendRow(&rows[offset]);
    return encoder.Finish();
  });
}

void DecodeItemChunkOnTarget(RowLayout layout, std::span<const std::byte> encoded,
                             std::span<std::byte> rows) {
  VisitPaddedRank(layout.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    ItemChunkDecoder<kPaddedRank> decoder(layout.rank, rows.size() / layout.row_bytes, encoded);
    for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes)
      decoder.ReadRow(&rows[offset]);
    decoder.Finish();
  });
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(EncodeItemChunkOnTarget);
HWY_EXPORT(DecodeItemChunkOnTarget);

// A group has half a byte of width, up to 14 planes, and its quotients.
size_t GetMaxItemChunkBytes(const RowLayout& layout, size_t row_count) {
  constexpr size_t kMaxGroupBytes = 1 + 14 * kGroupSize / 8 + HWY_NAMESPACE::kMaxUnaryBits / 8;
  return sizeof(uint32_t) + sizeof(uint64_t) +
         row_count * (HWY_NAMESPACE::ItemRowHeader::kBytes +
                      layout.padded_rank / kGroupSize * kMaxGroupBytes);
}

size_t EncodeItemChunk(const RowLayout& layout, std::span<const std::byte> rows,
                       std::byte* output) {
  return HWY_DYNAMIC_DISPATCH(EncodeItemChunkOnTarget)(layout, rows, output);
}

void DecodeItemChunk(const RowLayout& layout, std::span<const std::byte> encoded,
                     std::span<std::byte> rows) {
  HWY_DYNAMIC_DISPATCH(DecodeItemChunkOnTarget)(layout, encoded, rows);
}

}  // namespace dsgd
#endif
