// The items that the users of one worker have rated, with their counts.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/executor.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/item_counts.h"
#include "ingest/shuffle/item_lists.h"
#include "ingest/shuffle/item_order.h"
#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

// Appends `items` to `writer`, with the counts that `gather_counts` returns for any items. The
// receiver knows the ids of `shared_items`, which need not be rated. Both are in (hash, id) order.
void AppendListedItems(
    std::span<const uint32_t> items, std::span<const uint32_t> shared_items,
    const std::function<std::vector<ListedCounts>(std::span<const uint32_t>)>& gather_counts,
    const SharedIdTable& dictionary, ItemListWriter& writer);

class SegmentItems {
 public:
  // Counts the ratings of the active users of `groups`. `dictionary` must outlive this object.
  SegmentItems(const SharedIdTable& dictionary, std::span<const RatingGroup* const> groups,
               uint32_t bucket_count, uint64_t hash_key, Executor& executor);

  // It has the rated items.
  std::span<const uint32_t> GetBucket(size_t bucket) const { return order_.GetBucket(bucket); }
  size_t GetIndexLimit() const { return counts_.GetIndexLimit(); }

  // Appends the bucket's items to `list` with an ItemListWriter. `shared_items` are as above.
  void WriteList(uint32_t bucket, std::span<const uint32_t> shared_items, ByteWriter& list) const;

 private:
  const SharedIdTable* dictionary_;
  ItemCounts counts_;
  ItemOrder order_;
};

}  // namespace dsgd::shuffle
