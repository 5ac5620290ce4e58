// Reads the high bytes of model/epochs/items/user_planes.h. Highway includes this file once per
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

HWY_INLINE Group LoadPlaneGroup(const int8_t* bytes, size_t index) {
  const hn::Rebind<int8_t, FactorTag> tag;
  DSGD_RETURN_GROUP(hn::PromoteTo(
      FactorTag(), hn::LoadU(tag, bytes + index * kGroupSize + part * 2 * kPartLanes)));
}

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
