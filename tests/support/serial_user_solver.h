// The oracle for a user epoch of plays (journal/design/plays-kernel.md) in scalar code. It takes
// the plays in the order of their blocks, and has no packed form, table, sort or batches.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>
#include <vector>

#include "model/epochs/users/item_sketch.h"
#include "model/epochs/users/item_table.h"
#include "model/epochs/users/user_rows.h"
#include "model/epochs/users/whitening.h"
#include "support/serial_rows.h"

namespace dsgd::serial {

class UserSolver {
 public:
  explicit UserSolver(const SolverParameters& parameters)
      : parameters_(parameters),
        layout_(parameters.rank),
        scales_(ComputeInverseSqrtPenalties(parameters)),
        min_item_norm_(ComputeMinItemNorm(parameters)) {}

  void StartUsers(Buffer& users) const {
    for (uint32_t index = 0; index < users.size() / layout_.row_bytes; ++index) {
      const Row user = GetRow(layout_, users.mutable_data(), index);
      Vector factors = ReadFactors(user);
      for (size_t k = 0; k < factors.size(); ++k)
        factors[k] *= k < layout_.rank ? 1 / scales_[k] : 0;
      MixFactors(factors, /*is_inverse=*/false);
      StoreUser(factors, user);
      user.state = std::bit_cast<RowState>(
          SolvedUserState{0, user.state.packed_scalars, 0, SumLaneProducts(factors, factors)});
    }
  }

  void SolveBlock(std::span<const BlockEntry> block, Buffer& users, Buffer& items) const {
    const std::vector<Rating> ratings = ListRatings(block);
    Item item;
    for (size_t index = 0; index < ratings.size(); ++index) {
      if (index == 0 || ratings[index].item != ratings[index - 1].item) {
        item = QuantizeItem(GetRow(layout_, items.mutable_data(), ratings[index].item));
      }
      StepUser(item, TruncatePlayValue(ratings[index].value),
               GetRow(layout_, users.mutable_data(), ratings[index].user));
    }
  }

  // SolveBlock for sketched items, without StartUsers. Returns the weighted squared errors.
  double AddSketchBlock(std::span<const BlockEntry> block, Buffer& users, Buffer& items) const {
    double squared_error = 0;
    for (const auto [item, user, value] : ListRatings(block)) {
      const float scaled_weight = (std::abs(TruncatePlayValue(value)) - parameters_.value_offset) *
                                  (parameters_.value_multiplier * 32);
      const auto weight =
          static_cast<int>(GetPreference(value) * std::min(scaled_weight + 0.5F, 32767.0F));
      squared_error += weight / 32.0;
      const int step = std::min(weight, 3 * 32);
      const Row sketch = GetRow(layout_, items.mutable_data(), item);
      const Row sums = GetRow(layout_, users.mutable_data(), user);
      for (size_t k = 0; k < layout_.rank; ++k) {
        if (sketch.factors[k] == 0) continue;
        sums.factors[k] = AddFixed(sums.factors[k], sketch.factors[k] < 0 ? -step : step);
      }
    }
    return squared_error;
  }

  // Returns the sum of weighted squared errors.
  double FinishUsers(Buffer& users) const {
    Vector prior = parameters_.prior;
    prior.resize(layout_.padded_rank);
    std::vector<double> bucket_errors(users.size() / layout_.row_bytes / kBucketUserCount + 1);
    for (uint32_t index = 0; index < users.size() / layout_.row_bytes; ++index) {
      const Row user = GetRow(layout_, users.mutable_data(), index);
      const auto state = std::bit_cast<SolvedUserState>(user.state);
      const float weight_sum = state.value_sum * parameters_.value_multiplier;
      bucket_errors[index / kBucketUserCount] += std::max(weight_sum + state.excess_error, 0.0F);
      Vector factors = ReadFactors(user);
      MixFactors(factors, /*is_inverse=*/true);
      const float root = user.state.GetInverseSqrtCount();
      const float weight = weight_sum * (parameters_.learning_rate * root) * (root * root);
      for (size_t k = 0; k < factors.size(); ++k) {
        factors[k] = (factors[k] + prior[k] * scales_[k] * weight) * scales_[k];
      }
      StoreUser(factors, user);
    }
    return std::accumulate(bucket_errors.begin(), bucket_errors.end(), 0.0);
  }

 private:
  using Vector = std::vector<float>;

  struct Item {
    std::vector<int> levels;
    float scale = 0;
    float squared_norm = 0;
  };

  static float SumLaneProducts(const Vector& left, const Vector& right) {
    std::array<float, 32> sums{};
    for (size_t k = 0; k < left.size(); ++k) sums[k % kLaneCount] += left[k] * right[k];
    return SumHalves(sums);
  }

