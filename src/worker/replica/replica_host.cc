#include "worker/replica/replica_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/background_release.h"
#include "protocol/relay_tree.h"

namespace dsgd {
namespace {

// `members` is not empty, and status.stripe_count is set.
void DescribeProgress(const std::vector<const RingMember*>& members, const PassSpec& current,
                      const PassSpec& newest, uint64_t grid_size,
                      proto::job::WorkerStatus& status) {
  uint32_t finished_sub_epochs = UINT32_MAX;
  uint64_t block_count = 0;
  for (const RingMember* member : members) {
    finished_sub_epochs = std::min(finished_sub_epochs, member->GetFinishedSubEpochs(newest.index));
    block_count += member->CountFinishedBlocks(current.index);
  }
  status.set_finished_sub_epochs(finished_sub_epochs);
  // The slowest stripe advances by whole waves, but the mean follows the work.
  const uint64_t sub_epochs = current.solved_side == Side::kUsers
                                  ? block_count / status.stripe_count()
                                  : finished_sub_epochs;
  if (sub_epochs > 0 && sub_epochs < grid_size)
    status.set_sub_epoch_index(current.index * grid_size + sub_epochs);
}

}  // namespace

ReplicaHost::ReplicaHost(ReplicaHostContext context,
                         const std::vector<std::shared_ptr<SegmentData>>& ingested)
    : context_(std::move(context)),
      loads_(context_.replica.loop, context_.get_busy_time),
      visits_(context_.replica, context_.network, std::bind_front(&ReplicaHost::Send, this)),
      placement_(std::make_shared<Placement>()) {
  for (const std::shared_ptr<SegmentData>& data : ingested) ingested_[data->segment] = data;
  context_.replica.request_poll = scope_.Bind([this] { RequestPoll(); });
  context_.replica.get_peer_load = std::bind_front(&LoadTable::GetPeerLoad, &loads_);
  context_.replica.send_batch = [this](uint32_t node, PeerBatch batch) {
    if (batch.message.has_snapshot()) visits_.AppendFinalStates(batch);
    // Not on Channel::kRepair, where a snapshot could wait behind ratings while parcels accumulate.
    Send(node, Channel::kTraining, std::move(batch));
  };
  waves_.emplace(WaveContext{.loop = context_.replica.loop,
                             .executor = context_.replica.executor,
                             .local_node = context_.replica.local_node,
                             .send = std::bind_front(&ReplicaHost::SendAndConfirm, this),
                             .request_poll = context_.replica.request_poll,
                             .on_failed = scope_.Bind(context_.replica.on_failed)});
}

ReplicaHost::~ReplicaHost() {
  for (const uint32_t node : contacted_nodes_) Disconnect(node);
  for (auto& [segment, slot] : slots_) ReleaseSlot(slot);
}

void ReplicaHost::SetPlacement(std::shared_ptr<const Placement> placement) {
  if (placement->generation() <= placement_->generation()) return;
  placement_ = std::move(placement);
  const uint32_t local_node = context_.replica.local_node;
  for (auto slot = slots_.begin(); slot != slots_.end();) {
    const Member* member = FindMember(*placement_, slot->first, local_node);
    if (member != nullptr && member->since_generation() == slot->second.since_generation) {
      ++slot;
    } else {
      ReleaseSlot(slot->second);
      slot = slots_.erase(slot);
    }
  }
  DisconnectFormerPeers();
  waves_->SetPlacement(*placement_);
  for (uint32_t segment = 0; std::cmp_less(segment, placement_->segments_size()); ++segment) {
    if (const Member* member = FindMember(*placement_, segment, local_node)) {
      UpdateSlot(segment, *member);
    }
  }
  ingested_.clear();
  for (auto& [segment, slot] : slots_) ResumeRequests(slot);
  for (PeerBatch& batch : std::exchange(early_batches_, {})) Receive(std::move(batch));
  RequestPoll();
}

void ReplicaHost::ReleaseSlot(Slot& slot) {
  slot.replica.reset();
  ReleaseInBackground(context_.replica.executor,
                      std::pair(std::move(slot.data), std::move(slot.fetcher)));
}

void ReplicaHost::AddIngestedSegments(const std::vector<std::shared_ptr<SegmentData>>& segments) {
  for (const std::shared_ptr<SegmentData>& data : segments) {
    if (!IsInSync(*placement_, data->segment, context_.replica.local_node)) continue;
    Slot& slot = slots_.at(data->segment);
    if (slot.data) continue;
    CreateFirstReplica(slot, data);
    for (const PeerBatch& request : std::exchange(slot.early_requests, {})) ReceiveRepair(request);
    RequestPoll();
  }
}

void ReplicaHost::CreateFirstReplica(Slot& slot, std::shared_ptr<SegmentData> data) {
  slot.data = std::move(data);
  slot.fetcher.reset();
  context_.cache.StoreSegment(*slot.data, /*is_owner=*/true);
  slot.replica = std::make_unique<Replica>(context_.replica, slot.data, placement_);
}

void ReplicaHost::UpdateSlot(uint32_t segment, const Member& member) {
  Slot& slot = slots_[segment];
  slot.since_generation = member.since_generation();
  slot.early_progress.clear();
  if (slot.replica) {
    slot.replica->SetPlacement(placement_);
    repeated_sub_epochs_ =
        std::max(repeated_sub_epochs_, slot.replica->GetRing().GetRepeatedSubEpochs());
  } else if (ingested_.contains(segment) && member.since_generation() == 1) {
    CreateFirstReplica(slot, ingested_.at(segment));
  } else if (member.stage() == Member::COPYING && !slot.data) {
    if (!TryLoadRatings(segment, slot)) RequestRatings(segment, slot);
  } else if (member.stage() == Member::JOINING && slot.data) {
    RequestSnapshot(segment, slot);
  }
}

void ReplicaHost::RequestSnapshot(uint32_t segment, Slot& slot) {
  const uint32_t owner = GetOwner(*placement_, segment);
  // The ledger in an earlier owner's snapshot lacks the change of owner.
  if (std::exchange(slot.snapshot_source, owner) != owner) {
    slot.min_snapshot_generation = placement_->generation();
  }
  PeerBatch batch;
  proto::job::SnapshotRequest& request = *batch.message.add_snapshot_requests();
  request.set_segment(segment);
  request.set_min_generation(slot.min_snapshot_generation);
  Send(owner, Channel::kTraining, std::move(batch));
}

// Returns whether the ratings are being loaded. They are requested afterwards in any case.
bool ReplicaHost::TryLoadRatings(uint32_t segment, Slot& slot) {
  if (slot.is_loading || slot.ratings_source) return slot.is_loading;
  const auto on_loaded =
      [this, segment, since_generation = slot.since_generation](std::shared_ptr<SegmentData> data) {
        Slot* current = FindSlot(segment, since_generation);
        if (current == nullptr) return;
        current->is_loading = false;
        current->stored_data = std::move(data);
        RequestRatings(segment, *current);
      };
  return slot.is_loading = context_.cache.TryLoadSegment(segment, scope_.Bind(on_loaded));
}

void ReplicaHost::RequestRatings(uint32_t segment, Slot& slot) {
  const auto& members = placement_->segments(static_cast<int>(segment)).members();
  const uint32_t local_node = context_.replica.local_node;
  if (slot.ratings_source) {
    const Member* source = FindMember(*placement_, segment, slot.ratings_source->node());
    // An in-sync member that follows a copying one is unreachable (PlanPlacement).
    const auto get_index = [&](uint32_t node) {
      return std::ranges::find(members, node, &Member::node) - members.begin();
    };
    if (source != nullptr && get_index(source->node()) < get_index(local_node) &&
        source->since_generation() == slot.ratings_source->since_generation()) {
      return;
    }
  }
  // The owner is the best source: the coordinator ranks slow and draining members last.
  const uint32_t owner = slot.ratings_source.emplace(members[0]).node();
  if (slot.stored_data) {
    PeerBatch request;
    request.message.set_ratings_request(segment);
    request.message.set_omits_ratings(true);
    return Send(owner, Channel::kRepair, std::move(request));
  }
  std::optional<uint32_t> other_member;
  for (const Member& member : members) {
    if (!other_member && member.node() != owner && member.node() != local_node) {
      other_member = member.node();
    }
  }
  RequestParts(segment, slot.fetcher.emplace(local_node, owner, other_member));
}

void ReplicaHost::RequestParts(uint32_t segment, SegmentFetcher& fetcher) {
  for (const auto [node, part] : fetcher.TakeRequests()) {
    if (FindMember(*placement_, segment, node) == nullptr) continue;
    PeerBatch request;
    request.message.set_ratings_request(segment);
    request.message.set_ratings_part(part);
    request.message.mutable_omitted_buffers()->Assign(fetcher.GetKnownIndices().begin(),
                                                      fetcher.GetKnownIndices().end());
    Send(node, Channel::kRepair, std::move(request));
  }
}

void ReplicaHost::DisconnectFormerPeers() {
  const std::vector<uint32_t> members = ListMemberNodes(*placement_);
  const bool is_member = std::ranges::binary_search(members, context_.replica.local_node);
  std::erase_if(contacted_nodes_, [&](uint32_t node) {
    if (is_member && std::ranges::binary_search(members, node) &&
        GetNextHop(*placement_, context_.replica.local_node, node) == node) {
      return false;
    }
    Disconnect(node);
    return true;
  });
}

void ReplicaHost::SetHeldPass(PassOrder order) {
  held_order_ = std::move(order);
  RequestPoll();
}

void ReplicaHost::Receive(PeerBatch batch) {
  const proto::job::PeerMessage& message = batch.message;
  if (message.generation() > placement_->generation()) {
    return early_batches_.push_back(std::move(batch));
  }
  if (std::cmp_greater_equal(message.sender(), placement_->nodes_size())) {
    throw Error(ErrorCode::kCorruption, "message from unknown node {}", message.sender());
  }
  if (message.has_final_receiver()) return Forward(std::move(batch));
  if (message.has_ratings_request() || message.has_ratings_reply()) return ReceiveRepair(batch);
  if (message.has_snapshot()) {
    InstallSnapshot(batch);
    ReleaseInBackground(context_.replica.executor, std::move(batch.attachments));  // If rejected.
  } else if (message.generation() < placement_->generation()) {
    return;  // Fencing.
  } else if (WaveRunner::IsWaveMessage(message)) {
    waves_->Receive(std::move(batch));
  } else if (message.has_statistics()) {
    ReceiveStatistics(batch);
  } else if (message.has_visits()) {
    visits_.Receive(std::move(batch));
  } else {
    ReceiveTraining(std::move(batch));
  }
  RequestPoll();
}

void ReplicaHost::ReceiveRepair(const PeerBatch& batch) {
  const proto::job::PeerMessage& message = batch.message;
  const uint32_t segment =
      message.has_ratings_request() ? message.ratings_request() : message.ratings_reply();
  const auto slot = slots_.find(segment);
  if (slot == slots_.end()) return;
  std::shared_ptr<SegmentData>& data = slot->second.data;
  if (message.has_ratings_reply() && !data) {
    // A reply to an earlier membership may arrive while the owner is rebuilding the segment. It
    // would make this member JOINING before the owner has a replica to take its snapshot request.
    if (message.generation() >= slot->second.since_generation) AcceptRatings(batch, slot->second);
  } else if (message.has_ratings_request()) {
    SendRatings(batch, slot->second);
    if (GetOwner(*placement_, segment) != context_.replica.local_node || !IsSoleSource()) return;
    forwarding_.RecordOwnRequest(message.sender(), message.ratings_part());
    for (auto& [other_segment, other] : slots_) ResumeRequests(other);
  }
}

// Whether two members are copying a segment that this worker owns.
bool ReplicaHost::IsSoleSource() const {
  return std::ranges::any_of(std::views::keys(slots_), [this](uint32_t segment) {
    const auto& members = placement_->segments(static_cast<int>(segment)).members();
    return members[0].node() == context_.replica.local_node &&
           std::ranges::count(members, Member::COPYING, &Member::stage) > 1;
  });
}

void ReplicaHost::ResumeRequests(Slot& slot) {
  for (const PeerBatch& request : std::exchange(slot.early_requests, {}))
    SendRatings(request, slot);
}

void ReplicaHost::SendRatings(const PeerBatch& request, Slot& slot) {
  const proto::job::PeerMessage& message = request.message;
  const bool is_fetched =
      slot.fetcher && !message.omits_ratings() && slot.fetcher->HasPart(message.ratings_part());
  if (!slot.data && !is_fetched) return slot.early_requests.push_back(request);
  const uint32_t segment = message.ratings_request();
  // A member asks two sources for its last parts, so one request may arrive after its copy has
  // ended.
  const auto is_awaited = [this, segment, node = message.sender(),
                           since_generation = slot.since_generation] {
    const Member* requester = FindMember(*placement_, segment, node);
    return requester != nullptr && requester->stage() == Member::COPYING &&
           FindSlot(segment, since_generation) != nullptr;
  };
  if (!is_awaited()) return;
  if (GetOwner(*placement_, segment) != context_.replica.local_node && IsSoleSource() &&
      !message.omits_ratings() && !forwarding_.TryForwardPart()) {
    return slot.early_requests.push_back(request);
  }
  const auto reply = std::make_shared<PeerBatch>();
  reply->message.set_ratings_reply(segment);
  if (message.omits_ratings()) {
    reply->message.set_omits_ratings(true);
    for (const StripeData& stripe : slot.data->stripes)
      reply->attachments.push_back(stripe.initial_shard);
    return Send(message.sender(), Channel::kRepair, std::move(*reply));
  }
  const auto source = slot.fetcher ? slot.fetcher->GetTarget()
                                   : std::make_shared<PartedBuffers>(slot.data->Encode());
  if (!slot.fetcher && message.ratings_part() == 0) {
    for (const auto [index, key] : context_.find_early_keys(segment, source->GetBuffers())) {
      proto::job::PeerMessage::EarlyBuffer& buffer = *reply->message.add_early_buffers();
      buffer.set_index(index);
      buffer.set_key(key);
    }
  }
  RunCopyTask(
      [source, reply, part = ReadRatingsPart(request)] {
        WriteRatingsPart(source->EncodePart(part.index, part.omitted_buffers), *reply);
      },
      [this, reply, is_awaited, node = message.sender()] {
        if (is_awaited()) Send(node, Channel::kRepair, std::move(*reply));
      });
}

void ReplicaHost::AcceptRatings(const PeerBatch& reply, Slot& slot) {
  if (!reply.message.omits_ratings()) return AcceptPart(reply, slot);
  if (!slot.stored_data) return;
  std::vector<StripeData>& stripes = slot.stored_data->stripes;
  if (reply.attachments.size() != stripes.size()) {
    throw Error(ErrorCode::kCorruption, "{} initial shards for {} stripes",
                reply.attachments.size(), stripes.size());
  }
  for (size_t index = 0; index < stripes.size(); ++index) {
    stripes[index].initial_shard = reply.attachments[index];
  }
  slot.data = std::move(slot.stored_data);
  context_.on_replicas_changed();
}

void ReplicaHost::AcceptPart(const PeerBatch& reply, Slot& slot) {
  if (!slot.fetcher) return;
  const uint32_t segment = reply.message.ratings_reply();
  const RatingsPart part = ReadRatingsPart(reply);
  for (const auto& buffer : reply.message.early_buffers())
    slot.fetcher->AddKnownBuffer(buffer.index(), context_.take_early_buffer(buffer.key()));
  if (slot.fetcher->AcceptPart(reply.message.sender(), part)) {
    const std::shared_ptr<PartedBuffers>& target = slot.fetcher->GetTarget();
    RunCopyTask([target, part] { target->DecodePart(part); },
                [this, segment, target = std::weak_ptr(target), index = part.index,
                 since_generation = slot.since_generation] {
                  Slot* current = FindSlot(segment, since_generation);
                  if (current != nullptr && current->fetcher && !target.expired() &&
                      current->fetcher->GetTarget() == target.lock()) {
                    FinishPart(segment, index, *current);
                  }
                });
  }
  RequestParts(segment, *slot.fetcher);
}

void ReplicaHost::FinishPart(uint32_t segment, uint32_t index, Slot& slot) {
  SegmentFetcher& fetcher = *slot.fetcher;
  fetcher.FinishPart(index);
  ResumeRequests(slot);
  if (!fetcher.IsComplete()) return RequestParts(segment, fetcher);
  spdlog::debug("finished copying a segment");
  slot.data = std::make_shared<SegmentData>(SegmentData::Decode(fetcher.GetTarget()->GetBuffers()));
  slot.fetcher.reset();
  context_.cache.StoreSegment(*slot.data, /*is_owner=*/false);
  context_.on_replicas_changed();
}

void ReplicaHost::RunCopyTask(std::function<void()> work, std::function<void()> on_success) {
  RunInBackground(
      context_.copy_executor, context_.replica.loop, std::move(work),
      scope_.Bind([this, on_success = std::move(on_success)](const std::optional<Error>& error) {
        try {
          if (error) return context_.replica.on_failed(*error);
          on_success();
        } catch (...) {
          context_.replica.on_failed(GetCurrentError());
        }
      }));
}

void ReplicaHost::ReceiveTraining(PeerBatch batch) {
  const proto::job::PeerMessage& message = batch.message;
  if (std::cmp_not_equal(message.parcels_size(), batch.attachments.size())) {
    throw Error(ErrorCode::kCorruption, "{} parcels with {} attachments", message.parcels_size(),
                batch.attachments.size());
  }
  loads_.RecordPeerLoad(message.sender(), message.load());
  for (const auto& progress : message.progress()) ReceiveProgress(message.sender(), progress);
  for (const auto& request : message.parcel_requests()) {
    if (Replica* replica = FindReplica(request.source())) {
      replica->GetRing().ReceiveParcelRequest(message.sender(), request);
    }
  }
  auto attachment = batch.attachments.begin();
  for (const auto& header : message.parcels()) {
    Parcel parcel = ReadParcel(header, std::move(*attachment++));
    if (Replica* replica = FindReplica(header.destination())) {
      replica->ReceiveParcel(header.pass(), std::move(parcel));
    }
  }
  for (const auto& request : message.snapshot_requests()) {
    if (Replica* replica = FindReplica(request.segment())) {
      replica->ReceiveSnapshotRequest(message.sender(), request.min_generation());
    }
  }
}

void ReplicaHost::ReceiveStatistics(const PeerBatch& batch) {
  const uint32_t segment = batch.message.statistics().segment();
  if (IsRelayRoot(segment) || batch.attachments.size() != 1) {
    throw Error(ErrorCode::kCorruption, "malformed statistics of segment {}", segment);
  }
  if (Replica* replica = FindReplica(GetRelayParent(segment))) {
    replica->ReceiveStatistics(segment, batch.message.statistics().pass(), batch.attachments[0]);
  }
}

void ReplicaHost::ReceiveProgress(uint32_t node, const proto::job::Progress& progress) {
  for (auto& [segment, slot] : slots_) {
    if (!slot.data) continue;
    const Grid& grid = slot.data->grid;
    if (progress.segment() >= grid.segment_count ||
        std::cmp_not_equal(progress.finished_sub_epochs_size(),
                           grid.GetStripeCount(progress.segment()))) {
      throw Error(ErrorCode::kCorruption, "malformed progress of segment {}", progress.segment());
    }
    if (slot.replica) {
      const bool was_caught_up = slot.replica->GetRing().IsCaughtUp();
      slot.replica->GetRing().ReceiveProgress(node, progress);
      if (slot.replica->GetRing().IsCaughtUp() != was_caught_up) context_.on_replicas_changed();
    } else {
      slot.early_progress[{node, progress.segment()}] = progress;
    }
  }
}

void ReplicaHost::InstallSnapshot(PeerBatch& batch) {
  const auto entry = slots_.find(batch.message.snapshot().progress().segment());
  if (entry == slots_.end() || !entry->second.data || entry->second.replica) return;
  Slot& slot = entry->second;
  // Without a pass, the replica is caught up at once, which only the current generation can assert.
  const bool has_pass = batch.message.snapshot().progress().has_pass();
  if (batch.message.generation() <
      (has_pass ? slot.min_snapshot_generation : placement_->generation())) {
    return;
  }
  visits_.TakeFinalStates(batch);
  auto replica = std::make_unique<Replica>(context_.replica, slot.data, placement_);
  // The snapshot's pass is released, even if the coordinator failed before it told this worker.
  auto order = replica->InstallSnapshot(batch.message.snapshot(), std::move(batch.attachments));
  if (order) context_.passes.AddPass(*std::move(order));
  for (const auto& [key, progress] : std::exchange(slot.early_progress, {})) {
    replica->GetRing().ReceiveProgress(key.first, progress);
  }
  slot.replica = std::move(replica);
  context_.on_replicas_changed();
}

ReplicaHost::Slot* ReplicaHost::FindSlot(uint32_t segment, uint64_t since_generation) {
  const auto slot = slots_.find(segment);
  return slot != slots_.end() && slot->second.since_generation == since_generation ? &slot->second
                                                                                   : nullptr;
}

Replica* ReplicaHost::FindReplica(uint32_t segment) {
  const auto slot = slots_.find(segment);
  return slot == slots_.end() ? nullptr : slot->second.replica.get();
}

std::vector<Replica*> ReplicaHost::ListReplicas() {
  std::vector<Replica*> replicas;
  for (auto& [segment, slot] : slots_) {
    if (slot.replica) replicas.push_back(slot.replica.get());
  }
  return replicas;
}

const SegmentData* ReplicaHost::FindSegmentData() const {
  for (const auto& [segment, slot] : slots_) {
    if (slot.data) return slot.data.get();
  }
  return nullptr;
}

void ReplicaHost::ReceiveCut(proto::visit::ColumnInventory cut) {
  visits_.ReceiveCut(std::move(cut));
  RequestPoll();
}

void ReplicaHost::ResendReports() {
  visits_.ResendReports();
  for (Replica* replica : ListReplicas()) replica->ResendReports();
  RequestPoll();
}

void ReplicaHost::SaveShardsAgain() {
  for (Replica* replica : ListReplicas()) replica->ForgetSavedShards();
  RequestPoll();
}

void ReplicaHost::RequestPoll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  context_.replica.loop.Post(scope_.Bind([this] {
    is_poll_scheduled_ = false;
    try {
      Poll();
    } catch (...) {
      context_.replica.on_failed(GetCurrentError());
    }
  }));
}

