#include "coordinator/jobs/job_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/proto.h"
#include "coordinator/health/repeated_slots.h"
#include "coordinator/health/worker_monitor.h"
#include "coordinator/jobs/directory_view.h"
#include "coordinator/jobs/fetched_blobs.h"
#include "coordinator/jobs/worker_failures.h"
#include "coordinator/membership/waiting_reason.h"
#include "coordinator/records/stored_record.h"
#include "coordinator/run/attempt_controller.h"
#include "coordinator/run/attempt_state.h"
#include "coordinator/run/checkpointer.h"
#include "coordinator/run/cut_collector.h"
#include "coordinator/run/pass_sequencer.h"
#include "coordinator/run/repair_costs.h"
#include "coordinator/run/run_commands.h"
#include "coordinator/run/run_status.h"
#include "coordinator/run/training_window.h"
#include "coordinator/run/worker_selection.h"
#include "coordinator/scheduler/memory_grant.h"
#include "model/schedule/schedule.h"
#include "model/shard.h"
#include "protocol/ingest_slots.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Command = proto::job::Command;

constexpr Duration kTickInterval = 100ms;
constexpr Duration kMinStallTime = 10s;  // For the status, if no cause is known.
// A large cluster's events are handled in batches, since each step looks at every node.
constexpr Duration kAdvanceDelayPer100Nodes = 2ms;
// Without an event, only a timeout can change the placement.
constexpr Duration kReplanningIntervalPerNode = 500us;

}  // namespace

// Connects the parts of a run to the store and the workers. Events only record facts and schedule
// Advance, which applies the steps that the parts return. Every step is committed to the store
// before any worker hears of it, and no step starts during a commit.
class JobRun::State {
 public:
  State(const CoordinatorContext& context, Scheduler& scheduler, JobRunSpec spec,
        const std::string& stored_state, std::function<void(JobRunResult)> on_finished)
      : context_(context),
        spec_(std::make_unique<JobRunSpec>(std::move(spec))),
        on_finished_(std::move(on_finished)),
        state_(DecodeRunState(stored_state)),
        blobs_(context.blobs, context.membership),
        monitor_(context.loop, context.membership, context.speeds, spec_->replica_count),
        memory_(scheduler, *spec_, state_, monitor_,
                [this] {
                  is_placement_stale_ = true;
                  ScheduleAdvance();
                }),
        failures_(*spec_, monitor_),
        checkpointer_(blobs_, spec_->checkpoint_interval_seconds, state_, GetTime()),
        blob_listener_(context.blobs.AddListener([this] {
          checkpointer_.RecordBlobProgress(GetTime());
          if (checkpointer_.GetSavedPass()) ScheduleAdvance();
        })) {
    CreateAttempt(spec_->shard_missing_since);
    context_.membership.SetHandler(
        Topic::kJob,
        {[this](const NodeRecord& node) { HandleNodeChange(node); },
         [this](const NodeRecord& node, const Packet& packet) { ReceiveReport(node, packet); }});
    for (const Packet& packet : MakeRunCommands()) Broadcast(packet);
    context_.loop.Post(scope_.Bind([this] { RunTick(); }));
  }

  ~State() { context_.membership.SetHandler(Topic::kJob, {}); }

  const RunState& GetState() const { return state_; }

  void SetVersionShards(VersionShards shards) {
    spec_->warm_start_shards = std::move(shards.warm_start);
    if (auto& previous = spec_->gate.previous) {
      previous->shards = std::move(shards.baseline);
      previous->trained_pair_blobs = std::move(shards.baseline_trained_pairs);
      previous->is_imported = shards.is_baseline_imported;
    }
    restoration_reason_ = std::move(shards.waiting_reason);
  }

  void SetSuspensionRequested(bool is_requested) {
    if (std::exchange(is_suspension_requested_, is_requested) != is_requested) ScheduleAdvance();
  }

  bool IsSuspensionRefused() const {
    return is_suspension_requested_ && GetPhase(state_) == RunPhase::kTraining &&
           !CanResumeWithAllReplicas(*spec_, state_, monitor_);
  }

