// Distributed counting of items. Items are divided into grid.size buckets by hash. A list holds
// the items of one bucket with their training counts. The lists of all segments are merged on the
// worker of the stripe that has the bucket's index.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {

// Encodes one list, in any order: a 32-bit size, that many bytes of counted ids for the added
// pairs, a 32-bit count, that many items as gaps and bit-coded counts, and a counted id for each
// item whose id or count is too large for that.
class ItemListWriter {
 public:
  // The flags are whether the list's owner has a validation rating, and a training rating that is
  // not recent.
  void AppendItem(const IdView& id, uint64_t training_count, bool has_validation, bool is_old);
  // Counts pairs of RatingGroup::added, for an item that is also appended.
  void AppendAddedPairs(const IdView& id, uint64_t count) {
    added_items_.AppendCountedId(id, count);
  }
  void WriteList(ByteWriter& list);

 private:
  std::vector<uint64_t> packed_items_;
  ByteWriter other_items_;
  ByteWriter added_items_;
};

struct MergedItems {
  // Returns the number of the item's pairs in the final model.
  uint64_t CountPairs(size_t item) const {
    return counts[item] + (added_counts.empty() ? 0 : added_counts[item]);
  }

  IdColumn ids;  // In (hash, id) order.
  std::vector<uint64_t> counts;
  std::vector<uint64_t> added_counts;  // Empty if all are 0.
  std::vector<bool> is_old;            // In any list.
  // For each record of the input lists, in order, its index in `ids`.
  std::vector<uint32_t> indices;
  std::vector<bool> has_validation;  // By record, like `indices`.
  std::vector<size_t> list_offsets;  // Each input list's range in `indices`.
};

// Throws kCorruption if a list is malformed.
MergedItems MergeItemLists(const std::vector<std::string_view>& lists, uint64_t hash_key);

}  // namespace dsgd::shuffle
