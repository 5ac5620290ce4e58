// Decides when an attempt starts and ends, and how its placement changes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/run/outage_policy.h"
#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// One instance serves one attempt, or the wait before it. The references outlive it.
class AttemptController {
 public:
  AttemptController(const JobRunSpec& spec, const WorkerView& workers, const BlobView& blobs,
                    TimePoint now, std::optional<TimePoint> shard_missing_since = {})
      : spec_(spec),
        workers_(workers),
        blobs_(blobs),
        created_at_(now),
        outages_(spec, workers, blobs, shard_missing_since) {}

  // Without `are_replicas_needed`, the loss of a segment does not end the attempt.
  AttemptStep PlanStep(const RunState& state, bool are_replicas_needed, Instant now);
  // Call it when a NewPlacement has committed.
  void RecordPlacement(TimePoint now);

  // Whether the segments have the replicas that the first pass needs.
  bool IsReplicated() const { return is_replicated_; }
  // Whether the last PlanStep found replicas missing that the healthy workers could hold. It is
  // false while a segment has no reachable replica.
  bool IsRebuildingReplicas() const { return is_rebuilding_replicas_; }
  // Whether it found that the leaving worker has a segment to hand over.
  bool IsHandingOver(const std::string& name) const { return handover_workers_.contains(name); }
  // Returns what the last PlanStep found the job to be waiting for, or an empty string.
  const std::string& GetWaitingReason() const { return waiting_reason_; }
  JobWait GetWait() const;
  // Whether its ingest waits for a blob that has no readable copy.
  bool AwaitsShard() const { return is_ingesting_ && GetShardOutageStart(); }
  bool IsIngesting() const { return is_ingesting_; }
  // Whether it found a segment being built or unreachable. The timeout of a pass does not apply
  // then.
  bool IsAwaitingSegments() const { return is_ingesting_ || !waiting_reason_.empty(); }
  std::optional<TimePoint> GetShardOutageStart() const { return outages_.GetShardOutageStart(); }

 private:
  AttemptStep SelectStep(const RunState& state, bool are_replicas_needed, Instant now);
  AttemptStep StartAttempt(const RunState& state, Instant now);
  AttemptStep AwaitIngest(const RunState& state, TimePoint now);
  bool HasEverySegmentBeenReplicated(const RunState& state);
  bool LacksReplicas(const RunState& state) const;
  std::optional<AttemptEnd> CheckForStraggler(const RunState& state, TimePoint now) const;
  AttemptStep UpdatePlacement(const RunState& state, bool are_replicas_needed, Instant now);
  NewPlacement PlaceStandbys(RunState state) const;
  PlacementPlan PlanNextPlacement(const RunState& state, bool retains_replicas = false) const;

  const JobRunSpec& spec_;
  const WorkerView& workers_;
  const BlobView& blobs_;
  const TimePoint created_at_;
  OutagePolicy outages_;
  bool is_ingesting_ = false;
  bool is_replicated_ = false;
  bool is_rebuilding_replicas_ = false;
  std::set<uint32_t> replicated_segments_;  // They have had all their replicas, and still have one.
  // By segment: the workers whose member failed before the first pass.
  std::map<uint32_t, std::set<std::string>> failed_workers_;
  std::set<std::string> handover_workers_;
  uint32_t observed_pass_ = 0;
  TimePoint placed_at_;
  std::optional<TimePoint> slot_absent_since_;  // While a lost slot waits for its worker.
  std::string waiting_reason_;
  bool awaits_absent_workers_ = false;
};

}  // namespace dsgd
