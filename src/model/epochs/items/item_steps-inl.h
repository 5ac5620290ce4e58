// The arithmetic of model/epochs/items/item_kernel.h. Highway includes this file once per target.
#if defined(DSGD_MODEL_ITEM_EPOCH_STEPS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_ITEM_EPOCH_STEPS_INL_H_
#undef DSGD_MODEL_ITEM_EPOCH_STEPS_INL_H_
#else
#define DSGD_MODEL_ITEM_EPOCH_STEPS_INL_H_
#endif

#include <hwy/highway.h>

#include <cmath>

#include "model/epochs/items/item_kernel.h"
#include "model/epochs/items/user_planes-inl.h"
#include "model/epochs/items/whitened_items-inl.h"
#include "model/schedule/statistics.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

// Ratings in the order of their use. kLookahead more users and kLaneCount more values are readable.
struct OrderedRatings {
  static constexpr size_t kPrefetchDistance = 32;
  static constexpr size_t kBurstSize = 128;
  static constexpr size_t kLookahead = kPrefetchDistance + kBurstSize;

  const int8_t* const* users;  // Their high parts.
  const float* values;
};

// The compiler turns such a loop into a few vector instructions.
#define DSGD_FOR_EACH_STEP_LANE for (size_t lane = 0; lane < kLaneCount; ++lane)

// It steps kPaddedRank factors of each item, or a number that is known only at run time if that is
// 0.
template <uint32_t kPaddedRank, uint32_t kUserBits>
class ItemStepper {
 public:
  // Call it first. It resets the error. `factor_count` is the size of a slice, or the padded rank.
  void Start(const ItemPlan& plan, uint32_t factor_count) {
    plan_ = &plan;
    shape_ = {factor_count};
    padded_rank_ = plan.layout.padded_rank;
    learning_rate_ = plan.parameters.learning_rate;
    error_ = 0;
  }

  int64_t GetError() const { return error_; }

  // Prefetches what the steps do not, when they start at `users`.
  HWY_INLINE void PrefetchFirstUsers(const int8_t* const* users, size_t count) const {
    PrefetchTranslations(users, std::min(count, OrderedRatings::kLookahead));
    for (size_t index = 0; index < std::min(count, OrderedRatings::kPrefetchDistance); ++index)
      PrefetchUser(users[index]);
  }

  // Steps `count` <= kLaneCount items, one per lane. Their `sizes` descend from at most
  // kStepWindowSize, which is 1 with kIsSingle. kLaneCount more `rows` are readable. Returns the
  // sum of the sizes.
  template <bool kIsSingle>
  HWY_NOINLINE size_t StepShortRuns(std::byte* const* rows, const uint8_t* sizes, size_t count,
                                    OrderedRatings ratings) {
    const auto get_size = [sizes](size_t lane) -> size_t { return kIsSingle ? 1 : sizes[lane]; };
    size_t position = 0;
    for (size_t lane = 0; lane < count; ++lane) {
      PrefetchItem(rows[count + lane]);
      const RowState& state = GetState(rows[lane]);
      const size_t first = items_.first_factors[lane] = GetFirstFactor(state);
      const ItemClass& item_class = plan_->GetClass(state);
      items_.quanta[lane] = GetItemQuantum(state);
      items_.previous_squared_weights[lane] = state.factor_accumulator;
      items_.inverse_penalty_scales[lane] = item_class.inverse_penalty_scale;
      items_.spacings[lane] = item_class.spacing;
      items_.relative_variances[lane] = item_class.relative_variance;
      items_.initial_weights[lane] = item_class.initial_weight;
      items_.inverse_penalties[lane] = item_class.inverse_penalties + first;
      Groups factors;
      DSGD_FOR_EACH_GROUP factors[index] = LoadGroup(rows[lane] + first * sizeof(int16_t), index);
      items_.factor_magnitudes[lane] = SumMagnitudes(factors);
      for (size_t offset = 0, size = get_size(lane); offset < size; ++offset, ++position) {
        Window& window = windows_[offset];
        window.values[lane] = ratings.values[position];
        window.lane_count = static_cast<uint32_t>(lane + 1);
        ScoreUser(factors, first, ratings.users + position, lane, window);
      }
    }
    ComputeShortCoefficients(get_size(0));
    position = 0;
    for (size_t lane = 0; lane < count; ++lane) {
      Groups sum;
      ClearGroups(sum);
      for (size_t offset = 0, size = get_size(lane); offset < size; ++offset, ++position)
        AddUser(windows_[offset].coefficients[lane], ratings.users[position],
                items_.first_factors[lane], sum);
      SetDirection(sum, lane);
    }
    ComputeShortSteps();
    int64_t error = 0;
    for (size_t lane = 0; lane < count; ++lane) {
      AddDirection(lane, rows[lane] + items_.first_factors[lane] * sizeof(int16_t),
                   GetState(rows[lane]));
      error += ToFixedPoint(std::min(kMaxStepError, items_.errors[lane]));
    }
    error_ = AddFixedPoint(error_, error);
    return position;
  }