  static void ApplyHadamard(std::span<float> values) {
    for (float& value : values) value *= 1 / std::sqrt(static_cast<float>(values.size()));
    for (size_t distance = 1; distance < values.size(); distance *= 2) {
      for (size_t k = 0; k < values.size(); ++k) {
        if ((k & distance) != 0) continue;
        const float difference = values[k] - values[k + distance];
        values[k] += values[k + distance];
        values[k + distance] = difference;
      }
    }
  }

  static void MixFactors(std::span<float> factors, bool is_inverse) {
    const size_t size = std::bit_floor(factors.size());
    ApplyHadamard(is_inverse ? factors.last(size) : factors.first(size));
    if (size < factors.size()) ApplyHadamard(is_inverse ? factors.first(size) : factors.last(size));
  }

  static void StoreUser(const Vector& factors, const Row& user) {
    user.state = {.packed_scalars = user.state.packed_scalars};
    user.state.SetSquaredBound(
        ComputeSquaredBound(kSolverRangeSide, SumLaneProducts(factors, factors)));
    for (size_t k = 0; k < factors.size(); ++k) {
      user.factors[k] = Saturate(factors[k] / user.state.GetQuantum());
    }
  }

  Item QuantizeItem(const Row& row) const {
    Vector factors = ReadFactors(row);
    for (size_t k = 0; k < factors.size(); ++k) factors[k] *= scales_[k];
    MixFactors(factors, /*is_inverse=*/false);
    const float squared_norm = SumLaneProducts(factors, factors);
    const float multiple = std::max(min_item_norm_ / std::sqrt(squared_norm), 1.0F);
    if (squared_norm < 0x1p-80F || DrawItemSample(squared_norm) * multiple >= 1) {
      return {std::vector<int>(factors.size())};
    }

    const uint32_t width = GetItemWidth(parameters_, row.state);
    const auto size = static_cast<float>(factors.size());
    const auto max_level = static_cast<float>((1 << width) - 1);
    const auto [minimum, maximum] = std::ranges::minmax(factors);
    const float spacing =
        width <= 3 ? std::array{1.596F, 0.996F, 0.586F}[width - 1] * std::sqrt(squared_norm / size)
                   : 2 * std::max(-minimum, maximum) / max_level;
    Vector levels;
    for (const float factor : factors) {
      levels.push_back(
          std::clamp(2 * std::floor(factor * (1 / spacing)) + 1, -max_level, max_level));
    }
    const float multiplier = width <= 3 ? 16 : 1;
    Item item;
    for (const float level : levels) item.levels.push_back(static_cast<int>(level * multiplier));
    const float scale = multiple * squared_norm / (SumLaneProducts(factors, levels) * multiplier);
    item.scale = std::bit_cast<float>((std::bit_cast<uint32_t>(scale) + 0x4000) & ~0x7FFFU);
    const float square_sum = SumLaneProducts(levels, levels) * (multiplier * multiplier);
    item.squared_norm = std::ceil(square_sum / (2 * size)) * (2 * size) * (item.scale * item.scale);
    return item;
  }

  void StepUser(const Item& item, float value, const Row& user) const {
    int64_t dot_product = 0;
    for (size_t k = 0; k < item.levels.size(); ++k) {
      dot_product += int64_t{item.levels[k]} * user.factors[k];
    }
    const float old_quantum = user.state.GetQuantum();
    const float score = static_cast<float>(dot_product) * (item.scale * old_quantum);
    const float residual = GetPreference(value) - score;
    const float weight =
        (std::abs(value) - parameters_.value_offset) * parameters_.value_multiplier;
    const float step_weight =
        weight * (parameters_.learning_rate * user.state.GetInverseSqrtCount());
    const float step = residual * (step_weight / (1 + step_weight * item.squared_norm));

    auto state = std::bit_cast<SolvedUserState>(user.state);
    state.excess_error += weight * (residual * residual - 1);
    state.value_sum += std::abs(value) - parameters_.value_offset;
    state.squared_norm += step * (2 * score + step * item.squared_norm);
    user.state = std::bit_cast<RowState>(state);
    const float length = step * (item.scale * 128);
    user.state.SetSquaredBound(std::max(
        {user.state.GetSquaredBound(), state.squared_norm, length * length * (1 + 0x1p-8F)}));

    const float quantum = user.state.GetQuantum();
    const int coefficient = Saturate(length / quantum);
    for (size_t k = 0; k < item.levels.size(); ++k) {
      const double rescaled = std::floor(user.factors[k] * double{old_quantum / quantum} + 0.5);
      user.factors[k] =
          AddFixed(static_cast<int>(rescaled), (item.levels[k] * coefficient + 64) >> 7);
    }
  }

  const SolverParameters& parameters_;
  const RowLayout layout_;
  const Vector scales_;
  const float min_item_norm_;
};

}  // namespace dsgd::serial
