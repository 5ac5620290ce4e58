#include "model/rows/row_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/simd_targets.h"
#include "model/options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/rows/row_codec.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/row_shape-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

using CodecWordTag = hn::CappedTag<uint16_t, kLaneCount>;
using SignedTag = hn::RebindToSigned<CodecWordTag>;
using CodecPairTag = hn::Repartition<int32_t, CodecWordTag>;
using QuadTag = hn::Repartition<uint64_t, CodecWordTag>;
using BlockTag = hn::Full128<uint16_t>;
using CodecWords = hn::Vec<CodecWordTag>;
using Block = hn::Vec<BlockTag>;
constexpr size_t kBlockLanes = hn::MaxLanes(BlockTag());
constexpr size_t kBlocksPerPart = hn::MaxLanes(CodecWordTag()) / kBlockLanes;
constexpr size_t kCodecPartCount = kLaneCount / hn::MaxLanes(CodecWordTag());  // In a vector.
constexpr size_t kVectorBytes = kLaneCount * sizeof(uint16_t);
constexpr size_t kMaxVectorCount = kMaxRank / kLaneCount;
constexpr size_t kPrefetchDistance = 4;  // In rows.

// The low bits of a packed row's tag are the number of trailing zeros in its factors.
constexpr uint32_t kShiftMask = 15;
// Its high bits say which part of the RowState follows.
constexpr uint32_t kWholeStateTag = 0;
constexpr uint32_t kStepStateTag = 16;
constexpr uint32_t kBoundTag = 32;
constexpr uint32_t kRawTag = 48;
constexpr uint32_t kMaxWidth = 14;  // Its power of two must fit int16_t.
constexpr uint32_t kLaneBits = 16;
constexpr size_t kPaddingBytes = sizeof(Block);
// The fields of a RowState that are not about the bias.
constexpr size_t kStepStateOffset = offsetof(RowState, packed_scalars);
constexpr size_t kStepStateBytes = offsetof(RowState, bias_accumulator) - kStepStateOffset;
// The squared bound and the rating count.
constexpr size_t kBoundBytes = sizeof(RowState::packed_scalars);
constexpr size_t kBoundOffset = kStepStateOffset;

// The constants that pack and unpack a block of factors of one width.
struct alignas(sizeof(Block)) WidthTables {
  uint16_t low_masks[kBlockLanes];
  int16_t pair_multipliers[kBlockLanes];
  uint64_t pair_bits[2];
  uint64_t overflow_shifts[2];
  // A factor ends in the higher of its two upper bytes, and may start in its lower byte.
  uint16_t upper_bytes[kBlockLanes];
  uint16_t lower_bytes[kBlockLanes];
  uint16_t alignment_multipliers[kBlockLanes];  // They move its sign to the top of the lane.
  uint16_t high_masks[kBlockLanes];
};

// It has an entry for every value of 4 bits, so that malformed widths stay in bounds.
constexpr auto kWidthTables = [] {
  std::array<WidthTables, 16> result{};
  for (int width = 1; width < std::ssize(result); ++width) {
    WidthTables& tables = result[width];
    tables.pair_bits[0] = tables.pair_bits[1] = uint64_t{2} * width;
    tables.overflow_shifts[1] = 64 - 4 * width;
    for (int lane = 0; std::cmp_less(lane, kBlockLanes); ++lane) {
      const int last_bit = (lane + 1) * width - 1;
      tables.low_masks[lane] = (1 << width) - 1;
      tables.pair_multipliers[lane] = static_cast<int16_t>(1 << (lane % 2 * width));
      tables.upper_bytes[lane] = last_bit / 8 << 8 | std::max(0, last_bit / 8 - 1);
      tables.lower_bytes[lane] = std::max(0, last_bit / 8 - 2) << 8;
      tables.alignment_multipliers[lane] = 1 << (7 - last_bit % 8);
      tables.high_masks[lane] = tables.low_masks[lane] << (kLaneBits - width);
    }
  }
  return result;
}();

// Encoded rows are not aligned, so they are accessed as bytes.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> LoadWords(Tag tag, const std::byte* bytes) {
  return hn::BitCast(
      tag, hn::LoadU(hn::Repartition<uint8_t, Tag>(), reinterpret_cast<const uint8_t*>(bytes)));
}

template <typename Vector>
HWY_INLINE void StoreWords(Vector values, std::byte* bytes) {
  const hn::Repartition<uint8_t, hn::DFromV<Vector>> tag;
  hn::StoreU(hn::BitCast(tag, values), tag, reinterpret_cast<uint8_t*>(bytes));
}