  JobWait GetWait() const {
    if (const std::string exclusion = failures_.DescribeLastExclusion(); !exclusion.empty())
      return {JobWait::kFault, "no worker is in service; " + exclusion};
    if (!HoldsMemory(state_) && !restoration_reason_.empty())
      return {JobWait::kRestoration, restoration_reason_};
    if (JobWait wait = attempt_->controller.GetWait(); wait.cause != JobWait::kNone) return wait;
    const bool is_committing = GetPhase(state_) == RunPhase::kCommitting;
    if (std::string reason = FindWaitingReason(context_.membership, is_committing); !reason.empty())
      return {JobWait::kFault, std::move(reason)};
    if (checkpointer_.IsCommitStalled(GetTime())) {
      return {JobWait::kFault,
              "the shards are not reaching three disks; check the workers' disks and links"};
    }
    if (std::string reason = memory_.GetWaitingReason(); !reason.empty())
      return {JobWait::kTransfer, std::move(reason)};
    // Attempts to repair count as the workers' progress.
    if (GetPhase(state_) == RunPhase::kTraining && IsRebuildingReplicas() &&
        GetTime() - attempt_->passes.GetAdvanceTime() > kMinStallTime) {
      return {JobWait::kFault, "training makes no progress while replicas are being built"};
    }
    if (attempt_->controller.IsIngesting()) {
      std::string reason = attempt_->repeated_slots.GetWaitingReason(state_.placement(), monitor_);
      if (!reason.empty()) return {JobWait::kFault, std::move(reason)};
    }
    if (GetTime() - std::max(monitor_.GetProgressTime(), delayed_at_) <= kMinStallTime) return {};
    if (const std::set<std::string> names = monitor_.ListBlockedWorkers(); !names.empty()) {
      return {JobWait::kFault,
              fmt::format("no worker reports progress, and {}{} cannot finish a task; check the "
                          "workers' links, disks and logs",
                          *names.begin(),
                          names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "")};
    }
    return {JobWait::kFault,
            "no worker reports progress; check the workers' links, disks and logs"};
  }

  bool HasAbsentWorkers() const { return monitor_.CountAbsentWorkers() > 0; }

  std::optional<uint64_t> CountMissingCommitBytes() const {
    if (!checkpointer_.IsCommitting() || !checkpointer_.IsCommitStalled(GetTime()) ||
        !context_.blobs.LacksSpace() || DescribeRefusal(attempt_->checks))
      return std::nullopt;
    uint64_t byte_count = 0;
    for (const Digest& shard : checkpointer_.GetFinalShards()) {
      if (context_.blobs.ListHolders(shard).empty())
        byte_count += context_.blobs.GetBlobSize(shard);
    }
    return byte_count;
  }

  JobStatus GetStatus() const {
    const auto& pass = attempt_->passes.GetPass();
    JobStatus status =
        DescribeRun(state_, monitor_, attempt_->counters,
                    pass ? std::optional(pass->spec.index) : std::nullopt, GetInstant().unix_ms);
    status.waiting_reason = GetWait().reason;
    status.attempt.value().uninterrupted_since = training_window_.GetStart();
    if (const auto& comparison = attempt_->comparison) {
      status.comparison = {spec_->gate.previous->number, comparison->user_count, comparison->value,
                           comparison->previous_value, comparison->regression_standard_error};
    }
    status.checks = attempt_->checks;
    if (status.checks.empty() && status.dataset)
      status.checks = spec_->gate.CheckDataset(*status.dataset);
    return status;
  }

  bool IsRebuildingReplicas() const {
    return !IsBeforeTraining(state_) && !checkpointer_.IsModelStored() &&
           !checkpointer_.IsCommitStalled(GetTime()) &&
           (has_unplanned_node_change_ || attempt_->controller.IsRebuildingReplicas());
  }

  // Stored final shards do not end it, since only a replica can name them to the next leader.
  bool IsHandingOver(const std::string& name) const {
    return HasPlacedSegments(state_) &&
           (has_unplanned_node_change_ || attempt_->controller.IsHandingOver(name));
  }

  size_t CountToleratedFailures() const { return dsgd::CountToleratedFailures(state_, monitor_); }

  size_t CountUnderReplicatedSegments() const {
    const size_t worker_count = context_.membership.CountKnownNodes(NodeRole::kWorker);
    return dsgd::CountUnderReplicatedSegments(state_, monitor_,
                                              std::min<size_t>(spec_->replica_count, worker_count));
  }

 private:
  // What this leader knows about the current attempt, beyond the stored state.
  struct Attempt {
    AttemptController controller;
    PassSequencer passes;
    FetchedBlobs fetched_blobs;
    AttemptCounters counters;
    std::vector<GateCheck> checks;  // Set with the first gated pass, like the next member.
    std::optional<ModelComparison> comparison;
    // The next pass, while the workers only save its rows for a suspension.
    std::optional<PassRelease> held_pass;
    CutCollector cuts;
    RepeatedSlots repeated_slots;
  };

