// Compares the ring order of blocks with a new random order in every epoch, by held-out quality.
// Results are in journal/design/block-scheduling.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <random>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "engine/segment_data.h"
#include "local/local_training.h"
#include "model/schedule/schedule.h"

namespace dsgd {
namespace {

// In sub-epoch t, stripe w trains the column (offsets[w] - steps[t]) mod d: a Latin square.
struct Strata {
  explicit Strata(uint32_t grid_size) : offsets(grid_size) {
    std::iota(offsets.begin(), offsets.end(), 0);
    steps = offsets;
  }

  std::vector<uint32_t> offsets;
  std::vector<uint32_t> steps;
};

std::string RunPass(const Pass& pass, bool rotates, const std::vector<StripeData>& stripes,
                    const Strata& strata, std::vector<StripeRows>& rows, Executor& executor) {
  const size_t size = stripes.size();
  std::vector<std::string> statistics(size);
  RunParallelFor(executor, size,
                 [&](size_t index) { pass.BeginStripe(stripes[index], rows[index]); });
  for (size_t step = 0; rotates && step < size; ++step) {
    RunParallelFor(executor, size, [&](size_t index) {
      const size_t column = (strata.offsets[index] + size - strata.steps[step]) % size;
      pass.RunBlock(stripes[index], column, rows[index].users.mutable_data(),
                    rows[column].items.mutable_data(), statistics[index], executor);
    });
  }
  RunParallelFor(executor, size, [&](size_t index) {
    pass.FinishStripe(stripes[index], rows[index], statistics[index]);
  });
  return MergeStatistics(std::vector<std::string_view>(statistics.begin(), statistics.end()));
}

// Returns the final validation metrics. Seed 0 keeps the ring order.
Json TrainInOrder(const TrainingOptions& options, const SegmentData& segment, uint64_t order_seed,
                  Executor& executor) {
  std::mt19937_64 generator(order_seed);
  Strata strata(segment.grid.size);
  std::vector<StripeRows> rows(segment.grid.size);
  PassSpec spec = CreateFirstPass(options, segment.summary, nullptr);
  while (!spec.is_final) {
    if (order_seed != 0) {
      std::ranges::shuffle(strata.offsets, generator);
      std::ranges::shuffle(strata.steps, generator);
    }
    const auto pass = Pass::Create(options, segment.summary, spec);
    spec = CreateNextPass(options, segment.summary, spec,
                          RunPass(*pass, spec.rotates, segment.stripes, strata, rows, executor));
  }
  return DescribeProgress(options, spec).validation;
}

}  // namespace
}  // namespace dsgd

int main(int argc, char** argv) {
  dsgd::LocalTrainingSpec spec;
  spec.options.validation_fraction = 0.01;
  std::vector<uint32_t> epoch_counts = {2, 4, 8};
  size_t thread_count = dsgd::GetAvailableCpuCount();
  CLI::App app("Compares the ring order with random strata");
  app.add_option("input", spec.input.inputs)->required();
  app.add_option("--epochs", epoch_counts);
  app.add_option("--threads", thread_count);
  app.add_flag_callback("--plays", [&] { spec.options.objective = dsgd::Objective::kPlays; });
  CLI11_PARSE(app, argc, argv);
  dsgd::ThreadPool pool(thread_count);
  const auto segment = dsgd::IngestSegment(spec, pool);
  for (const uint32_t epoch_count : epoch_counts) {
    spec.options.epochs = epoch_count;
    for (const uint64_t order_seed : {0, 1, 2}) {
      fmt::print("{} epochs, {}: {}\n", epoch_count, order_seed == 0 ? "ring" : "random",
                 dsgd::TrainInOrder(spec.options, *segment, order_seed, pool).dump());
    }
  }
}
