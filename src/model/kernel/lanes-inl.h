// A vector of kLaneCount floats whose operations give the same bits on every Highway target.
// Highway includes this file once per target, hence the toggling include guard.
#if defined(DSGD_MODEL_LANES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_LANES_INL_H_
#undef DSGD_MODEL_LANES_INL_H_
#else
#define DSGD_MODEL_LANES_INL_H_
#endif

#include <hwy/highway.h>

#include <cmath>
#include <cstddef>

#include "model/rows/row.h"

// Arrays of vectors stay in registers only if every loop over them is unrolled.
#define DSGD_UNROLL _Pragma("GCC unroll 16")

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kLaneCount>;
inline constexpr size_t kPartLanes = hn::MaxLanes(FloatTag());
inline constexpr size_t kPartCount = kLaneCount / kPartLanes;

struct Lanes {
  hn::Vec<FloatTag> parts[kPartCount];
};

#define DSGD_RETURN_LANES(expression)                                                           \
  Lanes result;                                                                                 \
  DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) result.parts[part] = expression; \
  return result

HWY_INLINE Lanes BroadcastLanes(float value) { DSGD_RETURN_LANES(hn::Set(FloatTag(), value)); }

HWY_INLINE Lanes LoadFloats(const float* source) {
  DSGD_RETURN_LANES(hn::LoadU(FloatTag(), source + part * kPartLanes));
}

HWY_INLINE void StoreFloats(const Lanes& lanes, float* target) {
  DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
    hn::StoreU(lanes.parts[part], FloatTag(), target + part * kPartLanes);
  }
}

HWY_INLINE Lanes AddLanes(const Lanes& left, const Lanes& right) {
  DSGD_RETURN_LANES(hn::Add(left.parts[part], right.parts[part]));
}

HWY_INLINE Lanes MultiplyLanes(const Lanes& left, const Lanes& right) {
  DSGD_RETURN_LANES(hn::Mul(left.parts[part], right.parts[part]));
}

HWY_INLINE Lanes DivideLanes(const Lanes& left, const Lanes& right) {
  DSGD_RETURN_LANES(hn::Div(left.parts[part], right.parts[part]));
}

// `count` is a positive multiple of kLaneCount.
HWY_INLINE float FindMaximum(const float* values, size_t count) {
  auto maxima = hn::LoadU(FloatTag(), values);
  for (size_t first = kPartLanes; first < count; first += kPartLanes) {
    maxima = hn::Max(maxima, hn::LoadU(FloatTag(), values + first));
  }
  return hn::ReduceMax(FloatTag(), maxima);
}

// Returns left * right + addend with one rounding.
HWY_INLINE Lanes MultiplyAdd(const Lanes& left, const Lanes& right, const Lanes& addend) {
#if HWY_NATIVE_FMA
  DSGD_RETURN_LANES(hn::MulAdd(left.parts[part], right.parts[part], addend.parts[part]));
#else
  // hn::MulAdd rounds twice on this target. IEEE 754 defines the result of std::fma exactly.
  float values[3][kLaneCount];
  StoreFloats(left, values[0]);
  StoreFloats(right, values[1]);
  StoreFloats(addend, values[2]);
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    values[2][lane] = std::fma(values[0][lane], values[1][lane], values[2][lane]);
  }
  return LoadFloats(values[2]);
#endif
}

template <typename Tag>
HWY_INLINE float SumPart(Tag /*tag*/, hn::Vec<Tag> vector) {
  if constexpr (hn::MaxLanes(Tag()) == 1) {
    return hn::GetLane(vector);
  } else {
    const hn::Half<Tag> half;
    return SumPart(half, hn::Add(hn::LowerHalf(half, vector), hn::UpperHalf(half, vector)));
  }
}

// Adds the upper half to the lower half until one part is left.
HWY_INLINE hn::Vec<FloatTag> SumParts(Lanes lanes) {
  DSGD_UNROLL for (size_t width = kPartCount / 2; width > 0; width /= 2) {
    DSGD_UNROLL for (size_t part = 0; part < width; ++part) {
      lanes.parts[part] = hn::Add(lanes.parts[part], lanes.parts[part + width]);
    }
  }
  return lanes.parts[0];
}

// Adds the upper half to the lower half until one lane is left.
HWY_INLINE float SumLanes(const Lanes& lanes) { return SumPart(FloatTag(), SumParts(lanes)); }

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
