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
  uint64_t unused : 16 = 0;
};
static_assert(kMaxRank / kGroupSize <= 32);
static_assert(ItemPlan::kClassCount == 1 << 9 && ItemPlan::kMaxSliceCount == 1 << 2 &&
              23 + 31 - kDroppedWeightBits == 48);

// A step whose floats overflow may exceed kItemFactorLimit, on which the size of a code relies.
HWY_INLINE Group LoadLimitedGroup(const std::byte* row, size_t index) {
  Group factors = LoadGroup(row, index);
  DSGD_UNROLL for (auto& part : factors.parts) part = hn::ShiftRight<1>(hn::Add(part, part));
  return factors;
}

using PartSizes = std::array<uint32_t, 2>;

// The loops over rows, planes and quotients are separate, so that no branch depends on a width.
template <uint32_t kPaddedRank>
class ItemChunkEncoder {
 public:
  ItemChunkEncoder(uint32_t rank, size_t row_count, std::byte* output)
      : shape_{rank},
        start_(output),
        output_(output + sizeof(PartSizes)),
        widths_(Buffer::Allocate(2 * row_count * CountGroups())),
        low_bits_(Buffer::Allocate(widths_.size() * kGroupSize)),
        quotients_(Buffer::Allocate(row_count * CountGroups() * kGroupSize)) {}

  HWY_INLINE void AppendRow(const std::byte* row) {
    auto bits = hn::Zero(FactorTag());
    uint32_t group_mask = 0;  // Of those that are not zero.
    DSGD_FOR_EACH_GROUP {
      auto group_bits = hn::Zero(FactorTag());
      const Group factors = LoadLimitedGroup(row, index);
      DSGD_UNROLL for (const auto& part : factors.parts) group_bits = hn::Or(group_bits, part);
      group_mask |= uint32_t{!hn::AllTrue(FactorTag(), hn::Eq(group_bits, hn::Zero(FactorTag())))}
                    << index;
      bits = hn::Or(bits, group_bits);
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
    const auto word = std::bit_cast<uint64_t>(header);
    std::memcpy(output_, &word, sizeof(word));
    output_ += is_empty ? ItemRowHeader::kEmptyBytes : ItemRowHeader::kBytes;
    if (!is_empty) AppendFactors(row, group_mask, shift % 16);
  }

  // Returns the size of the chunk.
  size_t Finish() {
    std::byte* const unary = WritePlanes(output_);
    const PartSizes sizes = {static_cast<uint32_t>(output_ - start_ - sizeof(sizes)),
                             static_cast<uint32_t>(unary - output_)};
    std::memcpy(start_, &sizes, sizeof(sizes));
    return WriteQuotients(unary) - start_;
  }

 private:
  using ByteTag = hn::Rebind<uint8_t, FactorTag>;

  HWY_INLINE size_t CountGroups() const { return shape_.GetLayout().padded_rank / kGroupSize; }

  HWY_INLINE void AppendFactors(const std::byte* row, uint32_t group_mask, int shift) {
    uint32_t widths[RowShape<kPaddedRank>::kMaxGroupCount + 1];
    DSGD_FOR_EACH_GROUP widths[index] = kZeroGroupWidth;
    widths[CountGroups()] = 0;
    // Local copies, since a store of bytes may alias any member.
    uint8_t* const byte_widths = widths_.AsMutableSpan<uint8_t>().data();
    uint8_t* const low_bits = low_bits_.AsMutableSpan<uint8_t>().data();
    uint8_t* const quotients = quotients_.AsMutableSpan<uint8_t>().data();
    size_t width_count = width_count_;
    size_t group_count = group_count_;
    for (; group_mask != 0; group_mask &= group_mask - 1) {
      const size_t index = std::countr_zero(group_mask);
      Group numbers = LoadLimitedGroup(row, index);
      ProductAccumulator sums;
      DSGD_UNROLL for (auto& part : numbers.parts) {
        part = hn::ShiftRightSame(part, shift);
        part = hn::Xor(hn::Add(part, part), hn::BroadcastSignBit(part));
        sums.Add(part, hn::Set(FactorTag(), 1));
      }
      const auto sum = static_cast<uint32_t>(hn::ReduceSum(PairTag(), sums.Finish()));
      int width = std::bit_width((sum - 1) / kMaxQuotientSum);
      widths[index] = width;
      StoreBytes(numbers, width + 8, quotients + group_count++ * kGroupSize);
      if (width > 8) {
        StoreBytes(numbers, width, low_bits + width_count * kGroupSize);
        byte_widths[width_count++] = 8;
        width -= 8;
      }
      StoreBytes(numbers, width, low_bits + width_count * kGroupSize);
      byte_widths[width_count] = static_cast<uint8_t>(width);
      width_count += size_t{width != 0};
    }
    width_count_ = width_count;
    group_count_ = group_count;
    std::byte* output = output_;
    for (size_t index = 0; index < CountGroups(); index += 2)
      *output++ = static_cast<std::byte>(widths[index] | widths[index + 1] << 4);
    output_ = output;
  }

  // Stores the 8 bits of each number that are below `end_bit`.
  HWY_INLINE static void StoreBytes(const Group& numbers, int end_bit, uint8_t* bytes) {
    const hn::RebindToUnsigned<FactorTag> tag;
    DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
      const auto values =
          hn::ShiftLeftSame(hn::BitCast(tag, numbers.parts[part]), std::max(8 - end_bit, 0));
      hn::Store(hn::TruncateTo(ByteTag(), hn::ShiftRightSame(values, std::max(end_bit - 8, 0))),
                ByteTag(), bytes + part * kFactorsPerPart);
    }
  }

