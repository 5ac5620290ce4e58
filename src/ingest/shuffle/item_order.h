// The canonical order of the items of a dictionary.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "ingest/shuffle/item_set.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

// Dictionary indices by bucket, each bucket in (hash, id) order. Copies share the indices.
struct ItemOrder {
  // All buckets of a default order are empty.
  std::span<const uint32_t> GetBucket(size_t bucket) const {
    if (buckets.empty()) return {};
    return buckets[bucket];
  }

  Array<uint32_t> storage;
  std::vector<std::span<const uint32_t>> buckets;
};

// Only those of `items` that are not in the dictionary's base are sorted.
ItemOrder OrderItems(const SharedIdTable& dictionary, const ItemSet& items, uint32_t bucket_count,
                     uint64_t hash_key, Executor& executor);

}  // namespace dsgd::shuffle
