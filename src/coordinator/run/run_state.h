// What the parts of a run share: its specification, its stored state and their views of the
// cluster. The parts do no I/O. They return steps, which JobRun commits and sends.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/event_loop.h"
#include "base/hash.h"
#include "base/release_handle.h"
#include "coordinator/run/run_state.pb.h"
#include "gate/quality_gate.h"
#include "io/input_options.h"
#include "model/metadata.h"

namespace dsgd {

using RunState = proto::run::RunState;

// An attempt is restarted if for this long no worker progresses in ingest, or no sub-epoch ends and
// no placement changes in training (P1).
inline constexpr Duration kProgressTimeout = std::chrono::minutes(10);

// Identical for every leader that runs the job.
struct JobRunSpec {
  std::string job_id;
  std::string model;
  TrainingOptions options;
  InputOptions input;
  uint32_t replica_count = 3;
  std::optional<double> audit_fraction;  // As in JobRequest.
  double checkpoint_interval_seconds = 300;
  bool reuses_segments = true;
  // The version to start from, which the caller keeps referenced; both empty for a cold start.
  std::vector<Digest> warm_start_shards;
  std::optional<ModelMetadata> warm_start_metadata;
  // The caller keeps its previous version referenced if it has max_regression.
  QualityGate gate;
  bool keeps_known_items = false;  // The final shards come with the blobs of KnownItems.
  // Set if this job has yielded, or the previous job has just failed while it waited for the same
  // versions' shards. The timeouts of missing shards then continue. A new leader starts them again.
  std::optional<TimePoint> shard_missing_since;
};

// One moment on both clocks. Only unix_ms is comparable between leaders.
struct Instant {
  TimePoint time;
  int64_t unix_ms = 0;
};

// The phases of an attempt, in order.
enum class RunPhase : uint8_t {
  kWaiting,      // No attempt has started, or the last one has ended.
  kIngesting,    // Or listing or loading stored segments.
  kReplicating,  // The first standbys are built. A lost segment is still ingested again.
  kTraining,
  kCommitting,
};

// Why a job makes no progress.
struct JobWait {
  enum Cause : uint8_t {
    kNone,
    kAbsentWorkers,  // An attempt needs their memory, their segments or a checkpoint on them.
    kMissingShard,   // Of a version or a checkpoint that ingest reads.
    kRestoration,    // Of such a version.
    kTransfer,       // It is using the workers' memory.
    kFault,          // Of the workers or disks that the attempt uses.
  };

  Cause cause = kNone;
  std::string reason;  // For the job's status.
};

// Two steps that every part may return.
struct AttemptEnd {
  enum Cause : uint8_t {
    kLoss,            // Of a worker or a blob, or another change of the cluster.
    kStall,           // No node failure explains it. Only a few of those are retried.
    kCorruption,      // As kStall. Later attempts use no cached partition, which may be the cause.
    kStraggler,       // The next attempt builds other segments.
    kLostCheckpoint,  // The workers could not fetch it.
    // In these four, the job does not fit into memory.
    kCacheOverflow,
    kUnequalSegments,
    kTooFewWorkers,
    kTransferMemory,
  };

  std::string reason;
  Cause cause = kLoss;
};
struct JobFailure {
  std::string reason;
};

// The steps of AttemptController and its policies.
struct AttemptWait {
  std::string reason;  // For the job's status. It is empty unless an operator can help.
};
struct NewAttempt {
  RunState state;  // The caller sets its run id.
  bool deletes_ledger = false;
};
struct NewPlacement {
  RunState state;
  bool removes_failed_member = false;
};
using AttemptStep = std::variant<AttemptWait, NewAttempt, NewPlacement, AttemptEnd, JobFailure>;

// As the methods of BlobDirectory.
class BlobView {
 public:
  virtual ~BlobView() = default;

  // Whether each blob has a copy on a live node.
  virtual bool AreReadable(const std::vector<Digest>& digests) const = 0;
  virtual bool AreDurable(const std::vector<Digest>& digests) const = 0;
  // Counts the copies of `digests` on live nodes, or of all blobs if it is empty.
  virtual std::map<std::string, size_t> CountCopiesByNode(
      const std::vector<Digest>& digests) const = 0;
  virtual ReleaseHandle AddWriterReference(std::vector<Digest> digests, size_t writer_count) = 0;
  virtual ReleaseHandle SuspendDeletion() = 0;  // As ProtectNewBlobs.
  virtual ReleaseHandle AddCheckpointReference(std::vector<Digest> digests) = 0;
  virtual bool HasUrgentHandover() const = 0;
  virtual bool HaveExtraCopies(const std::vector<Digest>& digests) const = 0;
};

// A run of an earlier release starts again from its input. Throws kConflict for a newer release.
RunState DecodeRunState(const std::string& encoded);
std::string EncodeRunState(RunState state);

RunPhase GetPhase(const RunState& state);
// Whether this attempt has yet to start its first pass.
inline bool IsBeforeTraining(const RunState& state) {
  return GetPhase(state) < RunPhase::kTraining;
}
// Whether the attempt's segments have owners.
inline bool HasPlacedSegments(const RunState& state) {
  return GetPhase(state) >= RunPhase::kReplicating;
}
// Whether the attempt ingests without the cache of partitions.
inline bool OmitsCache(const RunState& state) {
  return state.cache_overflow_worker_count() > 0 &&
         state.healthy_worker_count() <= state.cache_overflow_worker_count();
}
// Whether the attempt has started to ingest or to load its segments.
bool HoldsMemory(const RunState& state);
// Whether any attempt of the job has started to train.
bool HasTrained(const RunState& state);

// Whether the job's item epochs run as visits on the segments of `placement`.
bool HasVisits(const JobRunSpec& spec, const proto::job::Placement& placement);

inline uint32_t GetFirstUncommittedPass(const RunState& state) {
  return state.next_pass() - state.uncommitted_passes_size();
}
// Counts the committed epochs, and one that only late replicas are still training.
uint32_t CountEndedEpochs(const RunState& state);

// Returns an empty summary before the first ingest has ended.
DatasetSummary ParseSummary(const RunState& state);

// Whether the attempt has yet to choose between loading its segments and ingesting.
bool IsListingSegments(const RunState& state);

// Charges the time so far to the current timer, and starts `timer`.
void SwitchTimer(RunState& state, RunState::Timer timer, int64_t unix_ms);
// Until the commit: the time that the current rows took to train, without what restarts have lost.
int64_t GetRetainedTrainingMs(const RunState& state, int64_t unix_ms);

// Returns the checkpoint's shards, followed by its PassSpec if `includes_pass`.
std::vector<Digest> ListCheckpointBlobs(const proto::run::Checkpoint& checkpoint,
                                        bool includes_pass);

// Returns the shards from which the current attempt takes its rows.
std::vector<Digest> ListInitialShards(const JobRunSpec& spec, const RunState& state);

}  // namespace dsgd
