// Drives one job from ingest to durable shards, through any failures of workers or coordinators.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/hash.h"
#include "coordinator/membership/coordinator_context.h"
#include "coordinator/records/job_keys.h"
#include "coordinator/run/run_state.h"
#include "coordinator/scheduler/scheduler.h"
#include "model/metadata.h"
#include "protocol/job_status.h"

namespace dsgd {

struct JobRunResult {
  std::string error;  // Empty on success.
  // If set, the job has not ended. The caller stores it, and references its checkpoints before it
  // destroys the run.
  std::optional<RunState> suspended_state;
  // On success: every shard is durable at the time of the callback, and referenced until the run is
  // destroyed.
  std::vector<Digest> shards;
  ModelMetadata metadata;
  std::vector<std::vector<Digest>> known_item_blobs;  // By segment; as durable as the shards.
  std::string dataset_id;
  std::vector<std::string> gate_warnings;        // They describe the job, so `metadata` omits them.
  std::optional<std::string> gate_refusal;       // If set, the model is only a candidate.
  std::optional<TimePoint> shard_missing_since;  // Set if the run was waiting for a shard.
};

// The current shards of the versions that a job reads. Restoring a version replaces some.
struct VersionShards {
  std::vector<Digest> warm_start;
  std::vector<Digest> baseline;
  std::vector<Digest> baseline_trained_pairs;  // Empty once the job has given them up.
  bool is_baseline_imported = false;  // Or restored, from a publication that may lack the pairs.
  std::string waiting_reason;         // Empty unless a version is being restored.
};

// At most one exists at a time. It owns the key GetRunKey(job_id), which the caller deletes in the
// transaction that finishes the job, and writes the job's ledger under GetLedgerPrefix(job_id).
// Destroying it stops the run; the workers keep their state until ReleaseWorkers.
class JobRun {
 public:
  // `stored_state` is the value of the run key, or empty. `on_finished` runs once, from the loop;
  // the run writes nothing to the store afterwards. Throws Error if `stored_state` is unusable.
  JobRun(const CoordinatorContext& context, Scheduler& scheduler, JobRunSpec spec,
         const std::string& stored_state, std::function<void(JobRunResult)> on_finished);
  ~JobRun();

  // Returns what the run knows of the job's status. The state is not a final one.
  JobStatus GetStatus() const;

  // An ingest restarts if the shards have changed. It leaves the workers' memory to a restoration.
  void SetVersionShards(VersionShards shards);

  // While it is set, the run ends with a suspended_state as soon as that loses no training: at once
  // before its first pass, and otherwise before the next epoch that can be a checkpoint.
  void SetSuspensionRequested(bool is_requested);
  // Whether it continues despite that request, since it lacks the memory to resume.
  bool IsSuspensionRefused() const;

  bool IsTraining() const;  // Or committing.
  JobWait GetWait() const;
  bool HasAbsentWorkers() const;  // Dead ones that may still return.
  // Returns the size of the final shards that have no copy, if the gate has passed and the commit
  // has stalled for lack of disk space.
  std::optional<uint64_t> CountMissingCommitBytes() const;

  // Returns the id under which workers store the segments; empty during ingest.
  const std::string& GetDatasetId() const;

  // Returns the number of segments that have fewer in-sync replicas than the job asks for,
  // or than the cluster has workers, dead and draining ones included.
  size_t CountUnderReplicatedSegments() const;

  // Whether training lacks replicas that the workers in service can provide, or has yet to plan for
  // a change of those workers. It is false while the job needs other workers to continue.
  bool IsRebuildingReplicas() const;
  // Returns how many workers, besides the leaving ones, can fail without a restart of training.
  size_t CountToleratedFailures() const;
  // Whether the leaving worker may have a segment that too few staying workers have.
  bool IsHandingOver(const std::string& name) const;

  // Returns the workers of the run in ring order; empty before ingest starts.
  std::vector<std::string> ListRing() const;

  // Whether the worker takes part in ingest or holds a replica; a drained worker does neither.
  bool IsWorkerInUse(const std::string& name) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

// Makes the workers drop every run so far. Call it only after the job's end has committed: until
// then, the next leader continues the job and needs their state.
void ReleaseWorkers(const CoordinatorContext& context);

}  // namespace dsgd
