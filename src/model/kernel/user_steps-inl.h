// The users' steps for a window of ratings, in fixed point. Highway includes this file once per
// target.
#if defined(DSGD_MODEL_USER_STEPS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_USER_STEPS_INL_H_
#undef DSGD_MODEL_USER_STEPS_INL_H_
#else
#define DSGD_MODEL_USER_STEPS_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cstring>

#include "model/kernel/window_errors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

// By rating, so that they are computed as vectors.
struct alignas(kCacheLineBytes) UserSteps {
  RowState new_states[kWindowSize];
  Coefficient gains[kWindowSize];    // Of the item's factors.
  Coefficient decays[kWindowSize];   // Of the user's factors in the most penalized dimension.
  Coefficient weights[kWindowSize];  // Of the user's factors in the item's gradient.
  float gradient_quantum;
};

// Averages the bit patterns of positive floats, which is within 6% and needs no square root.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> EstimateGeometricMean(Tag tag, hn::Vec<Tag> left, hn::Vec<Tag> right) {
  const hn::RebindToUnsigned<Tag> word_tag;
  return hn::BitCast(tag,
                     hn::ShiftRight<1>(hn::BitCast(word_tag, left) + hn::BitCast(word_tag, right)));
}

template <uint32_t kPaddedRank>
class UserUpdater {
 public:
  using Groups = RowShape<kPaddedRank>::Groups;

  HWY_INLINE explicit UserUpdater(const KernelParameters& parameters)
      : parameters_(parameters), shape_{parameters.rank} {
    max_penalty_ = std::max(FindMaximum(parameters.user_penalties, shape_.GetLayout().padded_rank),
                            kMinMaxUserPenalty);
    const float multiplier = -(kFixedPointOne - 1) / max_penalty_;
    DSGD_FOR_EACH_GROUP {
      FloatGroup group = LoadFloatGroup(parameters.user_penalties, index);
      for (Lanes* lanes : {&group.even, &group.odd}) {
        *lanes = MultiplyLanes(*lanes, BroadcastLanes(multiplier));
      }
      negated_penalties_[index] = RoundGroup(group, 1);
    }
  }

  // The magnitudes of a window's weights add up to 1, so a gradient is no longer than a user's row.
  HWY_INLINE void PlanWindow(const WindowErrors& window, size_t size, UserSteps& steps) const {
    const FloatTag tag;
    hn::Vec<FloatTag> weights[kWindowParts];
    float magnitudes[kWindowSize];
    for (size_t part = 0; part < kWindowParts; ++part) {
      const size_t first = part * kPartLanes;
      const auto factor_errors = PlanSteps(window.users[part], window.items[part],
                                           hn::Load(tag, window.errors + first), first, steps);
      weights[part] = hn::IfThenElseZero(hn::FirstN(tag, size - std::min(first, size)),
                                         factor_errors * window.users[part].GetQuantum());
      hn::StoreU(hn::Abs(weights[part]), tag, magnitudes + first);
    }
    steps.gradient_quantum = SumWindow(magnitudes) + kMinGradientQuantum;
    const auto multiplier = hn::Set(tag, 1 / steps.gradient_quantum);
    for (size_t part = 0; part < kWindowParts; ++part) {
      StoreCoefficients(tag, weights[part] * multiplier, steps.weights + part * kPartLanes);
    }
  }

  // Updates the users of ratings [first, end), which is not empty, sets the `gradient` of their
  // common item and returns their summed error. Prefetches the user rows of `next` in that range.
  HWY_INLINE float UpdateRun(const Window& window, const Window& next, size_t first, size_t end,
                             const WindowErrors& errors, UserSteps& steps, Groups& gradient) const {
    Groups item;
    float error = 0;
    DSGD_FOR_EACH_GROUP {
      item[index] = LoadGroup(window.item_rows[first], index);
      gradient[index] = BroadcastCoefficient(0);
    }
    size_t rating = first;
    do {
      shape_.PrefetchRow(next.user_rows[rating]);
      std::byte* const row = window.user_rows[rating];
      RowState& state = shape_.GetLayout().GetState(row);
      // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): any changed bit counts.
      if (std::memcmp(&state, &errors.user_states[rating], sizeof(state)) != 0) [[unlikely]] {
        // The user has an earlier rating in this window.
        PlanSteps(StateLanes<SingleTag>::Load(&state),
                  StateLanes<SingleTag>::Load(&errors.item_states[rating]),
                  hn::Set(SingleTag(), errors.errors[rating]), rating, steps);
      }
      state = steps.new_states[rating];
      error += errors.errors[rating];
      const Group gain = BroadcastCoefficient(steps.gains[rating]);
      const Group decay = BroadcastCoefficient(steps.decays[rating]);
      const Group weight = BroadcastCoefficient(steps.weights[rating]);
      DSGD_FOR_EACH_GROUP {
        const Group factors = LoadGroup(row, index);
        gradient[index] = AddGroups(gradient[index], MultiplyGroups(weight, factors));
        const Group negated_rates = MultiplyGroups(decay, negated_penalties_[index]);
        StoreGroup(AddGroups(AddGroups(factors, MultiplyGroups(negated_rates, factors)),
                             MultiplyGroups(gain, item[index])),
                   row, index);
      }
    } while (++rating < end);
    return error;
  }

 private:
  // Returns the errors as the factors see them.
  template <typename Tag>
  HWY_INLINE hn::Vec<Tag> PlanSteps(StateLanes<Tag> users, const StateLanes<Tag>& items,
                                    hn::Vec<Tag> errors, size_t first, UserSteps& steps) const {
    const Tag tag;
    users.UpdateBias(parameters_.user_bias_penalty, errors, hn::Set(tag, 1), hn::Set(tag, 1));
    const auto penalties = users.GetInverseSqrtCount() * hn::Set(tag, max_penalty_);
    const auto step_sizes =
        users.UpdateStepSize(parameters_, errors * errors * items.GetSquaredBound(), penalties);
    users.Store(steps.new_states + first);
    const auto factor_errors =
        errors + hn::Min(hn::Set(tag, parameters_.max_observation_weight),
                         hn::Set(tag, parameters_.observation_scale) *
                             EstimateGeometricMean(tag, users.GetInverseSqrtCount(),
                                                   items.GetInverseSqrtCount()));
    StoreCoefficients(tag,
                      step_sizes * (factor_errors * items.GetQuantum() * users.GetInverseQuantum()),
                      steps.gains + first);
    StoreCoefficients(tag, SampleDecays(step_sizes * penalties, errors, users, items),
                      steps.decays + first);
    return factor_errors;
  }

  Groups negated_penalties_;  // As shares of max_penalty_.
  float max_penalty_;
  // A copy, so that the compiler knows that stores to rows do not change it.
  const KernelParameters parameters_;
  const RowShape<kPaddedRank> shape_;
};

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
