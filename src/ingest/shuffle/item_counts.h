// Counts the pairs of one worker's users by item, with few cache and TLB misses.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/executor.h"
#include "ingest/shuffle/array.h"
#include "ingest/shuffle/item_lists.h"
#include "ingest/shuffle/item_set.h"
#include "ingest/shuffle/rating_group.h"

namespace dsgd::shuffle {

// The counters are divided into partitions that fit into a core's cache. Each batch of pairs is
// first sorted by partition, and then one task adds all its pairs of a partition. Short runs of
// indices take the partitions in turn, which spreads the popular items.
class ItemCounts {
 public:
  // A worker has below 2^29 users, so the counts fit.
  struct Counts {
    bool IsRated() const { return (training_code | added_count) != 0; }
    ListedCounts Widen() const { return {training_code, added_count, recency}; }

    uint32_t training_code;  // As in ListedCounts.
    uint32_t added_count;
    uint32_t recency;
  };

  // Counts the pairs of the active users of `groups`, whose items are below `index_limit`.
  ItemCounts(uint32_t index_limit, std::span<const RatingGroup* const> groups, Executor& executor);

  uint32_t GetIndexLimit() const { return index_limit_; }
  ItemSet FindRatedItems(Executor& executor) const;
  std::vector<ListedCounts> GatherCounts(std::span<const uint32_t> items) const;
  // By item, if not 0: the added pairs without a positive value.
  const absl::flat_hash_map<uint32_t, uint32_t>& GetAddedDislikeCounts() const {
    return added_dislike_counts_;
  }

 private:
  static constexpr uint32_t kRunLength = 16;

  struct Slice;

  struct PartitionLayout {
    uint32_t GetPartitionCount() const { return 1U << partition_bits; }
    uint32_t GetPartition(uint32_t item) const {
      return item / kRunLength & (GetPartitionCount() - 1);
    }
    uint32_t GetPosition(uint32_t item) const {
      return (item / kRunLength >> partition_bits) * kRunLength + item % kRunLength;
    }

    uint32_t partition_bits;
  };

  const Counts& GetCounts(uint32_t item) const {
    return counts_[layout_.GetPartition(item) * partition_size_ + layout_.GetPosition(item)];
  }
  void SortSlice(Slice& slice, uint32_t* entries) const;
  void AddPartition(uint32_t partition, std::span<const Slice> slices, const uint32_t* entries);

  uint32_t index_limit_;
  PartitionLayout layout_;
  size_t partition_size_;
  Array<Counts> counts_;
  absl::flat_hash_map<uint32_t, uint32_t> added_dislike_counts_;
};

}  // namespace dsgd::shuffle