  // Takes one step on `size` ratings, one per lane.
  HWY_NOINLINE void StepLongRun(std::byte* row, size_t size, OrderedRatings ratings) {
    RowState& state = GetState(row);
    const size_t first_factor = GetFirstFactor(state);
    row += first_factor * sizeof(int16_t);
    const float quantum = GetItemQuantum(state);
    LongSums sums;
    DSGD_FOR_EACH_GROUP sums.users[index] = {BroadcastLanes(0), BroadcastLanes(0)};
    for (size_t first = 0; first < size; first += kLongBatchSize) {
      SumLongBatch(row, first_factor, quantum, std::min(kLongBatchSize, size - first),
                   {ratings.users + first, ratings.values + first}, sums);
    }
    const ItemClass& item_class = plan_->GetClass(state);
    FloatGroups factors;
    SquareSum curvature{};
    const Lanes inverse_scale =
        BroadcastLanes(item_class.inverse_penalty_scale * (1 / (kFixedPointOne * kWideningFactor)));
    DSGD_FOR_EACH_GROUP {
      const FloatGroup inverses =
          WidenGroup(LoadInverses(item_class.inverse_penalties + first_factor, index));
      factors[index] = {
          MultiplyLanes(MultiplyLanes(inverses.even, inverse_scale), sums.users[index].even),
          MultiplyLanes(MultiplyLanes(inverses.odd, inverse_scale), sums.users[index].odd)};
      curvature.Add(factors[index], sums.users[index]);
    }
    const float error = SumLanes(LoadFloats(sums.errors));
    const Lanes length = BroadcastLanes(SearchLine(error, curvature.Finish()));
    const Lanes scale = BroadcastLanes(quantum * (1 / kWideningFactor));
    DSGD_FOR_EACH_GROUP {
      const FloatGroup old = WidenGroup(LoadGroup(row, index));
      factors[index] = {MultiplyAdd(length, factors[index].even, MultiplyLanes(old.even, scale)),
                        MultiplyAdd(length, factors[index].odd, MultiplyLanes(old.odd, scale))};
    }
    state.factor_accumulator =
        RoundSquaredWeights(state.factor_accumulator + SumLanes(LoadFloats(sums.squared_weights)));
    SetItemQuantum(StoreWhitenedFactors(shape_, factors,
                                        item_class.spacing * std::sqrt(static_cast<float>(size)),
                                        GetDitherSeed(state.factor_accumulator), row),
                   state);
    error_ = AddFixedPoint(error_, ToFixedPoint(std::min(kMaxStepError, error)));
  }

 private:
  using Groups = RowShape<kPaddedRank>::Groups;
  using FloatGroups = RowShape<kPaddedRank>::FloatGroups;
  static_assert(kStepWindowSize == kLaneCount);

  static constexpr size_t kLongBatchSize = 4 * kStepWindowSize;
  // The value of a unit of a window's sum, over the sum of the magnitudes of its coefficients.
  static constexpr float kSumUnit = (1 << (kUserBits - 1)) / kCoefficientSum;

  // One rating per lane. Unused lanes have earlier content.
  struct Window {
    ProductSums products[kLaneCount];
    uint32_t headers[kLaneCount];
    float values[kLaneCount];
    float steps[kLaneCount];  // w r times the user's scale.
    Coefficient coefficients[kLaneCount];
    uint32_t lane_count;  // Of short runs.
  };