void ReplicaHost::Poll() {
  PeerBatches batches;
  const bool has_lease = context_.has_lease();
  const std::vector<Replica*> replicas = ListReplicas();
  for (Replica* replica : replicas) replica->Poll(context_.passes, has_lease, batches);
  for (Replica* replica : replicas) {
    // The next job drops unwritten segments, and this one would then have to ingest again.
    if (held_order_ && !context_.cache.IsWriting(replica->GetSegment()))
      replica->SaveRows(*held_order_);
  }
  visits_.Poll(placement_, context_.passes, FindSegmentData(), replicas, has_lease);
  const bool acknowledges = std::ranges::any_of(
      replicas, [](Replica* replica) { return replica->GetRing().IsAcknowledgementDue(); });
  for (Replica* replica : replicas) {
    if (acknowledges) replica->SendAcknowledgements(batches);
    replica->GetRing().FillBatches(batches);
  }
  for (auto& [node, batch] : batches) {
    // Owners wait for progress, so it does not queue behind rows.
    PeerBatch progress;
    progress.message.mutable_progress()->Swap(batch.message.mutable_progress());
    progress.message.mutable_parcel_requests()->Swap(batch.message.mutable_parcel_requests());
    if (!progress.message.progress().empty() || !progress.message.parcel_requests().empty()) {
      Send(node, Channel::kProgress, std::move(progress));
    }
    if (!batch.attachments.empty()) Send(node, Channel::kTraining, std::move(batch));
  }
  waves_->Poll(context_.passes.GetLag(), replicas);
}

