// Sorts the ratings of a stripe into blocks.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "base/executor.h"
#include "ingest/shuffle/item_routes.h"
#include "ingest/shuffle/segment_items.h"

namespace dsgd::shuffle {

// By dictionary index: column << index_bits | the item's index among the column's stops. An item
// without a row has the column `column_count`.
struct ItemPositions {
  Array<uint32_t> positions;
  uint32_t column_count = 0;
  uint32_t index_bits = 0;
};

// Throws kCorruption if `routes` do not match `items`.
ItemPositions LocateItems(const SegmentItems& items, const SegmentRoutes& routes,
                          Executor& executor);

struct BlockRating {
  uint32_t item;  // The index among the column's stops.
  uint32_t user;
  float value;
};

// Calls `consume` for each column in order, with its ratings in (item, user) order. It drops the
// ratings of items without a row. `ratings`, which are by user index, are overwritten. `scratch`
// has room for all of them; `consume` may overwrite it up to the rating that it has reached.
void SortBlocks(std::span<const std::span<ItemValue>> ratings, const ItemPositions& items,
                BlockRating* scratch,
                const std::function<void(std::span<const BlockRating>)>& consume);

}  // namespace dsgd::shuffle
