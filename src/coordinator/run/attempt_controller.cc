#include "coordinator/run/attempt_controller.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "coordinator/run/slot_planner.h"
#include "coordinator/run/worker_selection.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Node = WorkerView::Node;
using Status = WorkerView::Status;

// These limits bound the time until a job reaches a final state (P1).
constexpr Duration kNoWorkerTimeout = 5min;
constexpr uint32_t kMaxAttemptCount = 100;
constexpr uint32_t kMaxStallCount = 3;
// How long a restart waits for missing workers, checkpoint copies or a segment's last replicas.
constexpr Duration kRecoveryTimeout = 10s;
// A restart that discards committed epochs waits at least this long for replicas that may be alive.
// It depends on the input being unchanged, so it is not worth a few seconds.
constexpr Duration kMinOutageTimeout = 90s;
constexpr Duration kVersionShardTimeout = 2min;
// Repair steps of different segments that are this close share one generation.
constexpr Duration kRepairBatchTime = 20ms;
constexpr Duration kRepairBatchTimePerNode = 1ms;
constexpr int kFirstReplicationBatchDivisor = 8;  // Of the attempt's age.
// The workers have memory for the replicas of this many others (GetReservedReplicaCount).
constexpr size_t kMaxSharedVacancyCount = 2;

JobFailure CreateNoWorkerFailure(Duration blocked_time) {
  return {fmt::format("no worker has been available for {:.0f} s", ToSeconds(blocked_time))};
}

// Returns for how long `is_blocked` has been true at every call with `since`.
Duration MeasureBlockedTime(bool is_blocked, TimePoint now, std::optional<TimePoint>& since) {
  if (!is_blocked) {
    since.reset();
  } else if (!since) {
    since = now;
  }
  return now - since.value_or(now);
}

size_t CountWorkerNames(const Placement& placement) {
  std::set<std::string_view> names;
  for (const Node& node : placement.nodes()) names.insert(node.name());
  return names.size();
}

}  // namespace

AttemptStep AttemptController::PlanStep(const RunState& state, bool are_replicas_needed,
                                        Instant now) {
  waiting_reason_.clear();
  if (state.phase() == RunState::WAITING) return StartAttempt(state, now);
  is_ingesting_ = false;
  if (state.phase() == RunState::INGESTING) {
    waiting_reason_ = SlotPlanner(state.placement(), workers_).DescribeStalledRead();
    if (state.placement().generation() > 0) return AwaitIngest(state, now.time);
    auto step = PlanRestoreStep(spec_, state, workers_, blobs_, now.time - created_at_);
    return step ? ConvertRestoreStep(*std::move(step)) : AwaitIngest(state, now.time);
  }
  if (state.timer() == RunState::INGEST) {
    std::string violation = spec_.gate.CheckDataset(ParseSummary(state));
    if (!violation.empty()) return JobFailure{std::move(violation)};
    if (AttemptStep step = AwaitIngest(state, now.time); step.index() > 0) return step;
  }
  return UpdatePlacement(state, are_replicas_needed, now);
}

void AttemptController::RecordPlacement(TimePoint now) {
  placed_at_ = now;
  blocked_since_.reset();
}

AttemptStep AttemptController::StartAttempt(const RunState& state, Instant now) {
  const std::vector<Node> workers = workers_.ListHealthyWorkers();
  const bool has_checkpoint =
      state.has_checkpoint() && blobs_.AreReadable(ListCheckpointBlobs(state.checkpoint(), true));
  // After a power cut the nodes return at different times. Two failures are no reason to wait.
  const size_t previous_count = CountWorkerNames(state.placement());
  const bool is_recovering =
      (2 * workers.size() < previous_count && workers.size() + 2 < previous_count) ||
      state.has_checkpoint() != has_checkpoint;
  const Duration blocked_time =
      MeasureBlockedTime(workers.empty() || is_recovering, now.time, blocked_since_);
  if (workers.empty() && blocked_time > kNoWorkerTimeout)
    return CreateNoWorkerFailure(blocked_time);
  if (workers.empty()) return {};
  if (state.has_checkpoint() && !has_checkpoint) {
    const Duration timeout = std::max<Duration>(
        kRecoveryTimeout, std::chrono::milliseconds(state.checkpoint().training_ms()));
    if (blocked_time < timeout) {
      waiting_reason_ = fmt::format(
          "a shard of the checkpoint after epoch {} has no reachable copy; after {:.0f} s the job "
          "starts without it",
          state.checkpoint().epoch_count(), ToSeconds(timeout));
      return {};
    }
  }
  if (is_recovering && blocked_time < kRecoveryTimeout) return {};

  RunState next = state;
  next.set_phase(RunState::INGESTING);
  next.set_attempt(state.attempt() + 1);
  next.set_attempt_started_at_ms(now.unix_ms);
  next.clear_placement();
  const std::vector<Node> selected = SelectIngestWorkers(workers, state.requires_equal_segments());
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
  SwitchTimer(next, RunState::INGEST, now.unix_ms);
  StartRestore(spec_, next);
  // Without a summary, the ledger can hold only epochs that an upgrade has discarded.
  return NewAttempt{std::move(next), state.attempt() > 0 && state.summary_json().empty()};
}

