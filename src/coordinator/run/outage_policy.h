// Decides how long a job waits for missing workers, shards or replicas
// (journal/design/recovery.md).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

bool HasReadableCheckpoint(const RunState& state, const BlobView& blobs);
bool HasReadableFallback(const RunState& state, const BlobView& blobs);

// One instance serves one attempt, or the wait before it. The references outlive it.
class OutagePolicy {
 public:
  OutagePolicy(const JobRunSpec& spec, const WorkerView& workers, const BlobView& blobs,
               std::optional<TimePoint> shard_missing_since)
      : spec_(spec),
        workers_(workers),
        blobs_(blobs),
        shard_missing_since_(shard_missing_since),
        checkpoint_missing_since_(shard_missing_since) {}

  // For the instance of the next step, so that a wait for a checkpoint counts toward the timeout of
  // a version that is missing too.
  std::optional<TimePoint> GetShardOutageStart() const { return shard_missing_since_; }

  // Returns nothing if an attempt should start on the `worker_count` healthy workers.
  std::optional<AttemptStep> AwaitWorkers(const RunState& state, size_t worker_count,
                                          TimePoint now);
  // Returns nothing once the backoff after the last attempt has elapsed.
  std::optional<AttemptWait> AwaitBackoff(const RunState& state, Instant now);
  // Covers the shards that an ingest fetches.
  AttemptStep AwaitShards(const RunState& state, TimePoint now);
  // No in-sync replica of `segments` is reachable.
  AttemptStep AwaitSegments(const RunState& state, const std::vector<uint32_t>& segments,
                            Instant now);
  // Returns nothing unless `plan` retains unreachable replicas and may continue to.
  std::optional<AttemptWait> AwaitReplacements(const PlacementPlan& plan, TimePoint now);
  // Returns nothing unless `next` drops a participant of `current` that is one of several cut-off
  // workers. This leader is then the one that has failed, and ResignationPolicy replaces it.
  std::optional<AttemptWait> AwaitCutOffWorkers(const Placement& current, const Placement& next,
                                                TimePoint now);
  // Whether segments have just become reachable again, and many of their workers are yet to follow.
  bool AreWorkersReconnecting(const Placement& placement, TimePoint now) const;

  // Starts or ends the outage that AwaitWorkers and AwaitSegments time. Returns its duration.
  Duration RecordBlocked(bool is_blocked, TimePoint now);
  void RecordProgress() { blocked_since_.reset(); }

 private:
  bool LacksPreviousShard() const;
  bool AwaitArrivals(const RunState& state, size_t worker_count, bool can_start, TimePoint now);

  const JobRunSpec& spec_;
  const WorkerView& workers_;
  const BlobView& blobs_;
  std::optional<TimePoint> shard_missing_since_;
  std::optional<TimePoint> checkpoint_missing_since_;
  std::optional<TimePoint> blocked_since_;
  std::optional<TimePoint> startable_since_;
  std::optional<TimePoint> backoff_since_;
  std::optional<TimePoint> retaining_since_;
  std::optional<TimePoint> cut_off_since_;
  std::optional<TimePoint> segments_awaited_at_;
  bool has_lacked_workers_ = false;
};

}  // namespace dsgd
