#include "coordinator/run/run_status.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>

#include "base/json.h"

namespace dsgd {
namespace {

size_t CountInSyncMembers(const proto::job::SegmentPlacement& segment) {
  return std::ranges::count(segment.members(), Member::IN_SYNC, &Member::stage);
}

// As WorkerView::ListHealth, but by what exists and not by what the placement planner hopes for.
std::vector<NodeHealth> ListReplicaHealth(const Placement& placement, const WorkerView& workers,
                                          bool includes_leaving_workers) {
  std::vector<NodeHealth> health;
  for (const proto::job::Node& node : placement.nodes()) {
    const bool is_missing =
        workers.IsAwaited(node) || (!includes_leaving_workers && workers.IsLeaving(node));
    health.push_back(is_missing ? NodeHealth::kUnreachable : workers.GetHealth(node));
  }
  return health;
}

size_t CountFewestReplicas(const Placement& placement, const WorkerView& workers,
                           bool includes_leaving_workers) {
  if (placement.segments().empty()) return 0;
  const auto health = ListReplicaHealth(placement, workers, includes_leaving_workers);
  const auto count_replicas = [&](const proto::job::SegmentPlacement& segment) {
    return std::ranges::count_if(segment.members(), [&](const Member& member) {
      return member.stage() == Member::IN_SYNC && health[member.node()] <= NodeHealth::kRetiring;
    });
  };
  return std::ranges::min(placement.segments() | std::views::transform(count_replicas));
}

std::vector<WorkerProgress> ListWorkerProgress(const Placement& placement,
                                               const WorkerView& workers,
                                               std::optional<uint32_t> pass, uint32_t grid_size) {
  std::vector<WorkerProgress> list;
  for (const proto::job::Node& node : placement.nodes()) {
    const WorkerView::Status* status = workers.FindStatus(node);
    if (status == nullptr) continue;
    std::vector<uint32_t> segments;
    for (const auto& replica : status->replicas()) segments.push_back(replica.segment());
    list.push_back(
        {.name = node.name(),
         .segments = std::move(segments),
         .progress = status->pass() == pass ? 1.0 * status->finished_sub_epochs() / grid_size : 0.0,
         .waiting_seconds = status->waiting_seconds(),
         .is_slow = workers.IsSlow(node),
         .measured_seconds = status->training_seconds()});
  }
  return list;
}

size_t CountStoredCopies(const Placement& placement, const WorkerView& workers) {
  std::vector<size_t> counts(placement.segments_size());
  for (const proto::job::Node& node : placement.nodes()) {
    const WorkerView::Status* status = workers.FindStatus(node);
    if (status == nullptr) continue;
    for (const auto& replica : status->replicas()) {
      if (replica.is_stored() && replica.segment() < counts.size()) ++counts[replica.segment()];
    }
  }
  return counts.empty() ? 0 : std::ranges::min(counts);
}

PhaseSeconds GetPhaseSeconds(const RunState& state, int64_t unix_ms) {
  RunState timers;
  timers.set_timer(state.timer());
  timers.set_timer_started_at_ms(state.timer_started_at_ms());
  *timers.mutable_elapsed_ms() = state.elapsed_ms();
  SwitchTimer(timers, RunState::QUEUE, unix_ms);
  const auto get_seconds = [&](RunState::Timer timer) {
    return static_cast<double>((*timers.mutable_elapsed_ms())[timer]) / 1e3;
  };
  return {.ingest = get_seconds(RunState::INGEST),
          .train = get_seconds(RunState::TRAIN),
          .commit = get_seconds(RunState::COMMIT)};
}

}  // namespace

void AttemptCounters::RecordStatus(uint64_t incarnation, const WorkerView::Status& status) {
  bytes_sent_[incarnation] = status.training_bytes_sent();
  repeated_sub_epochs_ = std::max(repeated_sub_epochs_, status.repeated_sub_epochs());
}

uint64_t AttemptCounters::GetBytesSent(const RunState& state) const {
  uint64_t byte_count = state.earlier_bytes_sent();
  for (const auto& [incarnation, sent] : bytes_sent_) byte_count += sent;
  return byte_count;
}

uint64_t AttemptCounters::GetMaxRepeatedSubEpochs(const RunState& state) const {
  return std::max<uint64_t>(state.max_sub_epochs_repeated(), repeated_sub_epochs_);
}

JobStatus DescribeStoredRun(const RunState& state, int64_t unix_ms) {
  static constexpr std::array kStatesByTimer = {JobState::kQueued, JobState::kIngesting,
                                                JobState::kTraining, JobState::kCommitting};
  JobStatus status{.state = kStatesByTimer.at(state.timer())};
  if (status.state == JobState::kQueued && state.suspension_count() > 0)
    status.state = JobState::kSuspended;
  if (!state.summary_json().empty()) status.dataset = ParseSummary(state);
  status.reused_partition_count = state.reused_partition_count();
  status.cache_miss_reason = state.cache_miss_reason();
  if (!state.progress_json().empty()) ParseJsonText(state.progress_json()).get_to(status.progress);
  status.progress.epochs_committed = state.epochs_committed();
  status.max_sub_epochs_repeated = state.max_sub_epochs_repeated();
  status.training_bytes_sent = state.earlier_bytes_sent();
  status.seconds = GetPhaseSeconds(state, unix_ms);
  status.initialization_seconds = static_cast<double>(state.initialization_ms()) / 1e3;
  const auto& segments = state.placement().segments();
  status.attempt = {
      .number = state.attempt(),
      .generation = state.placement().generation(),
      .replica_count = segments.empty()
                           ? 0
                           : std::ranges::min(segments | std::views::transform(CountInSyncMembers)),
      .checkpoint_epoch = state.checkpoint().epoch_count(),
      .has_skipped_ingest =
          HasPlacedSegments(state) && state.restore().step() == proto::job::RestoreOrder::LOAD,
      .retained_train_seconds = static_cast<double>(GetRetainedTrainingMs(state, unix_ms)) / 1e3,
      .suspension_count = state.suspension_count()};
  return status;
}

JobStatus DescribeRun(const RunState& state, const WorkerView& workers,
                      const AttemptCounters& counters, std::optional<uint32_t> pass,
                      int64_t unix_ms) {
  JobStatus status = DescribeStoredRun(state, unix_ms);
  status.max_sub_epochs_repeated = counters.GetMaxRepeatedSubEpochs(state);
  status.training_bytes_sent = counters.GetBytesSent(state);
  AttemptStatus& attempt = status.attempt.value();
  attempt.replica_count =
      CountFewestReplicas(state.placement(), workers, /*includes_leaving_workers=*/true);
  attempt.stored_copy_count = CountStoredCopies(state.placement(), workers);
  attempt.workers = ListWorkerProgress(state.placement(), workers, pass,
                                       status.dataset ? status.dataset->grid_size : 0);
  return status;
}

size_t CountToleratedFailures(const RunState& state, const WorkerView& workers) {
  if (IsBeforeTraining(state)) return kToleratedFailureCount;
  const size_t replica_count =
      CountFewestReplicas(state.placement(), workers, /*includes_leaving_workers=*/false);
  return std::max<size_t>(replica_count, 1) - 1;
}

size_t CountUnderReplicatedSegments(const RunState& state, const WorkerView& workers,
                                    uint32_t replica_count) {
  const Placement& placement = state.placement();
  const auto health = ListReplicaHealth(placement, workers, /*includes_leaving_workers=*/false);
  return std::ranges::count_if(std::views::iota(0, placement.segments_size()), [&](int segment) {
    return IsUnderReplicated(placement, segment, health, replica_count);
  });
}

std::vector<std::string> ListRing(const RunState& state) {
  std::vector<std::string> names;
  for (const uint32_t node : state.ring()) names.push_back(GetNode(state.placement(), node).name());
  if (GetPhase(state) == RunPhase::kIngesting) {
    for (const auto& node : state.placement().nodes()) names.push_back(node.name());
  }
  return names;
}

bool IsWorkerInUse(const RunState& state, const std::string& name) {
  // Until a restart has loaded its segments or begun to ingest, any worker may store the last copy.
  const bool is_restoring = GetPhase(state) == RunPhase::kWaiting ||
                            (GetPhase(state) == RunPhase::kIngesting &&
                             state.restore().step() != proto::job::RestoreOrder::INGEST);
  if (state.has_dataset() && is_restoring) return true;
  const Placement& placement = state.placement();
  if (GetPhase(state) == RunPhase::kIngesting) {
    return std::ranges::count(placement.nodes(), name, &proto::job::Node::name) > 0;
  }
  return std::ranges::any_of(placement.segments(), [&](const auto& segment) {
    return std::ranges::any_of(segment.members(), [&](const Member& member) {
      return GetNode(placement, member.node()).name() == name;
    });
  });
}

}  // namespace dsgd