AttemptStep AttemptController::ConvertRestoreStep(RestoreStep step) {
  if (auto* next = std::get_if<NextRestoreStep>(&step)) return NewAttempt{std::move(next->state)};
  if (auto* restored = std::get_if<RestoredSegments>(&step)) {
    return PlaceStandbys(std::move(restored->state));
  }
  if (auto* end = std::get_if<AttemptEnd>(&step)) return std::move(*end);
  waiting_reason_ = std::get<RestoreWait>(step).reason;
  return {};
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
  if (state.phase() == RunState::INGESTING &&
      finished.size() >= (placement.slot_moves().empty() ? slots.GetSlotCount() : 1)) {
    return StartTraining(state, *finished.front());
  }
  if (std::optional<AttemptEnd> end = CheckForStraggler(state, now)) return *std::move(end);
  return is_ingesting_ ? CheckFetchedShards(state, now) : AttemptStep();
}

AttemptStep AttemptController::CheckFetchedShards(const RunState& state, TimePoint now) {
  const bool lacks_initial_shard = !blobs_.AreReadable(ListInitialShards(spec_, state));
  const bool lacks_previous_shard =
      spec_.gate.NeedsComparison() && !blobs_.AreReadable(spec_.gate.previous->shards);
  const Duration blocked_time =
      MeasureBlockedTime(lacks_initial_shard || lacks_previous_shard, now, shard_missing_since_);
  if (lacks_initial_shard && state.has_resumed_checkpoint() && blocked_time > kRecoveryTimeout) {
    return AttemptEnd{"a shard of the checkpoint has no readable copy"};
  }
  if (blocked_time <= kVersionShardTimeout) return {};
  return JobFailure{fmt::format(
      "a shard of the {} has no readable copy",
      lacks_initial_shard ? "warm start's version" : "version that max_regression compares with")};
}

// Soon after the start, ingesting again is cheaper than going at a straggler's pace and copying its
// segment. Only the first straggler has this effect, so that noise cannot keep ingest from ending.
std::optional<AttemptEnd> AttemptController::CheckForStraggler(const RunState& state,
                                                               TimePoint now) const {
  if (workers_.CountSlowWorkers() != 1 || now - created_at_ >= kRecoveryTimeout ||
      !state.placement().slot_moves().empty() ||
      state.restore().step() == proto::job::RestoreOrder::LOAD) {
    return std::nullopt;
  }
  const auto& nodes = state.placement().nodes();
  const auto slow =
      std::ranges::find_if(nodes, [&](const Node& node) { return workers_.IsSlow(node); });
  if (slow == nodes.end()) return std::nullopt;
  return AttemptEnd{.reason = fmt::format("worker {} is slow", slow->name()),
                    .discards_dataset = true};
}

AttemptStep AttemptController::StartTraining(const RunState& state,
                                             const Status& first_status) const {
  RunState next = state;
  next.set_summary_json(first_status.summary_json());
  next.set_fingerprint(first_status.fingerprint());
  next.set_content_digest(first_status.content_digest());
  Placement& placement = *next.mutable_placement();
  const std::vector<SlotHost> hosts = ListSlotHosts(placement);
  placement.set_slot_count(static_cast<uint32_t>(hosts.size()));
  const Grid grid = PlanGrid(placement, ParseSummary(next).grid_size, spec_.replica_count);
  for (uint32_t slot = 0; slot < grid.segment_count; ++slot) {
    next.add_ring(slot);  // FillRing replaces a lost node.
    AddFirstOwner(placement, hosts[slot].node);
  }
  RecordDataset(workers_, next);
  next.mutable_dataset()->set_max_stripe_count(grid.GetMaxStripeCount());
  return PlaceStandbys(std::move(next));
}

// The first standbys are built like any later one.
NewPlacement AttemptController::PlaceStandbys(RunState state) const {
  state.set_phase(RunState::TRAINING);
  FillRing(state);
  *state.mutable_placement() = PlanNextPlacement(state).next;
  return {std::move(state)};
}

