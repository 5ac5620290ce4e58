#include "coordinator/run/run_state.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/digest_list.h"
#include "base/json.h"
#include "base/proto.h"
#include "coordinator/run/ledger.h"
#include "engine/visit_policy.h"

namespace dsgd {
namespace {

// Returns when the run started. No later time is certain to precede the listing of the input.
int64_t GetEarliestListingTimeMs(const RunState& state) {
  int64_t unix_ms = state.timer_started_at_ms();
  for (const auto& [timer, elapsed_ms] : state.elapsed_ms()) unix_ms -= elapsed_ms;
  return unix_ms;
}

// The rows and the grid of another release would not give this release's model. That release may
// also list other files of the same input, and read other rows from them.
void DiscardTraining(RunState& state) {
  state.set_phase(RunState::WAITING);
  state.clear_ring();
  state.mutable_placement()->clear_segments();
  state.clear_checkpoint();
  state.clear_fallback_checkpoint();
  state.clear_resumed_checkpoint();
  state.clear_summary_json();
  state.clear_dataset();
  state.clear_content_digest();
  state.set_earlier_release_listed_after_ms(GetEarliestListingTimeMs(state));
  state.clear_progress_json();
  state.clear_epochs_committed();
  state.clear_finished_sub_epochs();
}

}  // namespace

RunState DecodeRunState(const std::string& encoded) {
  auto state = ParseProto<RunState>(encoded);
  if (state.format_version() > kRunFormatVersion) {
    throw Error(ErrorCode::kConflict, "the job was started by a newer release (format version {})",
                state.format_version());
  }
  if (state.format_version() < kRunFormatVersion) DiscardTraining(state);
  state.set_format_version(kRunFormatVersion);
  return state;
}

// Every pass rewrites the stored state, and etcd keeps each revision for minutes, so a long history
// or many groups could fill its quota. A new leader restores them from the PassSpec.
std::string EncodeRunState(RunState state) {
  constexpr size_t kMaxProgressBytes = 8 << 10;
  if (state.progress_json().size() > kMaxProgressBytes) {
    Json progress = ParseJsonText(state.progress_json());
    for (const char* key : {"history", "groups", "warnings"}) progress.erase(key);
    state.set_progress_json(progress.dump());
  }
  return state.SerializeAsString();
}

RunPhase GetPhase(const RunState& state) {
  if (state.phase() == RunState::WAITING) return RunPhase::kWaiting;
  if (state.phase() == RunState::INGESTING) return RunPhase::kIngesting;
  if (state.timer() == RunState::INGEST) return RunPhase::kReplicating;
  return state.timer() == RunState::COMMIT ? RunPhase::kCommitting : RunPhase::kTraining;
}

bool HoldsMemory(const RunState& state) {
  return GetPhase(state) != RunPhase::kWaiting && !IsListingSegments(state);
}

bool HasTrained(const RunState& state) {
  return !IsBeforeTraining(state) || state.elapsed_ms().contains(RunState::TRAIN);
}

bool HasVisits(const JobRunSpec& spec, const proto::job::Placement& placement) {
  return spec.options.objective == Objective::kPlays &&
         ChooseAuditFraction(spec.audit_fraction, placement.segments_size(), spec.replica_count);
}

uint32_t CountEndedEpochs(const RunState& state) {
  uint32_t count = state.epochs_committed();
  for (const auto& pass : state.uncommitted_passes())
    count = std::max(count, pass.record().epoch());
  return count;
}

DatasetSummary ParseSummary(const RunState& state) {
  if (state.summary_json().empty()) return {};
  return ParseJsonText(state.summary_json()).get<DatasetSummary>();
}

bool IsListingSegments(const RunState& state) {
  using proto::job::RestoreOrder;
  const RestoreOrder::Step step = state.restore().step();
  return step == RestoreOrder::LIST || step == RestoreOrder::LIST_WITH_INPUT;
}

int64_t GetRetainedTrainingMs(const RunState& state, int64_t unix_ms) {
  return state.resumed_checkpoint().training_ms() +
         (state.timer() == RunState::TRAIN ? unix_ms - state.timer_started_at_ms() : 0);
}

void SwitchTimer(RunState& state, RunState::Timer timer, int64_t unix_ms) {
  if (state.timer() != RunState::QUEUE) {
    (*state.mutable_elapsed_ms())[state.timer()] +=
        std::max<int64_t>(0, unix_ms - state.timer_started_at_ms());
  }
  state.set_timer(timer);
  state.set_timer_started_at_ms(unix_ms);
}

std::vector<Digest> ListCheckpointBlobs(const proto::run::Checkpoint& checkpoint,
                                        bool includes_pass) {
  std::vector<Digest> digests = ParseDigests(checkpoint.shards());
  if (includes_pass) digests.push_back(Digest::ParseHex(checkpoint.pass_digest()));
  return digests;
}

std::vector<Digest> ListInitialShards(const JobRunSpec& spec, const RunState& state) {
  if (!state.has_resumed_checkpoint()) return spec.warm_start_shards;
  return ListCheckpointBlobs(state.resumed_checkpoint(), /*includes_pass=*/false);
}

}  // namespace dsgd
