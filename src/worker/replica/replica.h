// One copy of a segment, owner or standby: an engine, synchronized with the other copies.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "engine/segment_engine.h"
#include "ingest/memory_estimate.h"
#include "protocol/placement.h"
#include "worker/replica/lag_rule.h"
#include "worker/replica/parcel_requester.h"
#include "worker/replica/parcel_sender.h"
#include "worker/replica/peer_batch.h"
#include "worker/replica/replica_saver.h"
#include "worker/replica/statistics_reducer.h"

namespace dsgd {

// The methods that receive input only record it; Poll acts on it.
class Replica {
 public:
  // Starts before the first pass of the attempt. `context` outlives the replica. Between passes it
  // releases the buffers of `data` that no replica needs any more.
  Replica(const ReplicaContext& context, std::shared_ptr<SegmentData> data,
          std::shared_ptr<const Placement> placement);
  ~Replica();

  // Continues from another replica's snapshot, and returns the pass that it is in, if any.
  std::optional<PassOrder> InstallSnapshot(const proto::job::Snapshot& snapshot,
                                           std::vector<Buffer> attachments);

  void SetPlacement(std::shared_ptr<const Placement> placement);
  void ReceiveProgress(uint32_t node, const proto::job::Progress& progress);
  void ReceiveParcelRequest(uint32_t node, const proto::job::ParcelRequest& request);
  void ReceiveParcel(uint32_t pass, Parcel parcel);
  void ReceiveStatistics(uint32_t segment, uint32_t pass, Buffer statistics);
  void ReceiveSnapshotRequest(uint32_t node, uint64_t min_generation);
  // Makes the next Poll send its reports again, for a new session with the coordinator.
  void ResendReports();
  void ForgetSavedShards() { saver_->ForgetShards(); }

  // `order` is the newest pass, if any. No new block starts without `has_lease`.
  void Poll(const std::optional<PassOrder>& order, bool has_lease, PeerBatches& batches);
  // These follow Poll. A worker's replicas have nearly the same peers, so they share packets: all
  // acknowledge when one must, and each adds its held parcels to the others' batches.
  bool IsAcknowledgementDue() const;
  // Tells every replica of its sources its progress, and requests further parcels.
  void SendAcknowledgements(PeerBatches& batches);
  void FillBatches(PeerBatches& batches) { sender_.FillBatches(batches); }

  // In a pass that lends the segment, it is set from when every stripe has begun until the next
  // pass is ordered. The two calls below are as in SegmentEngine.
  const std::shared_ptr<const LentSegment>& GetLentSegment() const { return lent_; }
  void AddWave(std::shared_ptr<const Wave> wave) { engine_->AddWave(std::move(wave)); }
  // `entry` has the counts of SolvedColumn, and the workers that trained the column.
  void ReturnColumn(uint32_t index, Buffer packed, const proto::job::StripeEntry& entry);

  uint64_t GetWaveMemoryBytes() const { return EstimateWaveMemory(job_size_); }

  // It is false from the installation of a snapshot until the lag rule holds for this replica.
  bool IsCaughtUp() const { return is_caught_up_; }
  // Returns the sub-epochs of `pass` that every stripe has finished.
  uint32_t GetFinishedSubEpochs(uint32_t pass) const;
  uint64_t CountFinishedBlocks(uint32_t pass) const;
  // Returns the most sub-epochs that this replica lacked when an owner that it succeeded reported
  // its last block.
  uint32_t GetRepeatedSubEpochs() const { return repeated_sub_epochs_; }

 private:
  bool IsOwner() const { return GetOwner(*placement_, data_->segment) == context_.local_node; }
  bool IsEngineBusy() const { return is_taking_snapshot_ || saver_->IsBusy(); }
  proto::job::Progress DescribeProgress(const std::vector<uint32_t>& sub_epochs) const;

  void ApplyUpdate(EngineUpdate update);
  void FollowOrder(const PassOrder& order);
  void StartPass(const PassOrder& order);
  void ReleaseUnneededData(const PassSpec& next);
  // Returns the most sub-epochs of a stripe that the owner has finished and this replica has not.
  uint32_t CountLag(const proto::job::Progress& owner_progress) const;
  void ConfirmJoiners();
  void RenewLease();
  void RecordPromotion();
  void RecordOwner();
  // Returns the computed sub-epochs of a stripe that an earlier owner is known to have finished.
  uint32_t GetOwnedSubEpochs(size_t stripe_index) const;
  // `previous_sub_epochs` are the computed sub-epochs at the previous call.
  void UpdateFinishedSubEpochs(const std::vector<uint32_t>& previous_sub_epochs);
  void TraceProgress(const std::vector<uint32_t>& previous_sub_epochs) const;
  void TakeSnapshot();
  PeerBatch EncodeSnapshot(const std::vector<Buffer>& engine_buffers) const;
  void UpdateSubEpochLimits(bool has_lease);
  void SendProgress(PeerBatches& batches);
  void AddProgress(const std::set<uint32_t>& nodes, PeerBatches& batches) const;
  void SendPassReport();

  const ReplicaContext& context_;
  const std::shared_ptr<SegmentData> data_;
  const JobSize job_size_;
  const SpareMemory spare_memory_;
  const EngineOptions engine_options_;
  std::shared_ptr<SegmentEngine> engine_;
  std::shared_ptr<const Placement> placement_;
  ParcelSender sender_;
  ParcelRequester requester_;
  LagRule lag_rule_;
  StatisticsReducer reducer_;
  std::optional<ReplicaSaver> saver_;  // It shares the engine, so the destructor resets it first.

  // The current pass.
  std::optional<uint32_t> pass_;
  bool rotates_ = false;                         // It runs in the ring.
  PassSchedule schedule_ = PassSchedule::kNone;  // Until the next pass is ordered.
  std::shared_ptr<const LentSegment> lent_;
  Buffer encoded_spec_;
  std::vector<uint32_t> computed_sub_epochs_;
  // What this replica reports. A standby that is promoted while it is ahead reports its computed
  // sub-epochs only as the lag rule allows them; otherwise the two are equal.
  std::vector<uint32_t> finished_sub_epochs_;
  bool is_taking_over_ = false;  // It was promoted during this pass.
  std::vector<proto::job::StripeEntry> ledger_;
  std::optional<Buffer> statistics_;  // Set when the pass has ended.
  std::vector<uint32_t> sub_epoch_limits_;
  std::vector<uint32_t> max_owner_limits_;  // The highest of them while it was the owner.
  std::vector<std::pair<uint32_t, Parcel>> early_parcels_;  // With their later pass.

  // The current generation.
  std::set<uint32_t> snapshot_requests_;
  std::set<uint32_t> joining_nodes_;  // On the owner; they move to caught_up_nodes_.
  std::vector<uint32_t> caught_up_nodes_;
  bool is_progress_sent_ = false;
  uint32_t next_acknowledgement_ = 0;  // A sub-epoch of the first stripe.
  bool is_report_sent_ = false;

  std::map<uint32_t, uint64_t> snapshot_generations_;  // Of the last rows sent, by node.
  bool is_caught_up_ = true;
  bool is_taking_snapshot_ = false;
  proto::job::Progress owner_progress_;  // The last that it knows of an owner.
  uint32_t lag_behind_owner_ = 0;        // When owner_progress_ last changed.
  uint32_t repeated_sub_epochs_ = 0;
  CallbackScope scope_;
};

}  // namespace dsgd
