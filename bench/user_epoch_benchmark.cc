// Speed of a user epoch of plays at rank 128, for one worker's share of a job of 25B plays, 400M
// users and 60M items at grid size 2,048 (journal/design/plays-kernel.md). It needs 5 GB of memory.
#include <benchmark/benchmark.h>

#include "base/simd_targets.h"
// Highway must see the target selection first.
#include <hwy/targets.h>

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
#include "model/epochs/users/item_sketch.h"
#include "model/kernel/random_block.h"
#include "model/rows/initial_rows.h"
#include "model/rows/row_math.h"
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

// How the epoch reads the items.
enum class ItemForm : uint8_t { kAllRows, kSampledRows, kSketches };

SolverParameters CreateParameters(ItemForm form = ItemForm::kSampledRows) {
  SolverParameters parameters{.rank = kLayout.rank,
                              .penalties = std::vector<float>(kLayout.padded_rank, 0.01F),
                              .regularization = 1,
                              .prior = std::vector<float>(kLayout.padded_rank, 0.01F),
                              .item_width_unit = 11};
  if (form == ItemForm::kSampledRows) parameters.min_item_norm_ratio = 1;
  if (form == ItemForm::kSketches) parameters.sketch_norm = 1;
  return parameters;
}

uint32_t GetItemIndex(uint64_t rank) { return HashCounter(1, rank / kGridSize) % kColumnItemCount; }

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
      key = uint64_t{GetItemIndex(rank)} << 32 | users[generator() % users.size()];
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

// An item's norm grows with its plays, and is that of the prior at 3,000.
Buffer CreateColumn(const SolverParameters& parameters = CreateParameters()) {
  Buffer rows = CreateRandomRows(kLayout, kColumnItemCount, Side::kItems);
  std::vector<double> counts(kColumnItemCount, 10);
  for (uint64_t rank = kGridSize / 2; rank < uint64_t{kGridSize} * kColumnItemCount;
       rank += kGridSize) {
    counts[GetItemIndex(rank)] +=
        25e9 / std::log(kRankRatio) / (static_cast<double>(rank) + kZipfOffset);
  }
  std::vector<float> factors(kLayout.padded_rank);
  for (size_t item = 0; item < kColumnItemCount; ++item) {
    std::byte* const row = rows.mutable_data() + item * kLayout.row_bytes;
    const double norm = 0.113 * std::min(counts[item] / 3000, 10.0);
    DrawFactors(MixBits(item), kLayout.rank, static_cast<float>(norm), factors.data());
    PackFactors(kLayout, Side::kItems, factors.data(), 1, row);
    kLayout.GetState(row).SetInverseSqrtCount(static_cast<float>(1 / std::sqrt(counts[item])));
  }
  if (HasSketchedItems(parameters))
    ReplaceItemsBySketches(parameters, rows.AsMutableSpan<std::byte>());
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
  hwy::DisableTargets(state.range(2) != 0 ? 0 : HWY_AVX2 - 1);
  const SolverParameters parameters = CreateParameters(static_cast<ItemForm>(state.range(1)));
  const UserEpoch epoch(parameters, kGridSize, /*is_refit=*/false);
  const auto wave_size = static_cast<uint32_t>(kGridSize / state.range(0));
  const Buffer packed = epoch.PackColumn(CreateColumn(parameters));
  ItemTable table(size_t{wave_size} * kColumnItemCount * epoch.GetTableRowBytes());
  Buffer references = Buffer::Allocate(size_t{wave_size} * kColumnItemCount * sizeof(uint32_t));
  const auto get_references = [&](size_t index) {
    return references.AsMutableSpan<uint32_t>().subspan(index * kColumnItemCount, kColumnItemCount);
  };
  for (size_t index = 0; index < wave_size; ++index) {
    std::ranges::copy(epoch.UnpackRows(packed, kColumnItemCount, table),
                      get_references(index).begin());
  }
  std::vector<StripeRows> rows(kStripeCount);
  for (StripeRows& stripe : rows) stripe.users = CreateRandomRows(kLayout, kStripeUserCount);
  const std::vector<float> rotation(size_t{kLayout.rank} * kLayout.rank);
  ThreadPool executor(1);
  uint64_t rating_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (StripeRows& stripe : rows) PrepareSolverRows(parameters, rotation, stripe);
    for (uint32_t first = 0; first < kGridSize; first += wave_size) {
      std::vector<WaveColumn> columns;
      columns.reserve(wave_size);
      for (size_t index = 0; index < wave_size; ++index) {
        columns.push_back({static_cast<uint32_t>((kGridSize - first - index) % kGridSize),
                           get_references(index)});
      }
      for (uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
        std::string statistics;
        rating_count += epoch.RunWave(stripes[stripe], columns, table.GetBytes(),
                                      rows[stripe].users.mutable_data(), statistics, executor);
      }
    }
  }
  ReportTime(state, "per_pair", rating_count);
  state.counters["row_bytes"] = static_cast<double>(packed.size()) / kColumnItemCount;
}
BENCHMARK(MeasureUserWaves)
    ->ArgNames({"waves", "item_form", "avx512"})
    ->ArgsProduct({{1, 4, 8, 16}, {0, 1, 2}, {0, 1}})
    ->Iterations(3)
    ->Unit(benchmark::kMillisecond);

void MeasurePackColumn(benchmark::State& state) {
  const UserEpoch epoch(CreateParameters(), kGridSize, /*is_refit=*/false);
  const Buffer rows = CreateColumn();
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(epoch.PackColumn(rows));
  ReportTime(state, "per_row", state.iterations() * kColumnItemCount);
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
  const UserEpoch epoch(CreateParameters(), kGridSize, /*is_refit=*/false);
  const Buffer packed = epoch.PackColumn(CreateColumn());
  const Buffer storage = ItemTable(kColumnItemCount * epoch.GetTableRowBytes()).GetStorage();
  for ([[maybe_unused]] auto iteration : state) {
    ItemTable table(storage, ItemTable::kReservedBytes);
    benchmark::DoNotOptimize(epoch.UnpackRows(packed, kColumnItemCount, table));
  }
  ReportTime(state, "per_row", state.iterations() * kColumnItemCount);
}
BENCHMARK(MeasureUnpackRows);

}  // namespace
}  // namespace dsgd

BENCHMARK_MAIN();