  // The terms of a window.
  struct alignas(kCacheLineBytes) WindowTerms {
    float errors[kLaneCount];
    float squared_weights[kLaneCount];
  };

  // One short run per lane.
  struct ShortRuns {
    ProductSums curvatures[kLaneCount];
    ProductSums factor_magnitudes[kLaneCount];
    float quanta[kLaneCount];
    float squared_weights[kLaneCount];
    float previous_squared_weights[kLaneCount];
    float inverse_penalty_scales[kLaneCount];
    float spacings[kLaneCount];
    float relative_variances[kLaneCount];
    float initial_weights[kLaneCount];
    float errors[kLaneCount];
    float magnitudes[kLaneCount];
    uint32_t shifts[kLaneCount];  // How often the quantum doubles before the step.
    Coefficient lengths[kLaneCount];
    Coefficient spacing_quanta[kLaneCount];
    Coefficient half_spacings[kLaneCount];
    Coefficient seeds[kLaneCount];
    Coefficient previous_seeds[kLaneCount];
    const int16_t* inverse_penalties[kLaneCount];
    size_t first_factors[kLaneCount];
  };

  struct LongSums {
    FloatGroups users;
    float errors[kLaneCount]{};
    float squared_weights[kLaneCount]{};
  };

  // A slice may be in any line.
  HWY_INLINE void PrefetchUser(const int8_t* user) const {
    __builtin_prefetch(user, /*rw=*/0, /*locality=*/2);
    for (size_t offset = kCacheLineBytes; offset < padded_rank_ * kUserBits / 8;
         offset += kCacheLineBytes)
      __builtin_prefetch(user + offset, /*rw=*/0, /*locality=*/2);
  }

  // The compiler thus knows which nibbles a whole line has.
  HWY_INLINE static size_t GetUserGroup(size_t first_factor, size_t index) {
    constexpr size_t kAlignment = std::max<size_t>(kPaddedRank, kGroupSize);
    return first_factor / kAlignment * (kAlignment / kGroupSize) + index;
  }

  HWY_INLINE void PrefetchItem(std::byte* row) const {
    shape_.PrefetchRow(
        row + (shape_.rank == padded_rank_ ? 0 : GetFirstFactor(GetState(row)) * sizeof(int16_t)));
  }

  // A prefetch that misses the TLB does not retire before its page walk ends, so only the walks of
  // a tight loop overlap.
  HWY_INLINE static void PrefetchTranslations(const int8_t* const* users, size_t count) {
#pragma GCC unroll 8
    for (size_t index = 0; index < count; ++index)
      __builtin_prefetch(users[index], /*rw=*/0, /*locality=*/2);
  }

  HWY_INLINE RowState& GetState(std::byte* row) const {
    return *reinterpret_cast<RowState*>(row + padded_rank_ * sizeof(int16_t));
  }

  // The limit keeps the slice of a malformed row within it.
  HWY_INLINE size_t GetFirstFactor(const RowState& state) const {
    const size_t size = shape_.GetLayout().padded_rank;
    return std::min(GetItemSlice(state) * size, padded_rank_ - size);
  }

  HWY_INLINE ProductSums SumMagnitudes(const Groups& factors) const {
    ProductAccumulator sums;
    DSGD_FOR_EACH_GROUP {
      DSGD_UNROLL for (const auto& part : factors[index].parts)
          sums.Add(hn::Abs(part), hn::Set(FactorTag(), 1));
    }
    return sums.Finish();
  }

  HWY_INLINE static Group LoadInverses(const int16_t* inverses, size_t index) {
    return LoadGroup(reinterpret_cast<const std::byte*>(inverses), index);
  }

  HWY_INLINE static Coefficient RepeatHalf(uint32_t bits) { return bits << 16 | (bits & 0xFFFF); }

  HWY_INLINE static Coefficient RoundCoefficient(float value) {
    return RepeatHalf(std::bit_cast<uint32_t>(value + kRoundingAddend));
  }

  HWY_INLINE static void SumProducts(const ProductSums* products, int32_t* sums) {
    DSGD_UNROLL for (size_t first = 0; first < kLaneCount; first += kPartLanes)
        hn::StoreU(SumEachVector(products + first), PairTag(), sums + first);
  }

