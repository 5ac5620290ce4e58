// Sorts the ratings of a stripe into blocks.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "base/executor.h"
#include "ingest/shuffle/item_routes.h"
#include "ingest/shuffle/segment_items.h"
#include "model/blocks/block_table.h"
#include "model/blocks/value_coder.h"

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

struct SortedBlocks {
  BlockTable table;
  uint64_t rating_count = 0;
  uint64_t largest_block_ratings = 0;
};

// Packs `ratings`, which are by user index and are overwritten, with the values that
// `convert_values` makes of theirs. A user's items are distinct. It drops the ratings of items
// without a row.
SortedBlocks SortBlocks(std::span<const std::span<ItemValue>> ratings, const ItemPositions& items,
                        const std::function<void(std::span<float>)>& convert_values,
                        ValueRounding rounding, Executor& executor);

}  // namespace dsgd::shuffle
