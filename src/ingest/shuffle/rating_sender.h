// Reads splits and sends each row to the stripe of its user's hash.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "engine/grid.h"
#include "ingest/cache/cache_plan.h"
#include "ingest/ingest.h"
#include "ingest/shuffle/pair_store.h"
#include "ingest/shuffle/shuffle.pb.h"

namespace dsgd::shuffle {

// Rows are sent as they are read until pairs are seen to repeat. From then on they are combined in
// a PairStore, which is sent whenever it is full. Recorded rows are never combined. Thread-safe.
class RatingSender {
 public:
  // Called between batches of work. It may wait for the network, merge bundles or throw.
  using BatchCallback = std::function<void()>;

  // All rows go straight into `local_store` unless it is null. It and the references must outlive
  // the last call.
  RatingSender(const IngestSpec& spec, const Grid& grid, const PairRules& rules,
               const CachePlan& plan, PairStore* local_store, Executor& executor)
      : spec_(spec),
        grid_(grid),
        rules_(rules),
        plan_(plan),
        local_store_(local_store),
        executor_(executor) {}

  // Returns the row counts and the content digest of `split`.
  proto::ingest::Totals ReadSplit(const proto::ingest::Assignment::Split& split,
                                  const BatchCallback& before_batch, const Outbox& outbox);
  // Sends the pairs that are being combined. It must follow the last ReadSplit.
  void FlushCombinedPairs(const BatchCallback& before_batch, const Outbox& outbox);

 private:
  struct Combiner;
  class SplitReader;

  proto::ingest::Totals RecordSplit(const proto::ingest::Assignment::Split& split,
                                    const BatchCallback& before_batch, const Outbox& outbox);
  SplitSummary ReadRows(const proto::ingest::Assignment::Split& split,
                        const BatchCallback& before_batch,
                        const std::function<void(const RatingBatch&)>& consume) const;
  void CombineRows(const RowBatch& batch, const BatchCallback& before_batch, const Outbox& outbox);
  void SendCombiner(Combiner& combiner, const BatchCallback& before_batch, const Outbox& outbox);

  const IngestSpec& spec_;
  const Grid grid_;
  const PairRules rules_;
  const CachePlan& plan_;
  PairStore* const local_store_;
  Executor& executor_;
  PairCounter read_pairs_;
  std::mutex combiner_mutex_;
  std::shared_ptr<Combiner> combiner_;
};

}  // namespace dsgd::shuffle