  HWY_INLINE void ClearGroups(Groups& groups) const {
    DSGD_FOR_EACH_GROUP groups[index] = BroadcastCoefficient(0);
  }

  // Returns t, times the learning rate that the sums lack.
  HWY_INLINE float SearchLine(float error, float curvature) const {
    return learning_rate_ * error / (error + learning_rate_ * curvature + kMinDivisor);
  }

  HWY_INLINE void ScoreUser(const Groups& factors, size_t first_factor, const int8_t* const* user,
                            size_t lane, Window& window) const {
    const int8_t* const bytes = *user;
    PrefetchUser(user[OrderedRatings::kPrefetchDistance]);
    if (reinterpret_cast<uintptr_t>(user) % (OrderedRatings::kBurstSize * sizeof(*user)) == 0)
        [[unlikely]]
      PrefetchTranslations(user + OrderedRatings::kPrefetchDistance, OrderedRatings::kBurstSize);
    ProductAccumulator products;
    DSGD_FOR_EACH_GROUP products.Add(
        factors[index], LoadPlaneGroup<kUserBits>(bytes, GetUserGroup(first_factor, index)));
    window.products[lane] = products.Finish();
    window.headers[lane] = LoadUserHeader(bytes);
  }

  HWY_INLINE void AddUser(Coefficient coefficient, const int8_t* bytes, size_t first_factor,
                          Groups& sum) const {
    const Group multiplier = BroadcastCoefficient(coefficient);
    DSGD_FOR_EACH_GROUP {
      const Group factors =
          LoadPlaneGroup<kUserBits, /*kIsScaled=*/true>(bytes, GetUserGroup(first_factor, index));
      sum[index] = AddGroups(sum[index], MultiplyGroups(factors, multiplier));
    }
  }

