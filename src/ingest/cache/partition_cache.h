// One worker's use of the cache of partitions during one ingest
// (journal/design/partition-cache.md).
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "ingest/cache/row_facts.h"
#include "ingest/cache/snapshot_transfer.h"
#include "ingest/shuffle/round_context.h"

namespace dsgd::shuffle {

// Reads only the headers. It blocks if the job has excluded users. Throws kCorruption.
proto::ingest::CacheOffer CreateCacheOffer(std::span<const StoredSnapshot> snapshots,
                                           RoundContext& context);

// The methods are listed in the order of their calls. They throw Error.
class PartitionCache {
 public:
  explicit PartitionCache(RoundContext& context) : context_(context) {}

  // On the loop, and once.
  void AcceptPlan(const CachePlan& plan, const InputFacts& facts);
  // On the loop, for each assignment.
  void AddLostSources(const proto::ingest::Assignment& assignment);
  const CachePlan& GetPlan() const { return plan_; }

  // Sends the rows that `snapshot` has of `source`. Returns the totals of the partitions whose
  // first source that is. After a replacement it may run during later rounds.
  Totals SendSource(uint32_t source, const Snapshot& snapshot,
                    const std::function<void()>& before_send, const Outbox& outbox);

  // `bundles` are all that passed IsSnapshotBundle. `totals` are those of all reading.
  SnapshotsBySource TakeSources(std::vector<Buffer> bundles, const Totals& totals);

  // These are thread-safe, and build the next snapshot. Once it is dropped, they keep nothing.
  bool IsKeepingSnapshot();
  void KeepBlocks(std::vector<Buffer> blocks);
  void KeepDictionary(Snapshot without_blocks);  // It follows the blocks.
  void DropSnapshot();

  // Sets the counts of partitions, and the snapshot if it fits beside the replicas until it is
  // written.
  void CompleteResult(IngestResult& result);

 private:
  RoundContext& context_;
  std::set<uint32_t> lost_sources_;
  CachePlan plan_;
  PairRules rules_;
  Grid grid_;
  std::vector<uint32_t> counted_partitions_;  // Those of InputOptions::inputs that have rows.
  std::mutex mutex_;                          // Guards the following.
  std::optional<SnapshotsBySource> own_parts_ = SnapshotsBySource();  // Until TakeSources.
  std::optional<std::vector<Buffer>> next_buffers_;
};

// Returns the totals of splits of the partition `index`, with their facts for the next snapshot.
Totals ComputePartitionTotals(RowFacts facts, const CachePlan& plan, uint32_t index,
                              const PairRules& rules, bool is_refit);

}  // namespace dsgd::shuffle
