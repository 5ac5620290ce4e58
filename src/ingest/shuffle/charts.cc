#include "ingest/shuffle/charts.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "ingest/shuffle/group_counts.h"
#include "ingest/shuffle/id_table.h"
#include "ingest/shuffle/item_turnover.h"
#include "ingest/shuffle/partitioner.h"
#include "model/objectives/objective.h"
#include "model/ranking.h"
#include "model/recent_popularity.h"
#include "scoring/top_k.h"

namespace dsgd::shuffle {
namespace {

using proto::ingest::Chart;

// A score travels as its item's id, counted as score << kGroupBits | group. Above the bits of
// GetChartScore, it counts the held-out pairs.
constexpr int kGroupBits = 9;
constexpr int kHeldOutShift = 2 * kChartCountBits;
static_assert(kMaxGroupCount < 1 << kGroupBits && 3 * kChartCountBits + kGroupBits <= 64);

// A pair of the kind 0 is an earlier training pair, and one of the kind 1 a recent one.
constexpr uint64_t kHeldOutKind = 2;
constexpr uint64_t kKindCount = 4;

// Returns (item << kGroupBits | group) * kKindCount + kind for each counted pair, ascending.
std::vector<uint64_t> ListChartPairs(const RatingGroup& users, const SharedIdTable& item_table,
                                     const ChartSpec& spec) {
  const ObjectiveDefinition& objective = GetDefinition(spec.objective);
  const bool has_dislikes = GetTraits(spec.objective).has_dislikes;
  GroupIndexer indexer(spec.groups, item_table);
  std::vector<uint64_t> keys;
  for (const uint32_t user : users.active_users) {
    const UserTraits traits = users.traits[user];
    const uint64_t group = indexer.FindIndex(traits.group);
    const uint64_t user_count =
        group < spec.groups.size() ? spec.groups[group].user_count : spec.ungrouped_user_count;
    if (!IsChartUser(users.users[user], user_count, spec.seed)) continue;
    const auto add_pair = [&](uint64_t item, uint64_t kind) {
      keys.push_back((item << kGroupBits | group) * kKindCount + kind);
    };
    const std::span<const ItemValue> training = users.training.GetRatings(user);
    for (uint32_t index = 0; const ItemValue pair : training) {
      const uint64_t kind = index++ < traits.recent_count ? 1 : 0;
      if (!has_dislikes || pair.value >= 0) add_pair(pair.item, kind);
    }
    if (training.empty()) continue;
    for (const ItemValue pair : users.validation.GetRatings(user)) {
      if (objective.IsEvaluatedValue(pair.value)) add_pair(pair.item, kHeldOutKind);
    }
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  return keys;
}

struct ChartEntry {
  std::string_view id;
  uint64_t score;
};

void AppendEntry(const ChartEntry& entry, Chart& chart) {
  chart.mutable_ids()->append(entry.id);
  chart.add_id_sizes(entry.id.size());
  chart.add_scores(entry.score);
}

std::vector<ChartEntry> ListEntries(const Chart& chart) {
  RequireValid(chart.id_sizes_size() == chart.scores_size(), kIngestSubject,
               "number of a chart's scores");
  std::vector<ChartEntry> entries;
  entries.reserve(chart.scores_size());
  ByteReader ids(chart.ids());
  for (int index = 0; index < chart.scores_size(); ++index)
    entries.push_back({ids.ReadBytes(chart.id_sizes(index)), chart.scores(index)});
  return entries;
}

Chart CreateChart(IdTable& items, std::span<uint64_t> scores) {
  const IdColumn ids = items.TakeIds();
  TopEntries<ScoredRow> best(kChartLength, {IdType::kString, &ids});
  Chart chart;
  for (uint32_t row = 0; row < scores.size(); ++row) {
    CountItem(scores[row] % (1 << kChartCountBits), scores[row] >> kHeldOutShift, chart);
    scores[row] %= uint64_t{1} << kHeldOutShift;
    if (scores[row] > 0) best.Add({static_cast<double>(scores[row]), row});
  }
  for (const ScoredRow& entry : std::move(best).TakeSorted())
    AppendEntry({ids[entry.row].ToText(), scores[entry.row]}, chart);
  return chart;
}

void MergeChart(const Chart& added, Chart& sum) {
  Chart previous = std::exchange(sum, {});
  sum.mutable_item_counts()->swap(*previous.mutable_item_counts());
  for (const auto [key, count] : added.item_counts()) (*sum.mutable_item_counts())[key] += count;
  std::vector<ChartEntry> entries;
  std::ranges::merge(ListEntries(previous), ListEntries(added), std::back_inserter(entries),
                     [](const ChartEntry& left, const ChartEntry& right) {
                       return std::pair(right.score, left.id) < std::pair(left.score, right.id);
                     });
  for (const ChartEntry& entry : entries | std::views::take(kChartLength)) AppendEntry(entry, sum);
}

}  // namespace

void SendChartScores(const RatingGroup& users, const SharedIdTable& item_table,
                     const ChartSpec& spec, const Outbox& outbox) {
  const std::vector<uint64_t> keys = ListChartPairs(users, item_table, spec);
  // The ids are read in order of their indices, and sent in order of their groups.
  std::vector<ByteWriter> groups(spec.groups.size() + 1);
  uint64_t score = 0;
  const auto add_pair = [&](size_t index, const IdView& id) {
    const uint64_t kind = keys[index] % kKindCount;
    score += kind == kHeldOutKind ? uint64_t{1} << kHeldOutShift : GetChartScore(kind != 0);
    if (index + 1 < keys.size() && keys[index + 1] / kKindCount == keys[index] / kKindCount) return;
    const uint64_t group = keys[index] / kKindCount % (1 << kGroupBits);
    groups[group].AppendCountedId(id, std::exchange(score, 0) << kGroupBits | group);
  };
  item_table.VisitIds(keys, add_pair, [](uint64_t key) {
    return static_cast<uint32_t>(key / kKindCount >> kGroupBits);
  });
  const uint64_t hash_key = GetHashKey(spec.seed, Side::kItems);
  std::vector<ByteWriter> buckets(spec.grid.size);
  for (ByteWriter& group : groups) {
    const ByteWriter scores = std::move(group);
    for (ByteReader reader(scores.GetBytes()); !reader.IsAtEnd();) {
      const auto [id, count] = reader.ReadCountedId();
      buckets[ReduceToRange(id.ComputeHash(hash_key), spec.grid.size)].AppendCountedId(id, count);
    }
  }
  SendStripeStreams(spec.grid, buckets, outbox, kFirstChartKey);
}

Charts SelectChartItems(const Pieces& pieces, size_t group_count) {
  // The table of one group stays in the cache.
  std::vector<std::vector<std::string_view>> group_runs(group_count + 1);
  for (const Buffer& piece : pieces) {
    size_t previous_group = SIZE_MAX;
    for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
      const std::string_view start = reader.GetRemainingBytes();
      const size_t group = reader.ReadCountedId().count % (1 << kGroupBits);
      RequireValid(group < group_runs.size(), kIngestSubject, "group of a chart");
      std::vector<std::string_view>& runs = group_runs[group];
      if (std::exchange(previous_group, group) != group) runs.push_back(start);
      runs.back() = {runs.back().begin(), reader.GetRemainingBytes().begin()};
    }
  }
  Charts charts;
  for (const std::vector<std::string_view>& runs : group_runs) {
    IdTable items;
    std::vector<uint64_t> scores;
    for (const std::string_view run : runs) {
      for (ByteReader reader(run); !reader.IsAtEnd();) {
        const auto [id, count] = reader.ReadCountedId();
        const uint32_t index = items.Insert(id, id.ComputeHash(MixBits(1)));
        if (index == scores.size()) scores.push_back(0);
        scores[index] += count >> kGroupBits;
      }
    }
    charts.Add(CreateChart(items, scores));
  }
  return charts;
}

void MergeCharts(const Charts& charts, Charts& sum) {
  for (int group = 0; group < charts.size(); ++group)
    MergeChart(charts[group], group < sum.size() ? sum[group] : *sum.Add());
}

ChartIndex::ChartIndex(const Charts& charts,
                       const std::function<std::optional<uint32_t>(const IdView&)>& find_stop) {
  for (int group = 0; group < charts.size(); ++group) {
    for (uint32_t position = 0; const ChartEntry& entry : ListEntries(charts[group])) {
      if (const auto stop = find_stop(IdView::FromText(entry.id)))
        positions_[{static_cast<GroupIndex>(group), *stop}] = position;
      ++position;
    }
  }
}

std::optional<uint32_t> ChartIndex::FindPosition(GroupIndex group, uint32_t stop) const {
  const auto entry = positions_.find(std::pair(group, stop));
  return entry == positions_.end() ? std::nullopt : std::optional(entry->second);
}

uint32_t ChartPositions::ComputeHitMask() const {
  static_assert(kRecallCutoff <= 32);
  uint32_t mask = 0;
  for (const uint32_t position : validation) {
    const size_t rank = position - std::ranges::count_if(
                                       training, [&](uint32_t other) { return other < position; });
    if (rank < kRecallCutoff) mask |= 1U << rank;
  }
  return mask;
}

}  // namespace dsgd::shuffle
