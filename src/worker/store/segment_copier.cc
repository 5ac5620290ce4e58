#include "worker/store/segment_copier.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/proto.h"

namespace dsgd {
namespace {

using proto::store::SegmentPartTransfer;

constexpr Duration kCopyPollInterval = std::chrono::milliseconds(10);
constexpr Duration kInventoryInterval = std::chrono::milliseconds(500);
constexpr Duration kCopyStallTimeout = std::chrono::seconds(20);
constexpr Duration kSnapshotOfferInterval = std::chrono::seconds(2);
// The source's disk, the link and the holder's disk work on different parts of a snapshot at once.
constexpr int kMaxRequestedSnapshotPartCount = 4;
// A worker without the space learns that only from the first part.
constexpr Duration kSnapshotRetryDelay = std::chrono::seconds(20);

}  // namespace

SegmentCopier::SegmentCopier(EventLoop& loop, Executor& executor, Network& network,
                             CoordinatorLink& link, SegmentStore& store,
                             std::function<bool()> has_job)
    : loop_(loop),
      network_(network),
      link_(link),
      store_(store),
      has_job_(std::move(has_job)),
      trimmer_(loop, executor, store, has_job_) {
  link_.SetHandler(Topic::kSegments, {[this] { StartSession(); },
                                      [this](const Packet& packet) { ReceiveOrder(packet); }});
  network_.SetReceiver(
      Channel::kStoredSegments,
      [this](const Address& sender, const Packet& packet) { ReceiveTransfer(sender, packet); });
  loop_.PostAfter(kSnapshotOfferInterval, scope_.Bind([this] { OfferSnapshots(); }));
}

SegmentCopier::~SegmentCopier() {
  link_.SetHandler(Topic::kSegments, {});
  network_.SetReceiver(Channel::kStoredSegments, {});
}

void SegmentCopier::StartSession() {
  if (copy_ && !copy_->is_snapshot) EndCopy();
  inventory_.Clear();
  reported_inventory_.clear();
}

void SegmentCopier::ReceiveOrder(const Packet& packet) {
  if (packet.attachments.empty()) {
    EndCopy();
    const auto order = ParseProto<proto::job::SegmentCopyOrder>(packet.header);
    copy_ = {order, GetSegmentName(order.segment().dataset_id(), order.segment().segment())};
    RequestPart(0);
  } else {
    const auto datasets = ParseProto<proto::job::RetainedDatasets>(packet.attachments[0].AsText());
    store_.RetainDatasets({datasets.ids().begin(), datasets.ids().end()},
                          {datasets.suspended_ids().begin(), datasets.suspended_ids().end()});
    trimmer_.ScheduleTrimming(2 * kSnapshotOfferInterval);
    *inventory_.mutable_dataset_ids() = datasets.suspended_ids();
  }
  RunTick();
}

void SegmentCopier::ReceiveTransfer(const Address& sender, const Packet& packet) {
  auto transfer = ParseProto<SegmentPartTransfer>(packet.header);
  if (transfer.has_offered_snapshot()) return ReceiveOffer(sender, transfer.offered_snapshot());
  const std::string name =
      GetSegmentName(transfer.segment().dataset_id(), transfer.segment().segment());
  if (!transfer.is_reply()) {
    const auto send_reply = [this, sender, transfer](const SegmentManifest& manifest,
                                                     std::optional<Buffer> part) {
      SegmentPartTransfer reply = transfer;
      reply.set_is_reply(true);
      if (reply.part_index() == 0) *reply.mutable_manifest() = manifest;
      Packet reply_packet{reply.SerializeAsString()};
      if (part) reply_packet.attachments.push_back(*std::move(part));
      network_.Send(sender, Channel::kStoredSegments, std::move(reply_packet));
    };
    return store_.ReadPart(name, transfer.part_index(), scope_.Bind(send_reply));
  }
  if (!copy_ || copy_->name != name || copy_->order.source_address() != sender ||
      !copy_->requested_parts.contains(transfer.part_index()))
    return;
  if (packet.attachments.empty()) return EndCopy();
  copy_->progress_time = loop_.GetTime();
  if (transfer.part_index() == 0) {
    copy_->requested_parts.clear();
    copy_->part_count = transfer.manifest().parts_size();
    transfer.mutable_manifest()->mutable_segment()->set_was_owned(copy_->is_owned);
    store_.StartCopy(transfer.manifest(), packet.attachments[0]);
  } else {
    copy_->requested_parts[transfer.part_index()] = packet.attachments[0];
  }
}

// The offers repeat, since a holder may return with an empty disk.
void SegmentCopier::OfferSnapshots() {
  loop_.PostAfter(kSnapshotOfferInterval, scope_.Bind([this] { OfferSnapshots(); }));
  DisconnectStalledPeers();
  if (has_job_()) return;
  for (SegmentManifest& manifest : store_.ListRetainedSnapshots()) {
    SegmentPartTransfer offer;
    *offer.mutable_offered_snapshot() = std::move(manifest);
    for (const Address& holder : offer.offered_snapshot().snapshot().holders()) {
      if (holder != link_.GetIdentity().address)
        network_.Send(holder, Channel::kStoredSegments, {offer.SerializeAsString()});
    }
  }
}

void SegmentCopier::ReceiveOffer(const Address& sender, SegmentManifest manifest) {
  const auto& holders = manifest.snapshot().holders();
  const bool is_owned = !holders.empty() && holders[0] == link_.GetIdentity().address;
  manifest.mutable_segment()->set_was_owned(is_owned);
  if (!is_owned && store_.IsRetained(manifest)) store_.DropExpiredCopies(&manifest.snapshot());
  const std::string name = GetSegmentName(manifest.dataset().id(), manifest.segment().segment());
  std::erase_if(retry_times_,
                [this](const auto& entry) { return entry.second <= loop_.GetTime(); });
  if (copy_ || has_job_() || retry_times_.contains(name) || !store_.LacksSnapshot(manifest)) return;
  copy_ = {.name = name, .is_snapshot = true, .is_owned = is_owned};
  copy_->order.mutable_segment()->set_dataset_id(manifest.dataset().id());
  copy_->order.mutable_segment()->set_segment(manifest.segment().segment());
  copy_->order.set_source_address(sender);
  RequestPart(0);
  RunTick();
}

void SegmentCopier::DisconnectStalledPeers() {
  for (const Address& peer : network_.ListStalledPeers(Channel::kStoredSegments, kCopyStallTimeout))
    network_.Disconnect(peer, Channel::kStoredSegments);
}

void SegmentCopier::RequestPart(int part_index) {
  if (!copy_->requested_parts.try_emplace(part_index).second) return;
  copy_->progress_time = loop_.GetTime();
  SegmentPartTransfer request;
  *request.mutable_segment() = copy_->order.segment();
  request.set_part_index(part_index);
  network_.Send(copy_->order.source_address(), Channel::kStoredSegments,
                {request.SerializeAsString()});
}

void SegmentCopier::EndCopy() {
  if (!copy_) return;
  store_.CancelCopy(copy_->name);
  if (!copy_->is_snapshot) {
    inventory_.set_ended_copy_number(copy_->order.number());
  } else if (!has_job_()) {
    retry_times_[copy_->name] = loop_.GetTime() + kSnapshotRetryDelay;
  }
  copy_.reset();
}

void SegmentCopier::AdvanceCopy() {
  if (copy_->is_snapshot && has_job_()) return EndCopy();
  const uint64_t received_bytes =
      network_.GetPartialPacketSize(copy_->order.source_address(), Channel::kStoredSegments);
  if (std::exchange(copy_->received_bytes, received_bytes) < received_bytes)
    copy_->progress_time = loop_.GetTime();
  if (loop_.GetTime() - copy_->progress_time > kCopyStallTimeout) return EndCopy();
  if (copy_->requested_parts.contains(0)) return;
  if (!store_.IsCopying(copy_->name)) return EndCopy();
  const std::optional<int> awaited_part = store_.FindAwaitedPart(copy_->name);
  if (!awaited_part) return;
  const int end_part = std::min(
      copy_->part_count, *awaited_part + (copy_->is_snapshot ? kMaxRequestedSnapshotPartCount : 1));
  for (int index = *awaited_part; index < end_part; ++index) RequestPart(index);
  if (std::optional<Buffer> part = copy_->requested_parts.at(*awaited_part)) {
    copy_->requested_parts.erase(*awaited_part);
    copy_->progress_time = loop_.GetTime();
    store_.AddCopiedPart(copy_->name, *std::move(part));
  }
}

void SegmentCopier::RunTick() {
  tick_scope_.CancelAll();
  if (copy_) AdvanceCopy();
  DisconnectStalledPeers();
  if (store_.IsScanned()) {
    const std::vector<proto::job::SegmentId> segments = store_.ListDurableSuspendedSegments();
    inventory_.mutable_segments()->Assign(segments.begin(), segments.end());
    const std::string encoded = inventory_.SerializeAsString();
    if (std::exchange(reported_inventory_, encoded) != encoded)
      link_.Send(Topic::kSegments, {encoded});
  }
  if (inventory_.dataset_ids().empty() && !copy_) return;
  loop_.PostAfter(copy_ || !store_.IsScanned() ? kCopyPollInterval : kInventoryInterval,
                  tick_scope_.Bind([this] { RunTick(); }));
}

}  // namespace dsgd
