#include "node/compute_capacity.h"

#include <algorithm>
#include <chrono>
#include <fstream>
#include <vector>

#include "base/cgroups.h"
#include "base/hash.h"
#include "base/median.h"
#include "base/thread_pool.h"
#include "model/kernel/random_block.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kMeasurementTime = 100ms;
constexpr RowLayout kLayout(128);
constexpr uint32_t kUserCount = 4096;
constexpr size_t kRatingCount = 16384;
constexpr size_t kMeanRunSize = 8;

// Returns the time for which this thread has waited for a CPU of this host.
Duration GetRunQueueTime() {
  int64_t running_ns = 0;
  int64_t waiting_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> waiting_ns;
  return Duration(waiting_ns);
}

// The time of other processes does not count, since workers start together. The time that a
// hypervisor takes does.
double MeasureUpdateRate(const RandomBlock& block, Executor& executor) {
  Buffer users = CreateRandomRows(kLayout, kUserCount);
  Buffer items = CreateRandomRows(kLayout, block.item_count, Side::kItems);
  const std::vector<float> penalties(kLayout.padded_rank, 0.01F);
  const KernelParameters parameters{.rank = kLayout.rank,
                                    .learning_rate = 0.1F,
                                    .user_penalties = penalties.data(),
                                    .item_penalties = penalties.data()};
  const Clock::time_point start = Clock::now();
  const Duration earlier_queue_time = GetRunQueueTime();
  uint64_t update_count = 0;
  do {
    update_count +=
        TrainBlock(parameters, block.entries, users.mutable_data(), items.mutable_data(), executor)
            .rating_count;
  } while (Clock::now() - start < kMeasurementTime);
  const Duration queue_time = GetRunQueueTime() - earlier_queue_time;
  return static_cast<double>(update_count) / ToSeconds(Clock::now() - start - queue_time);
}

}  // namespace

ComputeCapacity MeasureComputeCapacity(uint32_t thread_count) {
  ComputeCapacity capacity;
  std::string processor_model;  // The vendor, family, model and features.
  std::ifstream("/sys/devices/system/cpu/modalias") >> processor_model;
  capacity.processor_model = Digest::Compute(processor_model).ToHex();
  capacity.cpu_count = std::min(
      static_cast<double>(std::min<size_t>(thread_count, GetAvailableCpuCount())), GetCpuQuota());
  const RandomBlock block = CreateRandomBlock(kRatingCount, kUserCount, kMeanRunSize);
  std::vector<double> rates(std::max<size_t>(1, static_cast<size_t>(capacity.cpu_count)));
  ThreadPool pool(rates.size());
  RunParallelFor(pool, rates.size(),
                 [&](size_t index) { rates[index] = MeasureUpdateRate(block, pool); });
  capacity.updates_per_cpu_second = ComputeMedian(std::move(rates));
  return capacity;
}

}  // namespace dsgd
