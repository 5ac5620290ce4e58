#include "coordinator/run/attempt_controller.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "coordinator/run/attempt_state.h"
#include "coordinator/run/restore_planner.h"
#include "coordinator/run/run_status.h"
#include "coordinator/run/segment_handover.h"
#include "coordinator/run/slot_planner.h"
#include "coordinator/run/visit_handover.h"
#include "coordinator/run/worker_selection.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Node = WorkerView::Node;
using Status = WorkerView::Status;

constexpr Duration kMaxRestartAge = 10s;  // Of an ingest with a straggler.
// Repair steps of different segments that are this close share one generation.
constexpr Duration kRepairBatchTime = 20ms;
constexpr Duration kRepairBatchTimePerNode = 1ms;
constexpr int kFirstReplicationBatchDivisor = 32;  // Of the attempt's age.

constexpr const char* kHandoverReason = "leaving workers are handing over the versions' shards";

// Returns an empty string if the job awaits no worker.
std::string DescribeAwaitedWorker(const Placement& placement, const WorkerView& workers) {
  for (const Node& node : placement.nodes()) {
    if (workers.IsAwaited(node))
      return fmt::format("worker {} is silent, and keeps its work until a timeout", node.name());
  }
  return "";
}

// Selects the newest readable checkpoint. A newer one becomes the fallback, since its workers may
// return while the job waits for their segments or their memory.
RunState SelectCheckpoint(RunState state, const BlobView& blobs) {
  std::vector<proto::run::Checkpoint> checkpoints;
  if (state.has_checkpoint()) checkpoints.push_back(state.checkpoint());
  if (state.has_fallback_checkpoint()) checkpoints.push_back(state.fallback_checkpoint());
  std::ranges::stable_sort(checkpoints, std::greater(), &proto::run::Checkpoint::pass);
  state.clear_fallback_checkpoint();
  for (const proto::run::Checkpoint& checkpoint : checkpoints) {
    *state.mutable_checkpoint() = checkpoint;
    if (HasReadableCheckpoint(state, blobs)) break;
    *state.mutable_fallback_checkpoint() = checkpoints.front();
  }
  return state;
}

}  // namespace

AttemptStep AttemptController::PlanStep(const RunState& state, bool are_replicas_needed,
                                        Instant now) {
  waiting_reason_.clear();
  AttemptStep step = SelectStep(state, are_replicas_needed, now);
  const auto* wait = std::get_if<AttemptWait>(&step);
  const bool has_reason = wait != nullptr && !wait->reason.empty();
  if (has_reason) waiting_reason_ = wait->reason;
  if (waiting_reason_.empty()) waiting_reason_ = DescribeAwaitedWorker(state.placement(), workers_);
  if (waiting_reason_.empty() && blobs_.HasUrgentHandover()) waiting_reason_ = kHandoverReason;
  awaits_absent_workers_ = has_reason && !HasPlacedSegments(state);
  return step;
}

JobWait AttemptController::GetWait() const {
  if (waiting_reason_.empty()) return {};
  if (AwaitsShard()) return {JobWait::kMissingShard, waiting_reason_};
  return {awaits_absent_workers_ ? JobWait::kAbsentWorkers : JobWait::kFault, waiting_reason_};
}

AttemptStep AttemptController::SelectStep(const RunState& state, bool are_replicas_needed,
                                          Instant now) {
  if (GetPhase(state) == RunPhase::kWaiting) return StartAttempt(state, now);
  is_ingesting_ = false;
  const bool is_loading =
      IsBeforeTraining(state) && state.restore().step() == proto::job::RestoreOrder::LOAD;
  if ((IsListingSegments(state) || is_loading) && HasReadableFallback(state, blobs_))
    return AttemptEnd{"a newer checkpoint has become readable"};
  if (GetPhase(state) == RunPhase::kIngesting) {
    waiting_reason_ = SlotPlanner(state.placement(), workers_).DescribeStalledRead();
    if (state.placement().generation() > 0) return AwaitIngest(state, now.time);
    auto step = PlanRestoreStep(spec_, state, workers_, blobs_, now.time - created_at_);
    if (!step) return AwaitIngest(state, now.time);
    auto* owners = std::get_if<NewPlacement>(&*step);
    return owners != nullptr ? PlaceStandbys(std::move(owners->state)) : *std::move(step);
  }
  if (IsBeforeTraining(state)) {
    if (AttemptStep step = AwaitIngest(state, now.time); step.index() > 0) return step;
  }
  return UpdatePlacement(state, are_replicas_needed, now);
}

