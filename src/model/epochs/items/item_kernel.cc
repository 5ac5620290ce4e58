#include "model/epochs/items/item_kernel.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/items/item_kernel.cc"
#include <hwy/foreach_target.h>

#include "model/epochs/items/item_steps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

// Sorts runs by size, so that the loops over their ratings are predictable, and short runs of
// similar sizes share the lanes of a vector.
template <uint32_t kPaddedRank, uint32_t kUserBits>
class ItemRunSolver {
 public:
  int64_t SolveRuns(const ItemPlan& plan, const BlockRuns& block,
                    std::span<const BlockRuns::Run> runs, const std::byte* user_planes,
                    std::byte* item_rows) {
    stepper_.Start(plan, plan.layout.padded_rank);
    slice_stepper_.Start(plan, plan.GetSliceSize());
    const RowLayout layout = RowShape<kPaddedRank>{plan.layout.rank}.GetLayout();
    for (size_t first = 0; first < runs.size(); first += kMaxRunCount) {
      const auto batch = runs.subspan(first, std::min(kMaxRunCount, runs.size() - first));
      if (plan.slice_count == 1) {
        SortRuns(batch, [](uint32_t) { return false; });
      } else {
        SortRuns(batch, [&](uint32_t item) {
          return plan.GetClass(layout.GetState(item_rows + item * layout.row_bytes)).is_sliced;
        });
      }
      OrderRatings(layout, block.GetRatings(), batch, user_planes, item_rows);
      StepPosition position;
      StepRuns(plan, batch, 0, stepper_, position);
      StepRuns(plan, batch, kLongBucket, slice_stepper_, position);
    }
    return AddFixedPoint(stepper_.GetError(), slice_stepper_.GetError());
  }

 private:
  static constexpr size_t kMaxRunCount = 2048;
  // A short run's bucket is its size. That of a sliced item is kLongBucket higher.
  static constexpr size_t kLongBucket = kStepWindowSize + 1;
  static constexpr size_t kBucketCount = 2 * kLongBucket + 1;

  struct StepPosition {
    size_t run = 0;
    size_t rating = 0;
  };

  HWY_INLINE void SortRuns(std::span<const BlockRuns::Run> runs, const auto& is_sliced) {
    // A counter whose address waits for a row would delay the later loads, so the loops are
    // separate.
    uint8_t run_buckets[kMaxRunCount];
    for (size_t index = 0; index < runs.size(); ++index) {
      run_buckets[index] = std::min(BlockRuns::GetSize(runs[index]), kLongBucket) +
                           kLongBucket * size_t{is_sliced(runs[index].item)};
    }
    bucket_sizes_.fill(0);
    for (size_t index = 0; index < runs.size(); ++index) {
      const size_t bucket = run_buckets[index];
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
        sizes_[row - rows_] = static_cast<uint8_t>(size);
        *row++ = item_rows + runs[index].item * layout.row_bytes;
        std::memcpy(output, ratings + runs[index].first,
                    get_copied_count(size) * sizeof(BlockEntry));
        output += size;
      }
    };
    // A constant size is faster to copy, and the next run overwrites the excess.
    static_assert(kStepWindowSize <= BlockRuns::kPaddingRatings);
    for (const size_t offset : {size_t{0}, kLongBucket}) {
      copy_bucket(offset + kLongBucket, std::identity());
      for (size_t size = kStepWindowSize; size > 2; --size)
        copy_bucket(offset + size, [](size_t) { return kStepWindowSize; });
      for (const size_t size : {2, 1}) copy_bucket(offset + size, [](size_t) { return 2; });
    }
    ListUsers(layout, count, reinterpret_cast<const int8_t*>(user_planes));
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

  HWY_INLINE void StepRuns(const ItemPlan& plan, std::span<const BlockRuns::Run> runs,
                           size_t bucket_offset, auto& stepper, StepPosition& position) {
    const auto take_ratings = [&](size_t count) {
      const size_t first = std::exchange(position.rating, position.rating + count);
      return OrderedRatings{&users_[first], &values_[first]};
    };
    for (const uint16_t index : GetBucket(bucket_offset + kLongBucket)) {
      std::byte* const row = rows_[position.run++];
      const size_t max_size = plan.GetClass(plan.layout.GetState(row)).max_step_ratings;
      for (size_t rest = BlockRuns::GetSize(runs[index]); rest > 0;) {
        const size_t size = std::min(rest, max_size);
        stepper.StepLongRun(row, size, take_ratings(size));
        rest -= size;
      }
    }
    // Few runs have each of the larger sizes, so a vector's lanes have several sizes.
    size_t end = position.run;
    for (size_t size = kStepWindowSize; size > 0; --size)
      end += bucket_sizes_[bucket_offset + size];
    while (position.run < end) {
      const size_t count = std::min<size_t>(end - position.run, kLaneCount);
      std::byte* const* const rows = rows_ + position.run;
      const uint8_t* const sizes = sizes_ + position.run;
      const OrderedRatings ratings = take_ratings(0);
      position.rating += *sizes == 1
                             ? stepper.template StepShortRuns<true>(rows, sizes, count, ratings)
                             : stepper.template StepShortRuns<false>(rows, sizes, count, ratings);
      position.run += count;
    }
  }

  ItemStepper<kPaddedRank, kUserBits> stepper_;
  static_assert(kPaddedRank <= ItemPlan::kMaxSliceCount * kGroupSize);
  ItemStepper<kPaddedRank == 0 ? 0 : kGroupSize, kUserBits> slice_stepper_;
  // The indices of the runs. The padding spreads the buckets over the sets of the cache.
  uint16_t buckets_[kBucketCount][kMaxRunCount + 32];
  std::array<size_t, kBucketCount> bucket_sizes_;
  // These are in the order of the steps.
  std::byte* rows_[kMaxRunCount + kLaneCount];
  uint8_t sizes_[kMaxRunCount];  // Only those of short runs are valid.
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
  return VisitPaddedRank(plan.layout.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    if constexpr (kPaddedRank % kNibblesPerLine == 0) {
      if (plan.user_bits == 4)
        return GetThreadSolver<kPaddedRank, 4>().SolveRuns(plan, block, runs, user_planes,
                                                           item_rows);
    }
    return GetThreadSolver<kPaddedRank, 8>().SolveRuns(plan, block, runs, user_planes, item_rows);
  });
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
