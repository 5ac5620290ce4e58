// The items that the users of one worker have rated, with their counts.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/item_lists.h"
#include "ingest/shuffle/item_order.h"
#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

// Returns the items that SegmentItems would list, without counting them.
ItemSet FindRatedItems(const SharedIdTable& dictionary, std::span<const RatingGroup> groups,
                       Executor& executor);

class SegmentItems {
 public:
  // Counts the ratings of the active users of `groups`. `dictionary` must outlive this object.
  SegmentItems(const SharedIdTable& dictionary, std::span<const RatingGroup* const> groups,
               uint32_t bucket_count, uint64_t hash_key, Executor& executor);

  // It has the rated items.
  std::span<const uint32_t> GetBucket(size_t bucket) const { return order_.GetBucket(bucket); }
  size_t GetIndexLimit() const { return counts_.size(); }

  // Appends the bucket's items to `list` with an ItemListWriter. The receiver knows the ids of
  // `shared_items`, which are in (hash, id) order and need not be rated.
  void WriteList(uint32_t bucket, std::span<const uint32_t> shared_items, ByteWriter& list) const;

 private:
  // A worker has below 2^29 users, so the counts fit.
  struct Counts {
    bool IsRated() const { return training_code != 0 || added_count != 0; }
    ListedCounts Widen() const { return {training_code, added_count, recency}; }

    uint32_t training_code;  // As in ListedCounts.
    uint32_t added_count;
    uint32_t recency;
  };

  // Returns the rated items.
  ItemSet CountRatings(std::span<const RatingGroup* const> groups, Executor& executor);
  // Sets `field` of all items to the sum of what count_user(group, user, add_pairs) adds. The bits
  // of `flag_mask` are combined by OR.
  void SumField(std::span<const RatingGroup* const> groups, uint32_t Counts::* field,
                uint32_t flag_mask, Executor& executor, const auto& count_user);
  std::vector<Counts> GatherCounts(std::span<const uint32_t> items) const;

  const SharedIdTable* dictionary_;
  Array<Counts> counts_;                                          // By dictionary index.
  absl::flat_hash_map<uint32_t, uint32_t> added_dislike_counts_;  // Likewise, if not 0.
  ItemOrder order_;
};

}  // namespace dsgd::shuffle
