#include "coordinator/run/pass_sequencer.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "coordinator/run/ledger.h"
#include "model/refit.h"
#include "model/schedule/schedule.h"
#include "protocol/relay_tree.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPassRequestInterval = 500ms;
// The pass of a checkpoint counts as lost if it has no copy and nothing has progressed for this
// long.
constexpr Duration kLostPassTimeout = 30s;
// Every worker hears of each change of the late nodes, so those that catch up share one.
constexpr Duration kLagUpdateIntervalPerNode = 500us;

bool IsAtFirstPass(const RunState& state) {
  return state.next_pass() == state.resumed_checkpoint().pass();
}

// In a job with visits.
bool RunsInRing(const PassSpec& spec) { return spec.rotates && !spec.solved_side; }

std::string EncodeProgress(const TrainingOptions& options, const PassSpec& pass) {
  return Json(DescribeProgress(options, pass)).dump();
}

uint32_t CountFewestActiveReplicas(const Placement& placement) {
  ptrdiff_t count = UINT32_MAX;
  for (int segment = 0; segment < placement.segments_size(); ++segment)
    count = std::min(count, std::ranges::distance(ListActiveNodes(placement, segment)));
  return count;
}

// Returns nothing if `placement` has no joining member.
std::optional<Placement> RemoveJoiners(const Placement& placement) {
  std::optional<Placement> result;
  for (int segment = 0; segment < placement.segments_size(); ++segment) {
    const auto& members = placement.segments(segment).members();
    for (int index = members.size() - 1; index >= 0; --index) {
      if (members[index].stage() != Member::JOINING) continue;
      if (!result) result = placement;
      result->mutable_segments(segment)->mutable_members()->DeleteSubrange(index, 1);
    }
  }
  return result;
}

void SetLateNodes(const std::vector<uint32_t>& nodes, PassLag& lag) {
  lag.mutable_late_nodes()->Assign(nodes.begin(), nodes.end());
}

void CommitFirstPass(const std::string& job_id, PassTransition& step) {
  RunState& state = step.state;
  proto::run::UncommittedPass pass = std::move(*state.mutable_uncommitted_passes(0));
  state.mutable_uncommitted_passes()->DeleteSubrange(0, 1);
  state.set_progress_json(pass.progress_json());
  if (!pass.has_record()) return;
  proto::run::EpochRecord& record = *pass.mutable_record();
  record.set_agreeing_replica_count(CountFewestActiveReplicas(state.placement()));
  state.set_epochs_committed(std::max(state.epochs_committed(), record.epoch()));
  step.writes.push_back({record.epoch() > 0
                             ? GetLedgerKey(job_id, record.epoch())
                             : GetInitializationLedgerKey(job_id, record.initialization_pass()),
                         record.SerializeAsString()});
}

}  // namespace

bool PassSequencer::RecordStatus(const std::string& worker, const proto::job::WorkerStatus& status,
                                 TimePoint now) {
  if (pass_ && status.has_pass() && status.pass() == pass_->spec.index &&
      status.finished_sub_epochs() > finished_sub_epochs_) {
    finished_sub_epochs_ = status.finished_sub_epochs();
    advanced_at_ = progressed_at_ = now;
  }
  ForgetWorker(worker);  // If it has dropped the run, it no longer holds the pass that it reported.
  if (!status.has_pass()) return false;
  worker_passes_[worker] = status.pass();
  if (status.has_final_columns()) final_column_generations_[worker] = status.generation();
  if (status.pass() < newest_worker_pass_) return false;
  newest_worker_pass_ = status.pass();
  newest_worker_ = worker;
  return NeedsRecovery() || reporters_generation_;
}

void PassSequencer::ForgetWorker(const std::string& worker) {
  worker_passes_.erase(worker);
  final_column_generations_.erase(worker);
  if (worker == newest_worker_) newest_worker_pass_.reset();
}

std::optional<AttemptEnd> PassSequencer::CheckProgress(TimePoint now) const {
  if (now - progressed_at_ <= kProgressTimeout) return std::nullopt;
  const char* cause = pass_ && pass_->spec.is_final ? "the shards did not reach three disks"
                                                    : "training made no progress";
  return AttemptEnd{fmt::format("{} for {:.0f} s", cause, ToSeconds(kProgressTimeout)),
                    AttemptEnd::kStall};
}

