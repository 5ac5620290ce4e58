// The oracle for every training path: the model's definition (docs/model.md) in scalar code, on one
// thread. It shares the initial rows, the change of basis and the schedule with the product, but
// not the kernel or the order of blocks.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/proto.h"
#include "model/hyperparameters.h"
#include "model/row.h"
#include "model/schedule.h"
#include "model/statistics.h"

namespace dsgd {
namespace serial {

using Factors = std::vector<float>;

struct Rating {
  uint32_t item;
  uint32_t user;
  float value;
};

struct Row {
  Row(const RowLayout& layout, std::byte* bytes)
      : halves(reinterpret_cast<_Float16*>(bytes)),
        factors(halves, halves + layout.padded_rank),
        state(layout.GetState(bytes)) {}
  void Store() const {
    for (size_t k = 0; k < factors.size(); ++k) halves[k] = static_cast<_Float16>(factors[k]);
  }

  _Float16* halves;
  Factors factors;
  RowState& state;
};

struct Gradient {
  void Add(float weight, const Factors& addend, float added_error, float added_squared_error) {
    factors.resize(addend.size());
    for (size_t k = 0; k < factors.size(); ++k)
      factors[k] = std::fma(weight, addend[k], factors[k]);
    error += added_error;
    squared_error += added_squared_error;
  }

  Factors factors;
  float error = 0;
  float squared_error = 0;
};

// 32 interleaved sums, then a binary tree.
inline float ComputeDot(const Factors& left, const Factors& right) {
  std::array<float, 32> sums{};
  for (size_t k = 0; k < left.size(); ++k) sums[k % 32] = std::fma(left[k], right[k], sums[k % 32]);
  for (size_t width = 16; width > 0; width /= 2) {
    for (size_t lane = 0; lane < width; ++lane) sums[lane] += sums[lane + width];
  }
  return sums[0];
}

class BlockTrainer {
 public:
  BlockTrainer(const KernelParameters& parameters, StripeRows& stripe, StripeRows& home)
      : parameters_(parameters),
        layout_(parameters.rank),
        is_plays_(parameters.objective == Objective::kPlays),
        users_(stripe.users.mutable_data()),
        items_(home.items.mutable_data()) {}

  // Both methods return the sum of squared errors.
  double Train(std::span<const BlockEntry> block) const {
    std::vector<Rating> ratings;
    VisitRatings(block, [&](uint32_t item, uint32_t user, float value) {
      ratings.push_back({item, user, value});
    });
    double squared_error = 0;
    std::map<uint32_t, Row> items;  // In single precision until the end of the block.
    for (const Rating& rating : ratings) {
      items.try_emplace(rating.item, layout_, items_ + rating.item * layout_.row_bytes);
    }
    std::map<uint32_t, size_t> trained_counts;
    for (std::span<const Rating> rest = ratings; !rest.empty();) {
      const bool is_long_run = trained_counts[rest[0].item] >= kLongRunSize;
      const size_t run_size =
          std::ranges::equal_range(rest, rest[0].item, {}, &Rating::item).size();
      const auto batch = rest.first(is_long_run ? std::min(run_size, kLargeBatchSize)
                                                : std::min(rest.size(), kWindowSize));
      std::map<uint32_t, Gradient> sums;
      for (size_t first = 0; first < batch.size(); first += kChunkSize) {
        const auto chunk = batch.subspan(first, std::min(kChunkSize, batch.size() - first));
        for (const auto& [item, gradient] : TrainUsers(chunk, items)) {
          sums[item].Add(1, gradient.factors, gradient.error, gradient.squared_error);
        }
      }
      for (const auto& [item, sum] : sums) {
        const size_t count = std::ranges::count(batch, item, &Rating::item);
        UpdateItem(sum, static_cast<float>(count), items.at(item));
        trained_counts[item] += count;
        squared_error += sum.squared_error;
      }
      rest = rest.subspan(batch.size());
    }
    for (const auto& [index, item] : items) item.Store();
    return squared_error;
  }

  double Evaluate(std::span<const BlockEntry> block) const {
    double squared_error = 0;
    VisitRatings(block, [&](uint32_t item, uint32_t user, float value) {
      const float residual = ComputeResidual(value, Row(layout_, users_ + user * layout_.row_bytes),
                                             Row(layout_, items_ + item * layout_.row_bytes));
      squared_error += residual * residual;
    });
    return squared_error;
  }

 private:
  float Normalize(float value) const {
    return (value - parameters_.value_offset) * parameters_.value_multiplier;
  }

  float ComputeResidual(float value, const Row& user, const Row& item) const {
    const float target = is_plays_ ? 1 : Normalize(value) - item.state.bias - user.state.bias;
    return target - ComputeDot(user.factors, item.factors);
  }

  void UpdateItem(const Gradient& sum, float count, Row& item) const {
    item.state.factor_accumulator += ComputeDot(sum.factors, sum.factors);
    const float step = parameters_.learning_rate / std::sqrt(item.state.factor_accumulator);
    const float inverse_root = item.state.inverse_sqrt_count;
    const float share = step * (count * (inverse_root + parameters_.item_count_weight));
    UpdateFactors(step, sum.factors, share,
                  is_plays_ ? step * (count * inverse_root * inverse_root) : share,
                  parameters_.item_penalties, item.factors);
    UpdateBias(sum.error, count, item.state);
  }