void AttemptController::RecordPlacement(TimePoint now) {
  placed_at_ = now;
  outages_.RecordProgress();
}

AttemptStep AttemptController::StartAttempt(const RunState& state, Instant now) {
  if (blobs_.HasUrgentHandover()) return AttemptWait{};
  const std::vector<Node> workers = workers_.ListHealthyWorkers();
  if (auto step = outages_.AwaitWorkers(state, workers.size(), now.time)) return *step;
  if (auto wait = outages_.AwaitBackoff(state, now)) return *std::move(wait);
  RunState next = SelectCheckpoint(state, blobs_);
  const bool can_resume =
      HasReadableCheckpoint(next, blobs_) && !LacksMemoryForCheckpoint(spec_, next, workers_);
  next = BeginAttempt(spec_, next, workers_, can_resume, now.unix_ms);
  next.set_has_worker_wait_expired(workers.size() <= state.insufficient_worker_count());
  // Without a summary, the ledger can hold only epochs that an upgrade has discarded.
  return NewAttempt{std::move(next), state.attempt() > 0 && state.summary_json().empty()};
}

AttemptStep AttemptController::AwaitIngest(const RunState& state, TimePoint now) {
  const Placement& placement = state.placement();
  const SlotPlanner slots(placement, workers_);
  const std::vector<const Status*> finished = slots.ListFinishedStatuses();
  for (const Status* status : finished) {
    // The fingerprint covers only names, sizes and modification times.
    if (state.has_content_digest() && state.content_digest() != status->content_digest()) {
      return JobFailure{"the input has changed since the job started: its rows differ"};
    }
  }
  is_ingesting_ = slots.IsIngestNeeded();
  const Duration return_timeout = is_ingesting_ ? slots.ComputeReturnTimeout() : Duration();
  const bool has_absent_host = return_timeout > Duration() || slots.HasSilentHost();
  slot_absent_since_ =
      has_absent_host ? std::optional(slot_absent_since_.value_or(now)) : std::nullopt;
  if (slot_absent_since_ && now - *slot_absent_since_ < return_timeout) {
    waiting_reason_ = "ingest awaits the return of a worker with cached partitions";
    return AttemptWait{};
  }
  if (is_ingesting_ && blobs_.HasUrgentHandover()) return AttemptWait{};
  if (is_ingesting_) {
    auto moves = slots.MoveLostSlots();
    if (auto* end = std::get_if<AttemptEnd>(&moves)) return std::move(*end);
    if (auto* next = std::get_if<Placement>(&moves)) {
      NewPlacement step{state};
      *step.state.mutable_placement() = std::move(*next);
      return step;
    }
  }
  // After a loss, each segment is copied as soon as it is built, since further losses may follow.
  if (GetPhase(state) == RunPhase::kIngesting &&
      finished.size() >= (placement.slot_moves().empty() ? slots.GetSlotCount() : 1)) {
    return PlaceStandbys(RecordIngestResult(spec_, state, workers_, *finished.front()));
  }
  if (std::optional<AttemptEnd> end = CheckForStraggler(state, now)) return *std::move(end);
  return is_ingesting_ ? outages_.AwaitShards(state, now) : AttemptStep();
}

// Soon after the start, ingesting again is cheaper than going at a straggler's pace and copying its
// segment. Only the first straggler has this effect, so that noise cannot keep ingest from ending.
std::optional<AttemptEnd> AttemptController::CheckForStraggler(const RunState& state,
                                                               TimePoint now) const {
  if (workers_.CountSlowWorkers() != 1 || now - created_at_ >= kMaxRestartAge ||
      !state.placement().slot_moves().empty() || state.insufficient_worker_count() > 0 ||
      state.restore().step() == proto::job::RestoreOrder::LOAD) {
    return std::nullopt;
  }
  const auto& nodes = state.placement().nodes();
  const auto slow =
      std::ranges::find_if(nodes, [&](const Node& node) { return workers_.IsSlow(node); });
  if (slow == nodes.end()) return std::nullopt;
  return AttemptEnd{.reason = fmt::format("worker {} is slow", slow->name()),
                    .cause = AttemptEnd::kStraggler};
}