  // The next group overwrites the planes beyond a width. Returns the end.
  HWY_INLINE std::byte* WritePlanes(std::byte* output) const {
    const hn::CappedTag<int8_t, kGroupSize> tag;
    const int8_t* bytes = low_bits_.AsSpan<int8_t>().data();
    for (const uint8_t width : widths_.AsSpan<uint8_t>().first(width_count_)) {
      DSGD_UNROLL for (size_t first = 0; first < kGroupSize; first += hn::MaxLanes(tag)) {
        auto values = hn::Load(tag, bytes + first);
        DSGD_UNROLL for (size_t plane = 0; plane < 8; ++plane, values = hn::Add(values, values)) {
          const uint64_t bits = hn::BitsFromMask(tag, hn::IsNegative(values));
          std::memcpy(output + plane * sizeof(BitPlane) + first / 8, &bits, hn::MaxLanes(tag) / 8);
        }
      }
      bytes += kGroupSize;
      output += width * sizeof(BitPlane);
    }
    return output;
  }

  // Returns the end.
  HWY_INLINE std::byte* WriteQuotients(std::byte* output) const {
    Buffer storage = Buffer::Allocate(group_count_ * kMaxUnaryBits + kCacheLineBytes);
    int8_t* const flags = storage.AsMutableSpan<int8_t>().data();  // One for each bit.
    std::memset(flags, 0, storage.size());
    int8_t* next_flag = flags;
    const uint8_t* quotients = quotients_.AsSpan<uint8_t>().data();
    for (size_t rest = group_count_; rest > 0; --rest, quotients += kGroupSize) {
#pragma GCC unroll 32
      for (size_t k = 0; k < kGroupSize; ++k) {
        next_flag += quotients[k];
        next_flag[k] = -1;
      }
      next_flag += kGroupSize;
    }
    const hn::Repartition<int8_t, FactorTag> tag;
    const auto bit_count = static_cast<size_t>(next_flag - flags);
    for (size_t bit = 0; bit < bit_count; bit += hn::MaxLanes(tag)) {
      hn::StoreMaskBits(tag, hn::IsNegative(hn::Load(tag, flags + bit)),
                        reinterpret_cast<uint8_t*>(output) + bit / 8);
    }
    return output + (bit_count + 7) / 8;
  }

