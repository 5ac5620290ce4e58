#include "model/epochs/items/item_ranges.h"

#include <algorithm>
#include <functional>

namespace dsgd {

std::vector<ItemRange> PlanItemRanges(const BlockRuns& sample, size_t count) {
  constexpr size_t kRunCost = 2;  // A rating costs 1.
  size_t remaining_cost = sample.GetRatingCount() + kRunCost * sample.GetRuns().size();
  std::vector<ItemRange> ranges(1);
  for (const BlockRuns::Run& run : sample.GetRuns()) {
    const size_t cost = BlockRuns::GetSize(run) + kRunCost;
    ItemRange& last = ranges.back();
    if (last.cost > 0 && (last.cost + cost / 2) * (count + 1 - ranges.size()) > remaining_cost) {
      remaining_cost -= last.cost;
      last.end = run.item;
      ranges.push_back({.first = run.item});
    }
    ranges.back().cost += cost;
  }
  ranges.back().end = SIZE_MAX;
  std::ranges::stable_sort(ranges, std::greater(), &ItemRange::cost);
  return ranges;
}

}  // namespace dsgd
