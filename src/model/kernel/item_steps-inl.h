// The items' steps. They are in floating point, and then a row gets a new range: the steps of a
// hit, and the factors of a rarely played item, are too small for a fixed one. Highway includes
// this file once per target.
#if defined(DSGD_MODEL_ITEM_STEPS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_ITEM_STEPS_INL_H_
#undef DSGD_MODEL_ITEM_STEPS_INL_H_
#else
#define DSGD_MODEL_ITEM_STEPS_INL_H_
#endif

#include <hwy/highway.h>

#include "model/kernel/window_errors-inl.h"
#include "model/rows/row_rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

// By item of a window, so that they are computed as vectors.
struct alignas(kCacheLineBytes) ItemSteps {
  // The input: sums over the item's ratings.
  float squared_gradient_norms[kWindowSize];
  float errors[kWindowSize];
  float counts[kWindowSize];
  float rating_weights[kWindowSize];  // Unset without KernelParameters::has_weights.

  RowState states[kWindowSize];  // Before PlanSteps, and after it.
  float factor_scales[kWindowSize];
  float gradient_scales[kWindowSize];
  float penalty_weights[kWindowSize];
};

// Lets a gradient be in either form.
HWY_INLINE FloatGroup WidenGroup(const FloatGroup& group) { return group; }

template <uint32_t kPaddedRank>
class ItemUpdater {
 public:
  HWY_INLINE explicit ItemUpdater(const KernelParameters& parameters)
      : parameters_(parameters), shape_{parameters.rank} {
    max_penalty_ = FindMaximum(parameters.item_penalties, shape_.GetLayout().padded_rank);
    DSGD_FOR_EACH_GROUP penalties_[index] = LoadFloatGroup(parameters.item_penalties, index);
  }

  // The items' gradients are `gradient_scale` times what UpdateRow receives, once widened.
  template <typename Tag>
  HWY_INLINE void PlanSteps(Tag tag, size_t first, float gradient_scale, ItemSteps& steps) const {
    auto items = StateLanes<Tag>::Load(steps.states + first);
    const auto counts = hn::Load(tag, steps.counts + first);
    const auto rating_weights =
        parameters_.has_weights ? hn::Load(tag, steps.rating_weights + first) : counts;
    items.UpdateBias(parameters_.item_bias_penalty, hn::Load(tag, steps.errors + first), counts,
                     rating_weights);
    const auto inverse_roots = items.GetInverseSqrtCount();
    const auto weights = counts * (inverse_roots + hn::Set(tag, parameters_.item_count_weight));
    const auto step_sizes =
        items.UpdateStepSize(parameters_, hn::Load(tag, steps.squared_gradient_norms + first),
                             weights * hn::Set(tag, max_penalty_));
    const auto factor_scales = items.GetQuantum() * hn::Set(tag, 1 / kWideningFactor);
    items.Store(steps.states + first);
    hn::Store(factor_scales, tag, steps.factor_scales + first);
    hn::Store(step_sizes * hn::Set(tag, gradient_scale), tag, steps.gradient_scales + first);
    hn::Store(hn::Neg(step_sizes * weights * factor_scales), tag, steps.penalty_weights + first);
  }

  HWY_INLINE void UpdateRow(const auto& gradient, const ItemSteps& steps, size_t slot,
                            std::byte* row) const {
    const Lanes factor_scale = BroadcastLanes(steps.factor_scales[slot]);
    const Lanes gradient_scale = BroadcastLanes(steps.gradient_scales[slot]);
    const Lanes penalty_weight = BroadcastLanes(steps.penalty_weights[slot]);
    const auto step_lanes = [&](const Lanes& factors, const Lanes& direction,
                                const Lanes& penalties) HWY_ATTR {
      const Lanes change = MultiplyLanes(gradient_scale, direction);
      return MultiplyAdd(MultiplyAdd(penalty_weight, penalties, factor_scale), factors, change);
    };
    FloatGroups groups;
    SquareSum squares{};
    DSGD_FOR_EACH_GROUP {
      const FloatGroup factors = WidenGroup(LoadGroup(row, index));
      const FloatGroup direction = WidenGroup(gradient[index]);
      groups[index] = {step_lanes(factors.even, direction.even, penalties_[index].even),
                       step_lanes(factors.odd, direction.odd, penalties_[index].odd)};
      squares.Add(groups[index]);
    }
    RowState state = steps.states[slot];
    state.SetSquaredBound(ComputeSquaredBound(Side::kItems, squares.Finish()));
    const float multiplier = state.GetInverseQuantum();
    if (parameters_.spacing_scale == 0) {
      DSGD_FOR_EACH_GROUP StoreGroup(RoundGroup(groups[index], multiplier), row, index);
    } else {
      RowRounder rounder(GetCountSpacing(parameters_.spacing_scale, state), state);
      DSGD_FOR_EACH_GROUP {
        StoreGroup(rounder.RoundNextGroup(RoundGroup(groups[index], multiplier)), row, index);
      }
    }
    shape_.GetLayout().GetState(row) = state;
  }

 private:
  using FloatGroups = RowShape<kPaddedRank>::FloatGroups;

  FloatGroups penalties_;
  float max_penalty_ = 0;
  // A copy, so that the compiler knows that stores to rows do not change it.
  const KernelParameters parameters_;
  const RowShape<kPaddedRank> shape_;
};

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
