#include "worker/replica/replica_saver.h"

#include <utility>

#include "engine/known_item_blobs.h"
#include "model/held_out_users.h"

namespace dsgd {

void ReplicaSaver::StartStep(const PassOrder& order, const std::shared_ptr<SegmentEngine>& engine) {
  ShardSaverContext step{.loop = context_.loop,
                         .executor = context_.executor,
                         .store_blob = context_.store_blob,
                         .on_failed = context_.on_failed};
  const auto finish_step = [this] {
    is_busy_ = false;
    context_.request_poll();
  };
  if (order.spec.is_final && CountKnownItemBlobs(data_) > 0 && known_item_digests_.empty()) {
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
    step.has_write_timeout = false;
    step.on_finished = [this, finish_step](const std::vector<Digest>& digests) {
      known_item_digests_ = digests;
      finish_step();
    };
  } else {
    step.encode_shards = std::bind_front(&SegmentEngine::EncodeShards, engine, order.spec);
    step.stripe_count = data_.stripes.size();
    step.queued_shard_count = queued_shard_count_;
    step.is_final = order.spec.is_final;
    step.can_copy_rows = can_copy_rows_;
    step.on_finished = [this, finish_step, order,
                        known_items = known_item_digests_](const std::vector<Digest>& digests) {
      saved_shards_.emplace();
      saved_shards_->set_pass(order.spec.index);
      saved_shards_->set_segment(data_.segment);
      for (const Digest& digest : digests) saved_shards_->add_digests(digest.ToHex());
      for (const Digest& blob : known_items) saved_shards_->add_known_item_digests(blob.ToHex());
      if (!order.spec.is_final && data_.segment == 0) {
        context_.store_blob(Digest::Compute(order.encoded_spec.AsText()), order.encoded_spec, {});
      }
      is_reported_ = false;
      finish_step();
    };
  }
  is_busy_ = true;
  shard_saver_.emplace(std::move(step));
}

void ReplicaSaver::SendReport() {
  if (!saved_shards_ || std::exchange(is_reported_, true)) return;
  proto::job::Report report;
  *report.mutable_saved_shards() = *saved_shards_;
  context_.send_report(std::move(report), {});
}

}  // namespace dsgd