  TimePoint GetTime() const { return context_.loop.GetTime(); }
  Instant GetInstant() const { return {GetTime(), context_.loop.GetUnixMilliseconds()}; }

  bool AwaitsShard() const { return attempt_->controller.AwaitsShard(); }

  bool IngestsRestoredVersion() const {
    return HoldsMemory(state_) && attempt_->controller.IsIngesting() &&
           (!restoration_reason_.empty() ||
            attempt_->fetched_blobs.HaveVersionShardsChanged(state_));
  }

  // Whether every replica has the rows at the start of `spec`, and waits there.
  bool AreReplicasAtStart(const PassSpec& spec) const {
    return attempt_->passes.IsUnstarted(spec) && state_.uncommitted_passes().empty();
  }

  // A replica reports the shards of a checkpoint before it runs the pass, whose end must follow
  // that.
  LagPermission GetLagPermission() const {
    return {.may_end_early = !is_suspension_requested_ &&
                             !attempt_->controller.IsAwaitingSegments() &&
                             checkpointer_.GetSavedPass() != attempt_->passes.GetPass()->spec.index,
            .is_checkpoint_due = [this](const PassSpec& next) {
              return checkpointer_.IsCheckpointDue(next, GetTime());
            }};
  }

  bool ShouldHoldPass(const PassSpec& spec) const {
    return is_suspension_requested_ && CanCheckpoint(spec) && AreReplicasAtStart(spec) &&
           !IsSuspensionRefused();
  }

  // Whether ending the attempt now loses no training.
  bool CanSuspend() const {
    const auto& held_pass = attempt_->held_pass;
    return IsBeforeTraining(state_) ||
           (held_pass && state_.checkpoint().pass() == held_pass->spec.index);
  }

  void CreateAttempt(std::optional<TimePoint> shard_missing_since = {}) {
    attempt_.emplace(AttemptController(*spec_, monitor_, blobs_, GetTime(), shard_missing_since),
                     PassSequencer(*spec_, blobs_, GetTime()),
                     FetchedBlobs(*spec_, context_.blobs, monitor_));
    failures_.ResetAttempt();
    monitor_.ForgetStatuses();
  }

  ProgressEstimate EstimateProgress() const {
    if (IsBeforeTraining(state_)) return {};
    TrainingProgress progress;
    if (!state_.progress_json().empty()) ParseJsonText(state_.progress_json()).get_to(progress);
    const double remaining_epochs = 1.0 * progress.epochs_planned - state_.epochs_committed();
    const auto ingest_ms = static_cast<double>(state_.elapsed_ms().at(RunState::INGEST));
    return {.ingest_seconds = ingest_ms / 1e3 / state_.attempt(),
            .remaining_sub_epochs = remaining_epochs * ParseSummary(state_).grid_size -
                                    attempt_->passes.CountUncommittedSubEpochs(state_),
            .join_seconds = EstimateJoinSeconds(*spec_, state_, monitor_)};
  }

  // Events

  void RunTick() {
    if (is_finished_) return;
    training_window_.Update(state_, GetWait().cause != JobWait::kNone, GetInstant().unix_ms);
    memory_.RecordTransferOverlap();
    UpdateBackoffs();
    if (GetPhase(state_) != RunPhase::kWaiting) {
      monitor_.DetectBrokenLinks(state_.placement(), attempt_->controller.IsIngesting());
      // No other worker could fetch a shard that has no readable copy.
      if (AwaitsShard() || attempt_->fetched_blobs.IsCheckpointIsolated(state_))
        monitor_.ForgetBlockedWorkers();
      monitor_.DetectBlockedWorkers();
      monitor_.DetectStragglers(state_.placement(), EstimateProgress());
    }
    // The first pass waits for every worker of the placement. A job that waits for more workers
    // holds no memory, so its exclusions expire.
    if (HoldsMemory(state_) && IsBeforeTraining(state_))
      monitor_.ExtendLinkExclusions(kTickInterval);
    is_placement_stale_ |= GetTime() >= replanning_due_at_;
    if (is_placement_stale_) {
      replanning_due_at_ = GetTime() + kReplanningIntervalPerNode * state_.placement().nodes_size();
    }
    ScheduleAdvance();
    context_.loop.PostAfter(kTickInterval, scope_.Bind([this] { RunTick(); }));
  }

  void UpdateBackoffs() {
    monitor_.UpdateBackoffs(!HasPlacedSegments(state_) || attempt_->controller.IsIngesting());
  }

