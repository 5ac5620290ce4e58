// Saves a replica's part of a checkpoint or of the final model, and reports it.
#pragma once

#include <functional>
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

  // Starts the next step of what must be saved before the pass of `order`, and requests a poll at
  // its end. Returns false if nothing remains. The final shards are queued for the disk before the
  // first pass with final rows. The known items follow at the final pass.
  bool TryStartStep(const PassOrder& order, const std::shared_ptr<SegmentEngine>& engine);
  bool IsBusy() const { return is_busy_; }
  void ForgetShards() {
    saved_shards_.reset();
    final_digests_.clear();
    known_item_digests_.clear();
  }

  // Reports the saved shards, once after each save and each ResendReport.
  void SendReport();
  void ResendReport() { is_reported_ = false; }

 private:
  ShardSaverContext CreateStep();
  ShardSaverContext CreateShardStep(const PassSpec& spec,
                                    const std::shared_ptr<SegmentEngine>& engine);
  ShardSaverContext CreateKnownItemStep(const std::shared_ptr<SegmentEngine>& engine);
  void StartStep(ShardSaverContext step, std::function<void(const std::vector<Digest>&)> on_saved);
  void SendEarlyReport();
  void RecordShards(uint32_t pass, const std::vector<Digest>& digests);

  const ReplicaContext& context_;
  const SegmentData& data_;
  const bool can_copy_rows_;
  const std::shared_ptr<size_t> queued_shard_count_ = std::make_shared<size_t>();
  std::optional<ShardSaver> shard_saver_;
  // Both are empty until their blobs are saved.
  std::vector<Digest> final_digests_;
  std::vector<Digest> known_item_digests_;
  std::optional<proto::job::SavedShards> saved_shards_;
  bool is_busy_ = false;
  bool is_reported_ = false;
};

}  // namespace dsgd
