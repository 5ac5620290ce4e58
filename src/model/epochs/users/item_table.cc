#include "model/epochs/users/item_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <vector>

#include "base/simd_targets.h"
#include "base/validation.h"
#include "model/rows/row_math.h"

#ifndef DSGD_ITEM_TABLE_TYPES
#define DSGD_ITEM_TABLE_TYPES
namespace dsgd {
namespace {

// Rows outside of these norms are packed as zeros. The longer ones have diverged.
constexpr float kMinSquaredNorm = 0x1p-80F;
constexpr float kMaxSquaredNorm = 0x1p60F;
constexpr uint32_t kMaxItemHeader = std::bit_cast<uint32_t>(0x1p40F) << 1;

// The rows of a packed form, whose size matches its headers.
struct PackedItems {
  uint32_t GetHeader(size_t row) const {
    uint32_t header = 0;
    std::memcpy(&header, headers + row * sizeof(header), sizeof(header));
    return header;
  }

  size_t row_count;
  const std::byte* headers;
  const std::byte* planes;
};

// Writes a packed form with `row_count` rows.
class PackedItemWriter {
 public:
  PackedItemWriter(const RowLayout& layout, size_t row_count, size_t plane_count)
      : plane_bytes_(layout.padded_rank / 8),
        packed_(Buffer::Allocate((row_count + 1) * sizeof(uint32_t) + plane_count * plane_bytes_)),
        next_header_(packed_.AsMutableSpan<uint32_t>().data()),
        next_plane_(packed_.mutable_data() + (row_count + 1) * sizeof(uint32_t)) {
    *next_header_++ = static_cast<uint32_t>(row_count);
  }

  // Returns where the planes of the next row go.
  std::byte* GetPlanes() const { return next_plane_; }
  void FinishRow(uint32_t header) {
    *next_header_++ = header;
    next_plane_ += (header & kItemWidthMask) * plane_bytes_;
  }
  Buffer Finish() const { return packed_.Slice(0, next_plane_ - packed_.data()); }

 private:
  const size_t plane_bytes_;
  Buffer packed_;
  uint32_t* next_header_;
  std::byte* next_plane_;
};

}  // namespace
}  // namespace dsgd
#endif

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/users/item_table.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/cache_control.h>

#include "model/epochs/users/whitening-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

using LevelTag = hn::CappedTag<uint8_t, kGroupSize>;
constexpr size_t kLevelLaneCount = hn::MaxLanes(LevelTag());

// Returns the distance of two levels. Compact rows clip their largest factors, with the spacing
// that has the least error for a normal distribution.
HWY_INLINE float ChooseSpacing(const float* factors, size_t size, float squared_norm,
                               uint32_t width) {
  constexpr std::array<float, kMaxCompactItemWidth + 1> kNormalSpacings = {0, 1.596F, 0.996F,
                                                                           0.586F};
  if (width <= kMaxCompactItemWidth) {
    return kNormalSpacings[width] * std::sqrt(squared_norm / static_cast<float>(size));
  }
  auto maxima = hn::Zero(FloatTag());
  for (size_t k = 0; k < size; k += kPartLanes) {
    maxima = hn::Max(maxima, hn::Abs(hn::LoadU(FloatTag(), factors + k)));
  }
  return 2 * hn::ReduceMax(FloatTag(), maxima) / static_cast<float>((1 << width) - 1);
}

