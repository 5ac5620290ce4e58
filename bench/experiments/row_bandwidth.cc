// Measures the memory traffic of training without its arithmetic: each thread reads and writes
// random rows of one stripe per block, and changes between several stripes. The sizes are those of
// 100M ratings at rank 128. journal/measurements/cluster-epoch.md has the results.
//
//   g++ -O2 -std=c++20 -march=native -pthread row_bandwidth.cc -o row_bandwidth && ./row_bandwidth
#include <sys/mman.h>

#include <array>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <memory>
#include <numeric>
#include <random>
#include <thread>
#include <vector>

namespace {

constexpr size_t kStripeRows = 12600;
constexpr size_t kBlockRatings = 6100;
constexpr size_t kBlockCount = 600;
constexpr size_t kDistinctBlockCount = 7;
constexpr size_t kPrefetchDistance = 32;

using Row = std::array<float, 68>;  // 272 bytes.
struct alignas(2 << 20) Stripe {
  std::array<Row, kStripeRows> rows;
};

struct Schedule {
  size_t stripe_count;      // Per thread.
  size_t blocks_per_visit;  // Consecutive blocks of one stripe.
};

// Returns nanoseconds per row.
double MeasureThread(Schedule schedule, size_t seed, std::barrier<>& start) {
  std::unique_ptr<Stripe[]> stripes(new Stripe[schedule.stripe_count]);
  madvise(stripes.get(), schedule.stripe_count * sizeof(Stripe), MADV_HUGEPAGE);
  for (size_t stripe = 0; stripe < schedule.stripe_count; ++stripe) stripes[stripe].rows.fill({});
  std::mt19937 generator(seed);
  std::vector<uint32_t> users(kDistinctBlockCount * kBlockRatings + kPrefetchDistance);
  for (uint32_t& user : users) user = generator() % kStripeRows;
  start.arrive_and_wait();
  const auto start_time = std::chrono::steady_clock::now();
  for (size_t block = 0; block < kBlockCount; ++block) {
    auto& rows = stripes[block / schedule.blocks_per_visit % schedule.stripe_count].rows;
    const uint32_t* user = &users[block % kDistinctBlockCount * kBlockRatings];
    for (size_t rating = 0; rating < kBlockRatings; ++rating) {
      const Row& next = rows[user[rating + kPrefetchDistance]];
      for (size_t index = 0; index < next.size(); index += 16) __builtin_prefetch(&next[index]);
      for (float& value : rows[user[rating]]) value += 1;
    }
  }
  const std::chrono::duration<double, std::nano> time =
      std::chrono::steady_clock::now() - start_time;
  return time.count() / (kBlockCount * kBlockRatings);
}

}  // namespace

int main() {
  for (const size_t thread_count : {1, 8, 16, 32}) {
    for (const Schedule schedule : {Schedule{1, 1}, {2, 1}, {12, 4}, {12, 2}, {12, 1}}) {
      std::barrier start(static_cast<ptrdiff_t>(thread_count));
      std::vector<double> times(thread_count);
      std::vector<std::thread> threads;
      threads.reserve(thread_count);
      for (size_t index = 0; index < thread_count; ++index) {
        threads.emplace_back([&, index] { times[index] = MeasureThread(schedule, index, start); });
      }
      for (std::thread& thread : threads) thread.join();
      std::printf("%zu threads, %zu stripes each, %zu blocks per visit: %.0f ns per row\n",
                  thread_count, schedule.stripe_count, schedule.blocks_per_visit,
                  std::reduce(times.begin(), times.end()) / static_cast<double>(thread_count));
    }
  }
}
