#include "client/chart_counter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "model/recent_popularity.h"
#include "scoring/top_k.h"

namespace dsgd {
namespace {

// Keeps the first entry of each pair, which is recent only if all are.
void MergeRepeatedPairs(std::vector<uint64_t>& pairs) {
  std::ranges::sort(pairs);
  const auto repeats = std::ranges::unique(pairs, {}, [](uint64_t key) { return key >> 1; });
  pairs.erase(repeats.begin(), repeats.end());
}

}  // namespace

ChartCounter::ChartCounter(const FactorTable& users, const FactorTable& items,
                           const GroupTable& groups, uint64_t seed)
    : items_(items), groups_(groups), item_ages_(items.size()) {
  for (size_t user = 0; user < users.size(); ++user) {
    is_chart_user_.push_back(
        IsChartUser(users.GetId(user), groups.user_counts[groups.groups[user]], seed));
  }
}

void ChartCounter::AddRow(const TestRow& row, std::vector<uint64_t>& pairs) {
  const Age age = row.is_recent ? kRecent : kOld;
  const std::atomic_ref ages(item_ages_[row.item]);
  if ((ages.load(std::memory_order_relaxed) & age) == 0) ages.fetch_or(age);
  if (!is_chart_user_[row.user] || row.value < 0) return;
  pairs.push_back(uint64_t{row.user} << 32 | uint64_t{row.item} << 1 | (row.is_recent ? 1 : 0));
}

void ChartCounter::AddPairs(std::vector<uint64_t> pairs) {
  MergeRepeatedPairs(pairs);
  const std::lock_guard lock(mutex_);
  pairs_.insert(pairs_.end(), pairs.begin(), pairs.end());
}

std::vector<std::vector<uint32_t>> ChartCounter::TakeCharts() {
  MergeRepeatedPairs(pairs_);
  std::vector<absl::flat_hash_map<uint32_t, uint64_t>> scores(groups_.user_counts.size());
  for (const uint64_t key : std::exchange(pairs_, {}))
    scores[groups_.groups[key >> 32]][static_cast<uint32_t>(key) >> 1] +=
        GetChartScore(key % 2 != 0);
  std::vector<std::vector<uint32_t>> charts;
  for (const auto& group_scores : scores) {
    TopEntries<ScoredRow> best(kChartLength, {IdType::kString, &items_.GetIds()});
    for (const auto& [item, score] : group_scores) best.Add({static_cast<double>(score), item});
    std::vector<uint32_t>& chart = charts.emplace_back();
    for (const ScoredRow& entry : std::move(best).TakeSorted()) chart.push_back(entry.row);
  }
  return charts;
}

}  // namespace dsgd
