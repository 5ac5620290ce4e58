#include "model/epochs/users/item_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>
#include <vector>

#include "base/simd_targets.h"
#include "base/validation.h"

#ifndef DSGD_ITEM_TABLE_TYPES
#define DSGD_ITEM_TABLE_TYPES
namespace dsgd {
namespace {

// Rows outside of these norms are omitted. The longer ones have diverged.
constexpr float kMinSquaredNorm = 0x1p-80F;
constexpr float kMaxSquaredNorm = 0x1p60F;
constexpr uint32_t kMaxItemHeader = std::bit_cast<uint32_t>(0x1p40F) << 1;

constexpr size_t CountPackedBitmapBytes(size_t row_count) { return (row_count + 63) / 64 * 8; }

// The rows of a packed form, whose size matches its headers.
struct PackedItems {
  // `position` counts only the rows that are present, that is, not omitted.
  uint32_t GetHeader(size_t position) const {
    uint32_t header = 0;
    std::memcpy(&header, headers + position * sizeof(header), sizeof(header));
    return header;
  }

  size_t row_count;
  std::vector<uint32_t> present_rows;  // Ascending.
  const std::byte* planes;
  const std::byte* headers;
};

// Writes a packed form with `row_count` rows.
class PackedItemWriter {
 public:
  PackedItemWriter(const RowLayout& layout, size_t row_count, size_t max_present_count,
                   size_t max_plane_count)
      : plane_bytes_(layout.padded_rank / 8),
        packed_(Buffer::Allocate((max_present_count + 1) * sizeof(uint32_t) +
                                 CountPackedBitmapBytes(row_count) +
                                 max_plane_count * plane_bytes_)),
        bitmap_(packed_.mutable_data() + sizeof(uint32_t)),
        next_plane_(std::fill_n(bitmap_, CountPackedBitmapBytes(row_count), std::byte{0})) {
    const auto count = static_cast<uint32_t>(row_count);
    std::memcpy(packed_.mutable_data(), &count, sizeof(count));
    headers_.reserve(max_present_count);
  }

  // Returns where the planes of the next row go.
  std::byte* GetPlanes() const { return next_plane_; }
  void FinishRow(size_t row, uint32_t header) {
    bitmap_[row / 8] |= std::byte{1} << row % 8;
    headers_.push_back(header);
    next_plane_ += (header & kItemWidthMask) * plane_bytes_;
  }
  Buffer Finish() const {
    const std::byte* const end =
        std::ranges::copy(std::as_bytes(std::span(headers_)), next_plane_).out;
    return packed_.Slice(0, end - packed_.data());
  }