  void HandleNodeChange(const NodeRecord& node) {
    if (node.identity.role != NodeRole::kWorker) return;
    has_unplanned_node_change_ = true;
    if (node.is_live) {
      for (Packet& packet : MakeRunCommands()) {
        context_.membership.Send(node.identity.name, Topic::kJob, std::move(packet));
      }
    } else {
      monitor_.RecordSessionEnd(
          node, ComputeSilenceTimeout(*spec_, state_, monitor_, node.identity.incarnation,
                                      GetInstant().unix_ms));
      attempt_->passes.ForgetWorker(node.identity.name);
    }
    is_placement_stale_ = true;
    ScheduleAdvance();
  }

  void ReceiveReport(const NodeRecord& node, const Packet& packet) {
    auto report = ParseProto<proto::job::Report>(packet.header);
    if (GetPhase(state_) == RunPhase::kWaiting ||
        GetRunOrder(report.run()) != GetRunOrder(state_.run())) {
      return;
    }
    if (report.has_status()) return RecordStatus(node, std::move(*report.mutable_status()));
    if (report.has_slot_generation() && !HasSlotSince(node, report.slot_generation())) return;
    const std::string& name = node.identity.name;
    if (report.has_column_inventory()) {
      if (attempt_->cuts.AddInventory(state_.placement(), name, report.column_inventory()))
        Broadcast(MakeCutCommand());
      return;
    }
    const Buffer attachment = packet.attachments.empty() ? Buffer() : packet.attachments.front();
    if (report.has_pass_report()) {
      attempt_->passes.GetBarrier().AddReport(state_.placement(), name,
                                              std::move(*report.mutable_pass_report()), attachment);
    } else if (report.has_saved_shards()) {
      checkpointer_.AddReport(name, std::move(*report.mutable_saved_shards()), GetTime());
    } else if (report.has_early_shards()) {
      checkpointer_.AddEarlyShards(state_.placement(), name, report.early_shards());
    } else if (report.has_pass_spec()) {
      attempt_->passes.ReceivePass(attachment);
    } else if (failures_.RecordReport(state_, node, report, memory_.HasSharedMemory())) {
      is_placement_stale_ = true;
    }
    ScheduleAdvance();
  }

  bool HasSlotSince(const NodeRecord& node, uint64_t generation) const {
    return IsBeforeTraining(state_) &&
           std::ranges::any_of(ListSlotHosts(state_.placement()), [&](const SlotHost& host) {
             return host.since_generation <= generation &&
                    GetNode(state_.placement(), host.node).incarnation() ==
                        node.identity.incarnation;
           });
  }

  void RecordStatus(const NodeRecord& node, proto::job::WorkerStatus status) {
    attempt_->counters.RecordStatus(node.identity.incarnation, status);
    if (attempt_->passes.RecordStatus(node.identity.name, status, GetTime())) ScheduleAdvance();
    if (monitor_.RecordStatus(node, std::move(status))) {
      is_placement_stale_ = true;
      ScheduleAdvance();
    }
  }

  // Steps

  void ScheduleAdvance() {
    if (std::exchange(is_advance_scheduled_, true)) return;
    context_.loop.PostAfter(kAdvanceDelayPer100Nodes * (state_.placement().nodes_size() / 100),
                            scope_.Bind([this] {
                              is_advance_scheduled_ = false;
                              try {
                                Advance();
                              } catch (...) {
                                Apply(JobFailure{GetCurrentError().what()});
                              }
                            }));
  }