// The first standbys are built like any later one.
NewPlacement AttemptController::PlaceStandbys(RunState state) const {
  state.set_phase(RunState::TRAINING);
  FillRing(spec_, workers_, state);
  if (state.placement().slot_moves().empty()) SpreadRingPositions(spec_, workers_, state);
  *state.mutable_placement() = PlanNextPlacement(state).next;
  return {std::move(state)};
}

PlacementPlan AttemptController::PlanNextPlacement(const RunState& state,
                                                   bool retains_replicas) const {
  const Placement& placement = state.placement();
  const std::vector<NodeHealth> health = workers_.ListHealth(placement);
  const SlotPlanner slots(placement, workers_);
  const bool may_build = IsBeforeTraining(state);
  const std::vector<uint64_t> capacities = ListReplicaCapacities(spec_, state, workers_);
  return PlanPlacement(
      {.current = placement,
       .ring = state.ring(),
       .health = health,
       .replica_count = spec_.replica_count,
       .get_content =
           [&](uint32_t segment, const Member& member) {
             if (may_build) return slots.GetContent(segment, member);
             return workers_.GetContent(GetNode(placement, member.node()), segment, member);
           },
       .may_retain =
           [&](uint32_t node) {
             return retains_replicas && !workers_.IsRefusing(GetNode(placement, node));
           },
       .has_memory_for = [&](size_t load) { return load <= std::ranges::max(capacities); },
       .capacities = capacities,
       .tolerates_late_replicas = HasVisits(spec_, placement)});
}

// A member that fails, even during its copy, is a failure like one during training, so the first
// pass does not wait for its repair. Under frequent crashes some repair is always in progress.
// A worker that fails again is still one failure, so its new replica stands for no other.
bool AttemptController::HasEverySegmentBeenReplicated(const RunState& state) {
  const Placement& placement = state.placement();
  const SlotPlanner slots(placement, workers_);
  const std::vector<NodeHealth> health = workers_.ListHealth(placement);
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    const auto& members = placement.segments(static_cast<int>(segment)).members();
    for (const Member& member : members) {
      const Node& node = GetNode(placement, member.node());
      // A worker that is only excluded may be the healthy end of a broken link.
      if (health[member.node()] >= NodeHealth::kUnreachable && workers_.FindStatus(node) == nullptr)
        failed_workers_[segment].insert(node.name());
    }
    uint32_t replica_count = spec_.replica_count;
    if (const auto failed = failed_workers_.find(segment); failed != failed_workers_.end()) {
      const size_t other_count = std::ranges::count_if(members, [&](const Member& member) {
        return member.stage() == Member::IN_SYNC &&
               !failed->second.contains(GetNode(placement, member.node()).name());
      });
      if (other_count + failed->second.size() > kToleratedFailureCount)
        replica_count = std::min<uint32_t>(replica_count, kToleratedFailureCount);
    }
    // A move between healthy workers ends first, so that a clean pass moves no ratings (P7).
    const bool is_moving =
        failed_workers_.empty() &&
        std::ranges::all_of(
            members,
            [&](const Member& member) { return health[member.node()] == NodeHealth::kHealthy; }) &&
        std::ranges::count(members, Member::IN_SYNC, &Member::stage) < members.size();
    if (!slots.HasReplica(segment)) {
      replicated_segments_.erase(segment);
    } else if (!is_moving && !IsUnderReplicated(placement, segment, health, replica_count)) {
      replicated_segments_.insert(segment);
    }
  }
  return std::cmp_equal(replicated_segments_.size(), placement.segments_size());
}

bool AttemptController::LacksReplicas(const RunState& state) const {
  const size_t worker_count = workers_.ListHealthyWorkers().size();
  return CountUnderReplicatedSegments(state, workers_,
                                      std::min<size_t>(spec_.replica_count, worker_count)) > 0;
}

