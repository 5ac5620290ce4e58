#include "coordinator/run/pass_sequencer.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "coordinator/run/ledger.h"
#include "model/refit.h"
#include "model/schedule/schedule.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPassRequestInterval = 500ms;
// The pass of a checkpoint counts as lost if it has no copy and nothing has progressed for this
// long.
constexpr Duration kLostPassTimeout = 30s;

bool IsAtFirstPass(const RunState& state) {
  return state.next_pass() == state.resumed_checkpoint().pass();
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
  if (!status.has_pass() || status.pass() < newest_worker_pass_) return false;
  newest_worker_pass_ = status.pass();
  newest_worker_ = worker;
  return NeedsRecovery();
}

void PassSequencer::ForgetWorker(const std::string& worker) {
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

BarrierStep PassSequencer::CheckBarrier(const RunState& state) const {
  const PassSpec& spec = pass_->spec;
  std::optional<PassOutcome> outcome = barrier_.GetOutcome(state.placement(), spec.index);
  if (!outcome) return {};
  std::vector<MetaWrite> writes;
  proto::run::EpochRecord& record = outcome->record;
  record.set_format_version(kRunFormatVersion);
  record.set_epoch(spec.trained_epoch);
  record.set_initialization_pass(spec.initialization_pass);
  record.set_attempt(state.attempt());
  if (spec.initialization_pass > 0 && spec.index >= state.next_pass()) {
    writes.push_back({GetInitializationLedgerKey(spec_.job_id, spec.initialization_pass),
                      record.SerializeAsString()});
  }
  if (outcome->mismatch.empty() && spec.trained_epoch > state.epochs_committed()) {
    outcome->mismatch = AuditEpoch(record, GetPassSummary(ParseSummary(state), spec));
    writes.push_back({GetLedgerKey(spec_.job_id, spec.trained_epoch), record.SerializeAsString()});
  }
  if (!outcome->mismatch.empty()) return AttemptEnd{outcome->mismatch, AttemptEnd::kStall};
  return FinishedPass{spec, std::move(outcome->statistics), std::move(writes)};
}

void PassSequencer::SetPass(PassRelease pass, TimePoint now) {
  pass_ = std::move(pass);
  finished_sub_epochs_ = 0;
  advanced_at_ = progressed_at_ = now;
}

uint32_t PassSequencer::CountUncommittedSubEpochs(const RunState& state) const {
  return pass_ && pass_->spec.trained_epoch > state.epochs_committed() ? finished_sub_epochs_ : 0;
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

RunState CommitPass(RunState state, const TrainingOptions& options, const PassSpec& finished,
                    const PassSpec& next, int64_t unix_ms) {
  state.set_next_pass(next.index);
  state.set_epochs_committed(std::max(state.epochs_committed(), finished.trained_epoch));
  SetProgress(state, options, next);
  if (finished.initialization_pass > 0)
    state.set_initialization_ms(GetRetainedTrainingMs(state, unix_ms));
  if (next.is_final) SwitchTimer(state, RunState::COMMIT, unix_ms);
  return state;
}

void SetProgress(RunState& state, const TrainingOptions& options, const PassSpec& pass) {
  state.set_progress_json(Json(DescribeProgress(options, pass)).dump());
}

}  // namespace dsgd