  // Sets window.steps. The lanes from `count` on have the weight 0.
  HWY_INLINE WindowTerms ComputeResiduals(const auto& get_quantum, uint32_t count,
                                          Window& window) const {
    int32_t scores[kLaneCount];
    SumProducts(window.products, scores);
    WindowTerms terms;
    const float offset = plan_->parameters.value_offset;
    const float multiplier = plan_->parameters.value_multiplier;
    for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
      const uint32_t mask = lane < count ? UINT32_MAX : 0;
      const float scale = GetUserScale(window.headers[lane] & mask);
      const float value = window.values[lane];
      const auto weight = std::bit_cast<float>(
          std::bit_cast<uint32_t>((std::abs(value) - offset) * multiplier) & mask);
      const float residual =
          GetPreference(value) - static_cast<float>(scores[lane]) * (scale * get_quantum(lane));
      window.steps[lane] = weight * residual * scale;
      terms.errors[lane] = weight * residual * residual;
      terms.squared_weights[lane] = weight * weight * GetUserDiscount(window.headers[lane]);
    }
    return terms;
  }

  HWY_INLINE void ComputeShortCoefficients(size_t size) {
    DSGD_FOR_EACH_STEP_LANE {
      items_.errors[lane] = 0;
      items_.squared_weights[lane] = items_.previous_squared_weights[lane];
      items_.magnitudes[lane] = kMinDivisor;
    }
    for (size_t offset = 0; offset < size; ++offset) {
      Window& window = windows_[offset];
      const WindowTerms terms = ComputeResiduals(
          [&](size_t lane) HWY_ATTR { return items_.quanta[lane]; }, window.lane_count, window);
      DSGD_FOR_EACH_STEP_LANE {
        items_.errors[lane] += terms.errors[lane];
        items_.squared_weights[lane] += terms.squared_weights[lane];
        items_.magnitudes[lane] += std::abs(window.steps[lane]);
      }
    }
    float multipliers[kLaneCount];
    DSGD_FOR_EACH_STEP_LANE multipliers[lane] = kCoefficientSum / items_.magnitudes[lane];
    for (size_t offset = 0; offset < size; ++offset) {
      Window& window = windows_[offset];
      DSGD_FOR_EACH_STEP_LANE {
        window.coefficients[lane] = RoundCoefficient(window.steps[lane] * multipliers[lane]);
      }
    }
  }

  HWY_INLINE void SetDirection(const Groups& sum, size_t lane) {
    const int16_t* const inverses = items_.inverse_penalties[lane];
    auto curvature = hn::Zero(PairTag());
    DSGD_FOR_EACH_GROUP {
      const Group direction = MultiplyGroups(sum[index], LoadInverses(inverses, index));
      directions_[lane][index] = direction;
      DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
        curvature =
            hn::Add(curvature, hn::ShiftRight<kCurvatureShift>(hn::WidenMulPairwiseAdd(
                                   PairTag(), direction.parts[part], sum[index].parts[part])));
      }
    }
    items_.curvatures[lane] = curvature;
  }

  // Adds the term of ItemClass::relative_variance.
  HWY_INLINE void CoarsenSpacings() {
    int32_t magnitudes[kLaneCount];
    SumProducts(items_.factor_magnitudes, magnitudes);
    DSGD_FOR_EACH_STEP_LANE {
      const float magnitude = static_cast<float>(magnitudes[lane]) * items_.quanta[lane];
      const float weights = items_.squared_weights[lane];
      const float share = (weights - items_.previous_squared_weights[lane]) /
                          (weights + items_.initial_weights[lane] + kMinDivisor);
      items_.spacings[lane] =
          std::sqrt(items_.spacings[lane] * items_.spacings[lane] +
                    items_.relative_variances[lane] * share * magnitude * magnitude);
    }
  }

  HWY_INLINE void ComputeShortSteps() {
    int32_t curvatures[kLaneCount];
    SumProducts(items_.curvatures, curvatures);
    CoarsenSpacings();
    DSGD_FOR_EACH_STEP_LANE {
      const float sum_unit = items_.magnitudes[lane] * kSumUnit;
      const float direction_unit = sum_unit * items_.inverse_penalty_scales[lane];
      const float curvature =
          static_cast<float>(curvatures[lane]) * (1 << kCurvatureShift) * sum_unit * direction_unit;
      const float step_unit = SearchLine(items_.errors[lane], curvature) * direction_unit;
      // The step must be within kItemFactorLimit. Positive floats are ordered like their bits.
      const auto old_bits = std::bit_cast<uint32_t>(items_.quanta[lane]);
      const uint32_t bits =
          std::max(old_bits, std::bit_cast<uint32_t>(RoundDownToPowerOfTwo(4 * step_unit)));
      const auto inverse_quantum = std::bit_cast<float>(RowState::kInverseMinuend - bits);
      items_.quanta[lane] = std::bit_cast<float>(bits);
      items_.shifts[lane] = (bits - old_bits) >> 23;
      items_.lengths[lane] = RoundCoefficient(step_unit * inverse_quantum * kFixedPointOne);
      items_.squared_weights[lane] = RoundSquaredWeights(items_.squared_weights[lane]);
      const uint32_t spacing = GetSpacingQuanta(items_.spacings[lane] * inverse_quantum);
      const uint32_t seed = GetDitherSeed(items_.squared_weights[lane]);
      items_.spacing_quanta[lane] = RepeatHalf(spacing);
      // Always rounding ties up would add half a quantum per step.
      items_.half_spacings[lane] = RepeatHalf((spacing - (seed & 1)) / 2);
      items_.seeds[lane] = RepeatHalf(seed);
      items_.previous_seeds[lane] =
          RepeatHalf(GetDitherSeed(items_.previous_squared_weights[lane]));
    }
  }

  // The rounding adds a dither and subtracts that of the previous step, which halves its variance.
  HWY_INLINE void AddDirection(size_t lane, std::byte* row, RowState& state) const {
    if (items_.shifts[lane] > 0) [[unlikely]]
      DivideFactors(items_.shifts[lane], row);
    const Group length = BroadcastCoefficient(items_.lengths[lane]);
    const auto broadcast = [lane](const Coefficient* values)
                               HWY_ATTR { return BroadcastCoefficient(values[lane]).parts[0]; };
    const auto spacing = broadcast(items_.spacing_quanta);
    const auto half_spacing = broadcast(items_.half_spacings);
    const auto seed = broadcast(items_.seeds);
    const auto previous_seed = broadcast(items_.previous_seeds);
    auto overflows = hn::Zero(FactorTag());
    DSGD_FOR_EACH_GROUP {
      Group factors =
          AddGroups(LoadGroup(row, index), MultiplyGroups(directions_[lane][index], length));
      DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
        auto& values = factors.parts[part];
        const auto dither =
            hn::Sub(hn::MulHigh(ComputeDithers(seed, index, part), spacing),
                    hn::MulHigh(ComputeDithers(previous_seed, index, part), spacing));
        values = hn::And(hn::SaturatedAdd(values, hn::Add(dither, half_spacing)), hn::Neg(spacing));
        overflows = hn::Or(overflows, hn::Xor(values, hn::Add(values, values)));
      }
      StoreGroup(factors, row, index);
    }
    float quantum = items_.quanta[lane];
    if (!hn::AllFalse(FactorTag(), hn::IsNegative(overflows))) [[unlikely]] {
      DSGD_FOR_EACH_GROUP {
        Group factors = LoadGroup(row, index);
        DSGD_UNROLL for (auto& part : factors.parts) part = hn::ShiftRight<1>(part);
        StoreGroup(factors, row, index);
      }
      quantum *= 2;
    }
    SetItemQuantum(quantum, state);
    state.factor_accumulator = items_.squared_weights[lane];
  }

  // Divides by 2^shift, and rounds to the nearest integers.
  HWY_INLINE void DivideFactors(uint32_t shift, std::byte* row) const {
    const Group multiplier = BroadcastCoefficient(RepeatHalf(32768U >> std::min(shift, 16U)));
    DSGD_FOR_EACH_GROUP StoreGroup(MultiplyGroups(LoadGroup(row, index), multiplier), row, index);
  }

  // Each loop has several independent windows, whose latencies overlap.
  HWY_INLINE void SumLongBatch(const std::byte* row, size_t first_factor, float quantum,
                               size_t size, OrderedRatings ratings, LongSums& sums) {
    Groups factors;
    DSGD_FOR_EACH_GROUP factors[index] = LoadGroup(row, index);
    for (size_t offset = 0; offset < size; ++offset)
      ScoreUser(factors, first_factor, ratings.users + offset, offset % kLaneCount,
                windows_[offset / kLaneCount]);
    float units[kLongBatchSize / kLaneCount];
    for (size_t first = 0; first < size; first += kLaneCount) {
      Window& window = windows_[first / kLaneCount];
      StoreFloats(LoadFloats(ratings.values + first), window.values);
      const WindowTerms terms = ComputeResiduals([quantum](size_t) HWY_ATTR { return quantum; },
                                                 static_cast<uint32_t>(size - first), window);
      float magnitudes[kLaneCount];
      DSGD_FOR_EACH_STEP_LANE {
        sums.errors[lane] += terms.errors[lane];
        sums.squared_weights[lane] += terms.squared_weights[lane];
        magnitudes[lane] = std::abs(window.steps[lane]);
      }
      const float magnitude = SumLanes(LoadFloats(magnitudes)) + kMinDivisor;
      const float multiplier = kCoefficientSum / magnitude;
      DSGD_FOR_EACH_STEP_LANE window.coefficients[lane] =
          RoundCoefficient(window.steps[lane] * multiplier);
      units[first / kLaneCount] = magnitude * (kSumUnit / kWideningFactor);
    }
    for (size_t first = 0; first < size; first += kLaneCount) {
      const Window& window = windows_[first / kLaneCount];
      Groups sum;
      ClearGroups(sum);
      for (size_t lane = 0; lane < std::min<size_t>(kLaneCount, size - first); ++lane)
        AddUser(window.coefficients[lane], ratings.users[first + lane], first_factor, sum);
      const Lanes unit = BroadcastLanes(units[first / kLaneCount]);
      DSGD_FOR_EACH_GROUP {
        const FloatGroup addend = WidenGroup(sum[index]);
        sums.users[index] = {MultiplyAdd(unit, addend.even, sums.users[index].even),
                             MultiplyAdd(unit, addend.odd, sums.users[index].odd)};
      }
    }
  }

  Window windows_[kStepWindowSize];
  ShortRuns items_;
  Groups directions_[kLaneCount];
  const ItemPlan* plan_;
  RowShape<kPaddedRank> shape_;
  size_t padded_rank_;
  float learning_rate_;
  int64_t error_ = 0;
};

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