  // Returns the gradient of each item.
  std::map<uint32_t, Gradient> TrainUsers(std::span<const Rating> ratings,
                                          const std::map<uint32_t, Row>& items) const {
    std::vector<float> residuals;
    for (const Rating& rating : ratings) {
      const Row user(layout_, users_ + rating.user * layout_.row_bytes);
      residuals.push_back(ComputeResidual(rating.value, user, items.at(rating.item)));
    }
    std::map<uint32_t, Gradient> gradients;
    for (size_t index = 0; index < ratings.size(); ++index) {
      const Rating& rating = ratings[index];
      const Row& item = items.at(rating.item);
      Row user(layout_, users_ + rating.user * layout_.row_bytes);
      const float error = is_plays_ ? Normalize(rating.value) * residuals[index] : residuals[index];
      gradients[rating.item].Add(error, user.factors, error, error * residuals[index]);
      user.state.factor_accumulator += error * error * ComputeDot(item.factors, item.factors);
      const float step = parameters_.learning_rate / std::sqrt(user.state.factor_accumulator);
      const float share = step * user.state.inverse_sqrt_count;
      UpdateFactors(step * error, item.factors, share, share, parameters_.user_penalties,
                    user.factors);
      UpdateBias(error, 1, user.state);
      user.Store();
    }
    return gradients;
  }

  void UpdateFactors(float gain, const Factors& direction, float share, float penalty_weight,
                     const float* penalties, Factors& factors) const {
    for (size_t k = 0; k < factors.size(); ++k) {
      if (is_plays_) {
        factors[k] = std::fma(gain, direction[k], factors[k]) /
                     std::fma(penalty_weight, penalties[k], 1 + share * parameters_.regularization);
      } else {
        const float rate = std::min(penalty_weight * penalties[k], 1.0F);
        factors[k] = std::fma(gain, direction[k], std::fma(-rate, factors[k], factors[k]));
      }
    }
  }

  void UpdateBias(float error, float count, RowState& state) const {
    if (is_plays_) return;
    const float penalty = parameters_.bias_regularization * count *
                          (state.inverse_sqrt_count * state.inverse_sqrt_count);
    state.bias += (error - penalty * state.bias) / (state.bias_accumulator + count + penalty);
    state.bias_accumulator += kBiasAccumulatorGain * count;
  }

  KernelParameters parameters_;
  RowLayout layout_;
  bool is_plays_;
  std::byte* users_;
  std::byte* items_;
};

// Runs the pass `spec` and returns its merged statistics.
inline std::string RunPass(const TrainingOptions& options, const DatasetSummary& summary,
                           std::span<const StripeData> stripes, const PassSpec& spec,
                           std::vector<StripeRows>& rows) {
  const size_t size = stripes.size();
  const auto pass = Pass::Create(options, summary, spec);
  const EpochParameters epoch(options, summary,
                              ParseProto<proto::model::Schedule>(spec.parameters));
  for (size_t stripe = 0; stripe < size; ++stripe) pass->BeginStripe(stripes[stripe], rows[stripe]);
  std::vector<double> training_errors(size);
  std::vector<double> validation_errors(size);
  for (size_t step = 0; spec.rotates && step < size; ++step) {
    for (size_t stripe = 0; stripe < size; ++stripe) {
      const size_t column = (stripe + size - step) % size;
      const BlockTrainer trainer(epoch.GetKernelParameters(), rows[stripe], rows[column]);
      if (spec.trained_epoch > 0) {
        training_errors[stripe] += trainer.Train(stripes[stripe].training.GetBlock(column));
      }
      if (options.objective == Objective::kRatings) {
        validation_errors[stripe] += trainer.Evaluate(stripes[stripe].validation.GetBlock(column));
      }
    }
  }
  std::string merged;
  for (size_t stripe = 0; stripe < size; ++stripe) {
    std::string encoded;
    pass->FinishStripe(stripes[stripe], rows[stripe], encoded);
    auto statistics = ParseProto<proto::model::Statistics>(encoded);
    statistics.set_training_error(ToFixedPoint(training_errors[stripe]));
    statistics.set_validation_error(ToFixedPoint(validation_errors[stripe]));
    encoded = statistics.SerializeAsString();
    merged = MergeStatistics(std::array<std::string_view, 2>{merged, encoded});
  }
  return merged;
}

}  // namespace serial

struct SerialModel {
  std::vector<Buffer> shards;
  Json metadata;  // DescribeModel
};

// `stripes` are those of a SegmentData whose grid has one segment.
inline SerialModel TrainSerially(const TrainingOptions& options, const DatasetSummary& summary,
                                 std::span<const StripeData> stripes,
                                 const Json& warm_start_metadata = nullptr) {
  std::vector<StripeRows> rows(stripes.size());
  PassSpec spec = CreateFirstPass(options, summary, warm_start_metadata);
  while (!spec.is_final) {
    spec = CreateNextPass(options, summary, spec,
                          serial::RunPass(options, summary, stripes, spec, rows));
  }
  SerialModel model{{}, DescribeModel(options, summary, spec)};
  const auto pass = Pass::Create(options, summary, spec);
  for (const StripeData& stripe : stripes) {
    model.shards.push_back(pass->EncodeShard(stripe, rows[stripe.index]));
  }
  return model;
}

}  // namespace dsgd
