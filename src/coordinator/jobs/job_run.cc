#include "coordinator/jobs/job_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/proto.h"
#include "coordinator/health/worker_monitor.h"
#include "coordinator/membership/waiting_reason.h"
#include "coordinator/records/stored_record.h"
#include "coordinator/run/attempt_controller.h"
#include "coordinator/run/attempt_state.h"
#include "coordinator/run/checkpointer.h"
#include "coordinator/run/cut_collector.h"
#include "coordinator/run/pass_sequencer.h"
#include "coordinator/run/ring_order.h"
#include "coordinator/run/run_commands.h"
#include "coordinator/run/run_status.h"
#include "coordinator/run/worker_selection.h"
#include "model/schedule/schedule.h"
#include "model/shard.h"
#include "protocol/ingest_slots.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Command = proto::job::Command;

constexpr Duration kTickInterval = 100ms;
// A large cluster's events are handled in batches, since each step looks at every node.
constexpr Duration kAdvanceDelayPer100Nodes = 2ms;
// Without an event, only a timeout can change the placement.
constexpr Duration kReplanningIntervalPerNode = 500us;
// Both count without progress, while a blob that the attempt fetches is only on excluded workers.
constexpr Duration kBlobRelayDelay = 10s;
constexpr Duration kMinCheckpointFetchTimeout = 90s;
// The workers of a cluster that starts arrive within this time, so its jobs keep their order.
constexpr Duration kYieldDelay = 1min;
constexpr size_t kMaxFailedWorkerCount = 2;

class DirectoryView final : public BlobView {
 public:
  DirectoryView(BlobDirectory& blobs, const Membership& membership)
      : blobs_(blobs), membership_(membership) {}

  bool AreReadable(const std::vector<Digest>& digests) const override {
    return blobs_.AreReadable(digests);
  }
  bool AreDurable(const std::vector<Digest>& digests) const override {
    return blobs_.AreDurable(digests);
  }
  std::map<std::string, size_t> CountCopiesByNode(
      const std::vector<Digest>& digests) const override {
    std::map<std::string, size_t> counts;
    for (const Digest& digest : digests) {
      for (const NodeRecord* holder : blobs_.ListHolders(digest)) ++counts[holder->identity.name];
    }
    if (!digests.empty()) return counts;
    for (const auto& [name, node] : membership_.GetNodes()) counts[name] = blobs_.CountCopies(name);
    return counts;
  }
  ReleaseHandle AddReference(std::vector<Digest> digests, bool is_urgent) override {
    return blobs_.AddReference(std::move(digests), is_urgent);
  }
  ReleaseHandle SuspendDeletion() override { return blobs_.ProtectNewBlobs(); }
  bool HasPendingFirstCopies() const override { return blobs_.HasPendingFirstCopies(); }
  bool HaveExtraCopies(const std::vector<Digest>& digests) const override {
    return blobs_.HaveExtraCopies(digests);
  }
  ReleaseHandle AddCheckpointReference(std::vector<Digest> digests) override {
    return blobs_.AddCheckpointReference(std::move(digests));
  }

 private:
  BlobDirectory& blobs_;
  const Membership& membership_;
};

}  // namespace

// Connects the parts of a run to the store and the workers. Events only record facts and schedule
// Advance, which applies the steps that the parts return. Every step is committed to the store
// before any worker hears of it, and no step starts during a commit.
class JobRun::State {
 public:
  State(const CoordinatorContext& context, JobRunSpec spec, const std::string& stored_state,
        std::function<void(JobRunResult)> on_finished)
      : context_(context),
        spec_(std::make_unique<JobRunSpec>(std::move(spec))),
        on_finished_(std::move(on_finished)),
        state_(DecodeRunState(stored_state)),
        blobs_(context.blobs, context.membership),
        monitor_(context.loop, context.membership, context.speeds, spec_->replica_count),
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

  bool HoldsMemory() const {
    return GetPhase(state_) != RunPhase::kWaiting && !IsListingSegments(state_);
  }
  bool IsAllocating() const {
    return is_starting_attempt_ ||
           (HoldsMemory() && state_.next_pass() <= state_.resumed_checkpoint().pass());
  }

  // Ingest measures the process, so only the memory of training needs an estimate.
  uint64_t GetTransferBudget(const RunState& state) const {
    if (ExcludesTransfers()) return 0;
    return std::max<uint64_t>(state.transfer_bytes(), EstimateUnusedBytes(*spec_, state, monitor_));
  }

