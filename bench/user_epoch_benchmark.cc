// Speed of a user epoch of plays at rank 128, for one worker's share of a job of 25B plays, 400M
// users and 60M items at grid size 2,048 (journal/design/plays-kernel.md). It needs 5 GB of memory.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>
#include <random>
#include <vector>

#include "base/hash.h"
#include "base/thread_pool.h"
#include "model/blocks/block_packer.h"
#include "model/epochs/user_epoch.h"
#include "model/kernel/random_block.h"
#include "model/rows/solver_rows.h"

namespace dsgd {
namespace {

constexpr RowLayout kLayout(128);
constexpr uint32_t kGridSize = 2048;
constexpr uint32_t kStripeUserCount = 197'000;
constexpr uint32_t kColumnItemCount = 29'000;
constexpr uint32_t kBlockRatingCount = 6000;
// The stripes take turns, so that neither their rows nor their tail items stay in the cache.
constexpr uint32_t kStripeCount = 3;
// The item of rank r has a probability proportional to 1 / (r + kZipfOffset), and a column has one
// item of every kGridSize ranks.
constexpr double kZipfOffset = 50;
constexpr double kRankRatio = kGridSize * kColumnItemCount / kZipfOffset;

SolverParameters CreateParameters() {
  return {.rank = kLayout.rank,
          .penalties = std::vector<float>(kLayout.padded_rank, 0.01F),
          .regularization = 1,
          .prior = std::vector<float>(kLayout.padded_rank, 0.01F),
          .item_width_unit = 11};
}

uint32_t GetItemIndex(uint32_t column, uint64_t rank) {
  return HashCounter(MixBits(column), rank / kGridSize) % kColumnItemCount;
}

// Returns a function that draws from the distribution with `get_quantile`, by a lookup.
auto CreateSampler(std::mt19937_64& generator, size_t size, const auto& get_quantile) {
  std::vector<decltype(get_quantile(0.0))> quantiles(size);
  for (size_t index = 0; index < size; ++index) {
    quantiles[index] = get_quantile((static_cast<double>(index) + 0.5) / static_cast<double>(size));
  }
  return [&generator, quantiles] { return quantiles[generator() % quantiles.size()]; };
}

StripeData CreateStripe(uint32_t seed) {
  std::mt19937_64 generator(seed);
  const auto draw_rank = CreateSampler(generator, 1 << 16, [](double share) {
    return static_cast<float>(kZipfOffset * (std::pow(kRankRatio, share) - 1));
  });
  const auto draw_value = CreateSampler(generator, 1 << 12, [](double share) {
    return static_cast<float>(std::sqrt(std::log1p(std::floor(1 / std::sqrt(share)))));
  });
  // The users' activity is log-logistic, as in generated data.
  const auto draw_activity = CreateSampler(generator, 1 << 16, [](double share) {
    return std::lround(4 * std::min(std::pow(1 / share - 1, 1 / 1.6), 400.0));
  });
  std::vector<uint32_t> users;
  for (uint32_t user = 0; user < kStripeUserCount; ++user) {
    users.insert(users.end(), draw_activity(), user);
  }
  std::vector<BlockEntry> entries(size_t{2} * kGridSize * kBlockRatingCount);
  std::vector<uint64_t> offsets = {0};
  for (uint32_t column = 0; column < kGridSize; ++column) {
    std::vector<uint64_t> keys(kBlockRatingCount);
    for (uint64_t& key : keys) {
      const float jitter = 1 + static_cast<float>(generator() % 1024) * 0x1p-22F;
      const auto rank = static_cast<uint64_t>(draw_rank() * jitter);
      key = uint64_t{GetItemIndex(column, rank)} << 32 | users[generator() % users.size()];
    }
    std::ranges::sort(keys);
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
    BlockWriter writer(&entries[offsets.back()]);
    for (const uint64_t key : keys) {
      writer.Append(key >> 32, static_cast<uint32_t>(key), draw_value());
    }
    offsets.push_back(writer.GetEnd() - entries.data());
  }
  entries.resize(offsets.back());
  StripeData stripe;
  stripe.training = PackBlocks({std::move(offsets), Buffer::FromVector(std::move(entries))});
  stripe.user_rating_counts = Buffer::FromVector(std::vector<uint64_t>(kStripeUserCount));
  return stripe;
}

Buffer CreateColumn() {
  Buffer rows = CreateRandomRows(kLayout, kColumnItemCount, Side::kItems);
  for (size_t item = 0; item < kColumnItemCount; ++item) {
    const double rank = (static_cast<double>(MixBits(item) % kColumnItemCount) + 0.5) * kGridSize;
    const double count = 25e9 / std::log(kRankRatio) / (rank + kZipfOffset);
    kLayout.GetState(rows.mutable_data() + item * kLayout.row_bytes)
        .SetInverseSqrtCount(static_cast<float>(1 / std::sqrt(count)));
  }
  return rows;
}

void ReportTime(benchmark::State& state, const char* name, uint64_t count) {
  state.counters[name] = {static_cast<double>(count),
                          benchmark::Counter::kIsRate | benchmark::Counter::kInvert};
}

// An iteration is the whole epoch of all stripes, with the zeroing and the conversion of the users.
void MeasureUserWaves(benchmark::State& state) {
  static const std::vector<StripeData> stripes = [] {
    std::vector<StripeData> result;
    result.reserve(kStripeCount);
    for (uint32_t seed = 0; seed < kStripeCount; ++seed) result.push_back(CreateStripe(seed));
    return result;
  }();
  const UserEpoch epoch(CreateParameters(), kGridSize, /*is_refit=*/false);
  const auto wave_size = static_cast<uint32_t>(kGridSize / state.range(0));
  const size_t column_bytes = kColumnItemCount * epoch.GetTableRowBytes();
  const Buffer packed = epoch.PackColumn(CreateColumn());
  Buffer table = Buffer::Allocate(wave_size * column_bytes);
  for (size_t offset = 0; offset < table.size(); offset += column_bytes) {
    epoch.UnpackRows(packed, kColumnItemCount, table.mutable_data() + offset);
  }
  std::vector<uint32_t> row_indices(size_t{wave_size} * kColumnItemCount);
  for (size_t index = 0; index < row_indices.size(); ++index) {
    row_indices[index] = index % kColumnItemCount;
  }
  std::vector<StripeRows> rows(kStripeCount);
  for (StripeRows& stripe : rows) stripe.users = CreateRandomRows(kLayout, kStripeUserCount);
  const std::vector<float> rotation(size_t{kLayout.rank} * kLayout.rank);
  ThreadPool executor(1);
  uint64_t rating_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (StripeRows& stripe : rows) PrepareSolverRows(CreateParameters(), rotation, stripe);
    for (uint32_t first = 0; first < kGridSize; first += wave_size) {
      std::vector<WaveColumn> columns;
      columns.reserve(wave_size);
      for (size_t index = 0; index < wave_size; ++index) {
        columns.push_back(
            {static_cast<uint32_t>((kGridSize - first - index) % kGridSize),
             table.data() + index * column_bytes,
             std::span(row_indices)
                 .subspan(index * kColumnItemCount, state.range(1) * kColumnItemCount)});
      }
      for (uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
        std::string statistics;
        rating_count += epoch.RunWave(stripes[stripe], columns, rows[stripe].users.mutable_data(),
                                      statistics, executor);
      }
    }
  }
  ReportTime(state, "per_pair", rating_count);
}
BENCHMARK(MeasureUserWaves)
    ->ArgNames({"waves", "row_indices"})
    ->ArgsProduct({{1, 4, 8, 16}, {0, 1}})
    ->Iterations(3)
    ->Unit(benchmark::kMillisecond);

void MeasurePackColumn(benchmark::State& state) {
  const UserEpoch epoch(CreateParameters(), kGridSize, /*is_refit=*/false);
  const Buffer rows = CreateColumn();
  size_t size = 0;
  for ([[maybe_unused]] auto iteration : state) size = epoch.PackColumn(rows).size();
  ReportTime(state, "per_row", state.iterations() * kColumnItemCount);
  state.counters["row_bytes"] = static_cast<double>(size) / kColumnItemCount;
}
BENCHMARK(MeasurePackColumn);

// Selects three quarters of the rows.
void MeasureSelectRows(benchmark::State& state) {
  const UserEpoch epoch(CreateParameters(), kGridSize, /*is_refit=*/false);
  const Buffer packed = epoch.PackColumn(CreateColumn());
  std::vector<uint32_t> indices(kColumnItemCount);
  std::iota(indices.begin(), indices.end(), 0);
  std::erase_if(indices, [](uint32_t index) { return HashCounter(1, index) % 4 == 0; });
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(epoch.SelectRows(packed, indices));
  }
  ReportTime(state, "per_row", state.iterations() * indices.size());
}
BENCHMARK(MeasureSelectRows);

void MeasureUnpackRows(benchmark::State& state) {
  constexpr size_t kColumnCount = 128;
  const UserEpoch epoch(CreateParameters(), kGridSize, /*is_refit=*/false);
  const Buffer packed = epoch.PackColumn(CreateColumn());
  const size_t column_bytes = kColumnItemCount * epoch.GetTableRowBytes();
  Buffer table = Buffer::Allocate(kColumnCount * column_bytes);
  std::memset(table.mutable_data(), 0, table.size());
  for (size_t column = 0; [[maybe_unused]] auto iteration : state) {
    epoch.UnpackRows(packed, kColumnItemCount,
                     table.mutable_data() + column++ % kColumnCount * column_bytes);
  }
  ReportTime(state, "per_row", state.iterations() * kColumnItemCount);
}
BENCHMARK(MeasureUnpackRows);

}  // namespace
}  // namespace dsgd

BENCHMARK_MAIN();
