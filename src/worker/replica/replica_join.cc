// How a new replica joins: the owner sends it a snapshot, and confirms when it has caught up.
#include <algorithm>

#include "base/background_release.h"
#include "base/huge_pages.h"
#include "worker/replica/replica.h"

namespace dsgd {

void Replica::ReceiveSnapshotRequest(uint32_t node, uint64_t min_generation) {
  if (snapshot_generations_[node] < min_generation) {
    snapshot_requests_.insert(node);
  } else if (spare_memory_.can_copy_rows) {  // Training copies the rows that the snapshot shares.
    lag_rule_.ExemptJoiner(node);
  }
}

void Replica::TakeSnapshot() {
  auto send = [this, nodes = std::exchange(snapshot_requests_, {}),
               generation = placement_->generation()](const std::vector<Buffer>& engine_buffers) {
    if (generation != placement_->generation()) return;  // The joiners will ask again.
    for (const uint32_t node : nodes) {
      context_.send_batch(node, EncodeSnapshot(engine_buffers));
      if (!pass_) continue;
      snapshot_generations_[node] = generation;
      if (spare_memory_.can_copy_rows) lag_rule_.ExemptJoiner(node);
    }
  };
  if (!pass_) return send({});
  is_taking_snapshot_ = true;
  auto finish = scope_.Bind([this, send](const std::vector<Buffer>& buffers, EngineUpdate update) {
    const bool has_failed = update.error.has_value();
    ApplyUpdate(std::move(update));
    if (has_failed) return;
    send(buffers);
    is_taking_snapshot_ = false;
    context_.request_poll();
  });
  engine_->TakeSnapshot(
      [&loop = context_.loop, finish](std::vector<Buffer> buffers, EngineUpdate update) {
        loop.Post([finish = finish, buffers = std::move(buffers),
                   update = std::move(update)]() mutable { finish(buffers, std::move(update)); });
      });
}

PeerBatch Replica::EncodeSnapshot(const std::vector<Buffer>& engine_buffers) const {
  PeerBatch batch;
  proto::job::Snapshot& snapshot = *batch.message.mutable_snapshot();
  *snapshot.mutable_progress() = DescribeProgress(computed_sub_epochs_);
  if (!pass_) return batch;
  snapshot.mutable_stripes()->Assign(ledger_.begin(), ledger_.end());
  snapshot.set_is_pass_finished(statistics_.has_value());
  for (const Parcel& parcel : sender_.ListParcels()) {
    WriteParcel(*pass_, parcel, *snapshot.add_parcels(), batch.attachments);
  }
  batch.attachments.push_back(encoded_spec_);
  batch.attachments.push_back(statistics_.value_or(Buffer()));
  // Once training has copied a stripe, the network holds the last reference to its former rows.
  const auto release = scope_.Bind([this](Buffer rows) {
    if (rows.size() >= kHugePageBytes) ReleaseInBackground(context_.executor, std::move(rows));
  });
  for (Buffer rows : engine_buffers) {
    batch.attachments.emplace_back(
        MakeReleaseHandle([release = release, held = std::make_shared<Buffer>(rows)]() mutable {
          release(std::exchange(*held, {}));
        }),
        rows.mutable_data(), rows.size());
  }
  return batch;
}

std::optional<PassOrder> Replica::InstallSnapshot(const proto::job::Snapshot& snapshot,
                                                  std::vector<Buffer> attachments) {
  const proto::job::Progress& progress = snapshot.progress();
  if (!progress.has_pass()) return std::nullopt;
  is_caught_up_ = false;
  if (attachments.size() < snapshot.parcels_size() + size_t{2} ||
      std::cmp_not_equal(snapshot.stripes_size(), ledger_.size()) ||
      std::cmp_not_equal(progress.finished_sub_epochs_size(), ledger_.size())) {
    throw Error(ErrorCode::kCorruption, "malformed snapshot of segment {}", data_->segment);
  }
  pass_ = progress.pass();
  rotates_ = progress.rotates();
  computed_sub_epochs_.assign(progress.finished_sub_epochs().begin(),
                              progress.finished_sub_epochs().end());
  finished_sub_epochs_ = computed_sub_epochs_;
  ledger_.assign(snapshot.stripes().begin(), snapshot.stripes().end());
  sender_.StartPass(*pass_);
  auto attachment = attachments.begin();
  for (const auto& header : snapshot.parcels())
    sender_.AddParcel(ReadParcel(header, *attachment++));
  encoded_spec_ = attachment[0];
  if (snapshot.is_pass_finished()) statistics_ = attachment[1];
  attachments.erase(attachments.begin(), attachment + 2);
  engine_->InstallSnapshot(std::move(attachments));
  if (context_.on_progress) TraceProgress(computed_sub_epochs_);
  PassOrder order{PassSpec::Decode(encoded_spec_), encoded_spec_};
  schedule_ = engine_options_.GetSchedule(order.spec);
  return order;
}

void Replica::ConfirmJoiners() {
  std::erase_if(joining_nodes_, [this](uint32_t node) {
    for (uint32_t index = 0; index < finished_sub_epochs_.size(); ++index) {
      // Blocks that started while the joiner was exempt may still be running.
      const uint32_t limit =
          rotates_ ? std::max(finished_sub_epochs_[index], max_owner_limits_[index]) : 0;
      if (!lag_rule_.AllowsLimit(node, pass_.value_or(0), index, limit)) return false;
    }
    caught_up_nodes_.push_back(node);
    is_progress_sent_ = false;
    return true;
  });
}

}  // namespace dsgd