AttemptStep AttemptController::UpdatePlacement(const RunState& state, bool are_replicas_needed,
                                               Instant now) {
  RunState next = state;
  FillRing(spec_, workers_, next);
  if (!is_ingesting_) SpreadRingPositions(spec_, workers_, next);
  const bool is_reassigned =
      is_ingesting_ &&
      SlotPlanner(state.placement(), workers_).AssignMissingSegments(*next.mutable_placement());
  PlacementPlan plan = PlanNextPlacement(
      next, are_replicas_needed && !is_ingesting_ && spec_.replica_count > kToleratedFailureCount);
  if (const std::optional<AttemptWait> wait = outages_.AwaitReplacements(plan, now.time)) {
    waiting_reason_ = wait->reason;
  } else if (!plan.retaining_segments.empty()) {
    plan = PlanNextPlacement(next);
  }
  handover_workers_ = PlanSegmentHandover(state.placement(), workers_, blobs_, plan);
  std::optional<AttemptWait> cut_off_wait;
  if (HasVisits(spec_, state.placement()) && !IsBeforeTraining(state)) {
    handover_workers_.merge(PlanVisitHandover(state.placement(), workers_, plan));
    // Any three workers may be all holders of a column, so one failure may drop only one.
    cut_off_wait = outages_.AwaitCutOffWorkers(state.placement(), plan.next, now.time);
  }
  const bool is_rerouted = UpdateDetours(plan.next, workers_.GetBrokenLinks(), [&](uint32_t node) {
    return workers_.GetHealth(GetNode(plan.next, node)) <= NodeHealth::kRetiring;
  });
  plan.is_changed |= is_reassigned || is_rerouted;
  const bool has_unreachable_segment = !plan.unreachable_segments.empty();
  is_rebuilding_replicas_ = !has_unreachable_segment &&
                            (plan.is_changed || plan.has_unfinished_member || LacksReplicas(state));
  // A worker that is excluded for a broken link counts as unreachable, but may still finish passes.
  if (std::exchange(observed_pass_, state.next_pass()) != state.next_pass())
    outages_.RecordProgress();
  outages_.RecordBlocked(has_unreachable_segment, now.time);
  if (IsBeforeTraining(state)) {
    is_replicated_ = HasEverySegmentBeenReplicated(state) ||
                     (!is_ingesting_ && !plan.is_changed && !plan.has_unfinished_member &&
                      !has_unreachable_segment && plan.retaining_segments.empty());
  }
  // AwaitIngest may have postponed the move of the slot that builds such a segment again.
  if (are_replicas_needed && plan.has_lost_segment && !is_ingesting_)
    return AttemptEnd{"every replica of a segment was lost"};
  // Training waits for an unreachable segment anyway. Its cause is likely a partition, after which
  // the other unreachable replicas return as well, so none of them is dropped.
  if (has_unreachable_segment) {
    if (!are_replicas_needed) return {};
    return outages_.AwaitSegments(state, plan.unreachable_segments, now);
  }
  if (cut_off_wait && are_replicas_needed) return *std::move(cut_off_wait);
  if (!plan.is_changed || outages_.AreWorkersReconnecting(state.placement(), now.time)) return {};
  Duration batch_time =
      std::max(kRepairBatchTime, kRepairBatchTimePerNode * plan.next.nodes_size());
  // The first pass waits for the slowest copy. A generation for the faster ones only ends the time
  // in which the loss of their owners would repeat the ingest.
  if (IsBeforeTraining(state) && state.placement().slot_moves().empty() &&
      failed_workers_.empty()) {
    batch_time = std::max(batch_time, (now.time - created_at_) / kFirstReplicationBatchDivisor);
  }
  if (!plan.removes_failed_member && !is_reassigned && !is_rerouted && plan.has_waiting_member &&
      now.time - placed_at_ < batch_time) {
    return {};
  }
  *next.mutable_placement() = std::move(plan.next);
  return NewPlacement{std::move(next), plan.removes_failed_member};
}

}  // namespace dsgd