  const RowShape<kPaddedRank> shape_;
  std::byte* const start_;
  std::byte* output_;
  // Up to 8 planes of a group: their number, and a byte per factor that has them in its high bits.
  Buffer widths_;
  Buffer low_bits_;
  size_t width_count_ = 0;
  Buffer quotients_;  // A byte for each factor of the groups that are not zero.
  size_t group_count_ = 0;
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
    PartSizes sizes{};
    std::memcpy(&sizes, TakeBytes(sizeof(sizes)), sizeof(sizes));
    const std::byte* const headers = TakeBytes(sizes[0]);
    planes_ = {TakeBytes(sizes[1]), sizes[1]};
    FindOnes(input_, row_count * shape_.GetLayout().padded_rank);
    input_ = {headers, sizes[0]};
  }

  HWY_INLINE void ReadRow(std::byte* row) {
    uint16_t start = 0;
    static_assert(sizeof(start) == ItemRowHeader::kEmptyBytes);
    std::memcpy(&start, TakeBytes(sizeof(start)), sizeof(start));
    auto header = std::bit_cast<ItemRowHeader>(uint64_t{start});
    RowState state{};
    SetItemQuantum(kMinItemQuantum, state);
    DSGD_FOR_EACH_GROUP StoreGroup(BroadcastCoefficient(0), row, index);
    if (header.shift != ItemRowHeader::kEmptyShift) {
      uint32_t rest = 0;
      static_assert(sizeof(start) + sizeof(rest) == ItemRowHeader::kBytes);
      std::memcpy(&rest, TakeBytes(sizeof(rest)), sizeof(rest));
      header = std::bit_cast<ItemRowHeader>(uint64_t{rest} << 16 | start);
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
    RequireValid(input_.empty() && planes_.empty() && positions_.size() == 1, kItemChunkSubject,
                 "size");
  }

 private:
  HWY_INLINE static hn::Mask<FactorTag> LoadBits(BitPlane bits, size_t part) {
    const uint64_t word = bits >> part * kFactorsPerPart;
    return hn::LoadMaskBits(FactorTag(), reinterpret_cast<const uint8_t*>(&word));
  }

  HWY_INLINE static const std::byte* TakeBytes(size_t size, std::span<const std::byte>& bytes) {
    RequireValid(size <= bytes.size(), kItemChunkSubject, "size");
    return std::exchange(bytes, bytes.subspan(size)).data();
  }
  HWY_INLINE const std::byte* TakeBytes(size_t size) { return TakeBytes(size, input_); }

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
    const auto get_width = [widths](size_t index) {
      return static_cast<uint32_t>(widths[index / 2]) >> index % 2 * 4 & 15;
    };
    // No branch depends on the slice of an item.
    uint32_t group_mask = 0;
    DSGD_FOR_EACH_GROUP group_mask |= uint32_t{get_width(index) != kZeroGroupWidth} << index;
    for (; group_mask != 0; group_mask &= group_mask - 1) {
      const size_t index = std::countr_zero(group_mask);
      StoreGroup(ReadGroup(get_width(index), shift), row, index);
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
    const std::byte* const planes = TakeBytes(width * sizeof(BitPlane), planes_);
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
  std::span<const std::byte> planes_;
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

// A group has half a byte of width, up to 14 planes, and its quotients. The last store
// writes up to 8 planes.
size_t GetMaxItemChunkBytes(const RowLayout& layout, size_t row_count) {
  constexpr size_t kMaxGroupBytes = 1 + 14 * kGroupSize / 8 + HWY_NAMESPACE::kMaxUnaryBits / 8;
  return sizeof(HWY_NAMESPACE::PartSizes) + kGroupSize +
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
