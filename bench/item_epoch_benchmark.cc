// Speed of an item epoch at rank 128, in the shape of bench/large_stripes.h. The counter `pair` is
// the CPU time of all threads per pair, and includes decoding the blocks and packing the column.
#include <benchmark/benchmark.h>

#include "base/simd_targets.h"
// Highway must see the target selection first.
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "base/thread_pool.h"
#include "large_stripes.h"
#include "model/blocks/block_packer.h"
#include "model/epochs/item_epoch.h"
#include "model/epochs/items/packed_column.h"
#include "model/epochs/items/user_planes.h"

namespace dsgd {
namespace {

constexpr RowLayout kLayout(128);
constexpr float kGridSize = 2048;
constexpr uint32_t kPartCount = 5;

// The values of a job of that size whose users are those of CreateRandomRows.
SolverParameters CreateParameters(bool slices_tail_items = false) {
  constexpr float kTypicalItemCount = 2.5e6F;
  constexpr float kPenaltyScale = 11 * kTypicalItemCount;
  constexpr float kMeanSquaredFactor = 0.0013F;
  const float sqrt_count = std::sqrt(kTypicalItemCount);
  return {.side = Side::kItems,
          .rank = kLayout.rank,
          .value_multiplier = 1 / 1.5F,
          .penalties = std::vector<float>(kLayout.rank, kPenaltyScale * kMeanSquaredFactor),
          .regularization = 0.7F,
          .item_count_weight = 0.06F,
          .squared_step_spacing_scale = 0.42F * sqrt_count / kLayout.rank / kPenaltyScale,
          .max_spacing_factor = 16 / sqrt_count,
          .tail_rating_count = 840,
          .tail_error_share = 0.05F,
          .slices_tail_items = slices_tail_items};
}

std::vector<float> CreateIdentity() {
  std::vector<float> identity(size_t{kLayout.rank} * kLayout.rank);
  for (size_t k = 0; k < kLayout.rank; ++k) identity[k * kLayout.rank + k] = 1;
  return identity;
}

// A worker's stripes, and the parts of columns that have had several visits.
class LargeVisits {
 public:
  LargeVisits(size_t stripe_count, bool slices_tail_items)
      : epoch_(CreateParameters(slices_tail_items), /*is_refit=*/false),
        source_(kLayout, stripe_count),
        data_(stripe_count) {
    const auto& blocks = source_.GetBlocks();
    ThreadPool pool(GetAvailableCpuCount());
    RunParallelFor(pool, stripe_count, [&](size_t stripe) {
      UnpackedBlockTable table{.offsets = {0}};
      std::vector<BlockEntry> entries;
      for (size_t index = stripe; index < blocks.size(); index += stripe_count) {
        entries.insert(entries.end(), blocks[index].entries.begin(), blocks[index].entries.end());
        table.offsets.push_back(entries.size());
      }
      table.entries = Buffer::FromVector(std::move(entries));
      data_[stripe].training = PackBlocks(table, {.spacing = 0.125F});
      StripeRows rows{.users = Buffer(nullptr, blocks[stripe].user_rows,
                                      LargeStripes::kStripeUserCount * kLayout.row_bytes)};
      epoch_.BeginStripe(CreateIdentity(), rows);
    });
    for (size_t stripe = 0; stripe < stripe_count; ++stripe)
      stripes_.push_back({.data = &data_[stripe], .user_rows = blocks[stripe].user_rows});
    parts_.resize(blocks.size() / stripe_count * kPartCount);
    RunParallelFor(pool, parts_.size() / kPartCount, [&](size_t column) {
      StripeRows rows{
          .items = CreateItems(std::span(blocks).subspan(column * stripe_count, stripe_count))};
      epoch_.BeginStripe(CreateIdentity(), rows);
      for (size_t index = column * kPartCount;
           const Buffer& part : SplitPackedColumn(epoch_.PackColumn(rows.items, kPartCount))) {
        parts_[index] = part;
        for (int visit = 0; visit < 6; ++visit) parts_[index] = RunVisit(index, pool).packed;
        ++index;
      }
    });
  }

