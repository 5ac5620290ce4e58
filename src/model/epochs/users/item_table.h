// The whitened item rows (model/epochs/users/whitening.h) that a user epoch reads.
//
// A row has a header and, for each factor, a code of `width` bits. The factor is the header's scale
// times the level 2 code + 1 - 2^width, and times kCompactLevelUnit if the items are compact.
//
// A row of zeros is omitted. So is a row that is shorter than ComputeMinItemNorm, unless it is
// sampled, with the ratio of the two as its probability. It is then scaled up to that norm.
//
// The packed form travels and is never stored. It has the number of rows in 32 bits, a bitmap of
// those that are not omitted, each such row's bit planes of padded_rank bits, the least significant
// one first, and then their headers.
//
// A table has the levels in two's complement. They are odd, so the lowest bits of a row's first 32
// levels hold its header. At full precision a level is a byte. A compact row has one cache line for
// every four groups of kGroupSize levels: nibble g of its 16-bit word k is level k of group g.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/hash.h"
#include "model/kernel/solver.h"
#include "model/options.h"

namespace dsgd {

// The header's fields, from the lowest bit: the width; half the mean
// square of the factors over the scale; and the scale, a positive float with 8 bits of mantissa.
inline constexpr uint32_t kItemWidthMask = 7;
inline constexpr int kItemSquareShift = 3;
inline constexpr int kItemScaleShift = 16;

inline constexpr uint32_t kFullItemWidth = 7;
inline constexpr uint32_t kMaxCompactItemWidth = 3;
inline constexpr int kCompactLevelUnit = 16;
inline constexpr size_t kGroupsPerCompactLine = 4;

inline bool HasCompactItems(const SolverParameters& parameters) {
  return parameters.item_width_unit > 0;
}

inline uint32_t GetItemWidth(const SolverParameters& parameters, const RowState& item) {
  if (!HasCompactItems(parameters)) return kFullItemWidth;
  const float ratio = item.GetInverseSqrtCount() * parameters.item_width_unit;
  const uint32_t exponent = std::bit_cast<uint32_t>(ratio) >> 23;
  return std::clamp(127 - std::min(exponent, 127U), parameters.min_item_width,
                    kMaxCompactItemWidth);
}

// Returns the size of a row of a table, a multiple of 32.
constexpr size_t GetItemTableRowBytes(size_t padded_rank, bool is_compact) {
  constexpr size_t kLineLevelCount = kGroupsPerCompactLine * kGroupSize;
  return is_compact ? (padded_rank + kLineLevelCount - 1) / kLineLevelCount * 64 : padded_rank;
}
inline size_t GetItemTableRowBytes(const SolverParameters& parameters) {
  return GetItemTableRowBytes(PadToGroups(parameters.rank), HasCompactItems(parameters));
}

// Returns the whitened norm below which a row may be omitted.
float ComputeMinItemNorm(const SolverParameters& parameters);

// Returns a number in [0, 1) that is uniform over the rows.
inline float DrawItemSample(float squared_norm) {
  return static_cast<float>(MixBits(std::bit_cast<uint32_t>(squared_norm)) >> 40) * 0x1p-24F;
}

// A row's reference is its offset in the table, in this unit. Omitted rows have the reference 0.
inline constexpr size_t kItemReferenceBytes = 32;
inline constexpr uint64_t kMaxItemTableBytes = uint64_t{kItemReferenceBytes} << 32;

// Its methods are thread-safe.
class ItemTable {
 public:
  // A table starts with a row of zeros, for any rank.
  static constexpr size_t kReservedBytes = GetItemTableRowBytes(kMaxRank, /*is_compact=*/false);

  // It has room for `row_bytes` of rows.
  explicit ItemTable(size_t row_bytes)
      : ItemTable(Buffer::Allocate(kReservedBytes + row_bytes), kReservedBytes) {}
  // Rows are appended from `rows_offset` on, and the caller may use the bytes from kReservedBytes
  // to there. Both `storage` and `rows_offset` are aligned to 64 bytes.
  ItemTable(Buffer storage, size_t rows_offset);

  const Buffer& GetStorage() const { return storage_; }
  std::byte* GetBytes() { return storage_.mutable_data(); }

  // Both append rows and return the reference of each. The first throws kCorruption unless
  // `packed` has exactly `row_count` rows.
  std::vector<uint32_t> AddPackedItems(const SolverParameters& parameters, const Buffer& packed,
                                       size_t row_count);
  std::vector<uint32_t> AddItems(const SolverParameters& parameters, const Buffer& item_rows);

 private:
  Buffer storage_;
  std::atomic<size_t> end_offset_;
};

// Returns the packed form of `item_rows`, with the widths that `parameters` give them.
Buffer PackItems(const SolverParameters& parameters, std::span<const std::byte> item_rows);

// Returns the packed form of the rows with the ascending `indices`. Throws kCorruption.
Buffer SelectPackedItems(const SolverParameters& parameters, const Buffer& packed,
                         std::span<const uint32_t> indices);

}  // namespace dsgd
