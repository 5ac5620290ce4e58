#include "worker/replica/replica_saver.h"

#include <utility>

#include "engine/known_item_blobs.h"
#include "model/held_out_users.h"

namespace dsgd {

bool ReplicaSaver::TryStartStep(const PassOrder& order,
                                const std::shared_ptr<SegmentEngine>& engine) {
  if (saved_shards_ && saved_shards_->pass() == order.spec.index) return false;
  if (order.is_checkpoint && !order.spec.is_final) {
    StartStep(CreateShardStep(order.spec, engine), [this, order](const auto& digests) {
      if (data_.segment == 0)
        context_.store_blob(Digest::Compute(order.encoded_spec.AsText()), order.encoded_spec, {});
      RecordShards(order.spec.index, digests);
    });
  } else if ((order.spec.has_final_rows || order.spec.is_final) && final_digests_.empty()) {
    PassSpec final_spec = order.spec;
    final_spec.is_final = true;
    StartStep(CreateShardStep(final_spec, engine),
              [this, is_early = !order.spec.is_final](const auto& digests) {
                final_digests_ = digests;
                if (is_early) SendEarlyReport();
              });
  } else if (order.spec.is_final && known_item_digests_.size() < CountKnownItemBlobs(data_)) {
    StartStep(CreateKnownItemStep(engine),
              [this](const auto& digests) { known_item_digests_ = digests; });
  } else {
    if (order.spec.is_final) RecordShards(order.spec.index, final_digests_);
    return false;
  }
  return true;
}

ShardSaverContext ReplicaSaver::CreateStep() {
  return {.loop = context_.loop,
          .executor = context_.executor,
          .store_blob = context_.store_blob,
          .on_failed = context_.on_failed};
}

ShardSaverContext ReplicaSaver::CreateShardStep(const PassSpec& spec,
                                                const std::shared_ptr<SegmentEngine>& engine) {
  ShardSaverContext step = CreateStep();
  step.encode_shards = std::bind_front(&SegmentEngine::EncodeShards, engine, spec);
  step.stripe_count = data_.stripes.size();
  step.queued_shard_count = queued_shard_count_;
  step.is_final = spec.is_final;
  step.can_copy_rows = can_copy_rows_;
  return step;
}

ShardSaverContext ReplicaSaver::CreateKnownItemStep(const std::shared_ptr<SegmentEngine>& engine) {
  ShardSaverContext step = CreateStep();
  step.encode_shards = [data = data_, engine, rank = context_.options.rank](size_t first_index,
                                                                            size_t max_count) {
    std::vector<Buffer> blobs = EncodeKnownItemBlobs(data, first_index, max_count);
    if (data.summary.holdout_user_fraction > 0 &&
        first_index + blobs.size() == CountKnownItemBlobs(data)) {
      blobs.back() = ComparisonBlob::Encode(data.trained_pairs, data.stripes,
                                            engine->ListValidatedUsers(), rank);
    }
    return blobs;
  };
  step.stripe_count = CountKnownItemBlobs(data_);
  step.queued_shard_count = std::make_shared<size_t>();
  // Skipped blobs would be missing everywhere. Queued ones let the leader bypass a slow disk.
  uint64_t pair_bytes = data_.item_hashes.size();
  uint64_t row_count = 0;
  for (const StripeData& stripe : data_.stripes) {
    pair_bytes += stripe.training.entries.size() + stripe.untrained.entries.size();
    row_count += stripe.GetUserCount() + stripe.GetItemCount();
  }
  step.has_write_timeout =
      can_copy_rows_ && pair_bytes <= row_count * GetRowBytes(context_.options);
  return step;
}

void ReplicaSaver::StartStep(ShardSaverContext step,
                             std::function<void(const std::vector<Digest>&)> on_saved) {
  step.on_finished = [this, on_saved = std::move(on_saved)](const std::vector<Digest>& digests) {
    on_saved(digests);
    is_busy_ = false;
    context_.request_poll();
  };
  is_busy_ = true;
  shard_saver_.emplace(std::move(step));
}

void ReplicaSaver::RecordShards(uint32_t pass, const std::vector<Digest>& digests) {
  saved_shards_.emplace();
  saved_shards_->set_pass(pass);
  saved_shards_->set_segment(data_.segment);
  for (const Digest& digest : digests) saved_shards_->add_digests(digest.ToHex());
  for (const Digest& blob : known_item_digests_)
    saved_shards_->add_known_item_digests(blob.ToHex());
  is_reported_ = false;
}

void ReplicaSaver::SendEarlyReport() {
  proto::job::Report report;
  report.mutable_early_shards()->set_segment(data_.segment);
  for (const Digest& digest : final_digests_)
    report.mutable_early_shards()->add_digests(digest.ToHex());
  context_.send_report(std::move(report), {});
}

void ReplicaSaver::SendReport() {
  if (!saved_shards_ || std::exchange(is_reported_, true)) return;
  proto::job::Report report;
  *report.mutable_saved_shards() = *saved_shards_;
  context_.send_report(std::move(report), {});
}

}  // namespace dsgd
