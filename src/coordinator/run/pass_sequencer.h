// Follows the passes of one attempt: it finds the current pass after a change of leader, audits a
// finished one and plans the next.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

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

struct FinishedPass {
  PassSpec spec;
  std::vector<Buffer> statistics;  // One per root of the relay tree.
  std::vector<MetaWrite> writes;   // The ledger of its epoch, if it trained one.
};
using BarrierStep = std::variant<std::monostate, FinishedPass, AttemptEnd>;

// The references outlive it.
class PassSequencer {
 public:
  PassSequencer(const JobRunSpec& spec, const BlobView& blobs, TimePoint now)
      : spec_(spec), blobs_(blobs), progressed_at_(now) {}

  // Returns whether the worker holds a pass that this leader has not released.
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
  BarrierStep CheckBarrier(const RunState& state) const;

  // Whether `spec` follows a pass of this leader, and no worker can have started it.
  bool IsUnstarted(const PassSpec& spec) const { return pass_ && spec.index > newest_worker_pass_; }
  void SetPass(PassRelease pass, TimePoint now);
  // Returns the newest released pass.
  const std::optional<PassRelease>& GetPass() const { return pass_; }
  uint32_t CountUncommittedSubEpochs(const RunState& state) const;

 private:
  RecoveryStep RequestPass(const RunState& state, TimePoint now);

  const JobRunSpec& spec_;
  const BlobView& blobs_;
  std::optional<PassRelease> pass_;
  uint32_t finished_sub_epochs_ = 0;  // Of that pass, on the fastest worker.
  PassBarrier barrier_;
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

// Returns `state` with `finished` committed and `next` as its next pass.
RunState CommitPass(RunState state, const TrainingOptions& options, const PassSpec& finished,
                    const PassSpec& next, int64_t unix_ms);

// Sets the stored progress to that at the start of `pass`.
void SetProgress(RunState& state, const TrainingOptions& options, const PassSpec& pass);

}  // namespace dsgd
