// Merges the rows of earlier snapshots with those that a worker has received, into the job's
// groups and into the next snapshot.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "ingest/cache/partition_cache.h"
#include "ingest/cache/row_weigher.h"
#include "ingest/shuffle/pair_store.h"
#include "ingest/shuffle/round_context.h"

namespace dsgd::shuffle {

// Its methods throw Error.
class SnapshotMerger {
 public:
  // `totals` are those of all reading. It adds the items of `snapshots` to `item_table`. The
  // references must outlive it.
  SnapshotMerger(PartitionCache& cache, SnapshotsBySource snapshots, const Totals& totals,
                 const InputFacts& facts, SharedIdTable& item_table, RoundContext& context);

  // Empties own stripe `index` of the sealed `store`. Different stripes may be taken concurrently.
  RatingGroup TakeGroup(size_t index, PairStore& store, const GroupRules& rules);

  // It follows all groups.
  void FinishSnapshot();

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  struct Source {
    HashRange users;
    RowFormat format;
    Array<uint32_t> items;             // The index in item_table_ of each of its own.
    std::vector<uint32_t> partitions;  // The same in the plan, unless the job does not use it.
  };
  struct Block {
    const Source* source = nullptr;
    Buffer bytes;
  };
  class CachedUsers;

  void AddSource(uint32_t index, const CachePlan& plan, Snapshot snapshot);

  PartitionCache& cache_;
  SharedIdTable& item_table_;
  RoundContext& context_;
  const Layout layout_;
  std::deque<Source> sources_;
  std::vector<std::vector<Block>> blocks_;  // By own stripe, in ascending order of hashes.
  SnapshotHeader next_header_;
  std::optional<RowFormat> next_format_;
  std::optional<RecordedRowWeigher> weigher_;
  std::optional<ItemSet> used_items_;
};

}  // namespace dsgd::shuffle
