// A vector of kLaneCount floats whose operations give the same bits on every Highway target.
// Highway includes this file once per target, hence the toggling include guard.
#if defined(DSGD_MODEL_LANES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_LANES_INL_H_
#undef DSGD_MODEL_LANES_INL_H_
#else
#define DSGD_MODEL_LANES_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <type_traits>

#include "model/row.h"

// Arrays of vectors stay in registers only if every loop over them is unrolled.
#define DSGD_UNROLL _Pragma("GCC unroll 16")

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kLaneCount>;
using Half = hwy::If<kRowFormat == RowFormat::kBfloat16, hwy::bfloat16_t, hwy::float16_t>;
using HalfTag = hn::Rebind<Half, FloatTag>;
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

// Returns factors [index * kLaneCount, (index + 1) * kLaneCount) of `row`.
HWY_INLINE Lanes LoadFactors(const std::byte* row, size_t index) {
  if constexpr (kRowFormat == RowFormat::kFloat32) {
    return LoadFloats(reinterpret_cast<const float*>(row) + index * kLaneCount);
  }
  const auto* source = reinterpret_cast<const Half*>(row) + index * kLaneCount;
  DSGD_RETURN_LANES(hn::PromoteTo(FloatTag(), hn::LoadU(HalfTag(), source + part * kPartLanes)));
}

// Rounds to the nearest half-precision value, ties to even.
HWY_INLINE void StoreFactors(const Lanes& lanes, std::byte* row, size_t index) {
  if constexpr (kRowFormat == RowFormat::kFloat32) {
    return StoreFloats(lanes, reinterpret_cast<float*>(row) + index * kLaneCount);
  }
  auto* target = reinterpret_cast<Half*>(row) + index * kLaneCount;
  DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
    hn::StoreU(hn::DemoteTo(HalfTag(), lanes.parts[part]), HalfTag(), target + part * kPartLanes);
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

HWY_INLINE Lanes MaxLanes(const Lanes& left, const Lanes& right) {
  DSGD_RETURN_LANES(hn::Max(left.parts[part], right.parts[part]));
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

// A sum of lanes adds the upper half to the lower half until one lane is left. The last two levels
// are separate, so that a loop over many sums can run them as whole vectors.
using PartialSums = float[4];

template <typename Tag>
HWY_INLINE void StoreHalvedPart(Tag tag, hn::Vec<Tag> vector, float* target) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (hn::MaxLanes(Tag()) > std::extent_v<PartialSums>) {
    const hn::Half<Tag> half;
    return StoreHalvedPart(half, hn::Add(hn::LowerHalf(half, vector), hn::UpperHalf(half, vector)),
                           target);
  }
#endif
  hn::StoreU(vector, tag, target);
}

HWY_INLINE void StorePartialSums(Lanes lanes, PartialSums& sums) {
  constexpr size_t kKeptParts = std::max<size_t>(std::extent_v<PartialSums> / kPartLanes, 1);
  DSGD_UNROLL for (size_t width = kPartCount / 2; width >= kKeptParts; width /= 2) {
    DSGD_UNROLL for (size_t part = 0; part < width; ++part) {
      lanes.parts[part] = hn::Add(lanes.parts[part], lanes.parts[part + width]);
    }
  }
  DSGD_UNROLL for (size_t part = 0; part < kKeptParts; ++part) {
    StoreHalvedPart(FloatTag(), lanes.parts[part], sums + part);
  }
}

HWY_INLINE float FinishSum(const PartialSums& sums) {
  return (sums[0] + sums[2]) + (sums[1] + sums[3]);
}

HWY_INLINE float SumLanes(const Lanes& lanes) {
  PartialSums sums;
  StorePartialSums(lanes, sums);
  return FinishSum(sums);
}

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