PlacementPlan AttemptController::PlanNextPlacement(const RunState& state) const {
  const Placement& placement = state.placement();
  std::vector<NodeHealth> health;
  for (const Node& node : placement.nodes()) health.push_back(workers_.GetHealth(node));
  const SlotPlanner slots(placement, workers_);
  const bool may_build = state.timer() == RunState::INGEST;
  return PlanPlacement({.current = placement,
                        .ring = state.ring(),
                        .health = health,
                        .replica_count = spec_.replica_count,
                        .get_content = [&](uint32_t segment, const Member& member) {
                          if (may_build) return slots.GetContent(segment, member);
                          return workers_.GetContent(GetNode(placement, member.node()), segment,
                                                     member);
                        }});
}

// A replica that is lost afterwards is a failure like one during training, so the first pass need
// not wait for its repair. Under frequent crashes some repair is always in progress.
bool AttemptController::HasEverySegmentBeenReplicated(const RunState& state) {
  const Placement& placement = state.placement();
  const SlotPlanner slots(placement, workers_);
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    const auto& members = placement.segments(static_cast<int>(segment)).members();
    if (!slots.HasReplica(segment)) {
      replicated_segments_.erase(segment);
    } else if (std::ranges::count(members, Member::IN_SYNC, &Member::stage) >=
               spec_.replica_count) {
      replicated_segments_.insert(segment);
    }
  }
  return std::cmp_equal(replicated_segments_.size(), placement.segments_size());
}

AttemptStep AttemptController::UpdatePlacement(const RunState& state, bool are_replicas_needed,
                                               Instant now) {
  RunState next = state;
  FillRing(next);
  const bool is_reassigned =
      is_ingesting_ &&
      SlotPlanner(state.placement(), workers_).AssignMissingSegments(*next.mutable_placement());
  PlacementPlan plan = PlanNextPlacement(next);
  plan.is_changed |= is_reassigned;
  plan.removes_failed_member |= is_reassigned;
  const bool has_unreachable_segment = !plan.unreachable_segments.empty();
  // A worker that is excluded for a broken link counts as unreachable, but may still finish passes.
  if (std::exchange(observed_pass_, state.next_pass()) != state.next_pass()) blocked_since_.reset();
  const Duration blocked_time =
      MeasureBlockedTime(has_unreachable_segment, now.time, blocked_since_);
  if (state.timer() == RunState::INGEST) {
    is_replicated_ = HasEverySegmentBeenReplicated(state) ||
                     (!is_ingesting_ && !plan.is_changed && !plan.has_unfinished_member &&
                      !has_unreachable_segment);
  }
  if (are_replicas_needed && plan.has_lost_segment)
    return AttemptEnd{"every replica of a segment was lost"};
  // Training waits for an unreachable segment anyway. Its cause is likely a partition, after which
  // the other unreachable replicas return as well, so none of them is dropped.
  if (has_unreachable_segment) {
    return are_replicas_needed ? AwaitSegments(state, plan.unreachable_segments, blocked_time, now)
                               : AttemptStep();
  }
  if (!plan.is_changed) return {};
  // A new generation voids the snapshots in transit, for which all training is waiting.
  if (plan.has_awaited_snapshot && !plan.removes_failed_member) return {};
  Duration batch_time =
      std::max(kRepairBatchTime, kRepairBatchTimePerNode * plan.next.nodes_size());
  // The first pass waits for the slowest copy, so a generation for the faster ones saves no time.
  if (state.timer() == RunState::INGEST && state.placement().slot_moves().empty()) {
    batch_time = std::max(batch_time, (now.time - created_at_) / kFirstReplicationBatchDivisor);
  }
  if (!plan.removes_failed_member && plan.has_waiting_member &&
      now.time - placed_at_ < batch_time) {
    return {};
  }
  *next.mutable_placement() = std::move(plan.next);
  return NewPlacement{std::move(next)};
}

