// Distributed counting of items. Items are divided into grid.size buckets by hash. A list holds
// the items of one bucket with their training counts; lists are merged first within a segment, and
// then on the worker of the stripe that has the bucket's index.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/rating_group.h"

namespace dsgd::shuffle {

// Appends one item to a list. `has_validation` is whether the list's owner has a validation rating.
inline void AppendListedItem(const IdView& id, uint64_t training_count, bool has_validation,
                             ByteWriter& list) {
  list.AppendCountedId(id, training_count * 2 + (has_validation ? 1 : 0));
}

// The items that the active users of a group have rated, as one list for each bucket.
struct GroupItems {
  std::string_view GetList(uint32_t bucket) const {
    return lists.GetBytes().substr(list_offsets[bucket],
                                   list_offsets[bucket + 1] - list_offsets[bucket]);
  }

  ByteWriter lists;  // Records of AppendListedItem.
  std::vector<uint64_t> list_offsets;
  // For each record, its index in the group's items, and later its index in the segment's list.
  Array<uint32_t> group_indices;
  Array<uint32_t> merged_indices;
  std::vector<uint32_t> record_offsets;  // Each bucket's range of records.
  // By index in the group's items.
  Array<uint32_t> training_counts;
  Array<uint32_t> validation_counts;  // Empty if the group has no validation rating.
};

GroupItems ListGroupItems(const RatingGroup& group, uint32_t bucket_count, uint64_t hash_key);

struct MergedItems {
  IdColumn ids;  // In (hash, id) order.
  std::vector<uint64_t> counts;
  // For each record of the input lists, in order, its index in `ids`.
  std::vector<uint32_t> indices;
  std::vector<bool> has_validation;  // By record, like `indices`.
  std::vector<size_t> list_offsets;  // Each input list's range in `indices`.
};

// Throws kCorruption if a list is malformed.
MergedItems MergeItemLists(const std::vector<std::string_view>& lists, uint64_t hash_key);

}  // namespace dsgd::shuffle
