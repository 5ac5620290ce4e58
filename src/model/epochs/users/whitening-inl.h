// The transform H of model/epochs/users/whitening.h. Highway includes this file once per target.
#if defined(DSGD_MODEL_WHITENING_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_WHITENING_INL_H_
#undef DSGD_MODEL_WHITENING_INL_H_
#else
#define DSGD_MODEL_WHITENING_INL_H_
#endif

#include <hwy/highway.h>

#include <bit>
#include <cmath>
#include <span>

#include "model/epochs/users/whitening.h"
#include "model/kernel/row_shape-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

// An orthogonal Hadamard transform, with the butterflies in ascending order of their distance.
// `size` is a power of two, and at least kLaneCount.
HWY_INLINE void ApplyHadamard(float* values, size_t size) {
  const auto scale = hn::Set(FloatTag(), 1 / std::sqrt(static_cast<float>(size)));
  const auto lanes = hn::Iota(PairTag(), 0);
  for (size_t first = 0; first < size; first += kPartLanes) {
    auto vector = hn::Mul(hn::LoadU(FloatTag(), values + first), scale);
    DSGD_UNROLL for (int level = 0; level < std::countr_zero(kPartLanes); ++level) {
      const auto partners = hn::Xor(lanes, hn::Set(PairTag(), 1 << level));
      const auto signs = hn::ShiftLeft<31>(hn::ShiftRightSame(lanes, level));
      vector = hn::Add(hn::TableLookupLanes(vector, hn::IndicesFromVec(FloatTag(), partners)),
                       hn::Xor(vector, hn::BitCast(FloatTag(), signs)));
    }
    hn::StoreU(vector, FloatTag(), values + first);
  }
  DSGD_UNROLL for (size_t distance = kPartLanes; distance < size; distance *= 2) {
    _Pragma("GCC unroll 4") for (size_t index = 0; index < size / 2; index += kPartLanes) {
      float* const first = values + index + (index & -distance);
      const auto lower = hn::LoadU(FloatTag(), first);
      const auto upper = hn::LoadU(FloatTag(), first + distance);
      hn::StoreU(hn::Add(lower, upper), FloatTag(), first);
      hn::StoreU(hn::Sub(lower, upper), FloatTag(), first + distance);
    }
  }
}

// Multiplies by H, or by its inverse. If `size` is no power of two, two transforms overlap.
HWY_INLINE void MixFactors(float* factors, size_t size, bool is_inverse) {
  const size_t window_size = std::bit_floor(size);
  const size_t offset = size - window_size;
  ApplyHadamard(factors + (is_inverse ? offset : 0), window_size);
  if (offset > 0) ApplyHadamard(factors + (is_inverse ? 0 : offset), window_size);
}

// Returns the factors of `row` from index `first` on.
HWY_INLINE hn::Vec<FloatTag> LoadRowFactors(const RowLayout& layout, const std::byte* row,
                                            size_t first) {
  const auto integers =
      hn::LoadU(hn::Rebind<int16_t, FloatTag>(), reinterpret_cast<const int16_t*>(row) + first);
  return hn::Mul(hn::ConvertTo(FloatTag(), hn::PromoteTo(PairTag(), integers)),
                 hn::Set(FloatTag(), layout.GetState(row).GetQuantum()));
}

// Sets `factors` to H times the elementwise product of `row` and `scales`.
HWY_INLINE void WhitenRow(const RowLayout& layout, const std::byte* row, const float* scales,
                          float* factors) {
  for (size_t k = 0; k < layout.padded_rank; k += kPartLanes) {
    hn::StoreU(hn::Mul(LoadRowFactors(layout, row, k), hn::LoadU(FloatTag(), scales + k)),
               FloatTag(), factors + k);
  }
  MixFactors(factors, layout.padded_rank, /*is_inverse=*/false);
}

// Sums each of kLaneCount lanes in order, and then the lanes as in SumLanes.
HWY_INLINE float ComputeDotProduct(const float* left, const float* right, size_t size) {
  Lanes sums = BroadcastLanes(0);
  for (size_t k = 0; k < size; k += kLaneCount) {
    sums = AddLanes(sums, MultiplyLanes(LoadFloats(left + k), LoadFloats(right + k)));
  }
  return SumLanes(sums);
}

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
