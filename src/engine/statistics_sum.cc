#include "engine/statistics_sum.h"

#include <array>
#include <ranges>
#include <string_view>
#include <utility>
#include <vector>

#include "model/pass.h"

namespace dsgd {

// Merges outside the lock, so that stripes that finish together merge in parallel. Only sums of
// similar size are merged, so that a large one is not parsed again for every stripe.
void StatisticsSum::Add(std::string statistics) {
  std::unique_lock lock(mutex_);
  while (!sums_.empty() && sums_.begin()->first <= 2 * statistics.size()) {
    const auto other = sums_.extract(sums_.begin());
    lock.unlock();
    statistics = MergeStatistics(std::array<std::string_view, 2>{statistics, other.mapped()});
    lock.lock();
  }
  const size_t size = statistics.size();
  sums_.emplace(size, std::move(statistics));
}

std::string StatisticsSum::ComputeTotal() const {
  const auto sums = sums_ | std::views::values;
  return sums.size() == 1
             ? sums.front()
             : MergeStatistics(std::vector<std::string_view>(sums.begin(), sums.end()));
}

}  // namespace dsgd
