// Speed of the kernel of ratings and of the work between epochs, at rank 128.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/thread_pool.h"
#include "large_stripes.h"
#include "model/kernel/kernel.h"
#include "model/kernel/random_block.h"
#include "model/linalg/basis.h"
#include "model/rows/row_math.h"
#include "model/rows/row_transform.h"

namespace dsgd {
namespace {

constexpr RowLayout kLayout(128);

class BlockRunner {
 public:
  BlockRunner(size_t thread_count, bool has_compact_items)
      : kernel_{.rank = kLayout.rank,
                .learning_rate = 0.1F,
                .user_penalties = penalties_.data(),
                .item_penalties = penalties_.data(),
                .spacing_scale = has_compact_items ? 0.01F : 0},
        pool_(thread_count) {}

  // Returns the number of ratings.
  int64_t RunBlock(std::span<const BlockEntry> block, std::byte* user_rows, std::byte* item_rows) {
    const BlockLoss loss = TrainBlock(kernel_, block, user_rows, item_rows, pool_);
    return static_cast<int64_t>(loss.rating_count);
  }

 private:
  const std::vector<float> penalties_ = std::vector<float>(kLayout.padded_rank, 0.01F);
  const KernelParameters kernel_;
  ThreadPool pool_;
};

void MeasureTraining(benchmark::State& state) {
  const auto [block, item_count] = CreateRandomBlock(1 << 20, static_cast<uint32_t>(state.range(0)),
                                                     static_cast<size_t>(state.range(1)));
  Buffer users = CreateRandomRows(kLayout, state.range(0));
  Buffer items = CreateRandomRows(kLayout, item_count, Side::kItems);
  BlockRunner runner(state.range(2), /*has_compact_items=*/false);
  int64_t rating_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    rating_count += runner.RunBlock(block, users.mutable_data(), items.mutable_data());
  }
  state.SetItemsProcessed(rating_count);
}

void AddTrainingCases(benchmark::Benchmark* cases) {
  cases->ArgNames({"users", "run", "threads"})->UseRealTime();
  cases->ArgsProduct({{2000, 25000, 400000}, {1, 4, 64}, {1}});
  cases->ArgsProduct({{400000}, {65536}, {1, 4}});
}
BENCHMARK(MeasureTraining)->Apply(AddTrainingCases);

// An iteration is one block. visit_block returns its number of ratings.
void VisitLargeStripes(benchmark::State& state, const auto& visit_block) {
  const LargeStripes stripes(kLayout, state.range(0));
  int64_t rating_count = 0;
  for (size_t index = 0; [[maybe_unused]] auto iteration : state) {
    rating_count += visit_block(stripes.GetBlocks()[index++ % stripes.GetBlocks().size()]);
  }
  state.SetItemsProcessed(rating_count);
}

void MeasureLargeStripes(benchmark::State& state) {
  BlockRunner runner(/*thread_count=*/1, /*has_compact_items=*/true);
  VisitLargeStripes(state, [&](const LargeStripes::Block& block) {
    return runner.RunBlock(block.entries, block.user_rows, block.item_rows);
  });
}

// The memory's limit on MeasureLargeStripes: it only fetches each rating's user row.
void MeasureLargeStripeFetches(benchmark::State& state) {
  VisitLargeStripes(state, [](const LargeStripes::Block& block) {
    constexpr size_t kLookahead = 32;
    std::array<const std::byte*, kLookahead> pending_rows;
    pending_rows.fill(block.user_rows);
    int64_t rating_count = 0;
    VisitRatings(block.entries, [&](uint32_t /*item*/, uint32_t user, float /*value*/) {
      const std::byte* const row = block.user_rows + user * kLayout.row_bytes;
      const std::byte* const fetched_row =
          std::exchange(pending_rows[rating_count++ % kLookahead], row);
#pragma GCC unroll 8
      for (size_t offset = 0; offset < kLayout.row_bytes; offset += 64) {
        __builtin_prefetch(row + offset);
        benchmark::DoNotOptimize(std::to_integer<int>(fetched_row[offset]));
      }
    });
    return rating_count;
  });
}

// A segment has 4 stripes on 500 workers, and 43 on 48. A worker trains three segments.
void AddLargeStripeCases(benchmark::Benchmark* cases) {
  cases->ArgName("stripes")->ArgsProduct({{4, 12, 43}})->Iterations(2048);
}
BENCHMARK(MeasureLargeStripes)->Apply(AddLargeStripeCases);
BENCHMARK(MeasureLargeStripeFetches)->Apply(AddLargeStripeCases);

constexpr size_t kStripeRows = 25000;

void MeasureGramian(benchmark::State& state) {
  const Buffer rows = CreateRandomRows(kLayout, kStripeRows);
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(SumGramian(kLayout, rows, 1));
  }
  state.SetItemsProcessed(state.iterations() * int64_t{kStripeRows});
}
BENCHMARK(MeasureGramian);

void MeasureTransform(benchmark::State& state) {
  Buffer rows = CreateRandomRows(kLayout, kStripeRows);
  std::vector<float> identity(size_t{kLayout.rank} * kLayout.rank);
  for (size_t k = 0; k < kLayout.rank; ++k) identity[k * kLayout.rank + k] = 1;
  for ([[maybe_unused]] auto iteration : state)
    TransformRows(kLayout, Side::kUsers, identity, rows);
  state.SetItemsProcessed(state.iterations() * int64_t{kStripeRows});
}
BENCHMARK(MeasureTransform);

void MeasureBasisPlanning(benchmark::State& state) {
  const std::vector<int64_t> gramian = SumGramian(kLayout, CreateRandomRows(kLayout, 1000), 1);
  proto::model::Statistics statistics;
  statistics.mutable_user_gramian()->Assign(gramian.begin(), gramian.end());
  statistics.mutable_item_gramian()->Assign(gramian.begin(), gramian.end());
  for ([[maybe_unused]] auto iteration : state) {
    proto::model::Schedule schedule;
    PlanBasisChange(kLayout, statistics, schedule);
  }
}
BENCHMARK(MeasureBasisPlanning)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace dsgd

BENCHMARK_MAIN();
