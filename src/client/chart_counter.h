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
  // The sums of some rows of a pair.
  struct Pair {
    auto operator<=>(const Pair&) const = default;

    uint32_t user = 0;
    uint32_t item = 0;
    double play_sum = 0;
    double rating_sum = 0;
    bool is_recent = false;  // All of the rows are.
  };

  ChartCounter(const FactorTable& users, const FactorTable& items, const GroupTable& groups,
               uint64_t seed);

  // Both are thread-safe. AddRow collects in `pairs`, which each caller must pass to AddPairs.
  void AddRow(const TestRow& row, std::vector<Pair>& pairs);
  void AddPairs(std::vector<Pair> pairs);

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
  std::vector<Pair> pairs_;
};

}  // namespace dsgd