// Writes `width` bytes per block of `factors`, and up to kPaddingBytes beyond them.
HWY_INLINE void PackFields(CodecWords factors, int shift, size_t width, std::byte* output) {
  const WidthTables& tables = kWidthTables[width];
  const CodecWords fields =
      hn::And(hn::ShiftRightSame(factors, shift), hn::LoadDup128(CodecWordTag(), tables.low_masks));
  const auto pairs = hn::BitCast(
      QuadTag(), hn::WidenMulPairwiseAdd(CodecPairTag(), hn::BitCast(SignedTag(), fields),
                                         hn::LoadDup128(SignedTag(), tables.pair_multipliers)));
  const auto pair_bits = hn::LoadDup128(QuadTag(), tables.pair_bits);
  const auto quads = hn::OrAnd(hn::Shl(hn::ShiftRight<32>(pairs), pair_bits), pairs,
                               hn::Set(QuadTag(), UINT32_MAX));
  const auto blocks =
      hn::Or(hn::Shr(quads, hn::LoadDup128(QuadTag(), tables.overflow_shifts)),
             hn::Shl(hn::ShiftRightLanes<1>(QuadTag(), quads), hn::Add(pair_bits, pair_bits)));
  StoreWords(hn::ExtractBlock<0>(blocks), output);
  if constexpr (kBlocksPerPart > 1)
    StoreWords(hn::ExtractBlock<kBlocksPerPart - 1>(blocks), output + width);
}

// Reads what PackFields writes.
HWY_INLINE CodecWords UnpackFields(const std::byte* input, uint32_t shift, size_t width) {
  const WidthTables& tables = kWidthTables[width];
  const CodecWordTag tag;
  CodecWords bytes = hn::ResizeBitCast(tag, LoadWords(BlockTag(), input));
  if constexpr (kBlocksPerPart > 1) {
    bytes = hn::InsertBlock<kBlocksPerPart - 1>(bytes, LoadWords(BlockTag(), input + width));
  }
  const CodecWords multipliers = hn::LoadDup128(tag, tables.alignment_multipliers);
  const CodecWords upper = hn::TableLookupBytes(bytes, hn::LoadDup128(tag, tables.upper_bytes));
  const CodecWords lower = hn::TableLookupBytes(bytes, hn::LoadDup128(tag, tables.lower_bytes));
  const CodecWords fields =
      hn::And(hn::Or(hn::Mul(upper, multipliers), hn::MulHigh(lower, multipliers)),
              hn::LoadDup128(tag, tables.high_masks));
  return hn::BitCast(tag,
                     hn::ShiftRightSame(hn::BitCast(SignedTag(), fields),
                                        static_cast<int>((kLaneBits - width - shift) % kLaneBits)));
}

// Combines the lanes of type T in each half of a block with those in the other half. The results
// for `left` and `right` alternate.
template <typename T>
HWY_INLINE CodecWords FoldLanes(CodecWords left, CodecWords right) {
  const hn::Repartition<T, CodecWordTag> tag;
  const auto first = hn::BitCast(tag, left);
  const auto second = hn::BitCast(tag, right);
  return hn::BitCast(CodecWordTag(), hn::Or(hn::InterleaveLower(tag, first, second),
                                            hn::InterleaveUpper(tag, first, second)));
}

// Returns, for each of the first `count` vectors, the bits that differ from the next lower bit in
// some factor. Those outside their range are trailing zeros and copies of the sign.
HWY_INLINE Block FindSignificantBits(const std::byte* vectors, size_t count) {
  CodecWords bits[kBlockLanes];
  DSGD_UNROLL for (size_t vector = 0; vector < kBlockLanes; ++vector) {
    bits[vector] = hn::Zero(CodecWordTag());
    for (size_t part = 0; vector < count && part < kCodecPartCount; ++part) {
      const CodecWords factors =
          LoadWords(CodecWordTag(), vectors + vector * kVectorBytes + part * sizeof(CodecWords));
      bits[vector] = hn::Or(bits[vector], hn::Xor(factors, hn::Add(factors, factors)));
    }
  }
  const auto fold_four = [](const CodecWords* four) HWY_ATTR {
    return FoldLanes<uint32_t>(FoldLanes<uint16_t>(four[0], four[1]),
                               FoldLanes<uint16_t>(four[2], four[3]));
  };
  const CodecWords blocks = FoldLanes<uint64_t>(fold_four(bits), fold_four(bits + 4));
  return hn::Or(hn::ExtractBlock<0>(blocks), hn::ExtractBlock<kBlocksPerPart - 1>(blocks));
}

HWY_INLINE size_t CountVectors(const auto& shape) {
  return shape.GetLayout().padded_rank / kLaneCount;
}

