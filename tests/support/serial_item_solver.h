// The oracle for an epoch that solves the items (model/epochs/items/item_kernel.h), in scalar code.
// It shares the plan and the forms of the rows with the product.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <vector>

#include "model/epochs/items/item_kernel.h"
#include "model/epochs/items/user_planes.h"
#include "model/epochs/items/whitened_items.h"
#include "model/schedule/statistics.h"
#include "support/serial_rows.h"

namespace dsgd::serial {

class ItemSolver {
 public:
  explicit ItemSolver(const SolverParameters& parameters) : plan_(parameters) {}

  // Returns the fixed-point sum of the weighted squared errors.
  int64_t Solve(std::span<const BlockEntry> block, const Buffer& users, Buffer& items) {
    const std::vector<Rating> ratings = ListRatings(block);
    int64_t error = 0;
    for (std::span<const Rating> rest = ratings; !rest.empty();) {
      auto run =
          TakeFirst(rest, std::ranges::equal_range(rest, rest[0].item, {}, &Rating::item).size());
      Row item = GetRow(plan_.layout, items.mutable_data(), run[0].item);
      width_ =
          plan_.GetClass(item.state).is_sliced ? plan_.GetSliceSize() : plan_.layout.padded_rank;
      first_factor_ = GetItemSlice(item.state) * width_;
      item.factors = item.factors.subspan(first_factor_, width_);
      const bool is_short = run.size() <= kStepWindowSize;
      while (!run.empty()) {
        std::vector<Term> terms;
        for (const Rating& rating : TakeFirst(run, plan_.GetClass(item.state).max_step_ratings))
          terms.push_back(ComputeTerm(rating, users, item));
        error += ToFixedPoint(std::min(
            kMaxStepError, is_short ? StepShortRun(terms, item) : StepLongRun(terms, item)));
      }
    }
    return error;
  }

 private:
  struct Term {
    std::vector<int> user;
    float step;
    float error;
    float squared_weight;
  };

  static int MultiplyFixed(int left, int right) { return (left * right + 16384) >> 15; }

  static float SumWindowLanes(const std::array<float, kStepWindowSize>& lanes) {
    std::array<float, 32> padded{};
    std::ranges::copy(lanes, padded.begin());
    return SumHalves(padded);
  }

  static uint16_t GetDither(float squared_weights, size_t k) {
    const auto key = static_cast<int16_t>((k + 1) * kItemDitherStride);
    return static_cast<uint16_t>(GetDitherSeed(squared_weights) * (key * key >> 16 | 1));
  }

  static int GetSpacingShift(float spacing, const Row& item) {
    return std::ilogb(std::clamp(spacing / GetItemQuantum(item.state), 1.0F, kMaxSpacingQuanta));
  }

  int ReadHighPart(const int8_t* bytes, size_t k) const {
    if (plan_.user_bits == 8) return bytes[k];
    const size_t group = k / kGroupSize;
    const int8_t byte = bytes[group / 4 * 64 + k % kGroupSize * 2 + (group % 4 < 2 ? 1 : 0)];
    return static_cast<int8_t>(byte * (group % 2 == 0 ? 1 : 16)) >> 4;
  }

  Term ComputeTerm(const Rating& rating, const Buffer& users, const Row& item) const {
    const int8_t* const bytes =
        &users.AsSpan<int8_t>()[GetHighBytesOffset(plan_.layout, plan_.user_bits, rating.user)];
    std::vector<int> user;
    for (size_t k = first_factor_; k < first_factor_ + width_; ++k)
      user.push_back(ReadHighPart(bytes, k));
    uint32_t header = 0;
    for (size_t bit = 0; bit < kUserHeaderBits; ++bit) header |= (bytes[bit] & 1U) << bit;
    int score = 0;
    for (size_t k = 0; k < width_; ++k) score += user[k] * item.factors[k];
    const float weight = (std::abs(rating.value) - plan_.parameters.value_offset) *
                         plan_.parameters.value_multiplier;
    const float residual =
        (rating.value < 0 ? 0.0F : 1.0F) -
        static_cast<float>(score) * (GetUserScale(header) * GetItemQuantum(item.state));
    return {std::move(user), weight * residual * GetUserScale(header), weight * residual * residual,
            weight * weight * GetUserDiscount(header)};
  }

  std::vector<int> SumWindow(std::span<const Term> terms, float magnitude) const {
    std::vector<int> sum(width_);
    for (const Term& term : terms) {
      const int coefficient = Saturate(term.step * (kCoefficientSum / magnitude));
      for (size_t k = 0; k < width_; ++k)
        sum[k] += MultiplyFixed(term.user[k] * (65536 >> plan_.user_bits), coefficient);
    }
    return sum;
  }

  float SearchLine(float error, float curvature) const {
    const float rate = plan_.parameters.learning_rate;
    return rate * error / (error + rate * curvature + kMinDivisor);
  }

