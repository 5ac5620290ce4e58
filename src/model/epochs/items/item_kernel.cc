#include "model/epochs/items/item_kernel.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <memory>
#include <vector>

#include "base/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/items/item_kernel.cc"
#include <hwy/foreach_target.h>

#include "model/epochs/items/item_steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

// Sorts runs by size, so that the loops over their ratings are predictable, and short runs of one
// size can share the lanes of a vector.
template <uint32_t kPaddedRank, uint32_t kUserBits>
class ItemRunSolver {
 public:
  // Steps either the sliced items or the others.
  int64_t SolveRuns(const ItemPlan& plan, bool is_sliced, const BlockRuns& block,
                    std::span<const BlockRuns::Run> runs, const std::byte* user_planes,
                    std::byte* item_rows) {
    stepper_.Start(plan, is_sliced ? plan.GetSliceSize() : plan.layout.padded_rank);
    for (size_t first = 0; first < runs.size(); first += kMaxRunCount) {
      const auto batch = runs.subspan(first, std::min(kMaxRunCount, runs.size() - first));
      SortRuns(batch, [&](const BlockRuns::Run& run) {
        return plan.slice_count == 1 ||
               plan.GetClass(plan.layout.GetState(item_rows + run.item * plan.layout.row_bytes))
                       .is_sliced == is_sliced;
      });
      if (bucket_sizes_[0] == batch.size()) continue;
      OrderRatings(plan.layout, block.GetRatings(), batch, user_planes, item_rows);
      StepRuns(plan, batch);
    }
    return stepper_.GetError();
  }

 private:
  static constexpr size_t kMaxRunCount = 2048;
  static constexpr size_t kLongBucket = kStepWindowSize + 1;

  // Bucket 0 has the runs that are not selected.
  HWY_INLINE void SortRuns(std::span<const BlockRuns::Run> runs, const auto& is_selected) {
    bucket_sizes_.fill(0);
    for (size_t index = 0; index < runs.size(); ++index) {
      const size_t bucket =
          std::min(BlockRuns::GetSize(runs[index]), kLongBucket) * size_t{is_selected(runs[index])};
      buckets_[bucket][bucket_sizes_[bucket]++] = static_cast<uint16_t>(index);
    }
  }

  std::span<const uint16_t> GetBucket(size_t bucket) const {
    return {buckets_[bucket], bucket_sizes_[bucket]};
  }

  HWY_INLINE void OrderRatings(const RowLayout layout, const BlockEntry* ratings,
                               std::span<const BlockRuns::Run> runs, const std::byte* user_planes,
                               std::byte* item_rows) {
    const size_t count = runs.back().first + BlockRuns::GetSize(runs.back()) - runs.front().first;
    if (users_.size() < count + OrderedRatings::kLookahead) {
      users_.resize(count + OrderedRatings::kLookahead);
      values_.resize(users_.size());
      ordered_.resize(users_.size());
    }
    BlockEntry* output = ordered_.data();
    std::byte** row = rows_;
    const auto copy_bucket = [&](size_t bucket, const auto& get_copied_count) HWY_ATTR {
      for (const uint16_t index : GetBucket(bucket)) {
        const size_t size = BlockRuns::GetSize(runs[index]);
        *row++ = item_rows + runs[index].item * layout.row_bytes;
        std::memcpy(output, ratings + runs[index].first,
                    get_copied_count(size) * sizeof(BlockEntry));
        output += size;
      }
    };
    copy_bucket(kLongBucket, std::identity());
    // A constant size is faster to copy, and the next run overwrites the excess.
    static_assert(kStepWindowSize <= BlockRuns::kPaddingRatings);
    for (size_t bucket = kStepWindowSize; bucket > 2; --bucket)
      copy_bucket(bucket, [](size_t) { return kStepWindowSize; });
    for (const size_t bucket : {2, 1}) copy_bucket(bucket, [](size_t) { return 2; });
    ListUsers(layout, output - ordered_.data(), reinterpret_cast<const int8_t*>(user_planes));
    std::fill_n(row, kLaneCount, rows_[0]);
  }

