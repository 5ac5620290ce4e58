#include "worker/replica/replica.h"

#include <algorithm>
#include <numeric>

#include "base/background_release.h"
#include "base/hash.h"
#include "engine/buffer_limits.h"
#include "protocol/relay_tree.h"

namespace dsgd {
namespace {

JobSize GetReplicaJobSize(const ReplicaContext& context, const SegmentData& data,
                          const Placement& placement) {
  // A worker of a small failure domain may hold more replicas than the job has reserved.
  const auto replica_count = static_cast<uint32_t>(std::ranges::count_if(
      std::views::iota(0, placement.segments_size()),
      [&](int segment) { return FindMember(placement, segment, context.local_node) != nullptr; }));
  JobSize size = GetJobSize(data.summary, context.options);
  size.worker_count = data.grid.segment_count;
  size.max_stripe_count = data.grid.GetMaxStripeCount();
  size.replicas_per_worker = std::max(context.replicas_per_worker, replica_count);
  size.keeps_known_items = data.keeps_known_items;
  return size;
}

}  // namespace

Replica::Replica(const ReplicaContext& context, std::shared_ptr<SegmentData> data,
                 std::shared_ptr<const Placement> placement)
    : context_(context),
      data_(std::move(data)),
      job_size_(GetReplicaJobSize(context, *data_, *placement)),
      spare_memory_(EstimateSpareMemory(job_size_, context.memory_limit_bytes)),
      // Each update costs packets and wake-ups on other nodes
      // (journal/measurements/cluster-epoch.md).
      engine_options_{.blocks_per_update = GetColumnsPerUpdate(data_->grid) *
                                           static_cast<uint32_t>(data_->stripes.size()),
                      .runs_waves = true,
                      .runs_visits = context.audit_fraction.has_value()},
      engine_(std::make_shared<SegmentEngine>(
          context.options, data_, context.executor,
          [&loop = context.loop, poll = context.request_poll] { loop.Post(poll); },
          engine_options_)),
      sender_(*data_, GetRowBytes(context.options), context.local_node, spare_memory_.parcel_bytes),
      requester_(data_->grid, data_->segment, ListSourceSegments(*data_), sender_.GetWindow(),
                 context.local_node, context.get_peer_load),
      lag_rule_(data_->grid, data_->segment, context.local_node),
      reducer_(context.loop, context.executor,
               CountRelayChildren(data_->segment, data_->grid.segment_count),
               [&context](const std::optional<Error>& error) {
                 error ? context.on_failed(*error) : context.request_poll();
               }),
      saver_(std::in_place, context, *data_, spare_memory_.can_copy_rows),
      computed_sub_epochs_(data_->stripes.size()),
      finished_sub_epochs_(data_->stripes.size()),
      ledger_(data_->stripes.size()),
      max_owner_limits_(data_->stripes.size()) {
  SetPlacement(std::move(placement));
}

Replica::~Replica() {
  engine_->Stop();
  saver_.reset();
  ReleaseInBackground(context_.executor, std::pair(std::move(engine_), std::move(lent_)));
}

void Replica::SetPlacement(std::shared_ptr<const Placement> placement) {
  const bool was_owner = placement_ != nullptr && IsOwner();
  const bool was_standby = placement_ != nullptr && !was_owner;
  placement_ = std::move(placement);
  if (was_owner) owner_progress_ = DescribeProgress(finished_sub_epochs_);
  RecordOwner();
  if (was_standby && IsOwner()) RecordPromotion();
  sender_.SetPlacement(*placement_);
  requester_.SetPlacement(*placement_);
  lag_rule_.SetPlacement(*placement_);
  snapshot_requests_.clear();
  caught_up_nodes_.clear();
  joining_nodes_.clear();
  for (const uint32_t node : ListActiveNodes(*placement_, data_->segment)) {
    if (IsOwner() && !IsInSync(*placement_, data_->segment, node)) joining_nodes_.insert(node);
  }
  next_acknowledgement_ = 0;
  is_progress_sent_ = false;
  is_report_sent_ = false;
  // The lag rule now covers the new members, so no block may start before they have answered.
  UpdateSubEpochLimits(/*has_lease=*/false);
}

uint32_t Replica::CountLag(const proto::job::Progress& owner_progress) const {
  uint32_t lag = 0;
  if (!owner_progress.rotates() || owner_progress.pass() < pass_) return lag;
  for (int index = 0; index < owner_progress.finished_sub_epochs_size(); ++index) {
    const uint32_t sub_epochs = owner_progress.pass() == pass_ ? computed_sub_epochs_[index] : 0;
    lag = std::max(lag + sub_epochs, owner_progress.finished_sub_epochs(index)) - sub_epochs;
  }
  return lag;
}

void Replica::RecordPromotion() {
  repeated_sub_epochs_ = std::max(repeated_sub_epochs_, std::exchange(lag_behind_owner_, 0));
  is_taking_over_ = rotates_;
  for (size_t index = 0; is_taking_over_ && index < finished_sub_epochs_.size(); ++index) {
    finished_sub_epochs_[index] = GetOwnedSubEpochs(index);
  }
}

uint32_t Replica::GetOwnedSubEpochs(size_t stripe_index) const {
  // In waves, no replica follows the owner.
  if (schedule_ == PassSchedule::kWaves) return computed_sub_epochs_[stripe_index];
  return std::min(computed_sub_epochs_[stripe_index],
                  CountFinishedSubEpochs(owner_progress_, *pass_, stripe_index, data_->grid));
}

void Replica::ReceiveProgress(uint32_t node, const proto::job::Progress& progress) {
  const uint32_t renewal = lag_rule_.GetRenewal();
  lag_rule_.RecordProgress(node, progress);
  if (lag_rule_.GetRenewal() != renewal) is_progress_sent_ = false;
  if (progress.segment() != data_->segment) return sender_.Acknowledge(node, progress);
  if (progress.has_pass() && node == GetOwner(*placement_, data_->segment)) {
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

void Replica::ReceiveParcelRequest(uint32_t node, const proto::job::ParcelRequest& request) {
  sender_.AddRequest(node, request);
}

void Replica::ReceiveParcel(uint32_t pass, Parcel parcel) {
  if (pass > pass_) {
    early_parcels_.emplace_back(pass, std::move(parcel));
  } else if (pass == pass_ && !statistics_) {
    requester_.RecordArrival(parcel);
    engine_->AddParcel(std::move(parcel));
  }
}

void Replica::ReceiveStatistics(uint32_t segment, uint32_t pass, Buffer statistics) {
  reducer_.AddChild(segment, pass, std::move(statistics));
}

void Replica::ResendReports() {
  is_report_sent_ = false;
  saver_->ResendReport();
}

void Replica::Poll(const std::optional<PassOrder>& order, bool has_lease, PeerBatches& batches) {
  RenewLease();  // After a pause, it must expire before a promoted standby reports its lead.
  if (!IsEngineBusy() && engine_->HasUpdate()) ApplyUpdate(engine_->TakeUpdate());
  if (!IsEngineBusy() && order) FollowOrder(*order);
  if (!IsEngineBusy() && !snapshot_requests_.empty()) TakeSnapshot();
  if (is_taking_over_) UpdateFinishedSubEpochs(computed_sub_epochs_);
  RenewLease();
  UpdateSubEpochLimits(has_lease);
  sender_.SendDueParcels(finished_sub_epochs_.back(), batches);
  ConfirmJoiners();
  SendProgress(batches);
  if (statistics_ && !is_report_sent_) SendPassReport();
  saver_->SendReport();
}

void Replica::RenewLease() {
  if (pass_ && IsOwner() &&
      lag_rule_.RenewLease(context_.loop.GetTime(), DescribeProgress(finished_sub_epochs_))) {
    is_progress_sent_ = false;
  }
}

uint32_t Replica::GetFinishedSubEpochs(uint32_t pass) const {
  return pass == pass_ ? std::ranges::min(finished_sub_epochs_) : 0;
}

uint64_t Replica::CountFinishedBlocks(uint32_t pass) const {
  return pass == pass_
             ? std::reduce(finished_sub_epochs_.begin(), finished_sub_epochs_.end(), uint64_t{0})
             : 0;
}

proto::job::Progress Replica::DescribeProgress(const std::vector<uint32_t>& sub_epochs) const {
  proto::job::Progress progress;
  progress.set_segment(data_->segment);
  if (pass_) progress.set_pass(*pass_);
  progress.set_rotates(rotates_);
  progress.set_next_acknowledgement(next_acknowledgement_);
  progress.mutable_caught_up_nodes()->Assign(caught_up_nodes_.begin(), caught_up_nodes_.end());
  progress.set_renewal(lag_rule_.GetRenewal());
  progress.mutable_finished_sub_epochs()->Assign(sub_epochs.begin(), sub_epochs.end());
  return progress;
}

void Replica::ApplyUpdate(EngineUpdate update) {
  if (update.error) return context_.on_failed(*update.error);
  for (Parcel& parcel : update.parcels) sender_.AddParcel(std::move(parcel));
  UpdateFinishedSubEpochs(
      std::exchange(computed_sub_epochs_, std::move(update.finished_sub_epochs)));
  if (update.lent) lent_ = std::move(update.lent);
  if (!update.report) return;
  statistics_ = Buffer::CopyFrom(update.report->statistics);
  for (size_t index = 0; index < ledger_.size(); ++index) {
    const StripeSummary& summary = update.report->stripes[index];
    ledger_[index].set_stripe(summary.stripe);
    ledger_[index].set_block_count(summary.block_count);
    ledger_[index].set_distinct_column_count(summary.distinct_column_count);
    ledger_[index].set_rating_count(summary.rating_count);
    ledger_[index].set_digest(summary.digest);
  }
}

void Replica::UpdateFinishedSubEpochs(const std::vector<uint32_t>& previous_sub_epochs) {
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
  if (!LendsSegment(schedule_)) is_progress_sent_ = false;
  if (context_.on_progress) TraceProgress(previous_sub_epochs);
}

void Replica::TraceProgress(const std::vector<uint32_t>& previous_sub_epochs) const {
  // Until the other replicas have reported, it can only finish blocks that it started as a standby.
  const bool is_owner = IsOwner() && (!is_taking_over_ || lag_rule_.HasAllReports());
  const std::vector<uint32_t>& sub_epochs = is_owner ? finished_sub_epochs_ : computed_sub_epochs_;
  std::vector<uint32_t> previous(sub_epochs.size());
  std::ranges::transform(previous_sub_epochs, sub_epochs, previous.begin(), std::ranges::min);
  std::vector<std::string_view> standbys;
  for (const uint32_t node : ListActiveNodes(*placement_, data_->segment) | std::views::drop(1)) {
    if (IsInSync(*placement_, data_->segment, node)) {
      standbys.emplace_back(GetNode(*placement_, node).name());
    }
  }
  context_.on_progress({.generation = placement_->generation(),
                        .grid = data_->grid,
                        .segment = data_->segment,
                        .sources = ListSourceSegments(*data_),
                        .is_owner = is_owner,
                        .standbys = standbys,
                        .pass = *pass_,
                        .rotates = rotates_,
                        .finished_sub_epochs = sub_epochs,
                        .previous_sub_epochs = previous,
                        .computed_sub_epochs = computed_sub_epochs_});
}

void Replica::FollowOrder(const PassOrder& order) {
  const uint32_t index = order.spec.index;
  if (pass_ && (!statistics_ || index != *pass_ + 1)) return;
  // After the snapshot of a finished pass, the engine is still creating it.
  if (LendsSegment(schedule_) && !lent_) return;
  if (pass_) ReleaseUnneededData(order.spec);
  if ((order.is_checkpoint || order.spec.is_final) && pass_ && !saver_->HasSaved(index)) {
    saver_->StartStep(order, engine_);
  } else if (!order.spec.is_final) {
    StartPass(order);
  }
}

void Replica::StartPass(const PassOrder& order) {
  pass_ = order.spec.index;
  schedule_ = engine_options_.GetSchedule(order.spec);
  rotates_ = schedule_ == PassSchedule::kRing;
  encoded_spec_ = order.encoded_spec;
  std::ranges::fill(computed_sub_epochs_, 0);
  finished_sub_epochs_ = computed_sub_epochs_;
  is_taking_over_ = false;
  std::ranges::fill(ledger_, proto::job::StripeEntry());
  statistics_.reset();
  sub_epoch_limits_.clear();
  std::ranges::fill(max_owner_limits_, 0);
  next_acknowledgement_ = 0;
  is_progress_sent_ = false;
  is_report_sent_ = false;
  RecordOwner();
  sender_.StartPass(*pass_);
  engine_->StartPass(order.spec);
  for (auto& [pass, parcel] : std::exchange(early_parcels_, {})) {
    ReceiveParcel(pass, std::move(parcel));
  }
}

// Every active replica has finished the previous pass, and later ones start from their snapshots.
void Replica::ReleaseUnneededData(const PassSpec& next) {
  sender_.StartPass(*pass_);
  schedule_ = PassSchedule::kNone;
  lent_.reset();
  std::vector<Buffer> buffers;
  for (StripeData& stripe : data_->stripes) {
    if (!stripe.initial_shard.empty()) buffers.push_back(std::exchange(stripe.initial_shard, {}));
    if (next.is_final && !data_->keeps_known_items && !stripe.training.entries.empty()) {
      buffers.push_back(std::exchange(stripe.training, {}).entries);
    }
  }
  if (!buffers.empty()) ReleaseInBackground(context_.executor, std::move(buffers));
}

void Replica::ReturnColumn(uint32_t index, Buffer packed, const proto::job::StripeEntry& entry) {
  *ledger_[index].mutable_visits() = entry.visits();
  engine_->ReturnColumn(index, {std::move(packed), entry.block_count(),
                                entry.distinct_column_count(), entry.rating_count()});
}

void Replica::RecordOwner() {
  const uint32_t owner = GetOwner(*placement_, data_->segment);
  for (size_t index = 0; pass_ && index < ledger_.size(); ++index) {
    auto& spans = *ledger_[index].mutable_owners();
    const uint32_t sub_epoch =
        spans.empty() ? 0 : std::max(spans.rbegin()->first_sub_epoch(), GetOwnedSubEpochs(index));
    if (!spans.empty() && (spans.rbegin()->node() == owner || sub_epoch == data_->grid.size))
      continue;
    if (spans.empty() || spans.rbegin()->first_sub_epoch() < sub_epoch) spans.Add();
    spans.rbegin()->set_first_sub_epoch(sub_epoch);
    spans.rbegin()->set_node(owner);
    spans.rbegin()->set_generation(placement_->generation());
  }
}

void Replica::UpdateSubEpochLimits(bool has_lease) {
  if (!pass_ || statistics_) return;
  // Flow control also limits the first stripe, or else columns would accumulate in the segment.
  uint32_t limit = LendsSegment(schedule_) ? data_->grid.size : sender_.GetSubEpochLimit();
  // Training copies the rows that a snapshot shares. In the ring, the lag rule prevents that.
  if (LendsSegment(schedule_) && !joining_nodes_.empty() && !spare_memory_.can_copy_rows) limit = 0;
  std::vector<uint32_t> limits(finished_sub_epochs_.size(), has_lease ? limit : 0);
  for (uint32_t index = 0; !LendsSegment(schedule_) && IsOwner() && index < limits.size();
       ++index) {
    limits[index] = std::min(limits[index], lag_rule_.GetLimit(*pass_, index));
    // After a pause, the engine's threads may run before the loop finds the lease expired.
    if (lag_rule_.HasStandbys()) {
      limits[index] = std::min(limits[index], computed_sub_epochs_[index] + kMaxUnleasedSubEpochs);
    }
    max_owner_limits_[index] = std::max(max_owner_limits_[index], limits[index]);
  }
  if (limits == sub_epoch_limits_) return;
  sub_epoch_limits_ = std::move(limits);
  engine_->SetSubEpochLimits(sub_epoch_limits_);
}

void Replica::SendProgress(PeerBatches& batches) {
  if (std::exchange(is_progress_sent_, true)) return;
  std::set<uint32_t> nodes;
  for (const uint32_t node : ListActiveNodes(*placement_, data_->segment)) {
    if (node != context_.local_node) nodes.insert(node);
    if (!IsOwner()) break;  // A standby tells only the owner, which is first.
  }
  if (IsOwner())
    nodes.insert(GetOwner(*placement_, (data_->segment + 1) % data_->grid.segment_count));
  AddProgress(nodes, batches);
}

void Replica::AddProgress(const std::set<uint32_t>& nodes, PeerBatches& batches) const {
  const proto::job::Progress progress = DescribeProgress(finished_sub_epochs_);
  for (const uint32_t node : nodes) *batches[node].message.add_progress() = progress;
}

bool Replica::IsAcknowledgementDue() const {
  return rotates_ && finished_sub_epochs_.front() >= next_acknowledgement_;
}

void Replica::SendAcknowledgements(PeerBatches& batches) {
  if (!rotates_) return;
  next_acknowledgement_ = finished_sub_epochs_.front() +
                          GetAcknowledgementStride(sender_.GetWindow(), data_->stripes.size());
  std::set<uint32_t> nodes;
  for (const uint32_t source : ListSourceSegments(*data_)) {
    for (const uint32_t node : ListActiveNodes(*placement_, source)) nodes.insert(node);
  }
  // An idle network path may take seconds to set up again, and the barrier waits for the
  // statistics.
  if (IsOwner() && !IsRelayRoot(data_->segment) &&
      next_acknowledgement_ > data_->grid.size / 8 * 7) {
    nodes.insert(GetOwner(*placement_, GetRelayParent(data_->segment)));
  }
  AddProgress(nodes, batches);
  if (!statistics_)
    requester_.RequestParcels(*pass_, finished_sub_epochs_.front(),
                              engine_->GetCompleteSubEpochCount(), batches);
}

void Replica::SendPassReport() {
  std::vector<Buffer> attachments;
  if (IsOwner()) {
    const std::optional<Buffer> sum = reducer_.GetSum(*pass_, *statistics_);
    if (!sum) return;
    attachments.push_back(*sum);
  }
  if (IsOwner() && !IsRelayRoot(data_->segment)) {
    PeerBatch batch{.attachments = std::exchange(attachments, {})};
    batch.message.mutable_statistics()->set_segment(data_->segment);
    batch.message.mutable_statistics()->set_pass(*pass_);
    context_.send_batch(GetOwner(*placement_, GetRelayParent(data_->segment)), std::move(batch));
  }
  proto::job::Report report;
  proto::job::PassReport& content = *report.mutable_pass_report();
  content.set_generation(placement_->generation());
  content.set_pass(*pass_);
  content.set_segment(data_->segment);
  uint64_t digest = HashBytes(statistics_->data(), statistics_->size());
  for (const auto& entry : ledger_) digest = HashCounter(digest, entry.digest());
  content.set_digest(digest);
  if (IsOwner()) content.mutable_stripes()->Assign(ledger_.begin(), ledger_.end());
  context_.send_report(std::move(report), std::move(attachments));
  is_report_sent_ = true;
}

}  // namespace dsgd
