// Decides which passes save their rows, follows their shards until they are durable, and keeps the
// stored checkpoint from deletion.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/shard_collector.h"
#include "model/pass.h"

namespace dsgd {

struct NewCheckpoint {
  RunState state;
};
struct DurableModel {
  std::vector<Digest> shards;  // Referenced until the Checkpointer is destroyed.
  std::vector<std::vector<Digest>> known_item_blobs;  // Likewise; by segment.
};
struct SaveAgain {};  // Every copy of a final shard was lost.
using SaveStep = std::variant<std::monostate, NewCheckpoint, DurableModel, SaveAgain, AttemptEnd>;

// Whether the rows at the start of `spec` can be a checkpoint, if no worker has started it.
inline bool CanCheckpoint(const PassSpec& spec) {
  return spec.is_resumable && spec.trained_epoch > 1;
}

// One instance serves all attempts. `blobs` outlives it.
class Checkpointer {
 public:
  Checkpointer(BlobView& blobs, double interval_seconds, const RunState& state, TimePoint now);

  // Call it when an attempt has started or ended, or a NewCheckpoint has committed.
  void ResetToState(const RunState& state);
  // Call it before `spec` is released. Only a pass that `is_unstarted` can become a checkpoint.
  void StartPass(const RunState& state, const PassSpec& spec, const Buffer& encoded_spec,
                 bool is_unstarted, Instant now);
  // Whether StartPass would make the unstarted `spec` a checkpoint.
  bool IsCheckpointDue(const PassSpec& spec, TimePoint now) const;
  // Makes the unstarted `spec` a checkpoint, whatever the interval. It needs CanCheckpoint.
  void StartCheckpoint(const RunState& state, const PassSpec& spec, const Buffer& encoded_spec,
                       Instant now);
  // Whether the newest checkpoint is not expected to become durable.
  bool IsCheckpointStalled(TimePoint now) const;

  void AddReport(const std::string& worker, proto::job::SavedShards report, TimePoint now);
  // Once every in-sync replica of the segment has reported, its missing copies can be made while
  // the job is compared.
  void AddEarlyShards(const Placement& placement, const std::string& worker,
                      const proto::job::SavedShards& report);
  // Call it when a copy of any blob was reported.
  void RecordBlobProgress(TimePoint now) { progressed_at_ = now; }

  // `pass` is the newest released one.
  SaveStep PlanStep(const RunState& state, const PassSpec& pass, TimePoint now);

  // Returns the pass whose rows are being saved.
  std::optional<uint32_t> GetSavedPass() const;
  bool IsCommitting() const { return collector_ && !collector_->GetPassDigest(); }
  // Only while IsCommitting. It is empty until all segments have reported.
  const std::vector<Digest>& GetFinalShards() const { return collector_.value().GetShards(); }
  // Whether each final shard has a copy, so that the replicas are no longer needed.
  bool IsModelStored() const;
  // Returns whether the final shards have gained a copy since it last returned true.
  bool PollCommitProgress(TimePoint now);
  bool IsCommitStalled(TimePoint now) const;

 private:
  std::optional<AttemptEnd> ApplyReports(uint32_t pass);

  BlobView& blobs_;
  const double interval_seconds_;
  TimePoint checkpointed_at_;
  TimePoint progressed_at_;
  TimePoint commit_polled_at_;
  uint64_t saved_again_generation_ = 0;  // Of the last SaveAgain while a report was missing.
  TimePoint commit_progressed_at_;
  std::optional<ShardCollector> collector_;
  proto::run::Checkpoint pending_;  // The one that `collector_` follows, without its shards.
  std::vector<std::pair<std::string, proto::job::SavedShards>> reports_;
  std::set<std::pair<uint32_t, std::string>> early_reporters_;  // With their segments.
  std::map<uint32_t, ReleaseHandle> early_references_;          // By segment.
  ReleaseHandle checkpoint_reference_;
  ReleaseHandle fallback_reference_;
  // Until a new leader knows what workers are saving, and while they save ahead of the final pass.
  ReleaseHandle deletion_suspension_;
};

}  // namespace dsgd
