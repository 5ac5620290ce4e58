#include "model/epochs/items/item_plan.h"

#include <cmath>
#include <numbers>
#include <utility>

#include "model/epochs/items/user_planes.h"

namespace dsgd {
namespace {

float GetSingleRatingRegularization(const SolverParameters& parameters) {
  RowState item{};
  item.SetInverseSqrtCount(1);
  return parameters.GetItemRegularization(item);
}

std::vector<float> ComputeItemEpochWhitening(const SolverParameters& parameters) {
  std::vector<float> whitening = parameters.penalties;
  const float regularization = GetSingleRatingRegularization(parameters);
  for (float& value : whitening) value = 1 / std::sqrt(value + regularization);
  return whitening;
}

// The ratings of a step do not see each other's effect, so an item takes many steps in an epoch.
uint32_t GetMaxStepRatings(const RowState& item) {
  constexpr float kMinStepCount = 32;
  const float sqrt_count = 1 / item.GetInverseSqrtCount();
  return static_cast<uint32_t>(std::clamp(sqrt_count * sqrt_count / kMinStepCount, 32.F, 32768.F));
}

// The error of 4 bits is far below that of a compact item's step.
uint32_t GetUserBits(const SolverParameters& parameters) {
  const bool has_whole_lines = PadToGroups(parameters.rank) % kNibblesPerLine == 0;
  return parameters.squared_step_spacing_scale > 0 && has_whole_lines ? 4 : 8;
}

// A slice consists of whole groups.
uint32_t CountItemSlices(const SolverParameters& parameters) {
  uint32_t count = parameters.slices_tail_items ? ItemPlan::kMaxSliceCount : 1;
  while (PadToGroups(parameters.rank) / kGroupSize % count != 0) --count;
  return count;
}

// Returns ItemClass::relative_variance for an item with `rating_count` and `factor_count`.
float GetRelativeVariance(const SolverParameters& parameters, float rating_count,
                          float factor_count) {
  // Rounding adds 1/12 of the squared spacing. Normal factors have a variance of pi/2 times their
  // squared mean magnitude.
  constexpr float kScale = 12 * std::numbers::pi_v<float> / 2;
  return kScale * parameters.tail_error_share *
         std::min(parameters.tail_rating_count / rating_count, 1.0F) /
         (factor_count * factor_count);
}

}  // namespace

ItemPlan::ItemPlan(SolverParameters solver)
    : parameters(std::move(solver)),
      layout(parameters.rank),
      whitening(ComputeItemEpochWhitening(parameters)),
      slice_count(CountItemSlices(parameters)),
      user_bits(GetUserBits(parameters)),
      inverse_penalties_(Buffer::Allocate(sizeof(int16_t) * kClassCount * layout.padded_rank)) {
  const std::vector<float>& penalties = parameters.penalties;
  const float single_regularization = GetSingleRatingRegularization(parameters);
  std::vector<float> inverses(layout.rank);
  for (uint32_t index = 0; index < kClassCount; ++index) {
    RowState item{};
    SetClassIndex(index, item);
    const float regularization = parameters.GetItemRegularization(item);
    float step_variance = 0;
    for (size_t k = 0; k < layout.rank; ++k) {
      inverses[k] = (penalties[k] + single_regularization) / (penalties[k] + regularization);
      step_variance += inverses[k] * penalties[k] / (penalties[k] + regularization);
    }
    const float scale = std::ranges::max(inverses) * (kFixedPointOne / (kFixedPointOne - 1));
    const auto fixed_inverses = inverse_penalties_.AsMutableSpan<int16_t>().subspan(
        size_t{index} * layout.padded_rank, layout.padded_rank);
    std::ranges::fill(fixed_inverses, 0);
    std::ranges::transform(inverses, fixed_inverses.begin(), [scale](float inverse) {
      // Only the penalties of a damaged or diverged schedule give a value out of range, or NaN.
      const float value = std::nearbyint(inverse / scale * kFixedPointOne);
      return static_cast<int16_t>(value >= 0 && value < kFixedPointOne ? value : 0);
    });
    const float count = 1 / (item.GetInverseSqrtCount() * item.GetInverseSqrtCount());
    const bool is_sliced = slice_count > 1 && count < parameters.tail_rating_count;
    const auto gain = static_cast<float>(is_sliced ? slice_count : 1);
    classes_.push_back(
        {.inverse_penalty_scale = gain * scale,
         .spacing = gain * std::sqrt(parameters.squared_step_spacing_scale *
                                     parameters.GetSpacingFactor(item) * step_variance),
         .relative_variance =
             GetRelativeVariance(parameters, count, static_cast<float>(layout.rank) / gain),
         .initial_weight =
             KeepsPreviousItems() ? count / std::max(parameters.count_per_squared_weight, 1.0F) : 0,
         .is_sliced = is_sliced,
         .max_step_ratings = GetMaxStepRatings(item),
         .inverse_penalties = fixed_inverses.data()});
  }
}

}  // namespace dsgd
