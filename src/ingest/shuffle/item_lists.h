// Distributed counting of items. Items are divided into grid.size buckets by hash. A list holds
// one worker's items of one bucket with their counts. The lists of all workers are merged on the
// worker of the stripe that has the bucket's index.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <hwy/base.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "ingest/shuffle/bit_stream.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/byte_stream.h"
#include "model/trends/item_trend.h"

namespace dsgd::shuffle {

// Returns what ReduceToRange(hash, bucket_count) discards. Within a bucket it ascends with `hash`.
inline uint64_t GetHashInBucket(uint64_t hash, uint32_t bucket_count) {
  return hash * bucket_count;
}

// Returns the content of each piece by its source, the 32-bit worker index that it starts with.
// Throws kCorruption unless the sources are distinct and below `source_count`.
std::map<uint32_t, std::string_view> IndexPiecesBySource(const Pieces& pieces,
                                                         uint32_t source_count);

// One worker's pairs of an item.
struct ListedCounts {
  static constexpr uint32_t kValidationFlag = 1;  // It has a validation rating.
  static constexpr uint32_t kOldFlag = 2;         // It has a training rating that is not recent.
  static constexpr uint32_t kTrainingUnit = 4;

  uint64_t training_code = 0;  // The training ratings times kTrainingUnit, plus the flags.
  uint64_t added_count = 0;    // Pairs of RatingGroup::added.
  uint64_t recency = 0;        // As in RecencySums.
};

// The ids of a bucket that its worker knows before the lists arrive (item_id_exchange.h).
struct SharedIds {
  IdColumn ids;  // In (hash, id) order.
  // By source: a bitmap over `ids` of the items whose ids its lists may omit.
  std::map<uint32_t, std::vector<uint64_t>> bitmaps;
};

inline constexpr uint32_t kCountOrder = 3;  // Of the code of ListedCounts::training_code.

// Encodes one list: a 32-bit count and that many shared items as bit-coded counts, a 32-bit size
// and that many bytes of counted ids for the other items' added pairs, a 32-bit count and that many
// items as gaps and bit-coded counts, a 32-bit size and that many bytes of counted ids for the
// items whose id or count is too large for that, the same for the counts of added dislikes, and the
// bit-coded recency of each listed item unless all are 0.
class ItemListWriter {
 public:
  // `shared_item_count` is 0, or that of the source's bitmap of SharedIds.
  explicit ItemListWriter(size_t shared_item_count = 0);

  // Call it for each of those, in order. An item whose counts are 0 is not listed.
  [[gnu::always_inline]] void AppendSharedItem(ListedCounts counts) {
    const uint64_t code = 2 * counts.training_code + (counts.added_count > 0 ? 1 : 0);
    shared_bits_.WriteNumber(code, kCountOrder + 1);
    if (counts.added_count > 0) shared_bits_.WriteNumber(counts.added_count, 0);
    if (code != 0) recencies_.push_back(counts.recency);
  }
  // Appends any other item, in any order.
  void AppendItem(const IdView& id, ListedCounts counts);
  // `count` of the added pairs of a listed item have no positive value.
  void AppendAddedDislikes(const IdView& id, uint64_t count) {
    added_dislikes_.AppendCountedId(id, count);
  }
  void WriteList(ByteWriter& list);

 private:
  size_t shared_item_count_;
  std::unique_ptr<char[]> shared_bytes_;
  BitWriter shared_bits_;
  std::vector<uint64_t> recencies_;        // Of the listed items, in the order of the list.
  std::vector<hwy::K64V64> packed_items_;  // The value is the recency.
  ByteWriter other_items_;
  std::vector<uint64_t> other_recencies_;
  ByteWriter added_items_;
  ByteWriter added_dislikes_;
};

struct MergedItems {
  // Returns the number of the item's pairs in the final model.
  uint64_t CountPairs(size_t item) const { return counts[item] + added_counts[item]; }
  // `adds_later_pairs` says whether the added pairs are those from validation_after on.
  RecencySums GetRecencySums(size_t item, bool adds_later_pairs) const {
    if (!adds_later_pairs) return {counts[item], recencies[item]};
    const auto dislikes = added_dislike_counts.find(item);
    return {counts[item], recencies[item],
            added_counts[item] - (dislikes == added_dislike_counts.end() ? 0 : dislikes->second)};
  }

  IdColumn ids;  // In (hash, id) order. A shared id may be in no list.
  std::vector<uint64_t> hashes;
  std::vector<uint64_t> counts;
  std::vector<uint64_t> added_counts;
  absl::flat_hash_map<uint32_t, uint64_t> added_dislike_counts;  // By item, if not 0.
  std::vector<uint64_t> recencies;
  std::vector<bool> is_old;  // In any list.
  // For each record of the input lists, in order, its index in `ids`.
  std::vector<uint32_t> indices;
  std::vector<uint8_t> has_validation;  // By record, like `indices`.
  std::vector<size_t> list_offsets;     // Each input list's range in `indices`.
};

// All items of one bucket. List i of `items` came from the worker segments[i], which ascend.
struct ItemBucket {
  MergedItems items;
  std::vector<uint32_t> segments;
};

// `lists` are by source. Throws kCorruption if one is malformed.
ItemBucket MergeItemLists(const std::map<uint32_t, std::string_view>& lists,
                          const SharedIds& shared, uint64_t hash_key);

}  // namespace dsgd::shuffle
