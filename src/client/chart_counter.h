// Finds the charts and the new items (model/recent_popularity.h) of an evaluation's training rows.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "client/test_set.h"
#include "ranking/factor_table.h"
#include "ranking/group_table.h"

namespace dsgd {

// It holds the distinct pairs of the chart users, and borrows its arguments.
class ChartCounter {
 public:
  ChartCounter(const FactorTable& users, const FactorTable& items, const GroupTable& groups,
               uint64_t seed);

  // Both are thread-safe. AddRow collects in `pairs`, which each caller must pass to AddPairs.
  void AddRow(const TestRow& row, std::vector<uint64_t>& pairs);
  void AddPairs(std::vector<uint64_t> pairs);

  // These follow the last call above. The first returns item rows, best first, by GroupIndex.
  std::vector<std::vector<uint32_t>> TakeCharts();
  bool IsNewItem(uint32_t item) const { return item_ages_[item] == kRecent; }

 private:
  enum Age : uint8_t { kOld = 1, kRecent = 2 };

  const FactorTable& items_;
  const GroupTable& groups_;
  std::vector<bool> is_chart_user_;
  std::vector<uint8_t> item_ages_;  // The union of each item's rows.
  std::mutex mutex_;
  std::vector<uint64_t> pairs_;  // user << 32 | item << 1 | is_recent
};

}  // namespace dsgd
