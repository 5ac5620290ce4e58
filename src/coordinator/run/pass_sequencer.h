// Follows the passes of one attempt: it finds the current pass after a change of leader, audits a
// finished one and plans the next.
//
// A pass ends when the next one is released, and commits once every active replica has reported the
// same digests. Both normally happen at once. But in a job with visits a user epoch, or a pass
// without blocks, may end early, with one replica of each segment, and an item epoch once the late
// ones' workers hold its columns (journal/design/late-replicas.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "coordinator/run/pass_barrier.h"
#include "coordinator/run/run_state.h"
#include "meta/meta_store.h"
#include "model/pass.h"

namespace dsgd {

struct TrainingStart {
  RunState state;
};
struct PassRequest {
  std::string worker;
  std::string pass_digest;  // The blob to send; if empty, the worker's newest pass.
};
struct PassRelease {
  PassSpec spec;
  Buffer encoded_spec;
};
using RecoveryStep =
    std::variant<std::monostate, TrainingStart, PassRequest, PassRelease, AttemptEnd>;

// The caller gives the result of PlanNextPass to SetNextPass.
struct FinishedPass {
  PassSpec spec;
  std::vector<Buffer> statistics;  // One per root of the relay tree.
};
// Commits passes, ends the current one, or both. The end of the last one may start a generation.
struct PassTransition {
  RunState state;
  std::vector<MetaWrite> writes;  // The ledgers of the committed passes.
  std::optional<PassRelease> next;
};
using BarrierStep =
    std::variant<std::monostate, FinishedPass, PassTransition, AttemptEnd, JobFailure>;

// What the other parts of a run allow.
struct LagPermission {
  bool may_end_early = false;  // For the current pass.
  std::function<bool(const PassSpec& next)> is_checkpoint_due;
};

// The references outlive it.
class PassSequencer {
 public:
  PassSequencer(const JobRunSpec& spec, const BlobView& blobs, TimePoint now)
      : spec_(spec), blobs_(blobs), progressed_at_(now) {}

  // Returns whether the status may allow a further step.
  bool RecordStatus(const std::string& worker, const proto::job::WorkerStatus& status,
                    TimePoint now);
  void ForgetWorker(const std::string& worker);
  void ReceivePass(Buffer encoded_spec) { received_pass_ = std::move(encoded_spec); }
  void RecordProgress(TimePoint now) { progressed_at_ = now; }
  // Returns when a pass last started or a sub-epoch ended.
  TimePoint GetAdvanceTime() const { return advanced_at_; }
  PassBarrier& GetBarrier() { return barrier_; }

  std::optional<AttemptEnd> CheckProgress(TimePoint now) const;
  bool NeedsRecovery() const { return !pass_ || newest_worker_pass_ > pass_->spec.index; }
  // The first pass of the attempt waits for `is_replicated`.
  RecoveryStep RecoverPass(const RunState& state, bool is_replicated, Instant now);
  BarrierStep CheckBarrier(const RunState& state, const LagPermission& permission,
                           int64_t unix_ms) const;
  void SetNextPass(const RunState& state, std::variant<PassRelease, Error> next);
  // Returns whether GetLag has changed.
  bool UpdateLag(const RunState& state, const LagPermission& permission, TimePoint now);
  const PassLag& GetLag() const { return lag_; }

  // Whether `spec` follows a pass of this leader, and no worker can have started it.
  bool IsUnstarted(const PassSpec& spec) const { return pass_ && spec.index > newest_worker_pass_; }
  void SetPass(const RunState& state, PassRelease pass, TimePoint now);
  // Returns the newest released pass.
  const std::optional<PassRelease>& GetPass() const { return pass_; }
  uint32_t CountUncommittedSubEpochs(const RunState& state) const;
  // Whether a worker that fails now may have finished blocks that no survivor has heard of.
  bool MayLoseBlocks(const RunState& state) const;

 private:
  RecoveryStep RequestPass(const RunState& state, TimePoint now);
  BarrierStep CommitEndedPasses(const RunState& state) const;
  BarrierStep EndPass(const RunState& state, const LagPermission& permission,
                      int64_t unix_ms) const;
  BarrierStep EndTrainingWithoutJoiners(const RunState& state, int64_t unix_ms) const;
  bool MayEndEarly(const RunState& state, const LagPermission& permission) const;
  bool MayEndItemEpochEarly(const RunState& state, const LagPermission& permission) const;
  bool MayStartEarly(const RunState& state, const LagPermission& permission,
                     const PassSpec& next) const;
  // Returns the nodes that may not have finished the passes before the current one.
  std::vector<uint32_t> ListNodesInEarlierPasses(const RunState& state) const;

  const JobRunSpec& spec_;
  const BlobView& blobs_;
  std::optional<PassRelease> pass_;
  uint32_t finished_sub_epochs_ = 0;  // Of that pass, on the fastest worker.
  PassBarrier barrier_;
  // The pass after it, with the generation of the reports from which it was planned.
  std::optional<std::pair<uint64_t, std::variant<PassRelease, Error>>> next_;
  PassLag lag_;
  TimePoint lag_changed_at_;
  // The generation in which lag_ was set to the nodes that had not finished the current pass.
  std::optional<uint64_t> reporters_generation_;
  std::map<std::string, uint32_t> worker_passes_;  // The newest that each holds.
  // The generation of each whose status has_final_columns of that pass.
  std::map<std::string, uint64_t> final_column_generations_;
  std::optional<uint32_t> newest_worker_pass_;
  std::string newest_worker_;  // It holds newest_worker_pass_.
  TimePoint requested_at_;
  Buffer received_pass_;
  TimePoint progressed_at_;
  TimePoint advanced_at_ = progressed_at_;
};

// Returns whether `spec` follows the validation, so that the quality gate can decide.
inline bool IsGatedPass(const PassSpec& spec) { return spec.is_final || spec.is_refit; }

// Returns the pass after `finished`. The gate's comparison comes before the first gated
// pass. It may take seconds, and throws kDiverged.
PassSpec PlanNextPass(const JobRunSpec& spec, const DatasetSummary& summary,
                      const FinishedPass& finished);

// Sets the stored progress to that at the start of `pass`.
void SetProgress(RunState& state, const TrainingOptions& options, const PassSpec& pass);

}  // namespace dsgd
