// Measures the size of packed blocks, and the time to pack and to decode them.
//   block_codec [--benchmark_filter=Decode]
// The arguments are the ratings per block, the users per stripe and the distinct values (0 for
// continuous ones).
#include <benchmark/benchmark.h>

#include <random>

#include "support/random_blocks.h"

namespace dsgd {
namespace {

// Exceeds the L2 cache when packed.
constexpr uint32_t kRatingCount = 2'000'000;

UnpackedBlockTable GenerateTable(const benchmark::State& state) {
  std::mt19937_64 random;
  std::normal_distribution<float> normal(3, 1);
  const auto block_size = static_cast<uint32_t>(state.range(0));
  const auto level_count = static_cast<uint64_t>(state.range(2));
  return GenerateBlocks(
      {kRatingCount / block_size, block_size, static_cast<uint32_t>(state.range(1)),
       block_size / 2},
      [&] { return level_count > 0 ? static_cast<float>(random() % level_count) : normal(random); },
      random);
}

void ReportCounters(benchmark::State& state, const BlockTable& table) {
  state.counters["bytes_per_rating"] =
      static_cast<double>(table.entries.size() + table.offsets.size()) / kRatingCount;
  state.counters["time_per_rating"] = {
      kRatingCount, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

void Pack(benchmark::State& state) {
  const UnpackedBlockTable unpacked = GenerateTable(state);
  BlockTable table;
  while (state.KeepRunning()) table = PackBlocks(unpacked, {GetValueSpacing(1)});
  ReportCounters(state, table);
}

void Decode(benchmark::State& state) {
  const UnpackedBlockTable unpacked = GenerateTable(state);
  const BlockTable table = PackBlocks(unpacked, {GetValueSpacing(1)});
  while (state.KeepRunning()) {
    for (uint32_t column = 0; column + 1 < unpacked.offsets.size(); ++column) {
      benchmark::DoNotOptimize(table.DecodeBlock(column).begin());
    }
  }
  ReportCounters(state, table);
}

BENCHMARK(Pack)->ArgsProduct({{20, 6000, 50'000}, {200'000}, {5, 1000, 0}});
BENCHMARK(Decode)->ArgsProduct({{20, 6000, 50'000}, {200'000}, {5, 1000, 0}});

}  // namespace
}  // namespace dsgd

BENCHMARK_MAIN();
