// The items that the users of one worker have rated, before the users are placed.
#pragma once

#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "base/executor.h"
#include "ingest/shuffle/array.h"
#include "ingest/shuffle/item_lists.h"
#include "ingest/shuffle/item_set.h"
#include "ingest/shuffle/rating_group.h"

namespace dsgd::shuffle {

// It counts each item's pairs only up to a limit, so all threads share one small table, in which
// most pairs cause no write.
class RatedItems {
 public:
  // Counts the pairs of the active users of `groups`, whose items are below `index_limit`.
  RatedItems(uint32_t index_limit, std::span<const RatingGroup> groups, uint64_t max_pair_count,
             Executor& executor);

  const ItemSet& GetItems() const { return items_; }
  // The result has each item's training and added pairs, up to the limit, as training ratings.
  std::vector<ListedCounts> GatherCounts(std::span<const uint32_t> items) const;

 private:
  // By item: 0 if it is not rated, and otherwise 1 plus its count.
  std::variant<Array<uint8_t>, Array<uint32_t>> codes_;
  ItemSet items_;
};

}  // namespace dsgd::shuffle
