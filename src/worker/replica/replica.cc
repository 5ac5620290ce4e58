#include "worker/replica/replica.h"

#include <algorithm>

#include "base/background_release.h"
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
                      .runs_visits = GetAuditFraction(context, data_->grid).has_value(),
                      .column_part_count = GetColumnPartCount(context, *data_),
                      .ranks_stripes = false},
      engine_(std::make_shared<SegmentEngine>(
          context.options, data_, context.executor,
          [&loop = context.loop, poll = context.request_poll] { loop.Post(poll); },
          engine_options_)),
      ring_(context, *data_, spare_memory_),
      reporter_(context, *data_),
      saver_(std::in_place, context, *data_, spare_memory_.can_copy_rows) {
  SetPlacement(std::move(placement));
}

Replica::~Replica() {
  engine_->Stop();
  saver_.reset();
  ReleaseInBackground(context_.executor, std::tuple(std::move(engine_), std::move(lent_),
                                                    std::move(retained_columns_)));
}

void Replica::SetPlacement(std::shared_ptr<const Placement> placement) {
  placement_ = std::move(placement);
  ring_.SetPlacement(placement_);
  RecordOwner();
  snapshot_requests_.clear();
  reporter_.ResendReport();
  // The lag rule now covers the new members, so no block may start before they have answered.
  UpdateSubEpochLimits(/*has_lease=*/false);
}

void Replica::ReceiveParcel(uint32_t pass, Parcel parcel) {
  if (pass > ring_.GetPass()) {
    early_parcels_.emplace_back(pass, std::move(parcel));
  } else if (pass == ring_.GetPass() && !reporter_.IsPassFinished()) {
    ring_.RecordArrival(parcel);
    engine_->AddParcel(std::move(parcel));
  }
}

void Replica::ResendReports() {
  reporter_.ResendReport();
  saver_->ResendReport();
}

void Replica::Poll(const PassQueue& passes, bool has_lease, PeerBatches& batches) {
  ring_.RenewLease();  // After a pause, it must expire before a promoted standby reports its lead.
  if (!IsEngineBusy() && engine_->HasUpdate()) ApplyUpdate(engine_->TakeUpdate());
  if (!IsEngineBusy()) FollowOrder(passes);
  if (retained_columns_ &&
      retained_columns_->lent->pass_index < passes.GetLag().first_uncommitted_pass()) {
    ReleaseInBackground(context_.executor, std::exchange(retained_columns_, std::nullopt));
  }
  if (!snapshot_requests_.empty() && CanTakeSnapshot()) TakeSnapshot();
  ring_.AdvanceTakeover();
  ring_.RenewLease();
  UpdateSubEpochLimits(has_lease);
  ring_.SendUpdates(batches);
  SendPassResult(passes);
  reporter_.SendDigests(*placement_, passes.GetLag());
  saver_->SendReport();
}

// A pass that has ended needs no result.
void Replica::SendPassResult(const PassQueue& passes) {
  const PassLag& lag = passes.GetLag();
  if (!reporter_.IsPassFinished() || ring_.GetPass() != passes.GetNewestPass()->spec.index ||
      GetReporter(*placement_, lag, data_->segment) != context_.local_node) {
    if (ranker_ && !ranker_->GetStatistics()) ranker_.reset();
    return;
  }
  if (!ranks_items_) return reporter_.SendResult(*placement_, lag, reporter_.GetStatistics());
  if (!ranker_ && !IsEngineBusy()) {
    ranker_.emplace(context_, *data_, encoded_spec_, engine_->ListItemRows(),
                    reporter_.GetStatistics());
  }
  if (ranker_ && ranker_->GetStatistics())
    reporter_.SendResult(*placement_, lag, *ranker_->GetStatistics());
}

void Replica::SendAcknowledgements(PeerBatches& batches) {
  ring_.SendAcknowledgements(reporter_.IsPassFinished()
                                 ? std::nullopt
                                 : std::optional(engine_->GetCompleteSubEpochCount()),
                             batches);
}