  void Advance() {
    if (is_busy_ || is_finished_) return;
    if (const auto& failure = failures_.GetJobFailure()) return Apply(*failure);
    if (const auto& end = failures_.GetAttemptEnd()) return Apply(*end);
    if (is_suspension_requested_ && CanSuspend()) return Suspend();
    if (IngestsRestoredVersion())
      return Apply(AttemptEnd{"a version that it reads has lost a blob"});
    // Until the term has settled, a node without a session may not have found this leader yet.
    if (context_.membership.IsSettled() && std::exchange(is_placement_stale_, false)) {
      if (std::exchange(has_unplanned_node_change_, false)) UpdateBackoffs();
      // The first pass must not start with a replica less because of an exclusion.
      if (HasPlacedSegments(state_) && IsBeforeTraining(state_) &&
          !attempt_->controller.IsIngesting())
        monitor_.ReplaceExclusionsWithDetours(state_.placement());
      const bool are_replicas_needed = !checkpointer_.IsModelStored();
      if (ApplyStep(attempt_->controller.PlanStep(state_, are_replicas_needed, GetInstant())))
        return;
    }
    if (AwaitsShard()) delayed_at_ = GetTime();
    const Duration stalled_time = GetTime() - std::max(monitor_.GetProgressTime(), delayed_at_);
    if (const std::optional<AttemptEnd> end = attempt_->fetched_blobs.CheckProgress(
            state_, attempt_->controller.IsIngesting(), stalled_time)) {
      return Apply(*end);
    }
    if (!HasPlacedSegments(state_)) return;
    PassSequencer& passes = attempt_->passes;
    if (checkpointer_.PollCommitProgress(GetTime()) || attempt_->controller.IsAwaitingSegments())
      passes.RecordProgress(GetTime());
    if (const std::optional<AttemptEnd> end = passes.CheckProgress(GetTime())) return Apply(*end);
    if (passes.NeedsRecovery()) {
      ApplyStep(passes.RecoverPass(state_, attempt_->controller.IsReplicated(), GetInstant()));
    } else if (const auto& held_pass = attempt_->held_pass) {
      if (ApplyStep(checkpointer_.PlanStep(state_, held_pass->spec, GetTime()))) return;
      // After a stall, the job trains another epoch and then tries again.
      if (!is_suspension_requested_ || checkpointer_.IsCheckpointStalled(GetTime()))
        Apply(*held_pass);
    } else if (!ApplyStep(checkpointer_.PlanStep(state_, passes.GetPass()->spec, GetTime())) &&
               !blobs_.HasUrgentHandover()) {
      const LagPermission permission = GetLagPermission();
      if (passes.UpdateLag(state_, permission, GetTime())) Broadcast(MakeLagCommand());
      ApplyStep(passes.CheckBarrier(state_, permission, GetInstant().unix_ms));
    }
  }

  // Returns false for the first alternative, which does nothing.
  template <typename... Steps>
  bool ApplyStep(std::variant<Steps...> step) {
    std::visit([this](auto& alternative) { this->Apply(std::move(alternative)); }, step);
    return step.index() > 0;
  }

  void Apply(std::monostate /*step*/) {}
  void Apply(const AttemptWait& /*step*/) {}

  void Apply(JobFailure step) {
    if (const std::string exclusion = failures_.DescribeLastExclusion(); !exclusion.empty())
      step.reason += "; " + exclusion;
    Finish({.error = std::move(step.reason)});
  }

  void Apply(NewAttempt step) {
    if (!memory_.GetWaitingReason().empty() || !restoration_reason_.empty()) {
      delayed_at_ = GetTime();
      return;
    }
    step.state.mutable_run()->set_term(context_.store.GetTerm());
    step.state.mutable_run()->set_sequence(context_.membership.TakeSequenceNumber());
    memory_.ReserveMemory(step.state);
    step.state.set_version_shards_digest(attempt_->fetched_blobs.ComputeVersionShardsDigest());
    step.state.set_healthy_worker_count(monitor_.ListHealthyWorkers().size());
    std::vector<MetaWrite> writes;
    if (step.deletes_ledger)
      writes.push_back({.key = GetLedgerPrefix(spec_->job_id), .is_prefix = true});
    CommitState(std::move(step.state), std::move(writes), [this] {
      memory_.ResetAttempt(/*has_lacked_memory_beside_transfer=*/false);
      spdlog::info("job {}: attempt {} starts on {} workers after epoch {} with {}", spec_->job_id,
                   state_.attempt(), state_.placement().nodes_size(), state_.epochs_committed(),
                   proto::job::RestoreOrder::Step_Name(state_.restore().step()));
      CreateAttempt(attempt_->controller.GetShardOutageStart());
      checkpointer_.ResetToState(state_);
      for (const Packet& packet : MakeRunCommands()) Broadcast(packet);
    });
  }

  void Apply(const AttemptEnd& step) {
    spdlog::warn("job {}: attempt {} ends: {}", spec_->job_id, state_.attempt(), step.reason);
    auto next = EndAttempt(state_, step, attempt_->passes.CountUncommittedSubEpochs(state_),
                           GetInstant().unix_ms);
    if (const auto* failure = std::get_if<JobFailure>(&next)) return Apply(*failure);
    auto& state = std::get<RunState>(next);
    state.set_earlier_bytes_sent(attempt_->counters.GetBytesSent(state_));
    CommitState(std::move(state), {}, [this, cause = step.cause] {
      memory_.ResetAttempt(cause == AttemptEnd::kTransferMemory);
      CreateAttempt();
      checkpointer_.ResetToState(state_);
      is_placement_stale_ = true;
      Broadcast(MakeCommand(state_, Command::RELEASE));
    });
  }