 private:
  const size_t plane_bytes_;
  Buffer packed_;
  std::byte* const bitmap_;
  std::byte* next_plane_;
  std::vector<uint32_t> headers_;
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

// Writes the planes of the whitened `factors`, and returns the header of `multiple` times that row.
HWY_INLINE uint32_t PackRow(const float* factors, size_t size, float squared_norm, float multiple,
                            uint32_t width, std::byte* planes) {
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
  const float scale =
      multiple * squared_norm / (ComputeDotProduct(factors, levels, size) * multiplier);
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
  const size_t row_count = rows.size() / layout.row_bytes;
  PackedItemWriter writer(layout, row_count, row_count, plane_count);
  const std::vector<float> scales = ComputeInverseSqrtPenalties(parameters);
  const float min_norm = ComputeMinItemNorm(parameters);
  HWY_ALIGN float factors[kMaxRank];
  for (size_t index = 0; index < row_count; ++index) {
    const std::byte* const row = &rows[index * layout.row_bytes];
    WhitenRow(layout, row, scales.data(), factors);
    const float squared_norm = ComputeDotProduct(factors, factors, layout.padded_rank);
    const float multiple = std::max(min_norm / std::sqrt(squared_norm), 1.0F);
    const bool is_present = squared_norm >= kMinSquaredNorm && squared_norm <= kMaxSquaredNorm &&
                            DrawItemSample(squared_norm) * multiple < 1;
    if (!is_present) continue;
    writer.FinishRow(index,
                     PackRow(factors, layout.padded_rank, squared_norm, multiple,
                             GetItemWidth(parameters, layout.GetState(row)), writer.GetPlanes()));
  }
  return writer.Finish();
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
    DSGD_UNROLL for (size_t plane = 0; plane < kFullItemWidth; ++plane) {
      levels = hn::MaskedAddOr(levels, LoadBits(LevelTag(), planes, plane * padded_rank + first),
                               levels, hn::Set(LevelTag(), static_cast<uint8_t>(2 << plane)));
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

void UnpackItemsOnTarget(const SolverParameters& parameters, const PackedItems& items,
                         std::byte* table) {
  const bool is_compact = HasCompactItems(parameters);
  VisitPaddedRank(parameters.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    const size_t padded_rank = RowShape<kPaddedRank>{parameters.rank}.GetLayout().padded_rank;
    const std::byte* planes = items.planes;
    for (size_t index = 0; index < items.present_rows.size(); ++index) {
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
  const size_t planes_offset = sizeof(row_count) + CountPackedBitmapBytes(row_count);
  RequireValid(planes_offset <= packed.size(), kPackedSubject, "row count");
  PackedItems items{.row_count = row_count, .planes = packed.data() + planes_offset};
  for (size_t first = 0; first < row_count; first += 64) {
    uint64_t word = 0;
    std::memcpy(&word, packed.data() + sizeof(row_count) + first / 8, sizeof(word));
    for (; word != 0; word &= word - 1) {
      items.present_rows.push_back(first + std::countr_zero(word));
    }
  }
  const size_t header_bytes = items.present_rows.size() * sizeof(uint32_t);
  RequireValid(planes_offset + header_bytes <= packed.size() &&
                   (items.present_rows.empty() || items.present_rows.back() < row_count),
               kPackedSubject, "bitmap");
  items.headers = packed.data() + packed.size() - header_bytes;
  size_t plane_count = 0;
  uint32_t invalid_count = 0;
  const uint32_t max_width = HasCompactItems(parameters) ? kMaxCompactItemWidth : kFullItemWidth;
  const uint32_t min_width = HasCompactItems(parameters) ? 1 : kFullItemWidth;
  for (size_t position = 0; position < items.present_rows.size(); ++position) {
    const uint32_t header = items.GetHeader(position);
    const uint32_t width = header & kItemWidthMask;
    plane_count += width;
    invalid_count += header > kMaxItemHeader ? 1 : 0;
    invalid_count += width - min_width > max_width - min_width ? 1 : 0;
  }
  RequireValid(invalid_count == 0, kPackedSubject, "row header");
  RequireValid(items.headers == items.planes + plane_count * PadToGroups(parameters.rank) / 8,
               kPackedSubject, "size");
  return items;
}

}  // namespace

HWY_EXPORT(PackItemsOnTarget);
HWY_EXPORT(UnpackItemsOnTarget);

float ComputeMinItemNorm(const SolverParameters& parameters) {
  const std::vector<float> scales = ComputeInverseSqrtPenalties(parameters);
  float squared_norm = 0;
  for (size_t k = 0; k < parameters.prior.size(); ++k) {
    squared_norm += (parameters.prior[k] * scales[k]) * (parameters.prior[k] * scales[k]);
  }
  return squared_norm <= kMaxSquaredNorm ? parameters.min_item_norm_ratio * std::sqrt(squared_norm)
                                         : 0;
}

Buffer PackItems(const SolverParameters& parameters, std::span<const std::byte> item_rows) {
  return HWY_DYNAMIC_DISPATCH(PackItemsOnTarget)(parameters, item_rows);
}

Buffer SelectPackedItems(const SolverParameters& parameters, const Buffer& packed,
                         std::span<const uint32_t> indices) {
  const RowLayout layout(parameters.rank);
  const PackedItems items = ParseItems(parameters, packed);
  RequireValid(indices.empty() || indices.back() < items.row_count, "a selection of items",
               "index");
  // Most rows are copied with one length, which has no branch to mispredict.
  constexpr size_t kCopyBytes = 64;
  const size_t plane_bytes = layout.padded_rank / 8;
  PackedItemWriter writer(layout, indices.size(), items.present_rows.size(),
                          (items.headers - items.planes + kCopyBytes) / plane_bytes + 1);
  // For each row, 1 plus its index in the selection, or 0.
  std::vector<uint32_t> selected_numbers(items.row_count);
  for (uint32_t number = 0; const uint32_t row : indices) selected_numbers[row] = ++number;
  const std::byte* const end = packed.data() + packed.size();
  const std::byte* next_planes = items.planes;
  for (size_t position = 0; position < items.present_rows.size(); ++position) {
    const uint32_t header = items.GetHeader(position);
    const size_t size = (header & kItemWidthMask) * plane_bytes;
    const std::byte* const planes = std::exchange(next_planes, next_planes + size);
    const uint32_t number = selected_numbers[items.present_rows[position]];
    if (number == 0) continue;
    if (size <= kCopyBytes && static_cast<size_t>(end - planes) >= kCopyBytes) [[likely]] {
      std::memcpy(writer.GetPlanes(), planes, kCopyBytes);
    } else {
      std::memcpy(writer.GetPlanes(), planes, size);
    }
    writer.FinishRow(number - 1, header);
  }
  return writer.Finish();
}

ItemTable::ItemTable(Buffer storage, size_t rows_offset)
    : storage_(std::move(storage)), end_offset_(rows_offset) {
  DSGD_CHECK(rows_offset >= kReservedBytes && rows_offset <= storage_.size());
  std::fill_n(GetBytes(), kReservedBytes, std::byte{0});
}

std::vector<uint32_t> ItemTable::AddPackedItems(const SolverParameters& parameters,
                                                const Buffer& packed, size_t row_count) {
  const PackedItems items = ParseItems(parameters, packed);
  RequireValid(items.row_count == row_count, kPackedSubject, "row count");
  const size_t row_bytes = GetItemTableRowBytes(parameters);
  const size_t byte_count = items.present_rows.size() * row_bytes;
  size_t offset = end_offset_.fetch_add(byte_count);
  DSGD_CHECK(offset + byte_count <= std::min<uint64_t>(storage_.size(), kMaxItemTableBytes));
  HWY_DYNAMIC_DISPATCH(UnpackItemsOnTarget)(parameters, items, GetBytes() + offset);
  std::vector<uint32_t> references(row_count);
  for (const uint32_t row : items.present_rows) {
    references[row] = std::exchange(offset, offset + row_bytes) / kItemReferenceBytes;
  }
  return references;
}

std::vector<uint32_t> ItemTable::AddItems(const SolverParameters& parameters,
                                          const Buffer& item_rows) {
  return AddPackedItems(parameters, PackItems(parameters, item_rows.AsSpan<std::byte>()),
                        item_rows.size() / RowLayout(parameters.rank).row_bytes);
}

}  // namespace dsgd
#endif
