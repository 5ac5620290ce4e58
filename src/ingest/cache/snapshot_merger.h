// Merges the rows of earlier snapshots with those that a worker has received, into the job's
// groups and into the next snapshot.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "ingest/cache/dropped_users.h"
#include "ingest/cache/item_merge.h"
#include "ingest/cache/partition_cache.h"
#include "ingest/cache/row_checksum.h"
#include "ingest/cache/row_weigher.h"
#include "ingest/shuffle/pair_store.h"
#include "ingest/shuffle/round_context.h"

namespace dsgd::shuffle {

// Its methods throw Error.
class SnapshotMerger {
 public:
  // `totals` are those of all reading. `item_table` has the received items, and gets other
  // indices and the items of `snapshots`. The references must outlive it.
  SnapshotMerger(PartitionCache& cache, SnapshotsBySource snapshots, const Totals& totals,
                 const InputFacts& facts, SharedIdTable& item_table, RoundContext& context);

  // Empties own stripe `index` of the sealed `store`. Different stripes may be taken concurrently.
  RatingGroup TakeGroup(size_t index, PairStore& store, const GroupRules& rules);

  // It follows all groups, and adds the number of excluded users and the row checksum to the
  // totals.
  void FinishSnapshot();

 private:
  struct Source {
    HashRange users;
    RowFormat format;
    std::vector<uint16_t> partitions;  // As for BlockReader::DecodePairs.
    ItemMap items;
  };
  struct Block {
    const Source* source = nullptr;
    Buffer bytes;
  };
  class CachedUsers;

  void AddSource(uint32_t index, const CachePlan& plan, Snapshot& snapshot);

  PartitionCache& cache_;
  SharedIdTable& item_table_;
  RoundContext& context_;
  const Layout layout_;
  std::deque<Source> sources_;
  std::vector<std::vector<Block>> blocks_;  // By own stripe, in ascending order of hashes.
  SnapshotHeader next_header_;
  std::optional<RowFormat> next_format_;
  std::optional<RecordedRowWeigher> weigher_;
  std::optional<MergedRowChecksum> row_checksum_;
  std::atomic<uint32_t> kept_checksum_ = 0;  // Without the excluded users.
  ItemMap received_items_;
  DroppedUsers dropped_users_;
};

}  // namespace dsgd::shuffle