// A PassSpec can exceed etcd's value limit, so the workers hold it. They hold next_pass or, if the
// leader that committed it failed before releasing it, the pass before, which they report again.
RecoveryStep PassSequencer::RecoverPass(const RunState& state, bool is_replicated, Instant now) {
  if (IsAtFirstPass(state) && IsBeforeTraining(state)) {
    if (!is_replicated) return {};  // P4 must hold from the first block on.
    TrainingStart start{state};
    start.state.clear_fallback_checkpoint();
    SwitchTimer(start.state, RunState::TRAIN, now.unix_ms);
    return start;
  }
  if (state.next_pass() == 0) {
    const auto& warm_start = spec_.warm_start_metadata;
    received_pass_ =
        CreateFirstPass(spec_.options, ParseSummary(state), warm_start ? &*warm_start : nullptr)
            .Encode();
  }
  if (Buffer encoded_spec = std::exchange(received_pass_, {}); !encoded_spec.empty()) {
    PassSpec spec = PassSpec::Decode(encoded_spec);
    if (spec.index + 1 >= state.next_pass() && (!pass_ || spec.index > pass_->spec.index)) {
      return PassRelease{std::move(spec), std::move(encoded_spec)};
    }
  }
  return RequestPass(state, now.time);
}

RecoveryStep PassSequencer::RequestPass(const RunState& state, TimePoint now) {
  const bool has_holder = newest_worker_pass_ && *newest_worker_pass_ + 1 >= state.next_pass();
  if ((!IsAtFirstPass(state) && !has_holder) || now - requested_at_ < kPassRequestInterval)
    return {};
  requested_at_ = now;
  if (has_holder) return PassRequest{newest_worker_};
  const std::string& digest = state.resumed_checkpoint().pass_digest();
  if (now - progressed_at_ > kLostPassTimeout && !blobs_.AreReadable({Digest::ParseHex(digest)})) {
    return AttemptEnd{"the pass of the checkpoint has no readable copy"};
  }
  return PassRequest{GetNode(state.placement(), GetOwner(state.placement(), 0)).name(), digest};
}

BarrierStep PassSequencer::CheckBarrier(const RunState& state, const LagPermission& permission,
                                        int64_t unix_ms) const {
  BarrierStep step = CommitEndedPasses(state);
  if (step.index() == 0) step = EndPass(state, permission, unix_ms);
  return step.index() > 0 ? std::move(step) : EndTrainingWithoutJoiners(state, unix_ms);
}

// The commit copies a segment's shards from all its replicas to many workers, which is faster than
// a join. A joiner that has missed a committed pass cannot catch up, so the same step removes it.
BarrierStep PassSequencer::EndTrainingWithoutJoiners(const RunState& state, int64_t unix_ms) const {
  const PassRelease* next = next_ ? std::get_if<PassRelease>(&next_->second) : nullptr;
  if (next != nullptr && !next->spec.is_final) return {};
  std::optional<Placement> placement = RemoveJoiners(state.placement());
  if (!placement || !barrier_.ListLateNodes(*placement, pass_->spec.index).empty()) return {};
  RunState reduced = state;
  *reduced.mutable_placement() = *std::move(placement);
  BarrierStep step = CommitEndedPasses(reduced);
  std::vector<MetaWrite> writes;
  if (auto* commit = std::get_if<PassTransition>(&step)) {
    reduced = std::move(commit->state);
    writes = std::move(commit->writes);
  } else if (step.index() > 0) {
    return step;
  }
  step = EndPass(reduced, /*permission=*/{}, unix_ms);
  if (auto* end = std::get_if<PassTransition>(&step)) {
    end->writes.insert(end->writes.begin(), writes.begin(), writes.end());
    end->state.mutable_placement()->set_generation(state.placement().generation() + 1);
  }
  return step;
}

BarrierStep PassSequencer::CommitEndedPasses(const RunState& state) const {
  std::optional<PassTransition> step;
  for (uint32_t index = GetFirstUncommittedPass(state);
       const proto::run::UncommittedPass& pass : state.uncommitted_passes()) {
    std::string mismatch = barrier_.DescribeMismatch(state.placement(), index, pass.digests());
    if (!mismatch.empty()) return AttemptEnd{std::move(mismatch), AttemptEnd::kStall};
    if (!barrier_.ListLateNodes(state.placement(), index++).empty()) break;
    if (!step) step.emplace(state);
    CommitFirstPass(spec_.job_id, *step);
  }
  return step ? BarrierStep(*std::move(step)) : BarrierStep();
}

// The replicas of a pass that runs in the ring or in visits finish together anyway. A joiner is a
// late replica like any other.
bool PassSequencer::MayEndEarly(const RunState& state, const LagPermission& permission) const {
  return permission.may_end_early && HasVisits(spec_, state.placement()) &&
         !RunsInRing(pass_->spec) && pass_->spec.solved_side != Side::kItems;
}