void ReplicaHost::Send(uint32_t node, Channel channel, PeerBatch batch) {
  SendAndConfirm(node, channel, std::move(batch), {});
}

void ReplicaHost::SendAndConfirm(uint32_t node, Channel channel, PeerBatch batch,
                                 std::function<void()> on_delivered) {
  *batch.message.mutable_run() = context_.run;
  batch.message.set_generation(placement_->generation());
  batch.message.set_sender(context_.replica.local_node);
  if (node == context_.replica.local_node) {
    if (on_delivered) context_.replica.loop.Post(std::move(on_delivered));
    return Receive(std::move(batch));
  }
  batch.message.set_load(loads_.MeasureLocalLoad());
  const uint32_t next_hop = GetNextHop(*placement_, context_.replica.local_node, node);
  if (next_hop != node) {
    batch.message.set_final_receiver(node);
    batch.message.set_final_channel(static_cast<uint32_t>(channel));
  }
  Transmit(next_hop, channel, std::move(batch), std::move(on_delivered));
}

// A message from before a change of its detour is dropped (UpdateDetours).
void ReplicaHost::Forward(PeerBatch batch) {
  const uint32_t node = batch.message.final_receiver();
  const auto channel = static_cast<Channel>(batch.message.final_channel());
  if (GetNextHop(*placement_, batch.message.sender(), node) != context_.replica.local_node ||
      std::ranges::count(kPeerChannels, channel) == 0) {
    return;
  }
  batch.message.clear_final_receiver();
  batch.message.clear_final_channel();
  Transmit(node, channel, std::move(batch), {});
}