  VisitResult RunVisit(size_t index, Executor& executor) const {
    const auto part = static_cast<uint32_t>(index % parts_.size());
    std::vector<VisitedStripe> stripes = stripes_;
    for (VisitedStripe& stripe : stripes)
      stripe.items = GetPartItems(LargeStripes::kColumnItemCount, part % kPartCount, kPartCount);
    return epoch_.RunVisit(part / kPartCount, parts_[part], stripes, executor);
  }

 private:
  static Buffer CreateItems(std::span<const LargeStripes::Block> blocks) {
    std::vector<float> counts(LargeStripes::kColumnItemCount, 1);
    for (const LargeStripes::Block& block : blocks) {
      VisitRatings(block.entries, [&](uint32_t item, uint32_t, float) {
        counts[item] += kGridSize / static_cast<float>(blocks.size());
      });
    }
    Buffer items = CreateRandomRows(kLayout, counts.size(), Side::kItems);
    for (size_t item = 0; item < counts.size(); ++item) {
      RowState& state = kLayout.GetState(items.mutable_data() + item * kLayout.row_bytes);
      state.bias_accumulator = 0;
      state.SetInverseSqrtCount(1 / std::sqrt(counts[item]));
    }
    return items;
  }

  const ItemEpoch epoch_;
  const LargeStripes source_;
  std::vector<StripeData> data_;
  std::vector<VisitedStripe> stripes_;
  std::vector<Buffer> parts_;
};

void SelectTargets(bool has_avx512) {
  hwy::DisableTargets(has_avx512 ? 0 : HWY_AVX2 - 1);
  hwy::GetChosenTarget().DeInit();
}

// A visit has 48 stripes on 128 workers, and 96 (5 GB) on 64.
void MeasureVisits(benchmark::State& state) {
  static std::map<std::pair<size_t, bool>, LargeVisits> cache;
  const std::pair<size_t, bool> key(state.range(0), state.range(3) != 0);
  if (!cache.contains(key)) cache.clear();
  const LargeVisits& visits = cache.try_emplace(key, key.first, key.second).first->second;
  ThreadPool pool(state.range(1));
  SelectTargets(state.range(2) != 0);
  double pair_count = 0;
  for (size_t index = 0; [[maybe_unused]] auto iteration : state) {
    const VisitResult result = visits.RunVisit(index += kPartCount + 1, pool);
    pair_count += static_cast<double>(result.rating_count);
    state.counters["item_bytes"] =
        static_cast<double>(result.packed.size() * kPartCount) / LargeStripes::kColumnItemCount;
  }
  state.counters["pair"] = {pair_count, benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}
BENCHMARK(MeasureVisits)
    ->ArgNames({"stripes", "threads", "avx512", "slices"})
    ->ArgsProduct({{48, 96}, {1}, {0, 1}, {0}})
    ->ArgsProduct({{48, 96}, {1}, {0, 1}, {1}})
    ->Args({96, 4, 1, 1})
    ->MeasureProcessCPUTime()
    ->Iterations(500)
    ->Unit(benchmark::kMillisecond);

// The change of basis into planes, and back into rows.
void MeasureUserPlanes(benchmark::State& state) {
  const ItemEpoch epoch(CreateParameters(), /*is_refit=*/false);
  StripeRows rows{.users = CreateRandomRows(kLayout, LargeStripes::kStripeUserCount)};
  SelectTargets(state.range(1) != 0);
  for ([[maybe_unused]] auto iteration : state) {
    epoch.BeginStripe(CreateIdentity(), rows);
    JoinUserRows(kLayout, rows, /*keeps_factors=*/state.range(0) != 0);
  }
  state.SetItemsProcessed(state.iterations() * LargeStripes::kStripeUserCount);
}
BENCHMARK(MeasureUserPlanes)
    ->ArgNames({"keeps_factors", "avx512"})
    ->ArgsProduct({{0, 1}, {0, 1}})
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace dsgd

BENCHMARK_MAIN();