// Writes the planes of the whitened `factors`, and returns their header.
HWY_INLINE uint32_t PackRow(const float* factors, size_t size, uint32_t width, std::byte* planes) {
  const float squared_norm = ComputeDotProduct(factors, factors, size);
  const bool is_in_range = squared_norm >= kMinSquaredNorm && squared_norm <= kMaxSquaredNorm;
  if (!is_in_range) return 0;
  const auto inverse_spacing =
      hn::Set(FloatTag(), 1 / ChooseSpacing(factors, size, squared_norm, width));
  const int32_t max_code = (1 << width) - 1;
  HWY_ALIGN uint8_t codes[kMaxRank];
  HWY_ALIGN float levels[kMaxRank];
  for (size_t k = 0; k < size; k += kPartLanes) {
    const auto cells = hn::FloorInt(hn::Mul(hn::LoadU(FloatTag(), factors + k), inverse_spacing));
    const auto code = hn::Clamp(hn::Add(cells, hn::Set(PairTag(), 1 << (width - 1))),
                                hn::Zero(PairTag()), hn::Set(PairTag(), max_code));
    const hn::Rebind<uint8_t, PairTag> code_tag;
    hn::StoreU(hn::DemoteTo(code_tag, code), code_tag, codes + k);
    const auto level = hn::Sub(hn::Add(code, code), hn::Set(PairTag(), max_code));
    hn::Store(hn::ConvertTo(FloatTag(), level), FloatTag(), levels + k);
  }
  for (uint32_t plane = 0; plane < width; ++plane) {
    for (size_t k = 0; k < size; k += kLevelLaneCount) {
      const auto bit = hn::Set(LevelTag(), static_cast<uint8_t>(1 << plane));
      hn::StoreMaskBits(LevelTag(), hn::TestBit(hn::Load(LevelTag(), codes + k), bit),
                        reinterpret_cast<uint8_t*>(planes) + (plane * size + k) / 8);
    }
  }
  // With this scale the error is orthogonal to the row, so coarse rows do not shrink.
  const float multiplier = width <= kMaxCompactItemWidth ? kCompactLevelUnit : 1;
  const float scale = squared_norm / (ComputeDotProduct(factors, levels, size) * multiplier);
  const float half_mean_square = ComputeDotProduct(levels, levels, size) *
                                 (multiplier * multiplier) / static_cast<float>(2 * size);
  const uint32_t scale_bits = (std::bit_cast<uint32_t>(scale) + (1U << 14)) >> 15;
  return scale_bits << kItemScaleShift |
         static_cast<uint32_t>(std::ceil(half_mean_square)) << kItemSquareShift | width;
}

Buffer PackItemsOnTarget(const SolverParameters& parameters, std::span<const std::byte> rows) {
  const RowLayout layout(parameters.rank);
  size_t plane_count = 0;
  for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes) {
    plane_count += GetItemWidth(parameters, layout.GetState(&rows[offset]));
  }
  PackedItemWriter writer(layout, rows.size() / layout.row_bytes, plane_count);
  const std::vector<float> scales = ComputeInverseSqrtPenalties(parameters);
  HWY_ALIGN float factors[kMaxRank];
  for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes) {
    WhitenRow(layout, &rows[offset], scales.data(), factors);
    const uint32_t width = GetItemWidth(parameters, layout.GetState(&rows[offset]));
    writer.FinishRow(PackRow(factors, layout.padded_rank, width, writer.GetPlanes()));
  }
  return writer.Finish();
}

void RoundItemsToSignsOnTarget(const SolverParameters& parameters, std::span<std::byte> rows) {
  const RowLayout layout(parameters.rank);
  const std::vector<float> scales = ComputeInverseSqrtPenalties(parameters);
  HWY_ALIGN float factors[kMaxRank];
  for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes) {
    WhitenRow(layout, &rows[offset], scales.data(), factors);
    const float magnitude = std::sqrt(ComputeDotProduct(factors, factors, layout.padded_rank) /
                                      static_cast<float>(layout.padded_rank));
    for (size_t k = 0; k < layout.padded_rank; ++k)
      factors[k] = factors[k] < 0 ? -magnitude : magnitude;
    MixFactors(factors, layout.padded_rank, /*is_inverse=*/true);
    for (size_t k = 0; k < layout.padded_rank; ++k)
      factors[k] = k < layout.rank ? factors[k] / scales[k] : 0;
    PackFactors(layout, kSolverRangeSide, factors, 1, &rows[offset]);
  }
}

// Returns one bit for each lane, from bit `first` on.
template <typename Tag>
HWY_INLINE hn::Mask<Tag> LoadBits(Tag tag, const void* bits, size_t first) {
  uint8_t padded_bits[8]{};  // hn::LoadMaskBits may read as many.
  std::memcpy(padded_bits, static_cast<const uint8_t*>(bits) + first / 8, hn::MaxLanes(tag) / 8);
  return hn::LoadMaskBits(tag, padded_bits);
}

