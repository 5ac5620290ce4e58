#include "model/rows/solver_rows.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "model/epochs/users/user_rows.h"
#include "model/rows/row_math.h"
#include "model/rows/row_rounding.h"
#include "model/rows/row_transform.h"

namespace dsgd {
namespace {

void VisitRows(const RowLayout& layout, Buffer& rows, const auto& visit) {
  const auto bytes = rows.AsMutableSpan<std::byte>();
  for (size_t offset = 0; offset < bytes.size(); offset += layout.row_bytes) {
    visit(&bytes[offset], layout.GetState(&bytes[offset]));
  }
}

void RotateAndScaleRows(const RowLayout& layout, std::span<const float> rotation, float scale,
                        Buffer& rows) {
  if (scale == 0) {
    return VisitRows(layout, rows, [&](std::byte* row, RowState& state) {
      std::fill_n(row, layout.padded_rank * sizeof(int16_t), std::byte{0});
      state.SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, 0));
    });
  }
  std::vector<float> transform(rotation.begin(), rotation.end());
  for (float& value : transform) value *= scale;
  TransformRows(layout, kSolverRangeSide, transform, rows);
}

void UpdateItemCounts(const SolverParameters& parameters, Buffer& items) {
  VisitRows(RowLayout(parameters.rank), items, [&](std::byte* /*row*/, RowState& state) {
    if (parameters.count_per_squared_weight > 0) {
      const float count = state.factor_accumulator * parameters.count_per_squared_weight;
      state.SetInverseSqrtCount(1 / std::sqrt(std::max(count, 1.0F)));
    }
    state.factor_accumulator = 0;
  });
}

// Multiplies the items by 1 - learning_rate, and subtracts the terms of parameters.self_weights.
void SubtractSelfTerms(const SolverParameters& parameters, Buffer& items) {
  const RowLayout layout(parameters.rank);
  std::vector<float> factors(layout.padded_rank);
  // Very unequal weights overstate the term, which then amplifies the row in every epoch.
  constexpr float kMaxSelfShare = 2;
  const float retained_share = 1 - parameters.learning_rate;
  VisitRows(layout, items, [&](std::byte* row, const RowState& state) {
    const float sqrt_count = 1 / state.GetInverseSqrtCount();
    const float regularization = parameters.GetItemRegularization(state);
    UnpackFactors(layout, row, factors.data());
    for (size_t k = 0; k < layout.rank; ++k) {
      const float self_share = sqrt_count * sqrt_count * parameters.self_weights[k] /
                               (parameters.penalties[k] + regularization);
      factors[k] *= retained_share - std::min(self_share, kMaxSelfShare);
    }
    PackFactors(layout, kSolverRangeSide, factors.data(), 1, row);
  });
}

}  // namespace

void PrepareSolverRows(const SolverParameters& parameters, std::span<const float> rotation,
                       StripeRows& rows) {
  const RowLayout layout(parameters.rank);
  const bool solves_users = parameters.side == Side::kUsers;
  RotateAndScaleRows(layout, rotation, parameters.fixed_scale,
                     solves_users ? rows.items : rows.users);
  const bool has_self_terms = !parameters.self_weights.empty();
  RotateAndScaleRows(layout, rotation, has_self_terms ? 1 : 1 - parameters.learning_rate,
                     solves_users ? rows.users : rows.items);
  // Rows of zeros are the same in both forms.
  if (solves_users && parameters.learning_rate < 1) {
    StartUserRows(parameters, rows.users.AsMutableSpan<std::byte>());
  }
  if (!solves_users) UpdateItemCounts(parameters, rows.items);
  if (has_self_terms) SubtractSelfTerms(parameters, rows.items);
  // A solved item may travel before its first step, so it is rounded here.
  if (solves_users || parameters.squared_norm_spacing_scale == 0) return;
  VisitRows(layout, rows.items, [&](std::byte* row, const RowState& state) {
    const float variance = state.GetSquaredBound() * parameters.GetSpacingFactor(state);
    RoundRowToNearest(layout, std::sqrt(parameters.squared_norm_spacing_scale * variance), row);
  });
}

}  // namespace dsgd
