// A replica's part in the ring: its parcels, the lag rule, and the progress messages that both
// need. In a pass outside the ring it only counts sub-epochs and confirms joiners.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "ingest/memory_estimate.h"
#include "worker/replica/lag_rule.h"
#include "worker/replica/parcel_requester.h"
#include "worker/replica/parcel_sender.h"
#include "worker/replica/replica_context.h"

namespace dsgd {

class RingMember {
 public:
  // `context` and `data` outlive the member.
  RingMember(const ReplicaContext& context, const SegmentData& data, SpareMemory spare_memory);

  void SetPlacement(std::shared_ptr<const Placement> placement);
  // With `rotates`, the pass runs in the ring.
  void StartPass(uint32_t pass, bool rotates);
  // Call it when the barrier has passed.
  void ReleaseParcels() { sender_.StartPass(*pass_); }

  // The attachments are the retained parcels. The second throws kCorruption.
  void EncodeSnapshot(PeerBatch& batch) const;
  void InstallSnapshot(const proto::job::Snapshot& snapshot, std::span<const Buffer> parcels);
  // The owner does not wait for `node`, whose snapshot is under way, if it has the memory to copy
  // the rows that the snapshot shares.
  void ExemptJoiner(uint32_t node);

  void ReceiveProgress(uint32_t node, const proto::job::Progress& progress);
  void ReceiveParcelRequest(uint32_t node, const proto::job::ParcelRequest& request) {
    sender_.AddRequest(node, request);
  }
  void RecordArrival(const Parcel& parcel) { requester_.RecordArrival(parcel); }
  // Takes the fields of an EngineUpdate.
  void RecordUpdate(std::vector<uint32_t> computed_sub_epochs, std::vector<Parcel> parcels);

  void RenewLease();
  // Lets a promoted standby report as much of its lead as the lag rule allows.
  void AdvanceTakeover();
  // Returns the argument of SegmentEngine::SetSubEpochLimits.
  std::vector<uint32_t> ComputeSubEpochLimits(bool has_lease);

  // Adds the parcels and the progress that are due.
  void SendUpdates(PeerBatches& batches);
  // A worker's replicas have nearly the same peers, so they share packets: all acknowledge when one
  // must, and each adds its held parcels to the others' batches.
  bool IsAcknowledgementDue() const;
  // Tells every replica of its sources its progress. Unless the pass has ended, it also requests
  // the parcels after the engine's `complete_sub_epochs`.
  void SendAcknowledgements(std::optional<uint32_t> complete_sub_epochs, PeerBatches& batches);
  void FillBatches(PeerBatches& batches) { sender_.FillBatches(batches); }

  std::optional<uint32_t> GetPass() const { return pass_; }
  // Whether it has not started a pass after Placement.last_uncommitted_pass.
  bool IsLate() const {
    return placement_->has_last_uncommitted_pass() && pass_ <= placement_->last_uncommitted_pass();
  }
  // It is false from the installation of a snapshot until the lag rule holds for this replica.
  bool IsCaughtUp() const { return is_caught_up_; }
  // Returns the sub-epochs of `pass` that every stripe has finished.
  uint32_t GetFinishedSubEpochs(uint32_t pass) const;
  uint64_t CountFinishedBlocks(uint32_t pass) const;
  uint32_t GetComputedSubEpochs(size_t stripe_index) const {
    return computed_sub_epochs_[stripe_index];
  }
  // Returns the computed sub-epochs of a stripe that an earlier owner is known to have finished.
  uint32_t GetOwnedSubEpochs(size_t stripe_index) const;
  // Returns the most sub-epochs that this replica lacked when an owner that it succeeded reported
  // its last block.
  uint32_t GetRepeatedSubEpochs() const { return repeated_sub_epochs_; }

 private:
  bool IsOwner() const { return GetOwner(*placement_, data_.segment) == context_.local_node; }
  proto::job::Progress DescribeProgress(const std::vector<uint32_t>& sub_epochs) const;
  // Returns the most sub-epochs of a stripe that the owner has finished and this replica has not.
  uint32_t CountLag(const proto::job::Progress& owner_progress) const;
  void RecordPromotion();
  // `previous_sub_epochs` are the computed sub-epochs at the previous call.
  void UpdateFinishedSubEpochs(const std::vector<uint32_t>& previous_sub_epochs);
  void TraceProgress(const std::vector<uint32_t>& previous_sub_epochs) const;
  void ConfirmJoiners();
  void AddProgress(const std::set<uint32_t>& nodes, PeerBatches& batches) const;

  const ReplicaContext& context_;
  const SegmentData& data_;
  const bool can_copy_rows_;
  std::shared_ptr<const Placement> placement_;
  ParcelSender sender_;
  ParcelRequester requester_;
  LagRule lag_rule_;

  // The current pass.
  std::optional<uint32_t> pass_;
  bool rotates_ = false;
  std::vector<uint32_t> computed_sub_epochs_;
  // What this replica reports. A standby that is promoted while it is ahead reports its computed
  // sub-epochs only as the lag rule allows them; otherwise the two are equal.
  std::vector<uint32_t> finished_sub_epochs_;
  bool is_taking_over_ = false;             // It was promoted during this pass.
  std::vector<uint32_t> max_owner_limits_;  // The highest of it and earlier owners.

  // The current generation.
  std::set<uint32_t> joining_nodes_;  // On the owner; they move to caught_up_nodes_.
  std::vector<uint32_t> caught_up_nodes_;
  bool is_progress_sent_ = false;
  uint32_t next_acknowledgement_ = 0;  // A sub-epoch of the first stripe.

  bool is_caught_up_ = true;
  proto::job::Progress owner_progress_;  // The last that it knows of an owner.
  uint32_t lag_behind_owner_ = 0;        // When owner_progress_ last changed.
  uint32_t repeated_sub_epochs_ = 0;
};

}  // namespace dsgd