HWY_INLINE std::byte* AppendBytes(const void* bytes, size_t size, std::byte* output) {
  std::memcpy(output, bytes, size);
  return output + size;
}

struct RowFormat {
  alignas(sizeof(Block)) uint16_t widths[hwy::RoundUpTo(kMaxVectorCount, kBlockLanes)];
  int shift;
  bool is_raw;
};

HWY_INLINE void ChooseFormat(const auto& shape, const std::byte* row, RowFormat& format) {
  const size_t vector_count = CountVectors(shape);
  const BlockTag tag;
  Block bits[hwy::DivCeil(kMaxVectorCount, kBlockLanes)];
  Block row_bits = hn::Zero(tag);
  for (size_t first = 0; first < vector_count; first += kBlockLanes) {
    bits[first / kBlockLanes] =
        FindSignificantBits(row + first * kVectorBytes, vector_count - first);
    row_bits = hn::Or(row_bits, bits[first / kBlockLanes]);
  }
  row_bits = hn::Or(row_bits, hn::ShiftRightLanes<4>(tag, row_bits));
  row_bits = hn::Or(row_bits, hn::ShiftRightLanes<2>(tag, row_bits));
  const uint32_t all_bits = hn::GetLane(hn::Or(row_bits, hn::ShiftRightLanes<1>(tag, row_bits)));
  format.shift = std::countr_zero(all_bits | 1U << kShiftMask);
  format.is_raw = all_bits >> format.shift >> kMaxWidth != 0;
  const Block max_widths = hn::Set(tag, kLaneBits - format.shift);
  for (size_t first = 0; first < vector_count; first += kBlockLanes) {
    hn::Store(hn::SaturatedSub(max_widths, hn::LeadingZeroCount(bits[first / kBlockLanes])), tag,
              format.widths + first);
  }
}

// Returns the end of the row's encoding.
HWY_INLINE std::byte* EncodeRow(const auto& shape, const std::byte* row, const RowFormat& format,
                                RowContent content, std::byte* output) {
  const size_t vector_count = CountVectors(shape);
  const int shift = format.shift;
  if (format.is_raw) [[unlikely]] {
    *output = std::byte{kRawTag};
    return AppendBytes(row, shape.GetLayout().row_bytes, output + 1);
  }
  const RowState state = shape.GetLayout().GetState(row);
  const bool has_bias =
      (std::bit_cast<uint32_t>(state.bias) | std::bit_cast<uint32_t>(state.bias_accumulator)) != 0;
  std::byte* const widths = output + 1;
  const auto append_state = [&](uint32_t tag, size_t offset, size_t size) HWY_ATTR {
    *output = static_cast<std::byte>(tag | shift);
    output =
        AppendBytes(row + vector_count * kVectorBytes + offset, size, widths + vector_count / 2);
  };
  if (content == RowContent::kFactors) {
    append_state(kBoundTag, kBoundOffset, kBoundBytes);
  } else if (has_bias) {
    append_state(kWholeStateTag, 0, sizeof(RowState));
  } else {
    append_state(kStepStateTag, kStepStateOffset, kStepStateBytes);
  }
  size_t previous_width = 0;
  DSGD_UNROLL for (size_t vector = 0; vector < vector_count; ++vector) {
    const size_t width = format.widths[vector];
    if (vector % 2 == 1) widths[vector / 2] = static_cast<std::byte>(previous_width | width << 4);
    previous_width = width;
    for (size_t part = 0; part < kCodecPartCount; ++part, output += kBlocksPerPart * width) {
      PackFields(LoadWords(CodecWordTag(), row + vector * kVectorBytes + part * sizeof(CodecWords)),
                 shift, width, output);
    }
  }
  return output;
}

HWY_INLINE const std::byte* TakeBytes(size_t size, std::span<const std::byte>& input) {
  if (size > input.size()) [[unlikely]]
    throw Error(ErrorCode::kCorruption, "encoded rows are truncated");
  return std::exchange(input, input.subspan(size)).data();
}

