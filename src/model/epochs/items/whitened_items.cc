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

// Multiplies the factors by 1 - learning_rate, subtracts the terms of `self_weights`, and whitens.
HWY_INLINE void ScaleItemStart(const ItemPlan& plan, const float* self_weights,
                               const RowState& state, float* factors) {
  // Very unequal weights overstate the term, which then amplifies the row in every epoch.
  constexpr float kMaxSelfShare = 2;
  const SolverParameters& parameters = plan.parameters;
  const auto broadcast = [](float value) HWY_ATTR { return hn::Set(FloatTag(), value); };
  const float sqrt_count = 1 / state.GetInverseSqrtCount();
  const auto regularization = broadcast(parameters.GetItemRegularization(state));
  const uint32_t slice_count = plan.GetClass(state).is_sliced ? plan.slice_count : 1;
  const size_t size = plan.layout.padded_rank / slice_count;
  const size_t first = GetItemSlice(state) * size;
  for (size_t k = first; k < first + size; k += kPartLanes) {
    const auto load = [k](const float* values)
                          HWY_ATTR { return hn::LoadU(FloatTag(), values + k); };
    const auto self_shares = broadcast(sqrt_count * sqrt_count) * load(self_weights) /
                             (load(parameters.penalties.data()) + regularization);
    const auto shares = broadcast(1 - parameters.learning_rate) -
                        hn::Min(self_shares, broadcast(kMaxSelfShare * parameters.fixed_scale));
    hn::StoreU(load(factors) * (shares / load(plan.whitening.data())) *
                   broadcast(static_cast<float>(slice_count)),
               FloatTag(), factors + k);
  }
  std::fill(factors, factors + first, 0);
  std::fill(factors + first + size, factors + plan.layout.padded_rank, 0);
}

void StartItemOnTarget(const ItemPlan& plan, const float* self_weights, float* factors,
                       uint32_t seed, std::byte* row) {
  RowState& state = plan.layout.GetState(row);
  ScaleItemStart(plan, self_weights, state, factors);
  const RowShape<0> shape_{plan.layout.rank};
  RowShape<0>::FloatGroups groups;
  DSGD_FOR_EACH_GROUP groups[index] = LoadFloatGroup(factors, index);
  SetItemQuantum(StoreWhitenedFactors(shape_, groups, plan.GetClass(state).spacing, seed, row),
                 state);
}

void UnwhitenItemOnTarget(const ItemPlan& plan, const std::byte* row, float* factors) {
  const auto quantum = hn::Set(FloatTag(), GetItemQuantum(plan.layout.GetState(row)));
  for (size_t k = 0; k < plan.layout.padded_rank; k += kPartLanes) {
    const auto integers =
        hn::LoadU(hn::Rebind<int16_t, FloatTag>(), reinterpret_cast<const int16_t*>(row) + k);
    hn::StoreU(hn::ConvertTo(FloatTag(), hn::PromoteTo(PairTag(), integers)) * quantum *
                   hn::LoadU(FloatTag(), &plan.whitening[k]),
               FloatTag(), factors + k);
  }
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(StartItemOnTarget);
HWY_EXPORT(UnwhitenItemOnTarget);

namespace {

void UpdateItemCount(const SolverParameters& parameters, RowState& state) {
  if (parameters.count_per_squared_weight > 0) {
    const float count = state.factor_accumulator * parameters.count_per_squared_weight;
    state.SetInverseSqrtCount(1 / std::sqrt(std::max(count, 1.0F)));
  }
  state = {.packed_scalars = state.packed_scalars};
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
  std::vector<float> self_weights = plan.parameters.self_weights;
  self_weights.resize(layout.padded_rank);
  VisitTransformedRows(layout, rotation, items, [&](size_t item, float* factors) {
    std::byte* const row = items.mutable_data() + item * layout.row_bytes;
    RowState& state = layout.GetState(row);
    const uint32_t seed = GetDitherSeed(state.factor_accumulator + factors[0]);
    UpdateItemCount(plan.parameters, state);
    if (plan.GetClass(state).is_sliced)
      SetItemSlice(HashCounter(seed, item) % plan.slice_count, state);
    HWY_DYNAMIC_DISPATCH(StartItemOnTarget)(plan, self_weights.data(), factors, seed, row);
  });
}

void FinishItemRows(const ItemPlan& plan, Buffer& items) {
  const RowLayout& layout = plan.layout;
  items.MakeUnique();
  std::vector<float> factors(layout.padded_rank);
  for (size_t offset = 0; offset < items.size(); offset += layout.row_bytes) {
    std::byte* const row = items.mutable_data() + offset;
    HWY_DYNAMIC_DISPATCH(UnwhitenItemOnTarget)(plan, row, factors.data());
    SetItemSlice(0, layout.GetState(row));
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, row);
  }
}

}  // namespace dsgd
#endif