  void SetPublicationCheck(std::function<bool()> check) { is_publishing_top_k_ = std::move(check); }
  void SetTransferMemoryQuery(std::function<uint64_t()> query) {
    get_transfer_bytes_ = std::move(query);
  }

  void SetVersionShards(VersionShards shards) {
    spec_->warm_start_shards = std::move(shards.warm_start);
    if (auto& previous = spec_->gate.previous) {
      previous->shards = std::move(shards.baseline);
      previous->trained_pair_blobs = std::move(shards.baseline_trained_pairs);
    }
    restoration_reason_ = std::move(shards.waiting_reason);
  }

  void HandleTransferEnd() {
    RecordTransferOverlap();
    if (!AwaitsPublication()) return;
    is_placement_stale_ = true;
    ScheduleAdvance();
  }

  JobStatus GetStatus() const {
    const auto& pass = attempt_->passes.GetPass();
    JobStatus status =
        DescribeRun(state_, monitor_, attempt_->counters,
                    pass ? std::optional(pass->spec.index) : std::nullopt, GetInstant().unix_ms);
    status.waiting_reason = attempt_->controller.GetWaitingReason();
    if (!HoldsMemory() && !restoration_reason_.empty()) status.waiting_reason = restoration_reason_;
    if (!failure_ && !last_exclusion_.empty() && monitor_.ListHealthyWorkers().empty())
      status.waiting_reason = "no worker is in service; " + last_exclusion_;
    if (status.waiting_reason.empty() && checkpointer_.IsCommitStalled(GetTime()) &&
        FindWaitingReason(context_.membership, /*is_committing=*/true).empty()) {
      status.waiting_reason =
          "the shards are not reaching three disks; check the workers' disks and links";
    }
    if (status.waiting_reason.empty() && AwaitsPublication() &&
        FindWaitingReason(context_.membership, /*is_committing=*/false).empty()) {
      status.waiting_reason = is_publishing_top_k_() ? kTopKWaitingReason : kTransferWaitingReason;
    }
    if (const auto& comparison = attempt_->comparison) {
      status.comparison = {spec_->gate.previous->number, comparison->user_count, comparison->value,
                           comparison->previous_value, comparison->regression_standard_error};
    }
    status.checks = attempt_->checks;
    if (status.checks.empty() && status.dataset)
      status.checks = spec_->gate.CheckDataset(*status.dataset);
    return status;
  }

  bool AwaitsShard() const {
    return attempt_->controller.IsIngesting() && attempt_->controller.GetShardOutageStart();
  }

  bool CanYield() const {
    return !is_finished_ && AwaitsShard() && !HasTrained(state_) &&
           GetTime() - attempt_->controller.GetShardOutageStart().value_or(GetTime()) > kYieldDelay;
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
    AttemptCounters counters;
    std::vector<GateCheck> checks;  // Set with the first gated pass, like the next member.
    std::optional<ModelComparison> comparison;
    std::optional<AttemptEnd> reported_end;  // Caused by a report of a worker.
    bool has_overlapped_transfer = false;
    std::map<Digest, ReleaseHandle> relayed_blobs;
    CutCollector cuts;
  };

  TimePoint GetTime() const { return context_.loop.GetTime(); }
  Instant GetInstant() const { return {GetTime(), context_.loop.GetUnixMilliseconds()}; }

  std::string ComputeVersionShardsDigest() const {
    std::string text = ComputeModelDigest(spec_->warm_start_shards).ToHex();
    if (spec_->gate.previous) text += ComputeModelDigest(spec_->gate.previous->ListBlobs()).ToHex();
    return text;
  }

  // Release 0.5.0 stored no version_shards_digest.
  bool IngestsRestoredVersion() const {
    const std::string& digest = state_.version_shards_digest();
    return HoldsMemory() && attempt_->controller.IsIngesting() &&
           (!restoration_reason_.empty() ||
            (!digest.empty() && digest != ComputeVersionShardsDigest()));
  }

  bool ExcludesTransfers() const { return has_yielded_to_transfer_ && IsAllocating(); }

  // An excluded transfer has started no task that holds a shard.
  uint64_t GetActiveTransferBytes() const {
    return ExcludesTransfers() ? 0 : get_transfer_bytes_();
  }

  void RecordTransferOverlap() {
    if (HoldsMemory() && GetActiveTransferBytes() > 0) attempt_->has_overlapped_transfer = true;
  }