// Stores the odd `levels` with the index `first` of `row`. A table is far larger than the cache.
template <typename Tag>
HWY_INLINE void StoreLevels(Tag tag, hn::Vec<Tag> levels, uint32_t header, size_t first,
                            std::byte* row) {
  if (first < kGroupSize) {
    levels =
        hn::MaskedSubOr(levels, hn::Not(LoadBits(tag, &header, first)), levels, hn::Set(tag, 1));
  }
  hn::Stream(levels, tag, reinterpret_cast<hn::TFromD<Tag>*>(row) + first);
}

HWY_INLINE void UnpackFullRow(uint32_t header, const std::byte* planes, size_t padded_rank,
                              std::byte* row) {
  DSGD_UNROLL for (size_t first = 0; first < padded_rank; first += kLevelLaneCount) {
    auto levels = hn::Set(LevelTag(), static_cast<uint8_t>(1 - (1 << kFullItemWidth)));
    if ((header & kItemWidthMask) != 0) {
      DSGD_UNROLL for (size_t plane = 0; plane < kFullItemWidth; ++plane) {
        levels = hn::MaskedAddOr(levels, LoadBits(LevelTag(), planes, plane * padded_rank + first),
                                 levels, hn::Set(LevelTag(), static_cast<uint8_t>(2 << plane)));
      }
    }
    StoreLevels(LevelTag(), levels, header, first, row);
  }
}

HWY_INLINE void UnpackCompactRow(uint32_t header, const std::byte* planes, size_t padded_rank,
                                 std::byte* row) {
  const hn::RebindToUnsigned<FactorTag> tag;
  const uint32_t width = header & kItemWidthMask;
  const uint32_t sign_bits = 15U << width & 15;
  const size_t word_count = GetItemTableRowBytes(padded_rank, /*is_compact=*/true) / 2;
  for (size_t first = 0; first < word_count; first += hn::MaxLanes(tag)) {
    // A nibble starts at the lowest level. The highest bit of a code clears its sign.
    auto words = hn::Set(tag, static_cast<uint16_t>((sign_bits | 1) * 0x1111));
    for (uint32_t plane = 0; plane < width; ++plane) {
      auto addend =
          hn::Set(tag, static_cast<uint16_t>(plane + 1 == width ? -sign_bits : 2 << plane));
      DSGD_UNROLL for (size_t group = 0; group < kGroupsPerCompactLine; ++group) {
        const size_t k =
            (first / kGroupSize * kGroupsPerCompactLine + group) * kGroupSize + first % kGroupSize;
        if (k >= padded_rank) break;
        words =
            hn::MaskedAddOr(words, LoadBits(tag, planes, plane * padded_rank + k), words, addend);
        addend = hn::ShiftLeft<4>(addend);
      }
    }
    StoreLevels(tag, words, header, first, row);
  }
}

