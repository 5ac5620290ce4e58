// The oracle for the kernel: the training of one block (journal/design/model-design.md) in scalar
// code.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <span>
#include <vector>

#include "model/blocks/weighted_value.h"
#include "model/kernel/kernel.h"
#include "support/serial_rows.h"

namespace dsgd::serial {

// The sums over an item's ratings in one window. The gradient is in units of `quantum`.
struct WindowSums {
  std::vector<int16_t> gradient;
  float quantum = 0;
  float error = 0;
  float count = 0;
  float rating_weight = 0;
};

inline int16_t ToCoefficient(float value) {
  return std::max<int16_t>(Saturate(value * kFixedPointOne), -32767);
}

inline int MultiplyFixed(int left, int right) { return (left * right + (1 << 14)) >> 15; }

inline uint32_t SumProducts(std::span<const int16_t> left, std::span<const int16_t> right) {
  uint32_t sum = 0;
  for (size_t k = 0; k < left.size(); ++k) sum += left[k] * right[k];
  return sum;
}

class BlockTrainer {
 public:
  BlockTrainer(const KernelParameters& parameters, StripeRows& stripe, StripeRows& home)
      : parameters_(parameters),
        layout_(parameters.rank),
        users_(stripe.users.mutable_data()),
        items_(home.items.mutable_data()) {
    for (size_t k = 0; k < layout_.padded_rank; ++k) {
      max_user_penalty_ = std::max(max_user_penalty_, parameters_.user_penalties[k]);
      max_item_penalty_ = std::max(max_item_penalty_, parameters.item_penalties[k]);
    }
  }

  // Both methods return the sum of squared errors.
  double Train(std::span<const BlockEntry> block) const {
    const std::vector<Rating> ratings = ListRatings(block);
    double squared_error = 0;
    std::map<uint32_t, size_t> trained_counts;
    for (std::span<const Rating> rest = ratings; !rest.empty();) {
      const bool is_long_run = trained_counts[rest[0].item] >= kLongRunSize;
      const size_t run_size =
          std::ranges::equal_range(rest, rest[0].item, {}, &Rating::item).size();
      const auto batch =
          TakeFirst(rest, is_long_run ? std::min(run_size, kLargeBatchSize) : kWindowSize);
      if (is_long_run) {
        TrainLargeBatch(batch, squared_error);
      } else {
        TrainWindow(batch, squared_error);
      }
      for (const Rating& rating : batch) ++trained_counts[rating.item];
    }
    return squared_error;
  }

  double Evaluate(std::span<const BlockEntry> block) const {
    const std::vector<Rating> ratings = ListRatings(block);
    double squared_error = 0;
    for (std::span<const Rating> rest = ratings; !rest.empty();) {
      ComputeErrors(TakeFirst(rest, kWindowSize), /*has_weights=*/false, squared_error);
    }
    return squared_error;
  }

 private:
  std::array<float, kWindowSize> ComputeErrors(std::span<const Rating> window, bool has_weights,
                                               double& squared_error) const {
    std::array<float, kWindowSize> errors{};
    std::array<float, kWindowSize> squares{};
    for (size_t index = 0; index < window.size(); ++index) {
      const Row user = GetRow(layout_, users_, window[index].user);
      const Row item = GetRow(layout_, items_, window[index].item);
      const float stored = window[index].value;
      const float weight = has_weights ? GetRatingWeight(stored) : 1;
      const float rating = has_weights ? RemoveRatingWeight(stored) : stored;
      const float value = (rating - parameters_.value_offset) * parameters_.value_multiplier;
      const auto product = static_cast<int32_t>(SumProducts(user.factors, item.factors));
      const float residual =
          value - item.state.bias - user.state.bias -
          static_cast<float>(product) * (user.state.GetQuantum() * item.state.GetQuantum());
      errors[index] = residual * weight;
      squares[index] = errors[index] * errors[index];
    }
    squared_error += SumHalves(squares);
    return errors;
  }

  void TrainWindow(std::span<const Rating> window, double& squared_error) const {
    for (const auto& [item, sums] : TrainUsers(window, squared_error)) {
      const auto squares = static_cast<float>(SumProducts(sums.gradient, sums.gradient));
      UpdateItem({sums.gradient.begin(), sums.gradient.end()}, sums.quantum,
                 squares * (sums.quantum * sums.quantum), sums.error, sums.count,
                 sums.rating_weight, GetRow(layout_, items_, item));
    }
  }

  void TrainLargeBatch(std::span<const Rating> batch, double& squared_error) const {
    const uint32_t item = batch[0].item;
    std::vector<float> gradient(layout_.padded_rank);
    float error = 0;
    for (auto rest = batch; !rest.empty();) {
      std::vector<float> chunk_gradient(layout_.padded_rank);
      float chunk_error = 0;
      double chunk_squared_error = 0;
      for (auto chunk = TakeFirst(rest, kChunkSize); !chunk.empty();) {
        const WindowSums sums =
            TrainUsers(TakeFirst(chunk, kWindowSize), chunk_squared_error)[item];
        for (size_t k = 0; k < gradient.size(); ++k) {
          chunk_gradient[k] =
              std::fma(sums.quantum, static_cast<float>(sums.gradient[k]), chunk_gradient[k]);
        }
        chunk_error += sums.error;
      }
      for (size_t k = 0; k < gradient.size(); ++k) gradient[k] += chunk_gradient[k];
      error += chunk_error;
      squared_error += chunk_squared_error;
    }
    float rating_weight = 0;
    for (const Rating& rating : batch) rating_weight += GetWeight(rating);
    UpdateItem(gradient, 1, SumProducts(gradient, gradient), error,
               static_cast<float>(batch.size()), rating_weight, GetRow(layout_, items_, item));
  }

