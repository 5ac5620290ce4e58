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

// Encodes one list, in any order: a 32-bit count, that many items as gaps and bit-coded counts, and
// a counted id for each item whose id or count is too large for that.
class ItemListWriter {
 public:
  // `has_validation` is whether the list's owner has a validation rating.
  void AppendItem(const IdView& id, uint64_t training_count, bool has_validation);
  void WriteList(ByteWriter& list);

 private:
  std::vector<uint64_t> packed_items_;
  ByteWriter other_items_;
};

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
