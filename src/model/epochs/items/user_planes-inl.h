// Reads the high parts of model/epochs/items/user_planes.h. Highway includes this file once per
// target.
#if defined(DSGD_MODEL_USER_PLANES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_USER_PLANES_INL_H_
#undef DSGD_MODEL_USER_PLANES_INL_H_
#else
#define DSGD_MODEL_USER_PLANES_INL_H_
#endif

#include <hwy/highway.h>

#include "model/epochs/items/user_planes.h"
#include "model/kernel/groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

HWY_INLINE uint32_t LoadUserHeader(const int8_t* high_bytes) {
  const hn::FixedTag<int8_t, kUserHeaderBits> tag;
  const auto words =
      hn::BitCast(hn::Repartition<int16_t, decltype(tag)>(), hn::LoadU(tag, high_bytes));
  return static_cast<uint32_t>(
      hn::BitsFromMask(tag, hn::IsNegative(hn::BitCast(tag, hn::ShiftLeft<7>(words)))));
}

// Returns the high parts of group `index`. With kIsScaled, they are in the highest bits of the
// lanes.
template <uint32_t kUserBits, bool kIsScaled = false>
HWY_INLINE Group LoadPlaneGroup(const int8_t* bytes, size_t index) {
  Group group;
  DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
    const size_t first = part * 2 * kPartLanes;
    auto& values = group.parts[part];
    if constexpr (kUserBits == 8) {
      const hn::Rebind<int8_t, FactorTag> tag;
      values = hn::PromoteTo(FactorTag(), hn::LoadU(tag, bytes + index * kGroupSize + first));
      if constexpr (kIsScaled) values = hn::ShiftLeft<8>(values);
    } else {
      const auto* const words = reinterpret_cast<const int16_t*>(bytes) + index / 4 * kGroupSize;
      values =
          hn::ShiftLeftSame(hn::LoadU(FactorTag(), words + first), static_cast<int>(index % 4 * 4));
      values =
          kIsScaled ? hn::And(values, hn::Set(FactorTag(), -4096)) : hn::ShiftRight<12>(values);
    }
  }
  return group;
}

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
