// The best kNdcgCutoff items of some users, for the catalog's coverage. There is one list for each
// user and trend exponent, in that order.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

#include "model/ranking.h"

namespace dsgd {

// Thread-safe.
class TopItems {
 public:
  explicit TopItems(size_t list_count) : keys_(list_count * kNdcgCutoff) {}

  // An item with a lower score would not be kept.
  float GetMinScore(size_t list) const;
  // `item` identifies it among those of all columns, and breaks ties.
  void AddItem(size_t list, float score, uint32_t item);
  // The lists may have items of other results too, which MergeTopItems keeps once.
  void WriteLists(proto::model::Statistics& statistics) const;

 private:
  mutable std::array<std::mutex, 64> mutexes_;  // By list, modulo their number.
  mutable std::vector<uint64_t> keys_;          // Descending in each list. 0 is no item.
};

void MergeTopItems(const proto::model::Statistics& addend, proto::model::Statistics& sum);

// Returns the number of distinct items in the lists of one exponent.
size_t CountRecommendedItems(const proto::model::Statistics& statistics, int exponent_index,
                             int exponent_count);

}  // namespace dsgd
