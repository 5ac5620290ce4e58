// Measures the engine's scheduling rate when sub-epoch limits rise one sub-epoch at a time, as they
// do under the lag rule. Blocks only spin, for the microseconds given by the second argument.
#include <benchmark/benchmark.h>

#include <chrono>
#include <thread>

#include "base/thread_pool.h"
#include "engine/segment_engine.h"

namespace dsgd {
namespace {

constexpr uint32_t kGridSize = 256;

class SpinningPass : public Pass {
 public:
  explicit SpinningPass(Duration block_time) : block_time_(block_time) {}

  uint64_t RunBlock(const StripeData&, uint32_t, std::byte*, std::byte*, std::string&,
                    Executor&) const override {
    const TimePoint end_time = std::chrono::steady_clock::now() + block_time_;
    while (std::chrono::steady_clock::now() < end_time) {
    }
    return 0;
  }
  void BeginStripe(const StripeData&, StripeRows&) const override {}
  void FinishStripe(const StripeData&, StripeRows&, std::string&) const override {}
  Buffer EncodeShard(const StripeData&, const StripeRows&) const override { return {}; }
  StripeRows RestoreStripe(const StripeData&) const override { return {}; }

 private:
  const Duration block_time_;
};

void RunPassesUnderLagRule(benchmark::State& state) {
  auto data = std::make_shared<SegmentData>(SegmentData{.grid = {kGridSize, 1}});
  for (uint32_t stripe = 0; stripe < kGridSize; ++stripe) data->stripes.push_back({stripe});
  ThreadPool pool(state.range(0));
  const auto create_pass = [block_time = std::chrono::microseconds(state.range(1))](auto&&...) {
    return std::make_unique<SpinningPass>(block_time);
  };
  SegmentEngine engine({}, data, pool, [] {}, {.create_pass = create_pass});
  while (state.KeepRunning()) {
    engine.StartPass({.rotates = true});
    for (EngineUpdate update; !(update = engine.TakeUpdate()).report;) {
      for (uint32_t& sub_epoch_count : update.finished_sub_epochs) ++sub_epoch_count;
      engine.SetSubEpochLimits(update.finished_sub_epochs);
      std::this_thread::sleep_for(std::chrono::microseconds(1));
    }
  }
  state.SetItemsProcessed(state.iterations() * kGridSize * kGridSize);
}

BENCHMARK(RunPassesUnderLagRule)
    ->ArgNames({"threads", "block_us"})
    ->ArgsProduct({{1, 8, 16, 32}, {0, 20, 100}})
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace dsgd

BENCHMARK_MAIN();