// A joiner's worker keeps the finished columns until the snapshot arrives. No earlier pass may be
// uncommitted, so that is at most one epoch's.
bool PassSequencer::MayEndItemEpochEarly(const RunState& state,
                                         const LagPermission& permission) const {
  const Placement& placement = state.placement();
  if (!permission.may_end_early || !HasVisits(spec_, placement) ||
      pass_->spec.solved_side != Side::kItems || !state.uncommitted_passes().empty()) {
    return false;
  }
  const std::optional<Placement> in_sync = RemoveJoiners(placement);
  const auto has_final_columns = [&](uint32_t node) {
    const std::string& name = GetNode(placement, node).name();
    const auto entry = final_column_generations_.find(name);
    return entry != final_column_generations_.end() && entry->second == placement.generation() &&
           worker_passes_.at(name) == pass_->spec.index;
  };
  return in_sync && barrier_.ListLateNodes(*in_sync, pass_->spec.index).empty() &&
         std::ranges::all_of(barrier_.ListLateNodes(placement, pass_->spec.index),
                             has_final_columns);
}

// Replicas retain the packed columns of only one user epoch. A leader sends only its newest pass,
// so every worker must have received the current one.
bool PassSequencer::MayStartEarly(const RunState& state, const LagPermission& permission,
                                  const PassSpec& next) const {
  const bool follows_user_epoch =
      pass_->spec.solved_side == Side::kUsers || CountEndedEpochs(state) > state.epochs_committed();
  const auto holds_pass = [&](uint32_t node) {
    const auto entry = worker_passes_.find(GetNode(state.placement(), node).name());
    return entry != worker_passes_.end() && entry->second >= pass_->spec.index;
  };
  return !next.is_final && !RunsInRing(next) && !permission.is_checkpoint_due(next) &&
         (next.solved_side != Side::kUsers || !follows_user_epoch) &&
         std::ranges::all_of(barrier_.ListLateNodes(state.placement(), pass_->spec.index),
                             holds_pass);
}

BarrierStep PassSequencer::EndPass(const RunState& state, const LagPermission& permission,
                                   int64_t unix_ms) const {
  const PassSpec& spec = pass_->spec;
  const Placement& placement = state.placement();
  const bool is_early =
      !state.uncommitted_passes().empty() || !barrier_.ListLateNodes(placement, spec.index).empty();
  if (is_early && !MayEndEarly(state, permission) && !MayEndItemEpochEarly(state, permission))
    return {};
  std::optional<PassOutcome> outcome = barrier_.GetOutcome(placement, spec.index);
  if (!outcome) return {};
  proto::run::EpochRecord& record = outcome->record;
  record.set_format_version(kRunFormatVersion);
  record.set_epoch(spec.trained_epoch);
  record.set_initialization_pass(spec.initialization_pass);
  record.set_attempt(state.attempt());
  std::string mismatch = barrier_.DescribeMismatch(placement, spec.index, outcome->digests);
  if (mismatch.empty() && spec.trained_epoch > 0)
    mismatch = AuditEpoch(record, GetPassSummary(ParseSummary(state), spec));
  if (!mismatch.empty()) return AttemptEnd{std::move(mismatch), AttemptEnd::kStall};
  if (!next_ || next_->first != placement.generation())
    return FinishedPass{spec, std::move(outcome->statistics)};
  // Until all replicas agree, the cause of an error may be one faulty worker.
  if (const auto* error = std::get_if<Error>(&next_->second))
    return is_early ? BarrierStep() : JobFailure{error->what()};
  const auto& next = std::get<PassRelease>(next_->second);
  if (is_early && !MayStartEarly(state, permission, next.spec)) return {};

  PassTransition step{.state = state, .next = next};
  if (spec.index < state.next_pass()) return step;  // An earlier leader has ended it.
  step.state.set_next_pass(next.spec.index);
  proto::run::UncommittedPass& ended = *step.state.add_uncommitted_passes();
  ended.mutable_digests()->Assign(outcome->digests.begin(), outcome->digests.end());
  ended.set_progress_json(EncodeProgress(spec_.options, next.spec));
  if (spec.trained_epoch > 0 || spec.initialization_pass > 0)
    *ended.mutable_record() = std::move(record);
  if (!is_early) CommitFirstPass(spec_.job_id, step);
  if (spec.initialization_pass > 0)
    step.state.set_initialization_ms(GetRetainedTrainingMs(state, unix_ms));
  if (next.spec.is_final) SwitchTimer(step.state, RunState::COMMIT, unix_ms);
  return step;
}

