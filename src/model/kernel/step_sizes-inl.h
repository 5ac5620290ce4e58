// The scalar part of a row's step, for as many rows at once as `Tag` has lanes. Highway includes
// this file once per target.
#if defined(DSGD_MODEL_STEP_SIZES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_STEP_SIZES_INL_H_
#undef DSGD_MODEL_STEP_SIZES_INL_H_
#else
#define DSGD_MODEL_STEP_SIZES_INL_H_
#endif

#include <hwy/highway.h>

#include "model/kernel/groups-inl.h"
#include "model/kernel/kernel.h"
#include "model/rows/row.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

using SingleTag = hn::CappedTag<float, 1>;

// RowState, with one row per lane.
template <typename Tag>
struct StateLanes {
  using Vector = hn::Vec<Tag>;
  using WordTag = hn::RebindToUnsigned<Tag>;

  HWY_INLINE static StateLanes Load(const RowState* states) {
    StateLanes lanes;
    hn::LoadInterleaved4(Tag(), &states->bias, lanes.bias, lanes.packed_scalars,
                         lanes.factor_accumulator, lanes.bias_accumulator);
    return lanes;
  }
  HWY_INLINE void Store(RowState* states) const {
    hn::StoreInterleaved4(bias, packed_scalars, factor_accumulator, bias_accumulator, Tag(),
                          &states->bias);
  }

  HWY_INLINE Vector GetSquaredBound() const {
    return hn::BitCast(Tag(), GetWords() & hn::Set(WordTag(), RowState::kUpperHalf));
  }
  HWY_INLINE Vector GetQuantum() const {
    return hn::BitCast(
        Tag(), hn::ShiftRight<1>(GetWords() + hn::Set(WordTag(), RowState::kQuantumAddend)) &
                   hn::Set(WordTag(), RowState::kExponentMask));
  }
  HWY_INLINE Vector GetInverseQuantum() const {
    return hn::BitCast(Tag(), hn::Set(WordTag(), RowState::kInverseMinuend) -
                                  hn::BitCast(WordTag(), GetQuantum()));
  }
  HWY_INLINE Vector GetInverseSqrtCount() const {
    return hn::BitCast(Tag(), hn::ShiftLeft<16>(GetWords()));
  }
  HWY_INLINE hn::Vec<WordTag> GetWords() const { return hn::BitCast(WordTag(), packed_scalars); }

  // Steps the bias by the summed `error` of `count` ratings, whose weights add up to `weight`.
  HWY_INLINE void UpdateBias(float bias_penalty, Vector error, Vector count, Vector weight) {
    const Vector penalty =
        hn::Set(Tag(), bias_penalty) * count * (GetInverseSqrtCount() * GetInverseSqrtCount());
    bias = bias + (error - penalty * bias) / (bias_accumulator + weight + penalty);
    bias_accumulator = bias_accumulator + hn::Set(Tag(), kBiasAccumulatorGain) * weight;
  }

  // Returns the AdaGrad step size, or 1 / max_penalty if that is smaller: a longer step would decay
  // a factor past 0.
  HWY_INLINE Vector UpdateStepSize(const KernelParameters& parameters, Vector squared_gradient_norm,
                                   Vector max_penalty) {
    const Vector learning_rate = hn::Set(Tag(), parameters.learning_rate);
    factor_accumulator = factor_accumulator + squared_gradient_norm;
    return learning_rate / hn::Max(hn::Sqrt(factor_accumulator), learning_rate * max_penalty);
  }

  Vector bias;
  Vector packed_scalars;
  Vector factor_accumulator;
  Vector bias_accumulator;
};

// A rate of decay below kMinUserDecay would be lost in rounding. It becomes either that or 0, with
// the same mean; a hash of the rating's error and of both rows' accumulators decides. The error
// alone is not random enough: it can be the same for many ratings.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> SampleDecays(hn::Vec<Tag> decays, hn::Vec<Tag> errors,
                                     const StateLanes<Tag>& users, const StateLanes<Tag>& items) {
  const Tag tag;
  const hn::RebindToUnsigned<Tag> word_tag;
  const auto seeds = hn::BitCast(word_tag, errors) +
                     hn::BitCast(word_tag, users.factor_accumulator) +
                     hn::BitCast(word_tag, items.factor_accumulator);
  const auto hashes = seeds * hn::Set(word_tag, kDecayHashMultiplier);
  const auto draws =
      hn::ConvertTo(tag, hn::BitCast(hn::RebindToSigned<Tag>(), hn::ShiftRight<8>(hashes)));
  return hn::IfThenElseZero(draws * hn::Set(tag, kMinUserDecay * 0x1p-24F) < decays,
                            hn::Max(decays, hn::Set(tag, kMinUserDecay)));
}

// Rounds `values`, and limits them to the range of a Coefficient.
template <typename Tag>
HWY_INLINE void StoreCoefficients(Tag tag, hn::Vec<Tag> values, Coefficient* target) {
  const hn::RebindToUnsigned<Tag> word_tag;
  const auto limit = hn::Set(tag, kFixedPointOne - 1);
  const auto scaled = hn::Clamp(values * hn::Set(tag, kFixedPointOne), hn::Neg(limit), limit);
  const auto words = hn::BitCast(word_tag, scaled + hn::Set(tag, kRoundingAddend));
  hn::StoreU(hn::OrAnd(hn::ShiftLeft<16>(words), words, hn::Set(word_tag, 0xFFFF)), word_tag,
             target);
}

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