  // Returns the sums of each item.
  std::map<uint32_t, WindowSums> TrainUsers(std::span<const Rating> window,
                                            double& squared_error) const {
    const auto errors = ComputeErrors(window, parameters_.has_weights, squared_error);
    std::array<float, kWindowSize> weights{};
    std::array<float, kWindowSize> magnitudes{};
    for (size_t index = 0; index < window.size(); ++index) {
      const Row user = GetRow(layout_, users_, window[index].user);
      const float observation_weight =
          GetObservationWeight(user, GetRow(layout_, items_, window[index].item));
      weights[index] = (errors[index] + observation_weight) * user.state.GetQuantum();
      magnitudes[index] = std::abs(weights[index]);
    }
    const float quantum = SumHalves(magnitudes) + kMinGradientQuantum;
    std::map<uint32_t, WindowSums> item_sums;
    for (size_t index = 0; index < window.size(); ++index) {
      const Row user = GetRow(layout_, users_, window[index].user);
      WindowSums& sums = item_sums[window[index].item];
      sums.gradient.resize(layout_.padded_rank);
      sums.quantum = quantum;
      sums.error += errors[index];
      ++sums.count;
      sums.rating_weight += GetWeight(window[index]);
      const int weight = ToCoefficient(weights[index] * (1 / quantum));
      for (size_t k = 0; k < sums.gradient.size(); ++k) {
        sums.gradient[k] = AddFixed(sums.gradient[k], MultiplyFixed(weight, user.factors[k]));
      }
      UpdateUser(errors[index], GetRow(layout_, items_, window[index].item), user);
    }
    return item_sums;
  }

  float GetWeight(const Rating& rating) const {
    return parameters_.has_weights ? GetRatingWeight(rating.value) : 1;
  }

  float GetObservationWeight(const Row& user, const Row& item) const {
    const uint32_t sum = std::bit_cast<uint32_t>(user.state.GetInverseSqrtCount()) +
                         std::bit_cast<uint32_t>(item.state.GetInverseSqrtCount());
    return std::min(parameters_.max_observation_weight,
                    parameters_.observation_scale * std::bit_cast<float>(sum / 2));
  }

  void UpdateUser(float error, const Row& item, const Row& user) const {
    UpdateBias(parameters_.user_bias_penalty, error, 1, 1, user.state);
    const float penalty = user.state.GetInverseSqrtCount() * max_user_penalty_;
    const float step =
        UpdateStepSize(error * error * item.state.GetSquaredBound(), penalty, user.state);
    const int gain = ToCoefficient(step * ((error + GetObservationWeight(user, item)) *
                                           item.state.GetQuantum() / user.state.GetQuantum()));
    const uint32_t seed = std::bit_cast<uint32_t>(error) +
                          std::bit_cast<uint32_t>(user.state.factor_accumulator) +
                          std::bit_cast<uint32_t>(item.state.factor_accumulator);
    const uint32_t hash = seed * kDecayHashMultiplier;
    const bool decays = static_cast<float>(hash >> 8) * 0x1p-24F * kMinUserDecay < step * penalty;
    const int decay = decays ? ToCoefficient(std::max(step * penalty, kMinUserDecay)) : 0;
    for (size_t k = 0; k < user.factors.size(); ++k) {
      const int negated_share =
          Saturate(parameters_.user_penalties[k] * (-32767 / max_user_penalty_));
      const int loss = MultiplyFixed(MultiplyFixed(decay, negated_share), user.factors[k]);
      user.factors[k] =
          AddFixed(AddFixed(user.factors[k], loss), MultiplyFixed(gain, item.factors[k]));
    }
  }

  // The item's gradient is `direction` times `scale`.
  void UpdateItem(const std::vector<float>& direction, float scale, float squared_gradient_norm,
                  float error, float count, float rating_weight, const Row& item) const {
    UpdateBias(parameters_.item_bias_penalty, error, count, rating_weight, item.state);
    const float inverse_root = item.state.GetInverseSqrtCount();
    const float weight = count * (inverse_root + parameters_.item_count_weight);
    const float step =
        UpdateStepSize(squared_gradient_norm, weight * max_item_penalty_, item.state);
    std::vector<float> factors = ReadFactors(item);
    for (size_t k = 0; k < factors.size(); ++k) {
      factors[k] = std::fma(std::fma(-step * weight, parameters_.item_penalties[k], 1.0F),
                            factors[k], step * scale * direction[k]);
    }
    WriteFactors(factors, item);
    if (parameters_.spacing_scale > 0) {
      RoundWithDither(
          parameters_.spacing_scale * std::min(inverse_root, kMaxRoundedInverseSqrtCount), item);
    }
  }

  float UpdateStepSize(float squared_gradient_norm, float max_penalty, RowState& state) const {
    state.factor_accumulator += squared_gradient_norm;
    return parameters_.learning_rate /
           std::max(std::sqrt(state.factor_accumulator), parameters_.learning_rate * max_penalty);
  }

  static void UpdateBias(float bias_penalty, float error, float count, float weight,
                         RowState& state) {
    const float penalty =
        bias_penalty * count * (state.GetInverseSqrtCount() * state.GetInverseSqrtCount());
    state.bias += (error - penalty * state.bias) / (state.bias_accumulator + weight + penalty);
    state.bias_accumulator += kBiasAccumulatorGain * weight;
  }

  KernelParameters parameters_;
  RowLayout layout_;
  std::byte* users_;
  std::byte* items_;
  float max_user_penalty_ = kMinMaxUserPenalty;
  float max_item_penalty_ = 0;
};

}  // namespace dsgd::serial