  void Apply(NewPlacement step) {
    if (!memory_.FitsBesideTransfer(step.state)) {
      return Apply(
          AttemptEnd{"its training does not fit beside a transfer", AttemptEnd::kTransferMemory});
    }
    Placement& next = *step.state.mutable_placement();
    if (!state_.uncommitted_passes().empty())
      next.set_last_uncommitted_pass(state_.next_pass() - 1);
    for (const auto& move :
         next.slot_moves() | std::views::drop(state_.placement().slot_moves_size())) {
      spdlog::warn("job {}: {} takes over ingest slot {}", spec_->job_id,
                   GetNode(next, move.node()).name(), move.slot());
      if (const auto end = attempt_->repeated_slots.RecordMove(next, move, GetTime()))
        return Apply(*end);
    }
    // The lag rule and the windows of visits bound what the survivors cannot count.
    if (step.removes_failed_member && attempt_->passes.MayLoseBlocks(state_)) {
      step.state.set_max_sub_epochs_repeated(
          std::max<uint64_t>(step.state.max_sub_epochs_repeated(), 1));
    }
    CommitState(std::move(step.state), {}, [this] { StartGeneration(); });
  }

  void StartGeneration() {
    spdlog::info("job {}: generation {}, with {} under-replicated segments", spec_->job_id,
                 state_.placement().generation(), CountUnderReplicatedSegments());
    attempt_->controller.RecordPlacement(GetTime());
    if (!checkpointer_.IsCommitting()) attempt_->passes.RecordProgress(GetTime());
    is_placement_stale_ = true;
    Broadcast(MakePlacementCommand(state_));
    if (attempt_->held_pass) Broadcast(MakeSaveCommand());  // For new replicas.
  }

  void Apply(TrainingStart step) {
    CommitState(std::move(step.state), {}, [this] {
      checkpointer_.ResetToState(state_);
      attempt_->fetched_blobs.StopRelaying();
      Broadcast(MakeCommand(state_, Command::END_INGEST));
    });
  }

  void Apply(const PassRequest& step) {
    Command request;
    request.set_pass_digest(step.pass_digest);
    context_.membership.Send(step.worker, Topic::kJob,
                             MakeCommand(state_, Command::SEND_PASS, {}, std::move(request)));
  }

  void Apply(PassRelease step) {
    attempt_->held_pass.reset();
    ScheduleAdvance();
    if (IsGatedPass(step.spec)) {
      attempt_->comparison = GetComparison(spec_->options, step.spec);
      attempt_->checks = spec_->gate.CheckModel(
          ParseSummary(state_), DescribeProgress(spec_->options, step.spec), attempt_->comparison);
    }
    checkpointer_.StartPass(state_, step.spec, step.encoded_spec, AreReplicasAtStart(step.spec),
                            GetInstant());
    if (step.spec.index == GetFirstUncommittedPass(state_))
      SetProgress(state_, spec_->options, step.spec);
    spdlog::info("job {}: pass {} starts, with a definition of {} bytes", spec_->job_id,
                 step.spec.index, step.encoded_spec.size());
    attempt_->passes.SetPass(state_, std::move(step), GetTime());
    Broadcast(MakePassCommand());
  }

  void Apply(FinishedPass step) {
    const auto next = std::make_shared<PassRelease>();
    const auto on_planned = [this, next](const std::optional<Error>& error) {
      using Result = std::variant<PassRelease, Error>;
      attempt_->passes.SetNextPass(state_, error ? Result(*error) : Result(std::move(*next)));
      is_busy_ = false;
      ScheduleAdvance();
    };
    is_busy_ = true;
    RunInBackground(
        context_.executor, context_.loop,
        [next, spec = *spec_, summary = ParseSummary(state_), finished = std::move(step)] {
          next->spec = PlanNextPass(spec, summary, finished);
          next->encoded_spec = next->spec.Encode();
        },
        scope_.Bind(on_planned));
  }