// An outage is expected to last about as long again as it has lasted. So a restart is expected to
// be faster once the outage is longer than the work that the restart would repeat
// (journal/recovery.md).
AttemptStep AttemptController::AwaitSegments(const RunState& state,
                                             const std::vector<uint32_t>& segments,
                                             Duration blocked_time, Instant now) {
  const Placement& placement = state.placement();
  const size_t worker_count = workers_.ListHealthyWorkers().size();
  if (worker_count == 0) {
    if (blocked_time > kNoWorkerTimeout) return CreateNoWorkerFailure(blocked_time);
    waiting_reason_ = "no worker is in service";
    return {};
  }
  std::set<std::string> names;
  bool has_ended_segment = false;
  for (const uint32_t segment : segments) {
    bool may_be_alive = false;
    for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
      const Node& node = GetNode(placement, member.node());
      if (member.stage() != Member::IN_SYNC || workers_.GetHealth(node) != NodeHealth::kUnreachable)
        continue;
      if (segment == segments.front()) names.insert(node.name());
      may_be_alive |= !workers_.IsRefusing(node);
    }
    has_ended_segment |= !may_be_alive;
  }
  const bool has_checkpoint =
      state.has_checkpoint() && blobs_.AreReadable(ListCheckpointBlobs(state.checkpoint(), true));
  const proto::run::Checkpoint kept =
      has_checkpoint ? state.checkpoint() : proto::run::Checkpoint();
  const Duration repeated_time =
      std::chrono::milliseconds(now.unix_ms - state.attempt_started_at_ms() +
                                state.resumed_checkpoint().training_ms() - kept.training_ms()) -
      blocked_time;
  const double slowdown = std::max(
      1.0, static_cast<double>(placement.segments_size()) / static_cast<double>(worker_count));
  double timeout = std::ceil(ToSeconds(repeated_time) * slowdown);
  if (state.timer() == RunState::INGEST) {
    timeout = ToSeconds(repeated_time);
  } else if (has_ended_segment) {
    timeout = ToSeconds(kRecoveryTimeout);  // A firewall may refuse connections too.
  } else {
    const bool discards_epochs = state.epochs_committed() > kept.epoch_count();
    timeout = std::max(timeout, ToSeconds(discards_epochs ? kMinOutageTimeout : kRecoveryTimeout));
  }
  if (ToSeconds(blocked_time) > timeout) {
    return AttemptEnd{fmt::format("no replica of segment {} has been reachable for {:.0f} s",
                                  segments.front(), ToSeconds(blocked_time))};
  }
  waiting_reason_ = fmt::format(
      "no replica of segment {} is reachable ({}){}; after {:.0f} s the job restarts from epoch {}",
      segments.front(), fmt::join(names, ", "),
      segments.size() > 1 ? fmt::format(", nor of {} more", segments.size() - 1) : "", timeout,
      kept.epoch_count());
  return {};
}

// Gives each position whose node is not healthy to a spare, preferring one of the same name. A ring
// with fewer positions than a segment has replicas grows.
void AttemptController::FillRing(RunState& state) const {
  Placement& placement = *state.mutable_placement();
  std::vector<int> vacancies;
  for (int position = 0; position < state.ring_size(); ++position) {
    if (workers_.GetHealth(GetNode(placement, state.ring(position))) != NodeHealth::kHealthy) {
      vacancies.push_back(position);
    }
  }
  const auto is_full = [&] {
    return vacancies.empty() && std::cmp_greater_equal(state.ring_size(), spec_.replica_count);
  };
  if (is_full()) return;
  std::set<uint64_t> ring_incarnations;
  for (const uint32_t node : state.ring())
    ring_incarnations.insert(GetNode(placement, node).incarnation());
  for (const Node& spare : workers_.ListHealthyWorkers()) {
    if (is_full() || ring_incarnations.contains(spare.incarnation())) continue;
    const auto is_too_fast = [&](int position) {
      return !IsFastEnoughSpare(spare, GetNode(placement, state.ring(position)),
                                spec_.replica_count);
    };
    if (!vacancies.empty() && vacancies.size() <= kMaxSharedVacancyCount &&
        std::cmp_greater_equal(state.ring_size(), vacancies.size() + spec_.replica_count) &&
        std::ranges::all_of(vacancies, is_too_fast)) {
      continue;
    }
    const uint32_t node = FindOrAddNode(placement, spare);
    if (vacancies.empty()) {
      state.add_ring(node);
      continue;
    }
    auto vacancy = std::ranges::find(vacancies, spare.name(), [&](int position) {
      return GetNode(placement, state.ring(position)).name();
    });
    if (vacancy == vacancies.end()) vacancy = vacancies.begin();
    state.set_ring(*vacancy, node);
    vacancies.erase(vacancy);
  }
}

std::variant<RunState, JobFailure> EndAttempt(RunState state, const AttemptEnd& end,
                                              uint32_t uncommitted_sub_epochs, int64_t unix_ms) {
  state.set_stall_count(state.stall_count() + (end.is_stall ? 1 : 0));
  if (state.stall_count() > kMaxStallCount || state.attempt() >= kMaxAttemptCount) {
    return JobFailure{
        fmt::format("gave up after {} attempts; in the last, {}", state.attempt(), end.reason)};
  }
  state.set_phase(RunState::WAITING);
  state.clear_ring();
  if (end.requires_equal_segments) state.set_requires_equal_segments(true);
  if (end.discards_dataset) state.clear_dataset();
  state.mutable_placement()->clear_segments();
  state.set_finished_sub_epochs(uint64_t{state.epochs_committed()} * ParseSummary(state).grid_size +
                                uncommitted_sub_epochs);
  SwitchTimer(state, RunState::INGEST, unix_ms);
  return state;
}

}  // namespace dsgd
