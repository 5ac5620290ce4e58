// How a new replica joins: the owner sends it a snapshot. RingMember confirms when it has caught
// up.
#include "base/background_release.h"
#include "base/huge_pages.h"
#include "base/validation.h"
#include "worker/replica/replica.h"

namespace dsgd {

void Replica::ReceiveSnapshotRequest(uint32_t node, uint64_t min_generation) {
  if (snapshot_generations_[node] < min_generation) {
    snapshot_requests_.insert(node);
  } else {
    ring_.ExemptJoiner(node);
  }
}

bool Replica::CanTakeSnapshot() const {
  if (IsEngineBusy()) return false;
  return !ring_.IsLate() ||
         (ring_.GetPass() == placement_->last_uncommitted_pass() && reporter_.IsPassFinished());
}

void Replica::TakeSnapshot() {
  auto send = [this, nodes = std::exchange(snapshot_requests_, {}),
               generation = placement_->generation()](const std::vector<Buffer>& engine_buffers) {
    if (generation != placement_->generation()) return;  // The joiners will ask again.
    for (const uint32_t node : nodes) {
      context_.send_batch(node, EncodeSnapshot(engine_buffers));
      if (!ring_.GetPass()) continue;
      snapshot_generations_[node] = generation;
      ring_.ExemptJoiner(node);
    }
  };
  if (!ring_.GetPass()) return send({});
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
  ring_.EncodeSnapshot(batch);
  if (!ring_.GetPass()) return batch;
  batch.attachments.push_back(encoded_spec_);
  batch.attachments.push_back(reporter_.EncodeSnapshot(*batch.message.mutable_snapshot()));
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
  if (retained_columns_) {
    batch.message.mutable_snapshot()->set_has_retained_columns(true);
    retained_columns_->AppendTo(batch.attachments);
  }
  return batch;
}

std::optional<PassOrder> Replica::InstallSnapshot(const proto::job::Snapshot& snapshot,
                                                  std::vector<Buffer> attachments) {
  if (!snapshot.progress().has_pass()) return std::nullopt;
  if (snapshot.has_retained_columns())
    retained_columns_ = RetainedColumns::TakeFrom(attachments, context_.options, data_);
  RequireValid(attachments.size() >= snapshot.parcels_size() + size_t{2}, "the snapshot",
               "number of attachments");
  const auto parcels_end = attachments.begin() + snapshot.parcels_size();
  ring_.InstallSnapshot(snapshot, {attachments.begin(), parcels_end});
  encoded_spec_ = parcels_end[0];
  reporter_.InstallSnapshot(snapshot, parcels_end[1]);
  attachments.erase(attachments.begin(), parcels_end + 2);
  engine_->InstallSnapshot(std::move(attachments));
  PassOrder order{PassSpec::Decode(encoded_spec_), encoded_spec_};
  schedule_ = engine_options_.GetSchedule(order.spec);
  ranks_items_ = order.spec.ranks_items;
  return order;
}

}  // namespace dsgd