  void Apply(PassTransition step) {
    const bool is_new = step.state.next_pass() > state_.next_pass();
    const bool has_new_generation =
        step.state.placement().generation() > state_.placement().generation();
    if (GetFirstUncommittedPass(step.state) > GetFirstUncommittedPass(state_)) {
      spdlog::debug("job {}: the passes before {} commit", spec_->job_id,
                    GetFirstUncommittedPass(step.state));
    }
    CommitState(std::move(step.state), std::move(step.writes),
                [this, next = std::move(step.next), is_new, has_new_generation] {
                  if (has_new_generation) StartGeneration();
                  if (!next) return;
                  if (ShouldHoldPass(next->spec)) return HoldPass(*next);
                  if (is_new && next->spec.solved_side == Side::kItems) {
                    attempt_->cuts.StartPass(state_.placement(), next->spec.index);
                    Broadcast(MakeCutCommand());
                  }
                  Apply(*next);
                });
  }

  void Apply(NewCheckpoint step) {
    CommitState(std::move(step.state), {}, [this] {
      spdlog::info("job {}: checkpoint after epoch {}", spec_->job_id,
                   state_.checkpoint().epoch_count());
      checkpointer_.ResetToState(state_);
    });
  }

  void Apply(SaveAgain /*step*/) {
    spdlog::warn("job {}: a shard has no copy, so the replicas save their shards again",
                 spec_->job_id);
    Broadcast(MakeCommand(state_, Command::SAVE_AGAIN));
  }

  void Apply(DurableModel step) {
    ModelMetadata metadata =
        DescribeModel(spec_->options, ParseSummary(state_), attempt_->passes.GetPass()->spec);
    metadata.digest = ComputeModelDigest(step.shards).ToHex();
    Finish({.shards = std::move(step.shards),
            .metadata = std::move(metadata),
            .known_item_blobs = std::move(step.known_item_blobs),
            .dataset_id = state_.dataset().id(),
            .gate_warnings = spec_->gate.ListWarnings(attempt_->checks),
            .gate_refusal = DescribeRefusal(attempt_->checks)});
  }

  void HoldPass(PassRelease pass) {
    spdlog::info("job {}: the rows after epoch {} are saved for a suspension", spec_->job_id,
                 state_.epochs_committed());
    checkpointer_.StartCheckpoint(state_, pass.spec, pass.encoded_spec, GetInstant());
    attempt_->held_pass = std::move(pass);
    Broadcast(MakeSaveCommand());
  }

  void Suspend() {
    RunState next = SuspendRun(state_, GetInstant().unix_ms);
    next.set_earlier_bytes_sent(attempt_->counters.GetBytesSent(state_));
    next.set_max_sub_epochs_repeated(attempt_->counters.GetMaxRepeatedSubEpochs(state_));
    Finish({.suspended_state = std::move(next)});
  }

  // Stores `next` with `writes`, makes it the current state, and then calls `on_committed`.
  void CommitState(RunState next, std::vector<MetaWrite> writes,
                   std::function<void()> on_committed) {
    is_busy_ = true;
    next.set_max_sub_epochs_repeated(attempt_->counters.GetMaxRepeatedSubEpochs(next));
    writes.push_back({GetRunKey(spec_->job_id), EncodeRunState(next)});
    try {
      CheckWrites(writes);
    } catch (const Error& error) {
      return Apply(JobFailure{error.what()});
    }
    context_.store.Commit(std::move(writes), scope_.Bind([this, next = std::move(next),
                                                          on_committed = std::move(on_committed)] {
      state_ = next;
      state_commands_.clear();
      is_busy_ = false;
      on_committed();
      ScheduleAdvance();
    }));
  }

  // The callback comes from the loop, since it may destroy this object.
  void Finish(JobRunResult result) {
    if (AwaitsShard()) result.shard_missing_since = attempt_->controller.GetShardOutageStart();
    if (std::exchange(is_finished_, true)) return;
    const bool has_cached_partitions = state_.dataset().partition_count() > 0;
    CommitInBatches(context_.store,
                    context_.speeds.RecordJob(context_.membership.GetNodes(),
                                              monitor_.GetTrainingTotals(), has_cached_partitions));
    context_.loop.Post(scope_.Bind(
        [on_finished = on_finished_, result = std::move(result)] { on_finished(result); }));
  }

  // Commands

  Packet MakePassCommand() const {
    const PassRelease& pass = *attempt_->passes.GetPass();
    Command command;
    command.set_is_checkpoint(checkpointer_.GetSavedPass() == pass.spec.index);
    *command.mutable_lag() = attempt_->passes.GetLag();
    return MakeCommand(state_, Command::START_PASS, pass.encoded_spec, std::move(command));
  }

  Packet MakeLagCommand() const {
    Command command;
    *command.mutable_lag() = attempt_->passes.GetLag();
    return MakeCommand(state_, Command::SET_LAG, {}, std::move(command));
  }