  HWY_INLINE void ListUsers(const RowLayout layout, size_t count, const int8_t* planes) {
    const BlockEntry* const HWY_RESTRICT ratings = ordered_.data();
    const int8_t** const HWY_RESTRICT users = users_.data();
    float* const HWY_RESTRICT values = values_.data();
    for (size_t index = 0; index < count; ++index) {
      const auto words = std::bit_cast<uint64_t>(ratings[index]);  // GCC vectorizes no union.
      users[index] = planes + GetHighBytesOffset(layout, kUserBits, words & BlockEntry::kJumpUser);
      values[index] = std::bit_cast<float>(static_cast<uint32_t>(words >> 32));
    }
    std::fill_n(users + count, OrderedRatings::kLookahead, planes);
    stepper_.PrefetchFirstUsers(users, count);
  }

  HWY_INLINE void StepRuns(const ItemPlan& plan, std::span<const BlockRuns::Run> runs) {
    std::byte* const* row = rows_;
    size_t position = 0;
    const auto take_ratings = [&](size_t count) {
      position += count;
      return OrderedRatings{&users_[position - count], &values_[position - count]};
    };
    for (const uint16_t index : GetBucket(kLongBucket)) {
      const size_t max_size = plan.GetClass(plan.layout.GetState(*row)).max_step_ratings;
      for (size_t rest = BlockRuns::GetSize(runs[index]); rest > 0;) {
        const size_t size = std::min(rest, max_size);
        stepper_.StepLongRun(*row, size, take_ratings(size));
        rest -= size;
      }
      ++row;
    }
    for (size_t size = kStepWindowSize; size > 0; --size) {
      for (size_t rest = bucket_sizes_[size]; rest > 0;) {
        const size_t count = std::min<size_t>(rest, kLaneCount);
        if (size == 1) {
          stepper_.template StepShortRuns<1>(row, count, size, take_ratings(count));
        } else {
          stepper_.template StepShortRuns<0>(row, count, size, take_ratings(count * size));
        }
        row += count;
        rest -= count;
      }
    }
  }

  ItemStepper<kPaddedRank, kUserBits> stepper_;
  // The indices of the runs, by size. The padding spreads the buckets over the sets of the cache.
  uint16_t buckets_[kLongBucket + 1][kMaxRunCount + 32];
  std::array<size_t, kLongBucket + 1> bucket_sizes_;
  // These are in the order of the steps.
  std::byte* rows_[kMaxRunCount + kLaneCount];
  std::vector<BlockEntry> ordered_;
  std::vector<const int8_t*> users_;
  std::vector<float> values_;
};

template <uint32_t kPaddedRank, uint32_t kUserBits>
ItemRunSolver<kPaddedRank, kUserBits>& GetThreadSolver() {
  thread_local const auto solver = std::make_unique<ItemRunSolver<kPaddedRank, kUserBits>>();
  return *solver;
}

int64_t SolveItemRunsOnTarget(const ItemPlan& plan, const BlockRuns& block,
                              std::span<const BlockRuns::Run> runs, const std::byte* user_planes,
                              std::byte* item_rows) {
  const auto solve_runs = [&](bool is_sliced, uint32_t factor_count) HWY_ATTR {
    return VisitPaddedRank(factor_count, [&]<uint32_t kPaddedRank>() HWY_ATTR {
      const auto solve = [&](auto& solver) HWY_ATTR {
        return solver.SolveRuns(plan, is_sliced, block, runs, user_planes, item_rows);
      };
      return plan.user_bits == 4 ? solve(GetThreadSolver<kPaddedRank, 4>())
                                 : solve(GetThreadSolver<kPaddedRank, 8>());
    });
  };
  const int64_t error = solve_runs(/*is_sliced=*/false, plan.layout.rank);
  if (plan.slice_count == 1) return error;
  return AddFixedPoint(error, solve_runs(/*is_sliced=*/true, plan.GetSliceSize()));
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(SolveItemRunsOnTarget);

int64_t SolveItemRuns(const ItemPlan& plan, const BlockRuns& block,
                      std::span<const BlockRuns::Run> runs, const std::byte* user_planes,
                      std::byte* item_rows) {
  if (runs.empty()) return 0;
  return HWY_DYNAMIC_DISPATCH(SolveItemRunsOnTarget)(plan, block, runs, user_planes, item_rows);
}

}  // namespace dsgd
#endif
