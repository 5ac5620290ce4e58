// The running job's side of the Scheduler's division of the workers' memory. An attempt leaves a
// running transfer its memory. If the rest is too little, the job waits for the transfer's end, and
// then excludes transfers while it allocates.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"
#include "coordinator/scheduler/scheduler.h"

namespace dsgd {

// One instance serves all attempts of a run. The references outlive it, and `state` is always the
// committed one.
class MemoryGrant {
 public:
  // `on_released` runs when a transfer that the job waits for ends.
  MemoryGrant(Scheduler& scheduler, const JobRunSpec& spec, const RunState& state,
              const WorkerView& workers, std::function<void()> on_released);

  // Returns which transfer keeps the next attempt from starting, or an empty string.
  std::string GetWaitingReason() const;
  // Sets the transfer_bytes of `next`, and counts the job as allocating until ResetAttempt.
  void ReserveMemory(RunState& next);
  // Call it when the start or the end of an attempt has committed.
  void ResetAttempt(bool has_lacked_memory_beside_transfer);
  // Call it periodically.
  void RecordTransferOverlap();
  // Whether a transfer may be the cause if this attempt lacks memory.
  bool HasSharedMemory() const { return state_.transfer_bytes() > 0 || has_overlapped_transfer_; }
  // Whether training with `next` leaves its memory to a transfer that has started during ingest.
  bool FitsBesideTransfer(const RunState& next) const;

 private:
  bool IsAllocating() const;
  bool ExcludesTransfers() const { return has_yielded_to_transfer_ && IsAllocating(); }
  uint64_t GetTransferBudget(const RunState& state) const;
  uint64_t GetActiveTransferBytes() const;

  const Scheduler& scheduler_;
  const JobRunSpec& spec_;
  const RunState& state_;
  const WorkerView& workers_;
  // As RunState.awaits_transfers, but for this term: an earlier leader's tasks may still run.
  bool has_yielded_to_transfer_ = false;
  bool is_starting_attempt_ = false;  // Its transfer_bytes are chosen, but not yet committed.
  bool has_overlapped_transfer_ = false;
  ReleaseHandle registration_;
};

}  // namespace dsgd