void Replica::ApplyUpdate(EngineUpdate update) {
  if (update.error) return context_.on_failed(*update.error);
  ring_.RecordUpdate(std::move(update.finished_sub_epochs), std::move(update.parcels));
  if (update.lent) lent_ = std::move(update.lent);
  if (update.report) reporter_.FinishPass(*update.report);
}

void Replica::StartPass(const PassOrder& order) {
  schedule_ = engine_options_.GetSchedule(order.spec);
  encoded_spec_ = order.encoded_spec;
  ranks_items_ = order.spec.ranks_items;
  ranker_.reset();
  sub_epoch_limits_.clear();
  ring_.StartPass(order.spec.index, schedule_ == PassSchedule::kRing);
  reporter_.StartPass(order.spec.index);
  RecordOwner();
  engine_->StartPass(order.spec);
  for (auto& [pass, parcel] : std::exchange(early_parcels_, {})) {
    ReceiveParcel(pass, std::move(parcel));
  }
}

// After the snapshot of a finished pass, the engine is still creating the lent segment.
bool Replica::HasFinishedPassBefore(uint32_t index) const {
  const std::optional<uint32_t> pass = ring_.GetPass();
  return pass && index == *pass + 1 && reporter_.IsPassFinished() &&
         (!LendsSegment(schedule_) || lent_);
}

void Replica::SaveRows(const PassOrder& order) {
  if (!IsEngineBusy() && HasFinishedPassBefore(order.spec.index))
    saver_->TryStartStep(order, engine_);
}

void Replica::FollowOrder(const PassQueue& passes) {
  const std::optional<uint32_t> pass = ring_.GetPass();
  const PassOrder* next = pass ? passes.FindPass(*pass + 1) : passes.GetOldestPass();
  if (next == nullptr || (pass && !HasFinishedPassBefore(next->spec.index))) return;
  const PassOrder& order = *next;
  if (pass) ReleaseUnneededData(order.spec);
  if (pass && saver_->TryStartStep(order, engine_)) return;
  if (!order.spec.is_final) StartPass(order);
}

// The previous pass has ended. A new replica starts from a snapshot that has finished it.
void Replica::ReleaseUnneededData(const PassSpec& next) {
  ring_.ReleaseParcels();
  if (schedule_ == PassSchedule::kWaves) retained_columns_ = {lent_, encoded_spec_};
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

std::shared_ptr<const LentSegment> Replica::FindColumnSource() const {
  if (schedule_ == PassSchedule::kWaves) return lent_;
  return retained_columns_ ? retained_columns_->lent : nullptr;
}

void Replica::ReturnColumn(uint32_t index, Buffer packed, const proto::job::StripeEntry& entry) {
  reporter_.RecordVisits(index, entry);
  engine_->ReturnColumn(index, {std::move(packed), entry.block_count(),
                                entry.distinct_column_count(), entry.rating_count()});
}

void Replica::RecordOwner() {
  if (!ring_.GetPass()) return;
  for (uint32_t index = 0; index < data_->stripes.size(); ++index) {
    // Outside the ring, no replica follows the owner.
    reporter_.RecordOwner(*placement_, index,
                          LendsSegment(schedule_) ? ring_.GetComputedSubEpochs(index)
                                                  : ring_.GetOwnedSubEpochs(index));
  }
}

void Replica::UpdateSubEpochLimits(bool has_lease) {
  if (!ring_.GetPass() || reporter_.IsPassFinished()) return;
  std::vector<uint32_t> limits = ring_.ComputeSubEpochLimits(has_lease);
  if (limits == sub_epoch_limits_) return;
  sub_epoch_limits_ = std::move(limits);
  engine_->SetSubEpochLimits(sub_epoch_limits_);
}

}  // namespace dsgd
