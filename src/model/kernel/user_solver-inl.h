// Solves the users of a block. Their steps are queued, and then pass through several short loops,
// whose iterations the CPU overlaps (journal/design/solver-kernel.md). Highway includes this file
// once per target.
#if defined(DSGD_MODEL_USER_SOLVER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_USER_SOLVER_INL_H_
#undef DSGD_MODEL_USER_SOLVER_INL_H_
#else
#define DSGD_MODEL_USER_SOLVER_INL_H_
#endif

#include <hwy/highway.h>

#include <numeric>
#include <utility>
#include <vector>

#include "model/kernel/solver_base-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

template <uint32_t kPaddedRank>
class UserSolver {
 public:
  HWY_INLINE UserSolver(const SolverParameters& parameters, const SolverBlock<kPaddedRank>& block)
      : block_(block), parameters_(parameters), shape_{parameters.rank} {
    block_.InvertPenalties(parameters.regularization, inverse_penalties_);
    DSGD_FOR_EACH_GROUP {
      prior_direction_[index] = parameters.prior.empty()
                                    ? BroadcastGroup(0)
                                    : MultiplyGroups(LoadFloatGroup(parameters.prior.data(), index),
                                                     inverse_penalties_[index]);
    }
  }

  HWY_NOINLINE BlockLoss SolveRuns(RunReader& reader, Executor& executor) {
    uint64_t rating_count = 0;
    while (reader.Advance()) {
      const RunWindow& window = reader.GetWindow();
      const RunWindow& ahead = reader.GetNextWindow();
      for (size_t index = 0; index < window.size; ++index) {
        block_.PrefetchRow(ahead.runs[index].item_row);
        const ItemRun& run = window.runs[index];
        rating_count += run.ratings.size();
        if (run.ratings.size() < kMinChunkedRunSize) [[likely]] {
          QueueSteps(run);
        } else {
          StepUsersInChunks(run, executor);
        }
      }
    }
    FlushSteps();
    return {rating_count, squared_error_};
  }

 private:
  using Vector = RowShape<kPaddedRank>::FloatGroups;
  static constexpr size_t kFilterSize = 2048;

  HWY_INLINE void QueueSteps(const ItemRun& run) {
    Vector item;
    Vector& direction = item_directions_[run_count_++ % kLaneCount];
    block_.LoadFactors(run.item_row, item);
    SquareSum gain{};
    DSGD_FOR_EACH_GROUP {
      direction[index] = MultiplyGroups(item[index], inverse_penalties_[index]);
      gain.Add(direction[index], item[index]);
    }
    const auto ratings = run.ratings;
    for (const BlockEntry& rating : ratings) {
      // A user's next step reads the result of its previous one.
      uint8_t& generation = user_generations_[rating.GetUser() % kFilterSize];
      if (generation == generation_) [[unlikely]]
        FlushSteps();
      generation = generation_;
      const size_t slot = step_count_++;
      std::byte* const row = block_.GetUserRow(rating);
      SquareSum score{};
      DSGD_FOR_EACH_GROUP score.Add(WidenGroup(LoadGroup(row, index)), item[index]);
      scores_.SetSum(slot, score);
      gains_.SetSum(slot, gain);
      steps_[slot] = {row, block_.AdvanceLookahead(rating), &direction, &rating == &ratings.back()};
      values_[slot] = rating.value;
      scales_[slot] = block_.GetFactorScale(row);
      inverse_sqrt_counts_[slot] = shape_.GetLayout().GetState(row).GetInverseSqrtCount();
      if (slot + 1 == kLaneCount) [[unlikely]]
        FlushSteps();
    }
  }

