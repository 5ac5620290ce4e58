#include "model/epochs/items/whitened_items.h"

#include <cmath>
#include <cstring>
#include <vector>

#include "base/hash.h"
#include "base/simd_targets.h"
#include "model/rows/row_math.h"
#include "model/rows/row_transform.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/items/whitened_items.cc"
#include <hwy/foreach_target.h>

#include "model/epochs/items/whitened_items-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

void PackWhitenedItemOnTarget(uint32_t rank, const float* factors, float spacing, uint32_t seed,
                              std::byte* row) {
  const RowShape<0> shape_{rank};
  RowShape<0>::FloatGroups groups;
  DSGD_FOR_EACH_GROUP groups[index] = LoadFloatGroup(factors, index);
  SetItemQuantum(StoreWhitenedFactors(shape_, groups, spacing, seed, row),
                 shape_.GetLayout().GetState(row));
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(PackWhitenedItemOnTarget);

namespace {

void UpdateItemCount(const SolverParameters& parameters, RowState& state) {
  if (parameters.count_per_squared_weight > 0) {
    const float count = state.factor_accumulator * parameters.count_per_squared_weight;
    state.SetInverseSqrtCount(1 / std::sqrt(std::max(count, 1.0F)));
  }
  state = {.packed_scalars = state.packed_scalars};
}

// Multiplies the factors by 1 - learning_rate, subtracts the terms of self_weights, and whitens.
void ScaleItemStart(const ItemPlan& plan, const RowState& state, float* factors) {
  // Very unequal weights overstate the term, which then amplifies the row in every epoch.
  constexpr float kMaxSelfShare = 2;
  const SolverParameters& parameters = plan.parameters;
  const float max_self_share = kMaxSelfShare * parameters.fixed_scale;
  const float sqrt_count = 1 / state.GetInverseSqrtCount();
  const float regularization = parameters.GetItemRegularization(state);
  const float retained_share = 1 - parameters.learning_rate;
  for (size_t k = 0; k < plan.layout.rank; ++k) {
    const float self_weight = parameters.self_weights.empty() ? 0 : parameters.self_weights[k];
    const float self_share =
        sqrt_count * sqrt_count * self_weight / (parameters.penalties[k] + regularization);
    factors[k] *= (retained_share - std::min(self_share, max_self_share)) / plan.whitening[k];
  }
}

void KeepSlice(const ItemPlan& plan, uint32_t slice, float* factors) {
  const size_t size = plan.GetSliceSize();
  for (uint32_t index = 0; index < plan.slice_count; ++index) {
    const auto gain = static_cast<float>(index == slice ? plan.slice_count : 0);
    for (float& factor : std::span(factors + index * size, size)) factor *= gain;
  }
}

}  // namespace

void StartItemRows(const ItemPlan& plan, std::span<const float> rotation, Buffer& items) {
  const RowLayout& layout = plan.layout;
  if (!plan.KeepsPreviousItems() && plan.slice_count == 1) {
    for (size_t offset = 0; offset < items.size(); offset += layout.row_bytes) {
      std::byte* const row = items.mutable_data() + offset;
      UpdateItemCount(plan.parameters, layout.GetState(row));
      SetItemQuantum(kMinItemQuantum, layout.GetState(row));
      std::memset(row, 0, layout.padded_rank * sizeof(int16_t));
    }
    return;
  }
  VisitTransformedRows(layout, rotation, items, [&](size_t item, float* factors) {
    std::byte* const row = items.mutable_data() + item * layout.row_bytes;
    RowState& state = layout.GetState(row);
    const uint32_t seed = GetDitherSeed(state.factor_accumulator + factors[0]);
    UpdateItemCount(plan.parameters, state);
    ScaleItemStart(plan, state, factors);
    if (plan.GetClass(state).is_sliced) {
      SetItemSlice(HashCounter(seed, item) % plan.slice_count, state);
      KeepSlice(plan, GetItemSlice(state), factors);
    }
    HWY_DYNAMIC_DISPATCH(PackWhitenedItemOnTarget)
    (layout.rank, factors, plan.GetClass(state).spacing, seed, row);
  });
}

void FinishItemRows(const ItemPlan& plan, Buffer& items) {
  const RowLayout& layout = plan.layout;
  items.MakeUnique();
  std::vector<float> factors(layout.padded_rank);
  for (size_t offset = 0; offset < items.size(); offset += layout.row_bytes) {
    std::byte* const row = items.mutable_data() + offset;
    const float quantum = GetItemQuantum(layout.GetState(row));
    const auto* const integers = reinterpret_cast<const int16_t*>(row);
    for (size_t k = 0; k < factors.size(); ++k)
      factors[k] = static_cast<float>(integers[k]) * quantum * plan.whitening[k];
    SetItemSlice(0, layout.GetState(row));
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, row);
  }
}

}  // namespace dsgd
#endif
