// The layout of rows as a compile-time constant. Highway includes this file once per target.
#if defined(DSGD_MODEL_ROW_SHAPE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_ROW_SHAPE_INL_H_
#undef DSGD_MODEL_ROW_SHAPE_INL_H_
#else
#define DSGD_MODEL_ROW_SHAPE_INL_H_
#endif

#include <hwy/highway.h>

#include "model/kernel/groups-inl.h"
#include "model/options.h"
#include "model/rows/row.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

inline constexpr size_t kCacheLineBytes = 64;

// The layout of rows, as a constant unless kPaddedRank is 0.
template <uint32_t kPaddedRank>
struct RowShape {
  static constexpr size_t kMaxGroupCount = (kPaddedRank == 0 ? kMaxRank : kPaddedRank) / kGroupSize;
  using Groups = Group[kMaxGroupCount];
  using FloatGroups = FloatGroup[kMaxGroupCount];

  HWY_INLINE RowLayout GetLayout() const {
    return RowLayout(kPaddedRank == 0 ? rank : kPaddedRank);
  }

  template <bool kIsForWriting = true>
  HWY_INLINE void PrefetchRow(const std::byte* row) const {
    DSGD_UNROLL for (size_t offset = 0; offset < GetLayout().row_bytes; offset += kCacheLineBytes) {
      __builtin_prefetch(row + offset, kIsForWriting ? 1 : 0);
    }
  }

  HWY_INLINE void PrefetchRowToL2(const std::byte* row) const {
    DSGD_UNROLL for (size_t offset = 0; offset < GetLayout().row_bytes; offset += kCacheLineBytes) {
      __builtin_prefetch(row + offset, /*rw=*/0, /*locality=*/2);
    }
  }

  uint32_t rank;
};

// Loops over the groups of a row with the RowShape `shape_`, with the counter `index`.
#define DSGD_FOR_EACH_GROUP                      \
  _Pragma("GCC unroll 4") for (size_t index = 0; \
                               index < shape_.GetLayout().padded_rank / kGroupSize; ++index)

// Returns visit.operator()<kPaddedRank>(). Common ranks get unrolled code that keeps the rows in
// registers.
HWY_INLINE auto VisitPaddedRank([[maybe_unused]] uint32_t rank, const auto& visit) {
#if HWY_NATIVE_FMA
  if (PadToGroups(rank) == 128) return visit.template operator()<128>();
  if (PadToGroups(rank) == 64) return visit.template operator()<64>();
  if (PadToGroups(rank) == 32) return visit.template operator()<32>();
#endif
  return visit.template operator()<0>();
}

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
