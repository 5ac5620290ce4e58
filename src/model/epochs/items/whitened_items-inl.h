// Rounds the factors of model/epochs/items/whitened_items.h. Highway includes this file once per
// target.
#if defined(DSGD_MODEL_WHITENED_ITEMS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_WHITENED_ITEMS_INL_H_
#undef DSGD_MODEL_WHITENED_ITEMS_INL_H_
#else
#define DSGD_MODEL_WHITENED_ITEMS_INL_H_
#endif

#include <hwy/highway.h>

#include "model/epochs/items/whitened_items.h"
#include "model/kernel/row_shape-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

// Returns the dithers of one part of the group `index`. Each lane of `seed` has GetDitherSeed.
HWY_INLINE hn::Vec<FactorTag> ComputeDithers(hn::Vec<FactorTag> seed, size_t index, size_t part) {
  const auto first = static_cast<int16_t>(1 + index * kGroupSize + 2 * part * kPartLanes);
  const auto keys = hn::Mul(hn::Iota(FactorTag(), first), hn::Set(FactorTag(), kItemDitherStride));
  return hn::Mul(seed, hn::Or(hn::MulHigh(keys, keys), hn::Set(FactorTag(), 1)));
}

// Writes the factors to `row`, and returns their quantum. Each factor is rounded down to a multiple
// of the spacing, after a dither. Without one, a hit would lose every step below half a quantum.
template <uint32_t kPaddedRank>
HWY_INLINE float StoreWhitenedFactors(const RowShape<kPaddedRank>& shape_,
                                      const typename RowShape<kPaddedRank>::FloatGroups& factors,
                                      float spacing, uint32_t seed, std::byte* row) {
  auto maxima = hn::Zero(FloatTag());
  DSGD_FOR_EACH_GROUP {
    DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
      maxima = hn::Max(maxima, hn::Max(hn::Abs(factors[index].even.parts[part]),
                                       hn::Abs(factors[index].odd.parts[part])));
    }
  }
  constexpr float kMaxQuanta = kItemFactorLimit - kMaxSpacingQuanta - 2;
  const float quantum = std::max(
      kMinItemQuantum, RoundDownToPowerOfTwo(hn::ReduceMax(FloatTag(), maxima) * (2 / kMaxQuanta)));
  // These integers have the factors in their upper halves.
  const auto multiplier = hn::Set(FloatTag(), kWideningFactor / quantum);
  const uint32_t mask = GetSpacingQuanta(spacing * (1 / quantum)) - 1;
  const int shift = std::popcount(mask);
  const auto spacing_mask = hn::Set(PairTag(), static_cast<int32_t>(mask << 16 | 0xFFFF));
  DSGD_FOR_EACH_GROUP {
    Group rounded;
    DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
      const auto dithers = hn::BitCast(
          PairTag(), ComputeDithers(hn::Set(FactorTag(), static_cast<int16_t>(seed)), index, part));
      const auto round = [&](const Lanes& lanes, ProductSums dither) HWY_ATTR {
        const auto values = hn::ConvertInRangeTo(PairTag(), hn::Mul(lanes.parts[part], multiplier));
        return hn::AndNot(spacing_mask,
                          hn::Add(values, hn::And(hn::ShiftLeftSame(dither, shift), spacing_mask)));
      };
      const auto even = round(factors[index].even, dithers);
      const auto odd = round(factors[index].odd, hn::ShiftRight<16>(dithers));
      rounded.parts[part] = hn::BitCast(
          FactorTag(), hn::OrAnd(odd, hn::ShiftRight<16>(even), hn::Set(PairTag(), 0xFFFF)));
    }
    StoreGroup(rounded, row, index);
  }
  return quantum;
}

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
