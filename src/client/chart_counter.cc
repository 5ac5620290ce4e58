#include "client/chart_counter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "io/input_source.h"
#include "model/recent_popularity.h"
#include "scoring/top_k.h"

namespace dsgd {
namespace {

void MergeRepeatedPairs(std::vector<ChartCounter::Pair>& pairs) {
  std::ranges::sort(pairs);
  size_t merged_count = 0;
  for (const ChartCounter::Pair& pair : pairs) {
    ChartCounter::Pair* last = merged_count > 0 ? &pairs[merged_count - 1] : nullptr;
    if (last == nullptr || last->user != pair.user || last->item != pair.item) {
      pairs[merged_count++] = pair;
      continue;
    }
    last->play_sum += pair.play_sum;
    last->rating_sum += pair.rating_sum;
    last->is_recent &= pair.is_recent;
  }
  pairs.resize(merged_count);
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

void ChartCounter::AddRow(const TestRow& row, std::vector<Pair>& pairs) {
  const Age age = row.is_recent ? kRecent : kOld;
  const std::atomic_ref ages(item_ages_[row.item]);
  if ((ages.load(std::memory_order_relaxed) & age) == 0) ages.fetch_or(age);
  if (!is_chart_user_[row.user]) return;
  pairs.push_back({row.user, row.item, row.is_rating ? 0 : row.value, row.is_rating ? row.value : 0,
                   row.is_recent});
}

void ChartCounter::AddPairs(std::vector<Pair> pairs) {
  MergeRepeatedPairs(pairs);
  const std::lock_guard lock(mutex_);
  pairs_.insert(pairs_.end(), pairs.begin(), pairs.end());
}

std::vector<std::vector<uint32_t>> ChartCounter::TakeCharts() {
  MergeRepeatedPairs(pairs_);
  std::vector<absl::flat_hash_map<uint32_t, uint64_t>> scores(groups_.user_counts.size());
  for (const Pair& pair : std::exchange(pairs_, {})) {
    if (CombinePlaysAndRatings(pair.play_sum, pair.rating_sum) < 0) continue;
    scores[groups_.groups[pair.user]][pair.item] += GetChartScore(pair.is_recent);
  }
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
