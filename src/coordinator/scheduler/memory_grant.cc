#include "coordinator/scheduler/memory_grant.h"

#include <algorithm>
#include <utility>

#include "coordinator/membership/waiting_reason.h"
#include "coordinator/run/worker_selection.h"

namespace dsgd {

MemoryGrant::MemoryGrant(Scheduler& scheduler, const JobRunSpec& spec, const RunState& state,
                         const WorkerView& workers, std::function<void()> on_released)
    : scheduler_(scheduler), spec_(spec), state_(state), workers_(workers) {
  registration_ = scheduler.RegisterRun(
      [this] {
        return JobMemoryUse{HoldsMemory(state_), IsAllocating(),
                            IsAllocating() ? GetTransferBudget(state_) : UINT64_MAX};
      },
      [this, on_released = std::move(on_released)] {
        RecordTransferOverlap();
        if (!GetWaitingReason().empty()) on_released();
      });
}

std::string MemoryGrant::GetWaitingReason() const {
  if (HoldsMemory(state_)) return "";
  if (scheduler_.GetTransferMemoryUse().is_publishing_top_k) return kTopKWaitingReason;
  return state_.awaits_transfers() && GetActiveTransferBytes() > 0 ? kTransferWaitingReason : "";
}

void MemoryGrant::ReserveMemory(RunState& next) {
  next.set_transfer_bytes(GetActiveTransferBytes());
  is_starting_attempt_ = true;
}

void MemoryGrant::ResetAttempt(bool has_lacked_memory_beside_transfer) {
  has_yielded_to_transfer_ |= has_lacked_memory_beside_transfer;
  is_starting_attempt_ = has_overlapped_transfer_ = false;
}

void MemoryGrant::RecordTransferOverlap() {
  if (HoldsMemory(state_) && GetActiveTransferBytes() > 0) has_overlapped_transfer_ = true;
}

bool MemoryGrant::FitsBesideTransfer(const RunState& next) const {
  const uint64_t transfer_bytes = GetActiveTransferBytes();
  return transfer_bytes == 0 || GetPhase(state_) != RunPhase::kIngesting ||
         transfer_bytes > GetTransferBudget(state_) || transfer_bytes <= GetTransferBudget(next);
}

// The workers' memory grows from an ingest or a load until the end of its first pass.
bool MemoryGrant::IsAllocating() const {
  return is_starting_attempt_ ||
         (HoldsMemory(state_) && state_.next_pass() <= state_.resumed_checkpoint().pass());
}

// Ingest measures the process, so only the memory of training needs an estimate.
uint64_t MemoryGrant::GetTransferBudget(const RunState& state) const {
  if (ExcludesTransfers()) return 0;
  return std::max<uint64_t>(state.transfer_bytes(), EstimateUnusedBytes(spec_, state, workers_));
}

// An excluded transfer has started no task that holds a shard.
uint64_t MemoryGrant::GetActiveTransferBytes() const {
  return ExcludesTransfers() ? 0 : scheduler_.GetTransferMemoryUse().worker_bytes;
}

}  // namespace dsgd