  HWY_NOINLINE void FlushSteps() {
    const size_t step_count = std::exchange(step_count_, 0);
    ++generation_;
    float scores[kLaneCount];
    float gains[kLaneCount];
    scores_.FinishSums(scores);
    gains_.FinishSums(gains);
    float item_steps[kLaneCount];
    float prior_steps[kLaneCount];
    float squared_errors[kLaneCount];
    for (size_t slot = 0; slot < kLaneCount; ++slot) {
      const float weight = block_.GetWeight(values_[slot]);
      const float inverse_sqrt_count = inverse_sqrt_counts_[slot];
      const float step_weight = weight * (parameters_.learning_rate * inverse_sqrt_count);
      const float residual = GetPreference(values_[slot]) - scores[slot] * scales_[slot];
      item_steps[slot] = ComputeStep(residual, step_weight, gains[slot]);
      prior_steps[slot] = step_weight * (inverse_sqrt_count * inverse_sqrt_count);
      squared_errors[slot] = weight * residual * residual;
    }

    Vector factors[kLaneCount];
    for (size_t slot = 0; slot < step_count; ++slot) {
      const Step& step = steps_[slot];
      block_.PrefetchRow(step.lookahead_row);
      SquareSum squares{};
      DSGD_FOR_EACH_GROUP {
        FloatGroup user =
            MultiplyGroups(WidenGroup(LoadGroup(step.row, index)), BroadcastGroup(scales_[slot]));
        AddScaledGroup(item_steps[slot], (*step.direction)[index], user);
        AddScaledGroup(prior_steps[slot], prior_direction_[index], user);
        squares.Add(user);
        factors[slot][index] = user;
      }
      squared_norms_.SetSum(slot, squares);
      run_squared_error_ += squared_errors[slot];
      if (step.ends_run) squared_error_ += std::exchange(run_squared_error_, 0);
    }

    float squared_norms[kLaneCount];
    squared_norms_.FinishSums(squared_norms);
    for (float& value : squared_norms) value = ComputeSquaredBound(kSolverRangeSide, value);
    for (size_t slot = 0; slot < step_count; ++slot) {
      std::byte* const row = steps_[slot].row;
      RowState& state = shape_.GetLayout().GetState(row);
      state.SetSquaredBound(squared_norms[slot]);
      const float multiplier = state.GetInverseQuantum();
      DSGD_FOR_EACH_GROUP StoreGroup(RoundGroup(factors[slot][index], multiplier), row, index);
    }
  }

  // The users of a run are distinct, so the chunks change no result but the sum of the errors.
  HWY_NOINLINE void StepUsersInChunks(const ItemRun& run, Executor& executor) {
    FlushSteps();
    std::vector<double> squared_errors(CountChunks(run.ratings));
    RunParallelFor(executor, squared_errors.size(), [&](size_t chunk) HWY_ATTR {
      const auto ratings = GetPart(run.ratings, chunk * kChunkSize, kChunkSize);
      block_.PrefetchFirstUsers(ratings);
      UserSolver solver(parameters_, block_);
      solver.QueueSteps({ratings, run.item_row});
      solver.FlushSteps();
      squared_errors[chunk] = solver.squared_error_;
    });
    squared_error_ += std::accumulate(squared_errors.begin(), squared_errors.end(), 0.0);
  }

  struct Step {
    std::byte* row;
    const std::byte* lookahead_row;
    const Vector* direction;
    bool ends_run;
  };

  const SolverBlock<kPaddedRank> block_;
  Vector inverse_penalties_;
  Vector prior_direction_;
  // A ring buffer by run. Fewer than kLaneCount steps are queued when a run starts.
  Vector item_directions_[kLaneCount];

  // By slot, the index of a step in the queue.
  SumBatch scores_;  // Divided by scales_.
  SumBatch gains_;
  SumBatch squared_norms_;
  float values_[kLaneCount]{};
  float scales_[kLaneCount]{};
  float inverse_sqrt_counts_[kLaneCount]{};
  Step steps_[kLaneCount];

  // The entry of a queued user equals generation_. A false positive only flushes the queue early.
  uint8_t user_generations_[kFilterSize]{};
  const SolverParameters& parameters_;
  size_t step_count_ = 0;
  size_t run_count_ = 0;
  double squared_error_ = 0;
  float run_squared_error_ = 0;
  const RowShape<kPaddedRank> shape_;
  uint8_t generation_ = 1;
};

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
