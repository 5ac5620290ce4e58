// Prints candidates for a worker's start-up benchmark: the kernel's rate on every CPU at once, with
// rows that do and do not fit into the cache (journal/design/unequal-segments.md).
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <chrono>
#include <vector>

#include "base/event_loop.h"
#include "base/thread_pool.h"
#include "model/kernel/random_block.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr RowLayout kLayout(128);

// Returns the million updates per second in each of 20 intervals of 0.1 s.
std::vector<double> MeasureRates(uint32_t user_count, size_t mean_run_size, Executor& executor) {
  const RandomBlock block = CreateRandomBlock(user_count, user_count, mean_run_size);
  Buffer users = CreateRandomRows(kLayout, user_count);
  Buffer items = CreateRandomRows(kLayout, block.item_count, Side::kItems);
  const std::vector<float> penalties(kLayout.padded_rank, 0.01F);
  const KernelParameters parameters{.rank = kLayout.rank,
                                    .learning_rate = 0.1F,
                                    .user_penalties = penalties.data(),
                                    .item_penalties = penalties.data()};
  std::vector<double> rates(20);
  for (double& rate : rates) {
    const Clock::time_point start = Clock::now();
    uint64_t update_count = 0;
    do {
      update_count += TrainBlock(parameters, block.entries, users.mutable_data(),
                                 items.mutable_data(), executor)
                          .rating_count;
    } while (Clock::now() - start < 100ms);
    rate = static_cast<double>(update_count) / ToSeconds(Clock::now() - start) / 1e6;
  }
  return rates;
}

}  // namespace
}  // namespace dsgd

int main() {
  dsgd::ThreadPool pool(dsgd::GetAvailableCpuCount());
  for (const uint32_t user_count : {1U << 12, 1U << 16, 1U << 18}) {
    dsgd::RunParallelFor(pool, pool.GetThreadCount(), [&](size_t) {
      fmt::print("{} {:.1f}\n", user_count,
                 fmt::join(dsgd::MeasureRates(user_count, 2, pool), " "));
    });
  }
}
