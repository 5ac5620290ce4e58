// Brings the parts of snapshots to the workers that have their users in this job. They are bundles
// of kReadRound, so they are sent again or discarded with the rows when a worker is replaced.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "engine/grid.h"
#include "ingest/cache/snapshot.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/shuffle.pb.h"

namespace dsgd::shuffle {

using SnapshotsBySource = std::map<uint32_t, Snapshot>;

// Sends other workers the blocks that they need of `source`, with the items of those blocks.
// Returns the part that stays on `own_worker`. It calls `before_send` between bundles.
std::optional<Snapshot> SendSnapshotParts(const Snapshot& snapshot, const CachePlan& plan,
                                          uint32_t source, const Grid& grid, uint32_t own_worker,
                                          Executor& executor,
                                          const std::function<void()>& before_send,
                                          const Outbox& outbox);

// Moves the pair sample of each partition from `totals` to one worker. With the other facts, worker
// 0 would receive a sample per worker and partition.
void SendPairSamples(proto::ingest::Totals& totals, uint32_t worker_count, const Outbox& outbox);

// Whether it is from one of the above.
bool IsSnapshotBundle(const Buffer& bundle);

// Removes the bundles with samples, and returns the totals of those. Throws kCorruption.
proto::ingest::Totals TakePairSamples(std::vector<Buffer>& bundles);

// Throws kCorruption.
void AddSnapshotBundles(std::vector<Buffer> bundles, const CachePlan& plan,
                        SnapshotsBySource& snapshots);

}  // namespace dsgd::shuffle
