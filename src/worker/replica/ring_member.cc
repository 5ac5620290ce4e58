#include "worker/replica/ring_member.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/validation.h"
#include "engine/buffer_limits.h"
#include "protocol/relay_tree.h"

namespace dsgd {

RingMember::RingMember(const ReplicaContext& context, const SegmentData& data,
                       SpareMemory spare_memory)
    : context_(context),
      data_(data),
      can_copy_rows_(spare_memory.can_copy_rows),
      sender_(data, GetRowBytes(context.options), context.local_node, spare_memory.parcel_bytes),
      requester_(data.grid, data.segment, ListSourceSegments(data), sender_.GetWindow(),
                 context.local_node, context.get_peer_load),
      lag_rule_(data.grid, data.segment, context.local_node),
      computed_sub_epochs_(data.stripes.size()),
      finished_sub_epochs_(data.stripes.size()),
      max_owner_limits_(data.stripes.size()) {}

void RingMember::SetPlacement(std::shared_ptr<const Placement> placement) {
  const bool was_owner = placement_ != nullptr && IsOwner();
  const bool was_standby = placement_ != nullptr && !was_owner;
  placement_ = std::move(placement);
  if (was_owner) owner_progress_ = DescribeProgress(finished_sub_epochs_);
  if (was_standby && IsOwner()) RecordPromotion();
  sender_.SetPlacement(*placement_);
  requester_.SetPlacement(*placement_);
  lag_rule_.SetPlacement(*placement_);
  caught_up_nodes_.clear();
  joining_nodes_.clear();
  for (const uint32_t node : ListActiveNodes(*placement_, data_.segment)) {
    if (IsOwner() && !IsInSync(*placement_, data_.segment, node)) joining_nodes_.insert(node);
  }
  next_acknowledgement_ = 0;
  is_progress_sent_ = false;
}

void RingMember::StartPass(uint32_t pass, bool rotates) {
  pass_ = pass;
  rotates_ = rotates;
  std::ranges::fill(computed_sub_epochs_, 0);
  finished_sub_epochs_ = computed_sub_epochs_;
  is_taking_over_ = false;
  std::ranges::fill(max_owner_limits_, 0);
  next_acknowledgement_ = 0;
  is_progress_sent_ = false;
  sender_.StartPass(pass);
}

void RingMember::EncodeSnapshot(PeerBatch& batch) const {
  proto::job::Snapshot& snapshot = *batch.message.mutable_snapshot();
  *snapshot.mutable_progress() = DescribeProgress(computed_sub_epochs_);
  if (!pass_) return;
  for (const Parcel& parcel : sender_.ListParcels()) {
    WriteParcel(*pass_, parcel, *snapshot.add_parcels(), batch.attachments);
  }
}

void RingMember::InstallSnapshot(const proto::job::Snapshot& snapshot,
                                 std::span<const Buffer> parcels) {
  const proto::job::Progress& progress = snapshot.progress();
  RequireValid(std::cmp_equal(progress.finished_sub_epochs_size(), data_.stripes.size()),
               "the snapshot", "progress");
  is_caught_up_ = false;
  StartPass(progress.pass(), progress.rotates());
  computed_sub_epochs_.assign(progress.finished_sub_epochs().begin(),
                              progress.finished_sub_epochs().end());
  finished_sub_epochs_ = computed_sub_epochs_;
  for (auto rows = parcels.begin(); const auto& header : snapshot.parcels()) {
    sender_.AddParcel(ReadParcel(header, *rows++));
  }
  if (context_.on_progress) TraceProgress(computed_sub_epochs_);
}

void RingMember::ExemptJoiner(uint32_t node) {
  if (can_copy_rows_) lag_rule_.ExemptJoiner(node);
}

uint32_t RingMember::CountLag(const proto::job::Progress& owner_progress) const {
  uint32_t lag = 0;
  if (!owner_progress.rotates() || owner_progress.pass() < pass_) return lag;
  for (int index = 0; index < owner_progress.finished_sub_epochs_size(); ++index) {
    const uint32_t sub_epochs = owner_progress.pass() == pass_ ? computed_sub_epochs_[index] : 0;
    lag = std::max(lag + sub_epochs, owner_progress.finished_sub_epochs(index)) - sub_epochs;
  }
  return lag;
}

void RingMember::RecordPromotion() {
  repeated_sub_epochs_ = std::max(repeated_sub_epochs_, std::exchange(lag_behind_owner_, 0));
  is_taking_over_ = rotates_;
  for (size_t index = 0; is_taking_over_ && index < finished_sub_epochs_.size(); ++index) {
    finished_sub_epochs_[index] = GetOwnedSubEpochs(index);
    // The earlier owner may have got this far without waiting for an exempt joiner.
    max_owner_limits_[index] = std::max(max_owner_limits_[index],
                                        std::min(computed_sub_epochs_[index] + 1, data_.grid.size));
  }
}

uint32_t RingMember::GetOwnedSubEpochs(size_t stripe_index) const {
  return std::min(computed_sub_epochs_[stripe_index],
                  CountFinishedSubEpochs(owner_progress_, *pass_, stripe_index, data_.grid));
}

void RingMember::ReceiveProgress(uint32_t node, const proto::job::Progress& progress) {
  const uint32_t renewal = lag_rule_.GetRenewal();
  lag_rule_.RecordProgress(node, progress);
  if (lag_rule_.GetRenewal() != renewal) is_progress_sent_ = false;
  if (progress.segment() != data_.segment) return sender_.Acknowledge(node, progress);
  if (progress.has_pass() && node == GetOwner(*placement_, data_.segment)) {
    // A joiner is promoted only after it has caught up, so its lag counts from that confirmation.
    if (!is_caught_up_ || progress.pass() != owner_progress_.pass() ||
        !std::ranges::equal(progress.finished_sub_epochs(),
                            owner_progress_.finished_sub_epochs())) {
      lag_behind_owner_ = CountLag(progress);
    }
    owner_progress_ = progress;
  }
  is_caught_up_ |= std::ranges::count(progress.caught_up_nodes(), context_.local_node) > 0;
}

void RingMember::RenewLease() {
  if (pass_ && IsOwner() &&
      lag_rule_.RenewLease(context_.loop.GetTime(), DescribeProgress(finished_sub_epochs_))) {
    is_progress_sent_ = false;
  }
}

uint32_t RingMember::GetFinishedSubEpochs(uint32_t pass) const {
  return pass == pass_ ? std::ranges::min(finished_sub_epochs_) : 0;
}

uint64_t RingMember::CountFinishedBlocks(uint32_t pass) const {
  if (pass_ != pass) return pass_ > pass ? finished_sub_epochs_.size() * data_.grid.size : 0;
  return std::reduce(finished_sub_epochs_.begin(), finished_sub_epochs_.end(), uint64_t{0});
}

proto::job::Progress RingMember::DescribeProgress(const std::vector<uint32_t>& sub_epochs) const {
  proto::job::Progress progress;
  progress.set_segment(data_.segment);
  if (pass_) progress.set_pass(*pass_);
  progress.set_rotates(rotates_);
  progress.set_next_acknowledgement(next_acknowledgement_);
  progress.mutable_caught_up_nodes()->Assign(caught_up_nodes_.begin(), caught_up_nodes_.end());
  progress.set_renewal(lag_rule_.GetRenewal());
  progress.mutable_finished_sub_epochs()->Assign(sub_epochs.begin(), sub_epochs.end());
  return progress;
}

void RingMember::RecordUpdate(std::vector<uint32_t> computed_sub_epochs,
                              std::vector<Parcel> parcels) {
  for (Parcel& parcel : parcels) sender_.AddParcel(std::move(parcel));
  UpdateFinishedSubEpochs(std::exchange(computed_sub_epochs_, std::move(computed_sub_epochs)));
}

void RingMember::AdvanceTakeover() {
  if (is_taking_over_) UpdateFinishedSubEpochs(computed_sub_epochs_);
}

void RingMember::UpdateFinishedSubEpochs(const std::vector<uint32_t>& previous_sub_epochs) {
  bool is_changed = previous_sub_epochs != computed_sub_epochs_;
  for (uint32_t index = 0; index < finished_sub_epochs_.size(); ++index) {
    uint32_t sub_epochs = computed_sub_epochs_[index];
    if (is_taking_over_ && IsOwner())
      sub_epochs = std::min(sub_epochs, lag_rule_.GetLimit(*pass_, index));
    if (sub_epochs <= finished_sub_epochs_[index]) continue;
    finished_sub_epochs_[index] = sub_epochs;
    is_changed = true;
  }
  if (!is_changed) return;
  if (rotates_) is_progress_sent_ = false;
  if (context_.on_progress) TraceProgress(previous_sub_epochs);
}

void RingMember::TraceProgress(const std::vector<uint32_t>& previous_sub_epochs) const {
  // Until the other replicas have reported, it can only finish blocks that it started as a standby.
  const bool is_owner = IsOwner() && (!is_taking_over_ || lag_rule_.HasAllReports());
  const std::vector<uint32_t>& sub_epochs = is_owner ? finished_sub_epochs_ : computed_sub_epochs_;
  std::vector<uint32_t> previous(sub_epochs.size());
  std::ranges::transform(previous_sub_epochs, sub_epochs, previous.begin(), std::ranges::min);
  std::vector<std::string_view> standbys;
  for (const uint32_t node : ListActiveNodes(*placement_, data_.segment) | std::views::drop(1)) {
    if (IsInSync(*placement_, data_.segment, node)) {
      standbys.emplace_back(GetNode(*placement_, node).name());
    }
  }
  context_.on_progress({.generation = placement_->generation(),
                        .grid = data_.grid,
                        .segment = data_.segment,
                        .sources = ListSourceSegments(data_),
                        .is_owner = is_owner,
                        .standbys = standbys,
                        .pass = *pass_,
                        .rotates = rotates_,
                        .finished_sub_epochs = sub_epochs,
                        .previous_sub_epochs = previous,
                        .computed_sub_epochs = computed_sub_epochs_});
}

std::vector<uint32_t> RingMember::ComputeSubEpochLimits(bool has_lease) {
  // Flow control also limits the first stripe, or else columns would accumulate in the segment.
  uint32_t limit = rotates_ ? sender_.GetSubEpochLimit() : data_.grid.size;
  // Training copies the rows that a snapshot shares. In the ring, the lag rule prevents that.
  const bool may_share_rows = !rotates_ && !joining_nodes_.empty() && !IsLate();
  if (!has_lease || (may_share_rows && !can_copy_rows_)) limit = 0;
  std::vector<uint32_t> limits(finished_sub_epochs_.size(), limit);
  for (uint32_t index = 0; rotates_ && IsOwner() && index < limits.size(); ++index) {
    limits[index] = std::min(limits[index], lag_rule_.GetLimit(*pass_, index));
    // After a pause, the engine's threads may run before the loop finds the lease expired.
    if (lag_rule_.HasStandbys()) {
      limits[index] = std::min(limits[index], computed_sub_epochs_[index] + kMaxUnleasedSubEpochs);
    }
    max_owner_limits_[index] = std::max(max_owner_limits_[index], limits[index]);
  }
  return limits;
}

void RingMember::ConfirmJoiners() {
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

void RingMember::SendUpdates(PeerBatches& batches) {
  sender_.SendDueParcels(finished_sub_epochs_.back(), batches);
  ConfirmJoiners();
  if (std::exchange(is_progress_sent_, true)) return;
  std::set<uint32_t> nodes;
  for (const uint32_t node : ListActiveNodes(*placement_, data_.segment)) {
    if (node != context_.local_node) nodes.insert(node);
    if (!IsOwner()) break;  // A standby tells only the owner, which is first.
  }
  if (IsOwner())
    nodes.insert(GetOwner(*placement_, (data_.segment + 1) % data_.grid.segment_count));
  AddProgress(nodes, batches);
}

void RingMember::AddProgress(const std::set<uint32_t>& nodes, PeerBatches& batches) const {
  const proto::job::Progress progress = DescribeProgress(finished_sub_epochs_);
  for (const uint32_t node : nodes) *batches[node].message.add_progress() = progress;
}

bool RingMember::IsAcknowledgementDue() const {
  return rotates_ && finished_sub_epochs_.front() >= next_acknowledgement_;
}

void RingMember::SendAcknowledgements(std::optional<uint32_t> complete_sub_epochs,
                                      PeerBatches& batches) {
  if (!rotates_) return;
  next_acknowledgement_ = finished_sub_epochs_.front() +
                          GetAcknowledgementStride(sender_.GetWindow(), data_.stripes.size());
  std::set<uint32_t> nodes;
  for (const uint32_t source : ListSourceSegments(data_)) {
    for (const uint32_t node : ListActiveNodes(*placement_, source)) nodes.insert(node);
  }
  // An idle network path may take seconds to set up again, and the barrier waits for the
  // statistics.
  if (IsOwner() && !IsRelayRoot(data_.segment) && next_acknowledgement_ > data_.grid.size / 8 * 7) {
    nodes.insert(GetOwner(*placement_, GetRelayParent(data_.segment)));
  }
  AddProgress(nodes, batches);
  if (complete_sub_epochs)
    requester_.RequestParcels(*pass_, finished_sub_epochs_.front(), *complete_sub_epochs, batches);
}

}  // namespace dsgd