  bool AwaitsPublication() const {
    return !HoldsMemory() &&
           (is_publishing_top_k_() || (state_.awaits_transfers() && GetActiveTransferBytes() > 0));
  }

  // Returns those of `digests` that only excluded workers have. They count as readable, since their
  // links may work again.
  std::vector<Digest> SelectIsolatedBlobs(std::vector<Digest> digests) const {
    const auto is_excluded = [this](const NodeRecord* node) {
      return monitor_.GetHealth(DescribeNode(*node)) >= NodeHealth::kUnreachable;
    };
    std::erase_if(digests, [&](const Digest& digest) {
      const auto holders = context_.blobs.ListHolders(digest);
      return holders.empty() || !std::ranges::all_of(holders, is_excluded);
    });
    return digests;
  }

  // It is false once the attempt trains.
  bool IsCheckpointIsolated() const {
    return HoldsMemory() && IsBeforeTraining(state_) && state_.has_resumed_checkpoint() &&
           !SelectIsolatedBlobs(
                ListCheckpointBlobs(state_.resumed_checkpoint(), /*includes_pass=*/true))
                .empty();
  }

  // The holders have a session with the leader, so a meta node can pass a version's blobs on.
  void RelayIsolatedBlobs() {
    if (!attempt_->controller.IsIngesting()) return;
    std::vector<Digest> digests;
    if (spec_->gate.NeedsComparison()) digests = spec_->gate.previous->ListBlobs();
    std::ranges::copy(spec_->warm_start_shards, std::back_inserter(digests));
    for (const Digest& digest : SelectIsolatedBlobs(std::move(digests))) {
      ReleaseHandle& copy = attempt_->relayed_blobs[digest];
      if (!copy) copy = context_.blobs.AddMetaNodeCopy(digest);
    }
  }