  Packet MakeSaveCommand() const {
    return MakeCommand(state_, Command::SAVE_PASS, attempt_->held_pass.value().encoded_spec);
  }

  Packet MakeCutCommand() const {
    return MakeCommand(state_, Command::SET_CUT, attempt_->cuts.GetCut());
  }

  // Returns everything that a worker with a new session needs.
  std::vector<Packet> MakeRunCommands() {
    if (GetPhase(state_) == RunPhase::kWaiting) return {};
    if (state_commands_.empty()) state_commands_ = MakeStateCommands(*spec_, state_);
    std::vector<Packet> commands = state_commands_;
    if (!attempt_->cuts.GetCut().empty()) commands.push_back(MakeCutCommand());
    if (attempt_->passes.GetPass()) commands.push_back(MakePassCommand());
    if (attempt_->held_pass) commands.push_back(MakeSaveCommand());
    return commands;
  }

  void Broadcast(const Packet& packet) { context_.membership.SendToWorkers(Topic::kJob, packet); }

  const CoordinatorContext context_;
  const std::unique_ptr<JobRunSpec> spec_;
  const std::function<void(JobRunResult)> on_finished_;
  RunState state_;
  // They describe `state_`. All sessions share their bodies, so a relay receives one copy.
  std::vector<Packet> state_commands_;
  DirectoryView blobs_;
  WorkerMonitor monitor_;
  MemoryGrant memory_;
  WorkerFailures failures_;
  Checkpointer checkpointer_;
  std::optional<Attempt> attempt_;  // Always set.
  ReleaseHandle blob_listener_;
  const ReleaseHandle repair_throttle_ = context_.blobs.ThrottleRepair();
  std::string restoration_reason_;  // As VersionShards::waiting_reason.
  TimePoint delayed_at_;            // Last by a publication or a missing shard, which is no stall.
  TimePoint replanning_due_at_;
  TrainingWindow training_window_{state_};
  bool is_placement_stale_ = true;
  bool has_unplanned_node_change_ = true;
  bool is_suspension_requested_ = false;
  bool is_advance_scheduled_ = false;
  bool is_busy_ = false;  // A commit or a background computation is in progress.
  bool is_finished_ = false;
  CallbackScope scope_;
};

JobRun::JobRun(const CoordinatorContext& context, Scheduler& scheduler, JobRunSpec spec,
               const std::string& stored_state, std::function<void(JobRunResult)> on_finished)
    : state_(std::make_unique<State>(context, scheduler, std::move(spec), stored_state,
                                     std::move(on_finished))) {}

JobRun::~JobRun() = default;

JobStatus JobRun::GetStatus() const { return state_->GetStatus(); }

void JobRun::SetVersionShards(VersionShards shards) { state_->SetVersionShards(std::move(shards)); }

void JobRun::SetSuspensionRequested(bool is_requested) {
  state_->SetSuspensionRequested(is_requested);
}

bool JobRun::IsSuspensionRefused() const { return state_->IsSuspensionRefused(); }

JobWait JobRun::GetWait() const { return state_->GetWait(); }

bool JobRun::HasAbsentWorkers() const { return state_->HasAbsentWorkers(); }

std::optional<uint64_t> JobRun::CountMissingCommitBytes() const {
  return state_->CountMissingCommitBytes();
}

bool JobRun::IsTraining() const { return !IsBeforeTraining(state_->GetState()); }

const std::string& JobRun::GetDatasetId() const { return state_->GetState().dataset().id(); }

size_t JobRun::CountUnderReplicatedSegments() const {
  return state_->CountUnderReplicatedSegments();
}

bool JobRun::IsRebuildingReplicas() const { return state_->IsRebuildingReplicas(); }

size_t JobRun::CountToleratedFailures() const { return state_->CountToleratedFailures(); }

bool JobRun::IsHandingOver(const std::string& name) const { return state_->IsHandingOver(name); }

std::vector<std::string> JobRun::ListRing() const { return dsgd::ListRing(state_->GetState()); }

bool JobRun::IsWorkerInUse(const std::string& name) const {
  return dsgd::IsWorkerInUse(state_->GetState(), name);
}

void ReleaseWorkers(const CoordinatorContext& context) {
  Command command;
  command.set_kind(Command::RELEASE);
  command.mutable_run()->set_term(context.store.GetTerm());
  command.mutable_run()->set_sequence(context.membership.TakeSequenceNumber());
  context.membership.SendToWorkers(Topic::kJob, {command.SerializeAsString()});
}

}  // namespace dsgd
