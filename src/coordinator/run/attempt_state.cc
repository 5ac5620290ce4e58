#include "coordinator/run/attempt_state.h"

#include <fmt/format.h>

#include <algorithm>

#include "coordinator/run/restore_planner.h"
#include "coordinator/run/worker_selection.h"
#include "protocol/ingest_slots.h"

namespace dsgd {
namespace {

using Node = WorkerView::Node;

// These limits bound the time until a job reaches a final state (P1).
constexpr uint32_t kMaxAttemptCount = 100;
constexpr uint32_t kMaxStallCount = 3;

void ClearAttempt(RunState& state, uint32_t uncommitted_sub_epochs) {
  state.set_phase(RunState::WAITING);
  state.clear_ring();
  state.clear_uncommitted_passes();
  state.mutable_placement()->clear_segments();
  state.set_finished_sub_epochs(uint64_t{state.epochs_committed()} * ParseSummary(state).grid_size +
                                uncommitted_sub_epochs);
}

std::string GetCacheMissReason(const JobRunSpec& spec, const RunState& state,
                               const WorkerView::Status& status) {
  if (OmitsCache(state)) return "the cache did not fit into a worker's memory";
  if (!spec.reuses_segments) return "the job has --force-ingest";
  if (state.has_found_corruption()) return "an earlier attempt found damaged data";
  return status.cache_miss_reason();
}

}  // namespace

RunState BeginAttempt(const JobRunSpec& spec, const RunState& state, const WorkerView& workers,
                      bool has_checkpoint, int64_t unix_ms) {
  RunState next = state;
  next.set_phase(RunState::INGESTING);
  next.set_attempt(state.attempt() + 1);
  next.set_attempt_started_at_ms(unix_ms);
  next.clear_placement();
  if (!HasTrained(next)) {  // Nothing depends on an earlier listing yet.
    next.clear_fingerprint();
    next.clear_content_digest();
  }
  const std::vector<Node> selected = SelectIngestWorkers(spec, state, workers);
  next.mutable_placement()->mutable_nodes()->Assign(selected.begin(), selected.end());
  next.clear_resumed_checkpoint();
  if (has_checkpoint) {
    *next.mutable_resumed_checkpoint() = state.checkpoint();
  } else {
    next.clear_checkpoint();
  }
  next.set_next_pass(next.checkpoint().pass());
  next.set_epochs_committed(next.checkpoint().epoch_count());
  const uint64_t kept_sub_epochs =
      uint64_t{next.epochs_committed()} * ParseSummary(state).grid_size;
  next.set_max_sub_epochs_repeated(
      std::max(state.max_sub_epochs_repeated() + kept_sub_epochs, state.finished_sub_epochs()) -
      kept_sub_epochs);
  SwitchTimer(next, RunState::INGEST, unix_ms);
  StartRestore(spec, next);
  return next;
}

RunState RecordIngestResult(const JobRunSpec& spec, const RunState& state,
                            const WorkerView& workers, const WorkerView::Status& first_status) {
  RunState next = state;
  next.set_summary_json(first_status.summary_json());
  next.set_fingerprint(first_status.fingerprint());
  next.set_content_digest(first_status.content_digest());
  next.set_reused_partition_count(first_status.reused_partition_count());
  next.set_cache_miss_reason(GetCacheMissReason(spec, state, first_status));
  Placement& placement = *next.mutable_placement();
  const std::vector<SlotHost> hosts = ListSlotHosts(placement);
  placement.set_slot_count(static_cast<uint32_t>(hosts.size()));
  const Grid grid = PlanGrid(placement, ParseSummary(next).grid_size, spec.replica_count);
  for (uint32_t slot = 0; slot < grid.segment_count; ++slot) {
    next.add_ring(slot);  // FillRing replaces a lost node.
    AddFirstOwner(placement, hosts[slot].node);
  }
  RecordDataset(workers, next);
  next.mutable_dataset()->set_partition_count(first_status.partition_count());
  next.mutable_dataset()->set_max_stripe_count(grid.GetMaxStripeCount());
  return next;
}

std::variant<RunState, JobFailure> EndAttempt(RunState state, const AttemptEnd& end,
                                              uint32_t uncommitted_sub_epochs, int64_t unix_ms) {
  if (end.cause == AttemptEnd::kStall || end.cause == AttemptEnd::kCorruption)
    state.set_stall_count(state.stall_count() + 1);
  if (end.cause == AttemptEnd::kCorruption) state.set_has_found_corruption(true);
  if (state.stall_count() > kMaxStallCount ||
      state.attempt() >= kMaxAttemptCount + state.suspension_count()) {
    return JobFailure{
        fmt::format("gave up after {} attempts; in the last, {}", state.attempt(), end.reason)};
  }
  if (state.epochs_committed() > state.resumed_checkpoint().epoch_count())
    state.clear_consecutive_loss_count();
  if (end.cause == AttemptEnd::kLoss)
    state.set_consecutive_loss_count(state.consecutive_loss_count() + 1);
  if (end.cause == AttemptEnd::kUnequalSegments) state.set_requires_equal_segments(true);
  if (end.cause == AttemptEnd::kCacheOverflow)
    state.set_cache_overflow_worker_count(state.healthy_worker_count());
  if (end.cause == AttemptEnd::kTransferMemory) state.set_awaits_transfers(true);
  if (end.cause == AttemptEnd::kStraggler || end.cause == AttemptEnd::kUnequalSegments)
    state.clear_dataset();
  if (end.cause == AttemptEnd::kLostCheckpoint) state.clear_checkpoint();
  if (end.cause == AttemptEnd::kTooFewWorkers) {
    state.set_insufficient_worker_count(
        std::max(state.insufficient_worker_count(), state.healthy_worker_count()));
  }
  ClearAttempt(state, uncommitted_sub_epochs);
  SwitchTimer(state, RunState::INGEST, unix_ms);
  return state;
}

RunState SuspendRun(RunState state, int64_t unix_ms) {
  if (GetPhase(state) != RunPhase::kWaiting) ClearAttempt(state, /*uncommitted_sub_epochs=*/0);
  state.set_suspension_count(state.suspension_count() + 1);
  SwitchTimer(state, RunState::QUEUE, unix_ms);
  return state;
}

}  // namespace dsgd