void PassSequencer::SetNextPass(const RunState& state, std::variant<PassRelease, Error> next) {
  next_.emplace(state.placement().generation(), std::move(next));
}

std::vector<uint32_t> PassSequencer::ListNodesInEarlierPasses(const RunState& state) const {
  if (pass_->spec.index <= GetFirstUncommittedPass(state)) return {};
  return barrier_.ListLateNodes(state.placement(), pass_->spec.index - 1);
}

// The late nodes only decrease during a pass, until each segment has a worker that has finished it.
// Then all others become late, so those workers are the reporters. That does not apply to a
// ranking, which they would have to compute first.
bool PassSequencer::UpdateLag(const RunState& state, const LagPermission& permission,
                              TimePoint now) {
  const Placement& placement = state.placement();
  PassLag lag = lag_;
  lag.set_first_uncommitted_pass(GetFirstUncommittedPass(state));
  const auto selects_finished_reporters = [&](const PassLag& candidate) {
    return std::ranges::none_of(std::views::iota(0, placement.segments_size()), [&](int segment) {
      return IsLateNode(candidate, GetReporter(placement, candidate, segment));
    });
  };
  if (reporters_generation_ != placement.generation() && !pass_->spec.ranks_items &&
      MayEndEarly(state, permission)) {
    PassLag candidate = lag;
    SetLateNodes(barrier_.ListLateNodes(placement, pass_->spec.index), candidate);
    if (selects_finished_reporters(candidate)) {
      reporters_generation_ = placement.generation();
      lag = std::move(candidate);
    }
  }
  if (reporters_generation_ != placement.generation()) {
    std::vector<uint32_t> nodes = ListNodesInEarlierPasses(state);
    std::erase_if(nodes, [this](uint32_t node) { return !IsLateNode(lag_, node); });
    if (nodes.empty() ||
        now - lag_changed_at_ >= kLagUpdateIntervalPerNode * placement.nodes_size())
      SetLateNodes(nodes, lag);
  }
  if (lag.SerializeAsString() == lag_.SerializeAsString()) return false;
  lag_ = std::move(lag);
  lag_changed_at_ = now;
  return true;
}

void PassSequencer::SetPass(const RunState& state, PassRelease pass, TimePoint now) {
  pass_ = std::move(pass);
  next_.reset();
  reporters_generation_.reset();
  lag_.set_first_uncommitted_pass(GetFirstUncommittedPass(state));
  SetLateNodes(ListNodesInEarlierPasses(state), lag_);
  finished_sub_epochs_ = 0;
  advanced_at_ = progressed_at_ = now;
}

uint32_t PassSequencer::CountUncommittedSubEpochs(const RunState& state) const {
  const uint32_t ended_count = CountEndedEpochs(state) - state.epochs_committed();
  const bool is_training = pass_ && pass_->spec.trained_epoch > CountEndedEpochs(state);
  return (ended_count > 0 ? ended_count * ParseSummary(state).grid_size : 0) +
         (is_training ? finished_sub_epochs_ : 0);
}

bool PassSequencer::MayLoseBlocks(const RunState& state) const {
  if (IsBeforeTraining(state)) return false;
  return NeedsRecovery() || pass_->spec.index < state.next_pass() ||
         (pass_->spec.rotates && pass_->spec.solved_side != Side::kUsers);
}

PassSpec PlanNextPass(const JobRunSpec& spec, const DatasetSummary& summary,
                      const FinishedPass& finished) {
  std::vector<std::string_view> parts;
  parts.reserve(finished.statistics.size());
  for (const Buffer& part : finished.statistics) parts.push_back(part.AsText());
  const std::string statistics = MergeStatistics(parts);
  if (IsComparisonPass(finished.spec)) {
    return ContinueComparison(spec.options, summary, finished.spec, statistics);
  }
  PassSpec next = CreateNextPass(spec.options, summary, finished.spec, statistics);
  next.comparison = finished.spec.comparison;
  if (!IsGatedPass(next) || finished.spec.is_refit || !spec.gate.NeedsComparison()) return next;
  const ModelMetadata& previous = spec.gate.previous->metadata;
  return StartComparison(std::move(next), previous, summary);
}

void SetProgress(RunState& state, const TrainingOptions& options, const PassSpec& pass) {
  state.set_progress_json(EncodeProgress(options, pass));
}

}  // namespace dsgd
