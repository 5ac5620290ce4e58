// Saves a replica's part of a checkpoint or of the final model, and reports it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/segment_engine.h"
#include "worker/replica/replica_context.h"

namespace dsgd {

class ReplicaSaver {
 public:
  // `context` and `data` outlive the saver. `can_copy_rows` is as in ShardSaverContext.
  ReplicaSaver(const ReplicaContext& context, const SegmentData& data, bool can_copy_rows)
      : context_(context), data_(data), can_copy_rows_(can_copy_rows) {}

  // Starts the next step, at whose end it requests a poll: first the known items, then the shards.
  void StartStep(const PassOrder& order, const std::shared_ptr<SegmentEngine>& engine);
  bool IsBusy() const { return is_busy_; }
  bool HasSaved(uint32_t pass) const { return saved_shards_ && saved_shards_->pass() == pass; }
  void ForgetShards() {
    saved_shards_.reset();
    known_item_digests_.clear();
  }

  // Reports the saved shards, once after each save and each ResendReport.
  void SendReport();
  void ResendReport() { is_reported_ = false; }

 private:
  const ReplicaContext& context_;
  const SegmentData& data_;
  const bool can_copy_rows_;
  const std::shared_ptr<size_t> queued_shard_count_ = std::make_shared<size_t>();
  std::optional<ShardSaver> shard_saver_;
  std::vector<Digest> known_item_digests_;  // Empty until they are saved.
  std::optional<proto::job::SavedShards> saved_shards_;
  bool is_busy_ = false;
  bool is_reported_ = false;
};

}  // namespace dsgd
