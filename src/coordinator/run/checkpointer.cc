#include "coordinator/run/checkpointer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/digest_list.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// A checkpoint that is not durable after this long is given up, and a newer one is taken.
constexpr Duration kCheckpointTimeout = 5min;
// A shard without a copy counts as lost once nothing has progressed for this long.
constexpr Duration kLostShardTimeout = 30s;
constexpr Duration kCommitPollInterval = 2s;
constexpr Duration kCommitStallTimeout = 30s;  // Until the job's status has a waiting reason.

}  // namespace

Checkpointer::Checkpointer(BlobView& blobs, double interval_seconds, const RunState& state,
                           TimePoint now)
    : blobs_(blobs), interval_seconds_(interval_seconds), checkpointed_at_(now) {
  if (HasPlacedSegments(state)) deletion_suspension_ = blobs_.SuspendDeletion();
  ResetToState(state);
}

void Checkpointer::ResetToState(const RunState& state) {
  checkpoint_reference_ =
      state.has_checkpoint()
          ? blobs_.AddCheckpointReference(ListCheckpointBlobs(state.checkpoint(), true))
          : ReleaseHandle();
  fallback_reference_ =
      state.has_fallback_checkpoint()
          ? blobs_.AddCheckpointReference(ListCheckpointBlobs(state.fallback_checkpoint(), true))
          : ReleaseHandle();
  collector_.reset();
  if (HasPlacedSegments(state)) return;
  reports_.clear();
  early_reporters_.clear();
  early_references_.clear();
  deletion_suspension_ = {};
}

void Checkpointer::StartPass(const RunState& state, const PassSpec& spec,
                             const Buffer& encoded_spec, bool is_unstarted, Instant now) {
  if (spec.index == 0) checkpointed_at_ = now.time;  // A checkpoint saves none of ingest's work.
  if (spec.is_final) {
    collector_ = ShardCollector(blobs_, spec.index, std::nullopt);
    commit_polled_at_ = commit_progressed_at_ = now.time;
  } else if (is_unstarted && IsCheckpointDue(spec, now.time)) {
    StartCheckpoint(state, spec, encoded_spec, now);
  }
  if (spec.has_final_rows && !spec.is_final) {
    deletion_suspension_ = blobs_.SuspendDeletion();
  } else if (spec.index == state.next_pass()) {
    deletion_suspension_ = {};
  }
}

bool Checkpointer::IsCheckpointDue(const PassSpec& spec, TimePoint now) const {
  const Duration age = now - checkpointed_at_;
  return CanCheckpoint(spec) && ToSeconds(age) >= interval_seconds_ &&
         (!collector_ || age > kCheckpointTimeout);
}

void Checkpointer::StartCheckpoint(const RunState& state, const PassSpec& spec,
                                   const Buffer& encoded_spec, Instant now) {
  checkpointed_at_ = now.time;
  const Digest pass_digest = Digest::Compute(encoded_spec.AsText());
  pending_.set_pass(spec.index);
  pending_.set_epoch_count(state.epochs_committed());
  pending_.set_training_ms(GetRetainedTrainingMs(state, now.unix_ms));
  pending_.set_pass_digest(pass_digest.ToHex());
  collector_ = ShardCollector(blobs_, spec.index, pass_digest);
}

bool Checkpointer::IsCheckpointStalled(TimePoint now) const {
  return now - std::max(checkpointed_at_, progressed_at_) > kLostShardTimeout ||
         now - checkpointed_at_ > kCheckpointTimeout;
}

void Checkpointer::AddReport(const std::string& worker, proto::job::SavedShards report,
                             TimePoint now) {
  progressed_at_ = now;
  reports_.emplace_back(worker, std::move(report));
}

void Checkpointer::AddEarlyShards(const Placement& placement, const std::string& worker,
                                  const proto::job::SavedShards& report) {
  const uint32_t segment = report.segment();
  if (std::cmp_greater_equal(segment, placement.segments_size())) return;
  early_reporters_.emplace(segment, worker);
  size_t writer_count = 0;
  for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
    if (member.stage() != Member::IN_SYNC) continue;
    if (!early_reporters_.contains({segment, GetNode(placement, member.node()).name()})) return;
    ++writer_count;
  }
  early_references_[segment] =
      blobs_.AddWriterReference(ParseDigests(report.digests()), writer_count);
}

// A report for a later pass waits until this leader has learned of that pass.
std::optional<AttemptEnd> Checkpointer::ApplyReports(uint32_t pass) {
  std::optional<AttemptEnd> end;
  std::erase_if(reports_, [&](const auto& entry) {
    const auto& [worker, report] = entry;
    if (collector_ && !collector_->AddReport(worker, report)) {
      end = {fmt::format("the shards of segment {} on {} differ from another replica's",
                         report.segment(), worker),
             AttemptEnd::kStall};
    }
    return report.pass() <= pass;
  });
  return end;
}

SaveStep Checkpointer::PlanStep(const RunState& state, const PassSpec& pass, TimePoint now) {
  if (std::optional<AttemptEnd> end = ApplyReports(pass.index)) return std::move(*end);
  if (fallback_reference_ && blobs_.HaveExtraCopies(ListCheckpointBlobs(state.checkpoint(), true)))
    fallback_reference_ = {};
  if (!collector_) return {};
  // A replica reports its shards before it runs the pass, so no report follows the pass's commit.
  const bool is_pass_committed = state.next_pass() > collector_->GetPass();
  const bool has_every_segment = collector_->HasEverySegment(state.placement());
  if (is_pass_committed && !has_every_segment) {
    collector_.reset();
    return {};
  }
  if (const auto* shards = collector_->GetDurableShards(state.placement(), is_pass_committed)) {
    if (pass.is_final) return DurableModel{*shards, collector_->ListKnownItemBlobs()};
    NewCheckpoint step{state};
    if (state.has_checkpoint() && !fallback_reference_)
      *step.state.mutable_fallback_checkpoint() = state.checkpoint();
    proto::run::Checkpoint& checkpoint = *step.state.mutable_checkpoint() = pending_;
    for (const Digest& shard : *shards) checkpoint.add_shards(shard.ToHex());
    return step;
  }
  if (!pass.is_final || now - progressed_at_ < kLostShardTimeout || !has_every_segment ||
      collector_->AreShardsStored()) {
    return {};
  }
  // Each repetition is progress of the other replicas, which would hide a blocked one.
  const uint64_t generation = state.placement().generation();
  if (!collector_->HasEveryReport() &&
      std::exchange(saved_again_generation_, generation) == generation)
    return {};
  progressed_at_ = now;
  return SaveAgain{};
}

std::optional<uint32_t> Checkpointer::GetSavedPass() const {
  return collector_ ? std::optional(collector_->GetPass()) : std::nullopt;
}

bool Checkpointer::IsModelStored() const { return IsCommitting() && collector_->AreShardsStored(); }

bool Checkpointer::PollCommitProgress(TimePoint now) {
  if (!IsCommitting() || now - commit_polled_at_ < kCommitPollInterval) return false;
  commit_polled_at_ = now;
  if (!collector_->UpdateCopyCounts()) return false;
  commit_progressed_at_ = now;
  return true;
}

bool Checkpointer::IsCommitStalled(TimePoint now) const {
  return IsCommitting() && now - commit_progressed_at_ > kCommitStallTimeout;
}

}  // namespace dsgd