// Removes the row's encoding from `input`, which kPaddingBytes follow.
HWY_INLINE void DecodeRow(const auto& shape, std::span<const std::byte>& input, std::byte* row) {
  const size_t vector_count = CountVectors(shape);
  const auto tag = static_cast<uint32_t>(*TakeBytes(1, input));
  if (tag >= kRawTag) [[unlikely]] {
    if (tag > kRawTag)
      throw Error(ErrorCode::kCorruption, "an encoded row has the tag {}", uint32_t{tag});
    std::memcpy(row, TakeBytes(shape.GetLayout().row_bytes, input), shape.GetLayout().row_bytes);
    return;
  }
  const std::byte* const widths = TakeBytes(vector_count / 2, input);
  auto* const state = reinterpret_cast<std::byte*>(&shape.GetLayout().GetState(row));
  std::memset(state, 0, sizeof(RowState));
  if (tag >= kBoundTag) {
    std::memcpy(state + kBoundOffset, TakeBytes(kBoundBytes, input), kBoundBytes);
  } else if (tag >= kStepStateTag) {
    std::memcpy(state + kStepStateOffset, TakeBytes(kStepStateBytes, input), kStepStateBytes);
  } else {
    std::memcpy(state, TakeBytes(sizeof(RowState), input), sizeof(RowState));
  }
  DSGD_UNROLL for (size_t vector = 0; vector < vector_count; ++vector) {
    const size_t width = static_cast<size_t>(widths[vector / 2]) >> (vector % 2 * 4) & 15;
    for (size_t part = 0; part < kCodecPartCount; ++part) {
      StoreWords(UnpackFields(TakeBytes(kBlocksPerPart * width, input), tag & kShiftMask, width),
                 row + vector * kVectorBytes + part * sizeof(CodecWords));
    }
  }
}

// Calls visit(row) for each of the `indices` in `rows`.
HWY_INLINE void VisitRows(const auto& shape, auto* rows, std::span<const uint32_t> indices,
                          const auto& visit) {
  const size_t row_bytes = shape.GetLayout().row_bytes;
  for (size_t position = 0; position < indices.size(); ++position) {
    shape.PrefetchRow(rows + indices[std::min(position + kPrefetchDistance, indices.size() - 1)] *
                                 row_bytes);
    visit(rows + indices[position] * row_bytes);
  }
}

size_t EncodeRowsOnTarget(RowLayout layout, const std::byte* rows,
                          std::span<const uint32_t> indices, std::byte* output,
                          RowContent content) {
  return VisitPaddedRank(layout.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    const RowShape<kPaddedRank> shape{layout.rank};
    std::byte* end = output;
    // A row is encoded one step after its format was chosen, which hides the latency of that
    // choice.
    RowFormat formats[2];
    const std::byte* previous_row = nullptr;
    size_t slot = 0;
    const auto encode_previous_row = [&]() HWY_ATTR __attribute__((always_inline)) {
      if (previous_row != nullptr)
        end = EncodeRow(shape, previous_row, formats[slot ^ 1], content, end);
    };
    VisitRows(shape, rows, indices, [&](const std::byte* row) HWY_ATTR {
      ChooseFormat(shape, row, formats[slot]);
      encode_previous_row();
      previous_row = row;
      slot ^= 1;
    });
    encode_previous_row();
    return static_cast<size_t>(std::fill_n(end, kPaddingBytes, std::byte{0}) - output);
  });
}

void DecodeRowsOnTarget(RowLayout layout, std::span<const std::byte> encoded,
                        std::span<const uint32_t> indices, std::byte* rows) {
  const size_t remaining_bytes = VisitPaddedRank(layout.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    const RowShape<kPaddedRank> shape{layout.rank};
    std::span<const std::byte> input = encoded;
    TakeBytes(kPaddingBytes, input);
    input = encoded.first(input.size());
    VisitRows(shape, rows, indices, [&](std::byte* row) HWY_ATTR { DecodeRow(shape, input, row); });
    return input.size();
  });
  if (remaining_bytes > 0) {
    throw Error(ErrorCode::kCorruption, "{} bytes follow the last of {} encoded rows",
                remaining_bytes, indices.size());
  }
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(EncodeRowsOnTarget);
HWY_EXPORT(DecodeRowsOnTarget);

// A packed row has half a byte of width per vector, but at most kMaxWidth bits per factor.
size_t GetMaxEncodedBytes(const RowLayout& layout, size_t row_count) {
  return row_count * (1 + layout.row_bytes) + HWY_NAMESPACE::kPaddingBytes;
}

size_t GetMinEncodedBytes(size_t row_count) {
  return row_count * (2 + HWY_NAMESPACE::kBoundBytes) + HWY_NAMESPACE::kPaddingBytes;
}

size_t EncodeRows(const RowLayout& layout, const std::byte* rows, std::span<const uint32_t> indices,
                  std::byte* output, RowContent content) {
  return HWY_DYNAMIC_DISPATCH(EncodeRowsOnTarget)(layout, rows, indices, output, content);
}

void DecodeRows(const RowLayout& layout, std::span<const std::byte> encoded,
                std::span<const uint32_t> indices, std::byte* rows) {
  HWY_DYNAMIC_DISPATCH(DecodeRowsOnTarget)(layout, encoded, indices, rows);
}

}  // namespace dsgd
#endif