void ReplicaHost::Transmit(uint32_t node, Channel channel, PeerBatch batch,
                           std::function<void()> on_delivered) {
  contacted_nodes_.insert(node);
  context_.network.Send(GetNode(*placement_, node).address(), channel,
                        {batch.message.SerializeAsString(), std::move(batch.attachments)},
                        std::move(on_delivered));
}

void ReplicaHost::Disconnect(uint32_t node) {
  for (const Channel channel : kPeerChannels) {
    if (channel == Channel::kIngest) continue;  // That stream belongs to IngestHost.
    context_.network.Disconnect(GetNode(*placement_, node).address(), channel);
  }
}

void ReplicaHost::DescribeReplicas(proto::job::WorkerStatus& status) const {
  const PassOrder* newest = context_.passes.GetNewestPass();
  const PassOrder* current = newest;  // Of the replica that is furthest behind.
  std::vector<const RingMember*> members;
  uint64_t grid_size = 0;
  for (const auto& [segment, slot] : slots_) {
    proto::job::ReplicaStatus& replica = *status.add_replicas();
    replica.set_segment(segment);
    replica.set_has_ratings(slot.data != nullptr);
    replica.set_has_rows(slot.replica && slot.replica->GetRing().IsCaughtUp());
    replica.set_is_stored(context_.cache.IsDurable(segment));
    if (!slot.replica || newest == nullptr) continue;
    const RingMember& member = *members.emplace_back(&slot.replica->GetRing());
    const PassOrder* order = context_.passes.FindPass(member.GetPass().value_or(0));
    if (order != nullptr && order->spec.index < current->spec.index) current = order;
    grid_size = slot.data->grid.size;
    status.set_stripe_count(status.stripe_count() + slot.data->grid.GetStripeCount(segment));
  }
  if (!members.empty()) DescribeProgress(members, current->spec, newest->spec, grid_size, status);
  status.set_repeated_sub_epochs(repeated_sub_epochs_);
  visits_.DescribeStatus(status);
}

}  // namespace dsgd