  void CreateAttempt(std::optional<TimePoint> shard_missing_since = {}) {
    attempt_.emplace(AttemptController(*spec_, monitor_, blobs_, GetTime(), shard_missing_since),
                     PassSequencer(*spec_, blobs_, GetTime()));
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
                                    attempt_->passes.CountUncommittedSubEpochs(state_)};
  }

  // Events

  void RunTick() {
    if (is_finished_) return;
    RecordTransferOverlap();
    monitor_.UpdateBackoffs();
    if (GetPhase(state_) != RunPhase::kWaiting) {
      monitor_.DetectBrokenLinks(state_.placement());
      // No other worker could fetch a shard that has no readable copy.
      if (AwaitsShard() || IsCheckpointIsolated()) monitor_.ForgetBlockedWorkers();
      monitor_.DetectBlockedWorkers();
      monitor_.DetectStragglers(state_.placement(), EstimateProgress());
    }
    // The first pass waits for every worker of the placement. A job that waits for more workers
    // holds no memory, so its exclusions expire.
    if (HoldsMemory() && IsBeforeTraining(state_)) monitor_.ExtendLinkExclusions(kTickInterval);
    is_placement_stale_ |= GetTime() >= replanning_due_at_;
    if (is_placement_stale_) {
      replanning_due_at_ = GetTime() + kReplanningIntervalPerNode * state_.placement().nodes_size();
    }
    ScheduleAdvance();
    context_.loop.PostAfter(kTickInterval, scope_.Bind([this] { RunTick(); }));
  }

  void HandleNodeChange(const NodeRecord& node) {
    if (node.identity.role != NodeRole::kWorker) return;
    has_unplanned_node_change_ = true;
    if (node.is_live) {
      for (Packet& packet : MakeRunCommands()) {
        context_.membership.Send(node.identity.name, Topic::kJob, std::move(packet));
      }
    } else {
      monitor_.RecordSessionEnd(node);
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
    } else if (report.has_pass_spec()) {
      attempt_->passes.ReceivePass(attachment);
    } else if (report.has_corruption()) {
      attempt_->reported_end = {
          fmt::format("a replica on {} is damaged: {}", name, report.corruption()),
          AttemptEnd::kStall};
    } else if (report.has_conflict()) {
      attempt_->reported_end = {report.conflict()};
    } else if (report.has_failure() && !failure_) {
      failure_ = {report.failure()};
    } else if (report.has_memory_failure() &&
               (state_.transfer_bytes() > 0 || attempt_->has_overlapped_transfer)) {
      attempt_->reported_end = {
          .reason = fmt::format("it does not fit beside a transfer on {}", name),
          .cause = AttemptEnd::kTransferMemory};
    } else if (report.has_memory_failure() && state_.placement().nodes(0).speed() > 0 &&
               !state_.requires_equal_segments()) {
      attempt_->reported_end = {
          .reason = fmt::format("unequal segments or spares do not fit on {}", name),
          .cause = AttemptEnd::kUnequalSegments};
    } else if (report.has_memory_failure() && !monitor_.HasLittleMemory(node)) {
      RecordMemoryFailure(report.memory_failure());
    } else if (report.has_memory_failure() || report.has_local_failure()) {
      ExcludeWorker(node, report.memory_failure() + report.local_failure());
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

  // It is final only if the attempt had every worker, or the job has waited for the others in vain.
  void RecordMemoryFailure(const std::string& reason) {
    monitor_.ReinstateWorkers();
    const uint32_t worker_count = state_.healthy_worker_count();
    if (monitor_.ListHealthyWorkers().size() > worker_count ||
        (monitor_.MayGainWorkers() && !state_.has_worker_wait_expired())) {
      attempt_->reported_end = {.reason = reason, .cause = AttemptEnd::kTooFewWorkers};
    } else if (!failure_) {
      failure_ = {reason};
    }
  }

  // The job continues as after a crash, until so many workers fail that the cause is not theirs.
  void ExcludeWorker(const NodeRecord& node, const std::string& reason) {
    spdlog::warn("job {}: worker {} is excluded: {}", spec_->job_id, node.identity.name, reason);
    monitor_.RecordFailure(node);
    last_exclusion_ = fmt::format("{} was excluded: {}", node.identity.name, reason);
    is_placement_stale_ = true;
    const bool is_widespread = monitor_.CountFailedWorkers() > kMaxFailedWorkerCount ||
                               monitor_.CountExpectedWorkers() == 0;
    if (is_widespread && !failure_) failure_ = {reason};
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
    if (failure_) return Apply(*failure_);
    if (attempt_->reported_end) return Apply(*attempt_->reported_end);
    if (IngestsRestoredVersion())
      return Apply(AttemptEnd{"a version that it reads has lost a blob"});
    // Until the term has settled, a node without a session may not have found this leader yet.
    if (context_.membership.IsSettled() && std::exchange(is_placement_stale_, false)) {
      has_unplanned_node_change_ = false;
      const bool are_replicas_needed = !checkpointer_.IsModelStored();
      if (ApplyStep(attempt_->controller.PlanStep(state_, are_replicas_needed, GetInstant())))
        return;
    }
    if (AwaitsShard()) delayed_at_ = GetTime();
    const Duration stalled_time = GetTime() - std::max(monitor_.GetProgressTime(), delayed_at_);
    const Duration fetch_timeout =
        std::clamp<Duration>(std::chrono::milliseconds(state_.resumed_checkpoint().training_ms()),
                             kMinCheckpointFetchTimeout, kProgressTimeout);
    if (stalled_time > fetch_timeout && IsCheckpointIsolated()) {
      return Apply(AttemptEnd{.reason = "only excluded workers have a shard of the checkpoint",
                              .cause = AttemptEnd::kLostCheckpoint});
    }
    if (stalled_time > kBlobRelayDelay) RelayIsolatedBlobs();
    if ((GetPhase(state_) == RunPhase::kIngesting || attempt_->controller.IsIngesting()) &&
        stalled_time > kProgressTimeout) {
      return Apply(AttemptEnd{
          fmt::format("ingest made no progress for {:.0f} s", ToSeconds(kProgressTimeout)),
          AttemptEnd::kStall});
    }
    if (!HasPlacedSegments(state_)) return;
    PassSequencer& passes = attempt_->passes;
    if (checkpointer_.PollCommitProgress(GetTime()) || attempt_->controller.IsAwaitingSegments())
      passes.RecordProgress(GetTime());
    if (const std::optional<AttemptEnd> end = passes.CheckProgress(GetTime())) return Apply(*end);
    if (passes.NeedsRecovery()) {
      ApplyStep(passes.RecoverPass(state_, attempt_->controller.IsReplicated(), GetInstant()));
    } else if (!ApplyStep(checkpointer_.PlanStep(state_, passes.GetPass()->spec, GetTime()))) {
      ApplyStep(passes.CheckBarrier(state_));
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
    if (!failure_ && !last_exclusion_.empty() && monitor_.ListHealthyWorkers().empty())
      step.reason += "; " + last_exclusion_;
    Finish({.error = std::move(step.reason)});
  }

  void Apply(NewAttempt step) {
    if (AwaitsPublication() || !restoration_reason_.empty()) {
      delayed_at_ = GetTime();
      return;
    }
    step.state.mutable_run()->set_term(context_.store.GetTerm());
    step.state.mutable_run()->set_sequence(context_.membership.TakeSequenceNumber());
    step.state.set_transfer_bytes(GetActiveTransferBytes());
    step.state.set_version_shards_digest(ComputeVersionShardsDigest());
    step.state.set_healthy_worker_count(monitor_.ListHealthyWorkers().size());
    std::vector<MetaWrite> writes;
    if (step.deletes_ledger)
      writes.push_back({.key = GetLedgerPrefix(spec_->job_id), .is_prefix = true});
    is_starting_attempt_ = true;
    CommitState(std::move(step.state), std::move(writes), [this] {
      is_starting_attempt_ = false;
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
    CommitState(std::move(state), {},
                [this, awaits_transfers = step.cause == AttemptEnd::kTransferMemory] {
                  has_yielded_to_transfer_ |= awaits_transfers;
                  CreateAttempt();
                  checkpointer_.ResetToState(state_);
                  is_placement_stale_ = true;
                  Broadcast(MakeCommand(state_, Command::RELEASE));
                });
  }

  void Apply(NewPlacement step) {
    // A transfer that has started during ingest keeps its memory.
    if (const uint64_t transfer_bytes = GetActiveTransferBytes();
        transfer_bytes > 0 && GetPhase(state_) == RunPhase::kIngesting &&
        transfer_bytes <= GetTransferBudget(state_) &&
        transfer_bytes > GetTransferBudget(step.state)) {
      return Apply(AttemptEnd{.reason = "its training does not fit beside a transfer",
                              .cause = AttemptEnd::kTransferMemory});
    }
    const Placement& next = step.state.placement();
    for (const auto& move :
         next.slot_moves() | std::views::drop(state_.placement().slot_moves_size())) {
      spdlog::warn("job {}: {} takes over ingest slot {}", spec_->job_id,
                   GetNode(next, move.node()).name(), move.slot());
    }
    CommitState(std::move(step.state), {}, [this] {
      spdlog::info("job {}: generation {}, with {} under-replicated segments", spec_->job_id,
                   state_.placement().generation(), CountUnderReplicatedSegments());
      attempt_->controller.RecordPlacement(GetTime());
      if (!checkpointer_.IsCommitting()) attempt_->passes.RecordProgress(GetTime());
      is_placement_stale_ = true;
      Broadcast(MakePlacementCommand(state_));
    });
  }

  void Apply(TrainingStart step) {
    CommitState(std::move(step.state), {}, [this] {
      checkpointer_.ResetToState(state_);
      attempt_->relayed_blobs.clear();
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
    ScheduleAdvance();
    if (IsGatedPass(step.spec)) {
      attempt_->comparison = GetComparison(spec_->options, step.spec);
      attempt_->checks = spec_->gate.CheckModel(
          ParseSummary(state_), DescribeProgress(spec_->options, step.spec), attempt_->comparison);
    }
    checkpointer_.StartPass(state_, step.spec, step.encoded_spec,
                            attempt_->passes.IsUnstarted(step.spec), GetInstant());
    if (step.spec.index == state_.next_pass()) SetProgress(state_, spec_->options, step.spec);
    spdlog::info("job {}: pass {} starts, with a definition of {} bytes", spec_->job_id,
                 step.spec.index, step.encoded_spec.size());
    attempt_->passes.SetPass(std::move(step), GetTime());
    Broadcast(MakePassCommand());
  }

  void Apply(FinishedPass step) {
    const auto next = std::make_shared<PassRelease>();
    const auto commit = [this, next,
                         writes = std::move(step.writes)](const std::optional<Error>& error) {
      if (error) return Apply(JobFailure{error->what()});
      const bool is_new = next->spec.index > state_.next_pass();
      CommitState(CommitPass(state_, spec_->options, attempt_->passes.GetPass()->spec, next->spec,
                             GetInstant().unix_ms),
                  writes, [this, next, is_new] {
                    if (is_new && next->spec.solved_side == Side::kItems) {
                      attempt_->cuts.StartPass(state_.placement(), next->spec.index);
                      Broadcast(MakeCutCommand());
                    }
                    Apply(std::move(*next));
                  });
    };
    is_busy_ = true;
    RunInBackground(
        context_.executor, context_.loop,
        [next, spec = *spec_, summary = ParseSummary(state_), finished = std::move(step)] {
          next->spec = PlanNextPass(spec, summary, finished);
          next->encoded_spec = next->spec.Encode();
        },
        scope_.Bind(commit));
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

  // Stores `next` with `writes`, makes it the current state, and then calls `on_committed`.
  void CommitState(RunState next, std::vector<MetaWrite> writes,
                   std::function<void()> on_committed) {
    is_busy_ = true;
    next.set_max_sub_epochs_repeated(attempt_->counters.GetMaxRepeatedSubEpochs(next));
    writes.push_back({GetRunKey(spec_->job_id), EncodeRunState(next)});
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
    CommitInBatches(context_.store, context_.speeds.RecordJob(context_.membership.GetNodes(),
                                                              monitor_.GetTrainingTotals()));
    context_.loop.Post(scope_.Bind(
        [on_finished = on_finished_, result = std::move(result)] { on_finished(result); }));
  }

  // Commands

  Packet MakePassCommand() const {
    const PassRelease& pass = *attempt_->passes.GetPass();
    Command command;
    command.set_is_checkpoint(checkpointer_.GetSavedPass() == pass.spec.index);
    return MakeCommand(state_, Command::START_PASS, pass.encoded_spec, std::move(command));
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
  Checkpointer checkpointer_;
  std::optional<Attempt> attempt_;  // Always set.
  ReleaseHandle blob_listener_;
  std::optional<JobFailure> failure_;  // As a worker reported it.
  std::string last_exclusion_;         // The worker and the error of the last ExcludeWorker.
  std::function<bool()> is_publishing_top_k_ = [] { return false; };
  std::function<uint64_t()> get_transfer_bytes_ = [] { return uint64_t{0}; };
  std::string restoration_reason_;  // As VersionShards::waiting_reason.
  TimePoint delayed_at_;            // Last by a publication or a missing shard, which is no stall.
  TimePoint replanning_due_at_;
  bool is_placement_stale_ = true;
  bool has_unplanned_node_change_ = true;
  // As RunState.awaits_transfers, but for this term: an earlier leader's tasks may still run.
  bool has_yielded_to_transfer_ = false;
  bool is_starting_attempt_ = false;  // Its transfer_bytes are chosen, but not yet committed.
  bool is_advance_scheduled_ = false;
  bool is_busy_ = false;  // A commit or a background computation is in progress.
  bool is_finished_ = false;
  CallbackScope scope_;
};

JobRun::JobRun(const CoordinatorContext& context, JobRunSpec spec, const std::string& stored_state,
               std::function<void(JobRunResult)> on_finished)
    : state_(std::make_unique<State>(context, std::move(spec), stored_state,
                                     std::move(on_finished))) {}

JobRun::~JobRun() = default;

JobStatus JobRun::GetStatus() const { return state_->GetStatus(); }

void JobRun::SetVersionShards(VersionShards shards) { state_->SetVersionShards(std::move(shards)); }

bool JobRun::IsAllocating() const { return state_->IsAllocating(); }

void JobRun::SetPublicationCheck(std::function<bool()> is_publishing_top_k) {
  state_->SetPublicationCheck(std::move(is_publishing_top_k));
}

void JobRun::SetTransferMemoryQuery(std::function<uint64_t()> get_transfer_bytes) {
  state_->SetTransferMemoryQuery(std::move(get_transfer_bytes));
}

void JobRun::HandleTransferEnd() { state_->HandleTransferEnd(); }

uint64_t JobRun::GetTransferBytes() const {
  return IsAllocating() ? state_->GetTransferBudget(state_->GetState()) : UINT64_MAX;
}

bool JobRun::AwaitsShard() const { return state_->AwaitsShard(); }

bool JobRun::CanYield() const { return state_->CanYield(); }

bool JobRun::HoldsMemory() const { return state_->HoldsMemory(); }

const std::string& JobRun::GetDatasetId() const { return state_->GetState().dataset().id(); }

size_t JobRun::CountUnderReplicatedSegments() const {
  return state_->CountUnderReplicatedSegments();
}

bool JobRun::IsRebuildingReplicas() const { return state_->IsRebuildingReplicas(); }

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
