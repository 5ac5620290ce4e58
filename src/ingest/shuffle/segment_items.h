// The items that the stripes of one worker have rated, with their counts.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shared_id_table.h"

namespace dsgd::shuffle {

class SegmentItems {
 public:
  // Counts the ratings of the active users of `stripes`. `dictionary` must outlive this object.
  SegmentItems(const SharedIdTable& dictionary, std::span<const StripeGroups> stripes,
               uint32_t bucket_count, uint64_t hash_key, Executor& executor);

  // Returns the dictionary indices of the bucket's rated items, in (hash, id) order.
  std::span<const uint32_t> GetBucket(size_t bucket) const {
    return {order_.data() + bucket_offsets_[bucket], order_.data() + bucket_offsets_[bucket + 1]};
  }
  size_t GetIndexLimit() const { return training_counts_.size(); }

  // Appends those items to `list` with an ItemListWriter.
  void WriteList(uint32_t bucket, ByteWriter& list) const;
  IdColumn CopyIds(size_t bucket) const { return dictionary_->CopyIds(GetBucket(bucket)); }

 private:
  uint32_t GetAddedCount(uint32_t item) const {
    return item < added_counts_.size() ? added_counts_[item] : 0;
  }
  void CountRatings(std::span<const StripeGroups> stripes, size_t task, size_t task_count);
  void SortItems(uint32_t bucket_count, uint64_t hash_key, Executor& executor);

  const SharedIdTable* dictionary_;
  // By dictionary index.
  Array<uint32_t> training_counts_;
  Array<uint8_t> has_validation_;
  Array<uint32_t> recent_counts_;  // Empty if all are 0.
  Array<uint32_t> added_counts_;   // Empty if all are 0.
  Array<uint32_t> order_;
  std::vector<size_t> bucket_offsets_;
};

}  // namespace dsgd::shuffle