void UnpackItemsOnTarget(const SolverParameters& parameters, PackedItems items, std::byte* table) {
  const bool is_compact = HasCompactItems(parameters);
  VisitPaddedRank(parameters.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    const size_t padded_rank = RowShape<kPaddedRank>{parameters.rank}.GetLayout().padded_rank;
    const std::byte* planes = items.planes;
    for (size_t index = 0; index < items.row_count; ++index) {
      const uint32_t header = items.GetHeader(index);
      std::byte* const row = table + index * GetItemTableRowBytes(padded_rank, is_compact);
      if (is_compact) {
        UnpackCompactRow(header, planes, padded_rank, row);
      } else {
        UnpackFullRow(header, planes, padded_rank, row);
      }
      planes += (header & kItemWidthMask) * padded_rank / 8;
    }
  });
  hwy::FlushStream();
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {
namespace {

constexpr std::string_view kPackedSubject = "a packed column of items";

PackedItems ParseItems(const SolverParameters& parameters, const Buffer& packed) {
  uint32_t row_count = 0;
  RequireValid(packed.size() >= sizeof(row_count), kPackedSubject, "size");
  std::memcpy(&row_count, packed.data(), sizeof(row_count));
  const size_t header_bytes = (size_t{row_count} + 1) * sizeof(uint32_t);
  RequireValid(header_bytes <= packed.size(), kPackedSubject, "row count");
  const PackedItems items{row_count, packed.data() + sizeof(row_count),
                          packed.data() + header_bytes};
  size_t plane_count = 0;
  uint32_t invalid_count = 0;
  const uint32_t max_width = HasCompactItems(parameters) ? kMaxCompactItemWidth : kFullItemWidth;
  const uint32_t min_width = HasCompactItems(parameters) ? 1 : kFullItemWidth;
  for (size_t row = 0; row < row_count; ++row) {
    const uint32_t header = items.GetHeader(row);
    const uint32_t width = header & kItemWidthMask;
    plane_count += width;
    invalid_count += header > kMaxItemHeader ? 1 : 0;
    invalid_count += (header == 0 ? min_width : width) - min_width > max_width - min_width ? 1 : 0;
  }
  RequireValid(invalid_count == 0, kPackedSubject, "row header");
  RequireValid(packed.size() == header_bytes + plane_count * PadToGroups(parameters.rank) / 8,
               kPackedSubject, "size");
  return items;
}

}  // namespace

HWY_EXPORT(RoundItemsToSignsOnTarget);
HWY_EXPORT(PackItemsOnTarget);
HWY_EXPORT(UnpackItemsOnTarget);

void RoundItemsToSigns(const SolverParameters& parameters, std::span<std::byte> item_rows) {
  HWY_DYNAMIC_DISPATCH(RoundItemsToSignsOnTarget)(parameters, item_rows);
}

Buffer PackItems(const SolverParameters& parameters, std::span<const std::byte> item_rows) {
  return HWY_DYNAMIC_DISPATCH(PackItemsOnTarget)(parameters, item_rows);
}

Buffer SelectPackedItems(const SolverParameters& parameters, const Buffer& packed,
                         std::span<const uint32_t> indices) {
  const RowLayout layout(parameters.rank);
  const PackedItems items = ParseItems(parameters, packed);
  std::vector<uint32_t> first_planes(items.row_count + 1);
  for (uint32_t row = 0, sum = 0; row < items.row_count; ++row) {
    first_planes[row + 1] = sum += items.GetHeader(row) & kItemWidthMask;
  }
  size_t plane_count = 0;
  for (const uint32_t row : indices) {
    RequireValid(row < items.row_count, "a selection of items", "index");
    plane_count += first_planes[row + 1] - first_planes[row];
  }
  // Most rows are copied with one length, which has no branch to mispredict.
  constexpr size_t kCopyBytes = 64;
  const size_t plane_bytes = layout.padded_rank / 8;
  PackedItemWriter writer(layout, indices.size(), plane_count + kCopyBytes / plane_bytes + 1);
  const std::byte* const end = packed.data() + packed.size();
  for (const uint32_t row : indices) {
    const uint32_t header = items.GetHeader(row);
    const std::byte* const planes = items.planes + first_planes[row] * plane_bytes;
    const size_t size = (header & kItemWidthMask) * plane_bytes;
    if (size <= kCopyBytes && static_cast<size_t>(end - planes) >= kCopyBytes) [[likely]] {
      std::memcpy(writer.GetPlanes(), planes, kCopyBytes);
    } else {
      std::memcpy(writer.GetPlanes(), planes, size);
    }
    writer.FinishRow(header);
  }
  return writer.Finish();
}

void UnpackItems(const SolverParameters& parameters, const Buffer& packed, size_t row_count,
                 std::byte* table) {
  const PackedItems items = ParseItems(parameters, packed);
  RequireValid(items.row_count == row_count, kPackedSubject, "row count");
  HWY_DYNAMIC_DISPATCH(UnpackItemsOnTarget)(parameters, items, table);
}

Buffer CreateItemTable(const SolverParameters& parameters, std::span<const std::byte> item_rows) {
  const RowLayout layout(parameters.rank);
  const size_t row_count = item_rows.size() / layout.row_bytes;
  Buffer table = Buffer::Allocate(row_count * GetItemTableRowBytes(parameters));
  UnpackItems(parameters, PackItems(parameters, item_rows), row_count, table.mutable_data());
  return table;
}

}  // namespace dsgd
#endif
