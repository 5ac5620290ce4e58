#include "model/objectives/play_values.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numbers>

#include "base/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/objectives/play_values.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using DoubleTag = hn::ScalableTag<double>;
using Doubles = hn::Vec<DoubleTag>;

HWY_INLINE Doubles ComputeLog1p(Doubles values) {
  constexpr DoubleTag kTag;
  constexpr hn::RebindToUnsigned<DoubleTag> kBits;
  constexpr int kMantissaBits = 52;
  const Doubles one = hn::Set(kTag, 1);
  const Doubles sqrt2 = hn::Set(kTag, std::numbers::sqrt2);
  // 1 + value = 2^exponent * (1 + offset)
  const auto bits = hn::BitCast(kBits, hn::Mul(hn::Add(one, values), sqrt2));
  const Doubles fraction =
      hn::Or(hn::BitCast(kTag, hn::And(bits, hn::Set(kBits, (uint64_t{1} << kMantissaBits) - 1))),
             hn::Set(kTag, 0.5));
  const Doubles biased_exponent =
      hn::Or(hn::BitCast(kTag, hn::ShiftRight<kMantissaBits>(bits)), hn::Set(kTag, 0x1p52));
  const auto is_reduced = hn::Gt(values, hn::Set(kTag, 0.4));
  const Doubles exponent =
      hn::IfThenElseZero(is_reduced, hn::Sub(biased_exponent, hn::Set(kTag, 0x1p52 + 1023)));
  const Doubles offset = hn::IfThenElse(is_reduced, hn::Sub(hn::Mul(fraction, sqrt2), one), values);
  // log(1 + offset) = 2 atanh(ratio), and |ratio| < 0.172.
  const Doubles ratio = hn::Div(offset, hn::Add(hn::Set(kTag, 2), offset));
  const Doubles square = hn::Mul(ratio, ratio);
  Doubles series = hn::Set(kTag, 1. / 13);
#pragma GCC unroll 6
  for (const double coefficient : {1. / 11, 1. / 9, 1. / 7, 1. / 5, 1. / 3, 1.})
    series = hn::Add(hn::Mul(series, square), hn::Set(kTag, coefficient));
  return hn::Add(hn::Mul(exponent, hn::Set(kTag, std::numbers::ln2)),
                 hn::Mul(hn::Add(ratio, ratio), series));
}

void ConvertPlayCountsOnTarget(std::span<float> values) {
  constexpr DoubleTag kTag;
  constexpr hn::Rebind<float, DoubleTag> kFloats;
  for (size_t first = 0; first < values.size(); first += hn::Lanes(kTag)) {
    const size_t count = values.size() - first;
    const auto plays = hn::LoadN(kFloats, &values[first], count);
    const auto magnitudes =
        hn::DemoteTo(kFloats, hn::Sqrt(ComputeLog1p(hn::PromoteTo(kTag, hn::Abs(plays)))));
    hn::StoreN(hn::IfThenElse(hn::Lt(plays, hn::Zero(kFloats)), hn::Neg(magnitudes), magnitudes),
               kFloats, &values[first], count);
  }
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(ConvertPlayCountsOnTarget);

void ConvertPlayCounts(std::span<float> values) {
  HWY_DYNAMIC_DISPATCH(ConvertPlayCountsOnTarget)(values);
}

}  // namespace dsgd
#endif
