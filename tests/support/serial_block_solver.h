// The oracle for the solver: one block of an epoch of plays (journal/design/model-design.md) in
// scalar code.
#pragma once

#include <algorithm>
#include <cmath>
#include <span>
#include <vector>

#include "model/kernel/solver.h"
#include "support/serial_rows.h"

namespace dsgd::serial {

class BlockSolver {
 public:
  BlockSolver(const SolverParameters& parameters, StripeRows& stripe, StripeRows& home)
      : parameters_(parameters),
        layout_(parameters.rank),
        users_(stripe.users.mutable_data()),
        items_(home.items.mutable_data()) {}

  // Returns the sum of weighted squared errors.
  double Solve(std::span<const BlockEntry> block) const {
    const std::vector<Rating> ratings = ListRatings(block);
    double squared_error = 0;
    for (std::span<const Rating> rest = ratings; !rest.empty();) {
      const auto run =
          TakeFirst(rest, std::ranges::equal_range(rest, rest[0].item, {}, &Rating::item).size());
      const size_t chunk_size = run.size() < kMinChunkedRunSize ? run.size() : kChunkSize;
      squared_error += SolveItem(run, chunk_size);
    }
    return squared_error;
  }

 private:
  using Vector = std::vector<float>;

  double SolveItem(std::span<const Rating> run, size_t chunk_size) const {
    const Row item = GetRow(layout_, items_, run[0].item);
    const float sqrt_count = 1 / item.state.GetInverseSqrtCount();
    const Vector inverse_penalties = InvertPenalties(
        parameters_.regularization * sqrt_count * (1 + parameters_.item_count_weight * sqrt_count));
    double squared_error = 0;
    while (!run.empty()) {
      const auto batch = TakeFirst(run, kLargeBatchSize);
      const size_t chunk_count = (batch.size() + chunk_size - 1) / chunk_size;
      const auto multiplier = static_cast<float>(chunk_count);
      Vector mean(layout_.padded_rank);
      float squared_weight = 0;
      for (auto rest = batch; !rest.empty();) {
        Vector factors = ReadFactors(item);
        float chunk_squared_error = 0;
        float chunk_squared_weight = 0;
        for (const Rating& rating : TakeFirst(rest, chunk_size)) {
          const Row user = GetRow(layout_, users_, rating.user);
          chunk_squared_error += StepFactors(rating, parameters_.learning_rate * multiplier,
                                             ReadFactors(user), inverse_penalties, factors);
          chunk_squared_weight +=
              GetWeight(rating) * GetWeight(rating) *
              (parameters_.discounts_active_users ? user.state.GetInverseSqrtCount() : 1);
        }
        AddScaled(1 / multiplier, factors, mean);
        squared_error += chunk_squared_error;
        squared_weight += chunk_squared_weight;
      }
      item.state.factor_accumulator += squared_weight;
      WriteFactors(mean, item);
      if (parameters_.squared_step_spacing_scale == 0) continue;
      const float step_variance =
          SumProducts(Multiply(inverse_penalties, parameters_.penalties), inverse_penalties) *
          static_cast<float>(batch.size());
      RoundWithDither(std::sqrt(parameters_.squared_step_spacing_scale *
                                parameters_.GetSpacingFactor(item.state) * step_variance),
                      item);
    }
    return squared_error;
  }

  // Returns the weighted squared error before the step.
  float StepFactors(const Rating& rating, float weight_scale, const Vector& fixed,
                    const Vector& inverse_penalties, Vector& factors) const {
    const Vector direction = Multiply(fixed, inverse_penalties);
    const float residual = (rating.value < 0 ? 0.0F : 1.0F) - SumProducts(factors, fixed);
    const float weight = GetWeight(rating) * weight_scale;
    AddScaled(residual * (weight / (1 + weight * SumProducts(direction, fixed))), direction,
              factors);
    return GetWeight(rating) * residual * residual;
  }

  float GetWeight(const Rating& rating) const {
    return (std::abs(rating.value) - parameters_.value_offset) * parameters_.value_multiplier;
  }

  Vector InvertPenalties(float addend) const {
    Vector inverses = parameters_.penalties;
    for (float& value : inverses) value = 1 / (value + addend);
    return inverses;
  }

  static Vector Multiply(Vector left, const Vector& right) {
    for (size_t k = 0; k < left.size(); ++k) left[k] *= right[k];
    return left;
  }

  static void AddScaled(float scale, const Vector& addend, Vector& sums) {
    for (size_t k = 0; k < sums.size(); ++k) sums[k] = std::fma(scale, addend[k], sums[k]);
  }

  const SolverParameters& parameters_;
  RowLayout layout_;
  std::byte* users_;
  std::byte* items_;
};

}  // namespace dsgd::serial