  float StepShortRun(std::span<const Term> terms, const Row& item) const {
    const ItemClass& item_class = plan_.GetClass(item.state);
    float error = 0;
    float magnitude = kMinDivisor;
    const float previous_weights = item.state.factor_accumulator;
    float weights = previous_weights;
    for (const Term& term : terms) {
      error += term.error;
      magnitude += std::abs(term.step);
      weights += term.squared_weight;
    }
    int factor_sum = 0;
    for (const int16_t factor : item.factors) factor_sum += std::abs(factor);
    const float factor_magnitude = static_cast<float>(factor_sum) * GetItemQuantum(item.state);
    const float share =
        (weights - previous_weights) / (weights + item_class.initial_weight + kMinDivisor);
    const float spacing =
        std::sqrt(item_class.spacing * item_class.spacing +
                  item_class.relative_variance * share * factor_magnitude * factor_magnitude);
    item.state.factor_accumulator = weights = RoundSquaredWeights(weights);
    const std::vector<int> sum = SumWindow(terms, magnitude);
    std::vector<int> direction(width_);
    for (size_t k = 0; k < width_; ++k)
      direction[k] = MultiplyFixed(sum[k], item_class.inverse_penalties[first_factor_ + k]);
    int curvature = 0;
    for (size_t k = 0; k < width_; k += 2)
      curvature += (sum[k] * direction[k] + sum[k + 1] * direction[k + 1]) >> kCurvatureShift;
    const float sum_unit = magnitude * sum_unit_;
    const float direction_unit = sum_unit * item_class.inverse_penalty_scale;
    const float step_unit =
        direction_unit * SearchLine(error, static_cast<float>(curvature) * (1 << kCurvatureShift) *
                                               sum_unit * direction_unit);
    int retained_share = 32768;
    for (; 2 * step_unit >= GetItemQuantum(item.state); retained_share /= 2)
      SetItemQuantum(2 * GetItemQuantum(item.state), item.state);
    const int length = Saturate(step_unit / GetItemQuantum(item.state) * kFixedPointOne);
    const int shift = GetSpacingShift(spacing, item);
    const int half_spacing = ((1 << shift) - GetDither(weights, 0) % 2) / 2;
    bool exceeds_limit = false;
    for (size_t k = 0; k < width_; ++k) {
      int16_t& factor = item.factors[k];
      const int value = MultiplyFixed(factor, retained_share) + MultiplyFixed(direction[k], length);
      const int dither = (static_cast<int16_t>(GetDither(weights, k)) >> (16 - shift)) -
                         (static_cast<int16_t>(GetDither(previous_weights, k)) >> (16 - shift));
      factor = static_cast<int16_t>(AddFixed(value, dither + half_spacing) >> shift << shift);
      exceeds_limit |= factor < -kItemFactorLimit || factor >= kItemFactorLimit;
    }
    if (exceeds_limit) {
      for (int16_t& factor : item.factors) factor = static_cast<int16_t>(factor >> 1);
      SetItemQuantum(2 * GetItemQuantum(item.state), item.state);
    }
    return error;
  }

  float StepLongRun(std::span<const Term> terms, const Row& item) const {
    const ItemClass& item_class = plan_.GetClass(item.state);
    std::array<float, kStepWindowSize> errors{};
    std::array<float, kStepWindowSize> squared_weights{};
    std::vector<float> sum(width_);
    for (size_t first = 0; first < terms.size(); first += kStepWindowSize) {
      const auto window = terms.subspan(first, std::min(kStepWindowSize, terms.size() - first));
      std::array<float, kStepWindowSize> magnitudes{};
      for (size_t lane = 0; lane < window.size(); ++lane) {
        errors[lane] += window[lane].error;
        squared_weights[lane] += window[lane].squared_weight;
        magnitudes[lane] = std::abs(window[lane].step);
      }
      const float magnitude = SumWindowLanes(magnitudes) + kMinDivisor;
      const std::vector<int> addend = SumWindow(window, magnitude);
      for (size_t k = 0; k < width_; ++k)
        sum[k] = std::fma(magnitude * sum_unit_, static_cast<float>(addend[k]), sum[k]);
    }
    std::vector<float> factors(width_);
    for (size_t k = 0; k < width_; ++k) {
      factors[k] = static_cast<float>(item_class.inverse_penalties[first_factor_ + k]) *
                   (item_class.inverse_penalty_scale / kFixedPointOne) * sum[k];
    }
    const float error = SumWindowLanes(errors);
    const float length = SearchLine(error, SumProducts(factors, sum));
    for (size_t k = 0; k < width_; ++k) {
      factors[k] = std::fma(length, factors[k],
                            static_cast<float>(item.factors[k]) * GetItemQuantum(item.state));
    }
    item.state.factor_accumulator =
        RoundSquaredWeights(item.state.factor_accumulator + SumWindowLanes(squared_weights));
    StoreFactors(factors, item_class.spacing * std::sqrt(static_cast<float>(terms.size())), item);
    return error;
  }

  static void StoreFactors(std::span<const float> factors, float spacing, const Row& item) {
    float maximum = 0;
    for (const float factor : factors) maximum = std::max(maximum, std::abs(factor));
    float quantum = kMinItemQuantum;
    while (maximum * (1 / (kItemFactorLimit - kMaxSpacingQuanta - 2)) >= quantum) quantum *= 2;
    SetItemQuantum(quantum, item.state);
    const int shift = GetSpacingShift(spacing, item);
    for (size_t k = 0; k < factors.size(); ++k) {
      const auto value = static_cast<int64_t>(factors[k] / quantum * 65536);
      item.factors[k] = static_cast<int16_t>(
          (value + (int64_t{GetDither(item.state.factor_accumulator, k)} << shift)) >>
          (16 + shift) << shift);
    }
  }

  const ItemPlan plan_;
  const float sum_unit_ = static_cast<float>(1 << (plan_.user_bits - 1)) / kCoefficientSum;
  // The factors that the current item solves.
  size_t first_factor_ = 0;
  size_t width_ = 0;
};

}  // namespace dsgd::serial
