#include "ingest/shuffle/item_turnover.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <tuple>
#include <utility>
#include <vector>

#include "model/ranking.h"

namespace dsgd::shuffle {
namespace {

using proto::ingest::Chart;

// Items with equal counts.
struct ItemClass {
  double held_out_count;
  double training_count;
  double item_count;
};

// Four significant bits bound the size of Chart::item_counts.
uint64_t RoundCount(uint64_t count) {
  const int shift = std::max(static_cast<int>(std::bit_width(count)) - 4, 0);
  return (count + (uint64_t{1} << shift) / 2) >> shift << shift;
}

// By descending counts, so that sums do not depend on the order of the map.
std::vector<ItemClass> ListItemClasses(const Chart& chart) {
  std::vector<ItemClass> classes;
  for (const auto [key, count] : chart.item_counts()) {
    classes.push_back({static_cast<double>(key >> 32), static_cast<double>(key & UINT32_MAX),
                       static_cast<double>(count)});
  }
  std::ranges::sort(classes, std::greater(), [](const ItemClass& items) {
    return std::tuple(items.held_out_count, items.training_count);
  });
  return classes;
}

double SumOverItems(const std::vector<ItemClass>& classes, const auto& get_term) {
  double sum = 0;
  for (const ItemClass& items : classes) sum += items.item_count * get_term(items);
  return sum;
}

uint64_t RoundRatio(double numerator, double denominator) {
  return denominator > 0 ? std::llround(std::max(numerator, 0.0) / denominator) : 0;
}

// Returns the weight of the selected items, in units that make Kish's effective sample size of all.
uint64_t CountWeightedItems(const std::vector<ItemClass>& classes, const auto& get_weight,
                            const auto& is_selected) {
  const double selected_weight = SumOverItems(
      classes, [&](const ItemClass& items) { return is_selected(items) ? get_weight(items) : 0; });
  const double squared_weight = SumOverItems(
      classes, [&](const ItemClass& items) { return get_weight(items) * get_weight(items); });
  return RoundRatio(selected_weight * SumOverItems(classes, get_weight), squared_weight);
}

// Returns how many of `known_pair_count` pairs the top items have.
uint64_t CountTopPairs(const std::vector<ItemClass>& classes, uint64_t known_pair_count) {
  double remaining_item_count = kRecallCutoff;
  double top_count = 0;
  double count = 0;
  for (const ItemClass& items : classes) {
    if (items.training_count == 0) continue;
    const double item_count = std::min(remaining_item_count, items.item_count);
    remaining_item_count -= item_count;
    top_count += item_count * items.held_out_count;
    count += items.item_count * items.held_out_count;
  }
  return RoundRatio(top_count * static_cast<double>(known_pair_count), count);
}

ItemTurnover MeasureTurnover(const Chart& chart, const HeldOutCounts& counts) {
  constexpr double kMaxWeightShare = 0.001;
  constexpr double kSurgeRatio = 4;
  constexpr double kMinPopularCount = 3;  // At most 5% of such items vanish by chance.
  constexpr double kMinHitShare = 0.01;
  // More pairs of one new id are likelier to be those of a placeholder than of a release.
  constexpr double kMaxReleaseShare = 0.05;
  const std::vector<ItemClass> classes = ListItemClasses(chart);
  const auto sum_pairs = [&](double ItemClass::* field, const auto& is_selected) {
    return std::max(1.0, SumOverItems(classes, [&](const ItemClass& items) {
                      return is_selected(items) ? items.*field : 0;
                    }));
  };
  const auto is_any = [](const ItemClass& /*items*/) { return true; };
  const auto is_new = [](const ItemClass& items) { return items.training_count == 0; };
  const auto has_vanished = [](const ItemClass& items) { return items.held_out_count == 0; };
  const double pair_count = sum_pairs(&ItemClass::held_out_count, is_any);
  const double pair_ratio = pair_count / sum_pairs(&ItemClass::training_count, is_any);
  const auto has_surged = [&](const ItemClass& items) {
    return is_new(items) ||
           items.held_out_count - 1 > kSurgeRatio * pair_ratio * items.training_count;
  };
  const auto is_hit = [&](const ItemClass& items) {
    return has_surged(items) &&
           items.held_out_count >= std::max(kMinPopularCount, kMinHitShare * pair_count);
  };
  // A release may add to the other items' pairs or displace them, so it is not in the prediction.
  const double steady_ratio = sum_pairs(&ItemClass::held_out_count, std::not_fn(has_surged)) /
                              sum_pairs(&ItemClass::training_count, std::not_fn(has_surged));
  // The divisor allows for the noise of the training count.
  const auto predict_count = [&](const ItemClass& items) {
    return items.training_count * steady_ratio / (1 + steady_ratio);
  };
  const double max_weight = std::max(1.0, kMaxWeightShare * pair_count);
  const auto weigh_active = [&](const ItemClass& items) {
    return std::min(items.held_out_count, max_weight);
  };
  const auto weigh_popular = [&](const ItemClass& items) {
    return predict_count(items) < kMinPopularCount ? 0 : std::min(predict_count(items), max_weight);
  };
  const double release_count = SumOverItems(classes, [&](const ItemClass& items) {
    if (has_vanished(items)) return std::min(0.0, max_weight - predict_count(items));
    const double count = std::min(items.held_out_count, kMaxReleaseShare * pair_count);
    return is_new(items) ? std::max(0.0, count - max_weight) : 0;
  });
  const auto all_count = static_cast<double>(counts.known_pair_count + counts.unknown_pair_count);
  return {.active_count = CountWeightedItems(classes, weigh_active, is_any),
          .new_count = CountWeightedItems(classes, weigh_active, is_new),
          .surged_count = CountWeightedItems(classes, weigh_active, has_surged),
          .popular_count = CountWeightedItems(classes, weigh_popular, is_any),
          .vanished_count = CountWeightedItems(classes, weigh_popular, has_vanished),
          .release_pair_count = RoundRatio(release_count * all_count, pair_count),
          .top_pair_count = CountTopPairs(classes, counts.known_pair_count),
          .hit_count = CountWeightedItems(classes, weigh_active, is_hit)};
}

}  // namespace

void CountItem(uint64_t training_count, uint64_t held_out_count, Chart& chart) {
  ++(*chart.mutable_item_counts())[RoundCount(held_out_count) << 32 | RoundCount(training_count)];
}

void SummarizeItemTurnover(const Charts& charts, DatasetSummary& summary) {
  if (!summary.has_validation_time || charts.empty()) return;
  RequireValid(std::cmp_equal(charts.size(), summary.groups.size() + 1), kIngestSubject,
               "number of charts");
  HeldOutCounts ungrouped = summary.held_out;
  for (int index = 0; GroupCounts& group : summary.groups) {
    group.held_out.items = MeasureTurnover(charts[index++], group.held_out);
    summary.held_out.items.AddCounts(group.held_out.items);
    ungrouped.known_pair_count -= group.held_out.known_pair_count;
    ungrouped.unknown_pair_count -=
        std::min(ungrouped.unknown_pair_count, group.held_out.unknown_pair_count);
  }
  summary.held_out.items.AddCounts(MeasureTurnover(*charts.rbegin(), ungrouped));
}

}  // namespace dsgd::shuffle
