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

// The methods are listed in the order of their calls. They throw Error.
class PartitionCache {
 public:
  explicit PartitionCache(RoundContext& context) : context_(context) {}

  // On the loop, only before AcceptPlan, and once the context has read its excluded users.
  CacheOffer OfferSnapshots(std::vector<std::vector<Buffer>> snapshots);
  // On the loop, and once.
  void AcceptPlan(const proto::ingest::Assignment& assignment, const InputFacts& facts);
  // The sources whose rows this worker sends.
  const std::vector<uint32_t>& GetServedSources() const { return served_sources_; }
  // On the loop, for each assignment.
  void AddLostSources(const proto::ingest::Assignment& assignment);
  const CachePlan& GetPlan() const { return plan_; }

  // Sends the rows of this worker's sources. Returns the totals of the partitions whose first
  // source is among them.
  Totals SendSources(const std::function<void()>& before_send, const Outbox& outbox);

  // `bundles` are all that passed IsSnapshotBundle. `totals` are those of all reading.
  SnapshotsBySource TakeSources(std::vector<Buffer> bundles, const Totals& totals);

  // These are thread-safe, and build the next snapshot. Once it is dropped, they keep nothing.
  bool IsKeepingSnapshot();
  void KeepBlocks(std::vector<Buffer> blocks);
  void KeepDictionary(Snapshot without_blocks);
  void DropSnapshot();

  // Sets the counts of partitions, and the snapshot if it fits beside the replicas until it is
  // written.
  void CompleteResult(IngestResult& result);

 private:
  RoundContext& context_;
  CacheOffer offer_;
  std::vector<Snapshot> offered_;  // Like those of offer_.
  std::vector<uint32_t> served_sources_;
  std::set<uint32_t> lost_sources_;
  CachePlan plan_;
  PairRules rules_;
  Grid grid_;
  SnapshotsBySource own_parts_;
  std::vector<int> counted_partitions_;  // Those of InputOptions::inputs that have rows.
  std::mutex next_mutex_;
  std::optional<Snapshot> next_;
};

// Returns the totals of splits of the partition `index`, with their facts for the next snapshot.
Totals ComputePartitionTotals(RowFacts facts, const CachePlan& plan, uint32_t index,
                              const PairRules& rules, bool is_refit);

}  // namespace dsgd::shuffle
