// Orders the copies that referenced blobs lack, and replaces the targets that stall. The blobs of
// a leaving node are repaired at once, one copy at a time.
#pragma once

#include <array>
#include <map>
#include <set>

#include "base/event_loop.h"
#include "blob/blob_index.h"
#include "blob/blob_orders.h"
#include "blob/blob_placement.h"
#include "blob/blob_space.h"
#include "blob/interrupted_nodes.h"

namespace dsgd {

bool HasFullDisk(const NodeRecord* node);
// Returns the holders that are workers in service, or would be if they had space.
NodeList ListReadableWorkers(const BlobEntry& blob);

// The references outlive it.
class BlobRepair {
 public:
  BlobRepair(EventLoop& loop, const MembershipView& membership, BlobIndex& index,
             BlobOrders& orders);

  // Call it after any change of the nodes. Returns whether every blob needs a review.
  bool UpdatePlacements(ClusterSize size);
  // Call it after a change of the blob's checkpoint_reference_count.
  void UpdateCheckpointBlob(const Digest& digest, const BlobEntry& blob);

  // Returns the placement of blobs that are not part of a checkpoint.
  const BlobPlacement& GetPlacement() const { return placement_; }
  const BlobPlacement& GetPlacement(const BlobEntry& blob) const;
  bool HasEnoughCopies(const BlobEntry& blob) const;
  // As the methods of BlobDirectory.
  bool IsDurable(const BlobEntry& blob) const;
  bool HasExtraCopy(const BlobEntry& blob) const;

  // Whether a version or a checkpoint lacks a copy that can be made.
  bool IsRepairing() const { return repairing_count_ > 0; }
  // Whether the leaving node holds a blob that lacks copies on staying nodes, and has a target.
  bool IsHandingOver(const std::string& node_name) const;
  // As BlobDirectory::HasUrgentHandover.
  bool HasUrgentHandover() const {
    return (!first_copy_holders_.empty() || !second_copy_shards_.empty()) && stalled_nodes_.empty();
  }
  // Removes from `holders` those that have first copies to send, if the blob has another source.
  void ExcludeFirstCopySenders(NodeList& holders) const;
  // Returns the result of BlobOrders::SenderLister for a blob with these `holders`.
  NodeList OrderHandoverSenders(NodeList holders) const;
  // As BlobDirectory::CountToleratedFailures.
  size_t CountToleratedFailures() const;

  // For a referenced blob whose copies on `keepers` do not meet its placement.
  void ScheduleReplications(const Digest& digest, BlobEntry& blob, const NodeList& keepers);
  // For any other blob.
  void CancelReplications(const Digest& digest, BlobEntry& blob);
  // Orders the scheduled replications of the blobs that jobs reference, or of all others.
  void OrderDueJobReplications();
  void OrderDueVersionReplications();

  // Call it before the blob's review. Returns whether `node` had stalled until now.
  bool RecordCopy(const NodeRecord& node, const Digest& digest, BlobEntry& blob);
  // Full workers have surplus copies, and are expected to have space by `time`.
  void ExpectSpaceAt(TimePoint time) { space_expected_until_ = time; }

  BlobSpace& GetSpace() { return space_; }

  // After these three, the caller updates the placements and continues the reviews.
  bool UpdateSpace();       // That is needed only if it returns true.
  bool LacksSpace() const;  // As in BlobDirectory.
  void UpdateNode(const NodeRecord& node);
  // A leading replication of `advanced_digests` continues beside its replacement, since the slow
  // side may be the holders.
  void RecordStall(const NodeRecord& node, const std::set<Digest>& advanced_digests);
  // Returns whether a node that had been in a crash loop no longer counts as stalled.
  bool ReinstateRecoveredNodes();

 private:
  bool IsWriting(const NodeRecord& node) const;
  // It is false if no host is writing.
  bool AreMostHostsIdle() const;
  void OrderReplications(const Digest& digest, BlobEntry& blob);
  bool AddTargets(BlobEntry& blob, BlobPlacement& placement, const NodeList& ignored_targets);
  void RecordPendingWork(const Digest& digest, BlobEntry& blob);
  void SetFirstCopyHolders(const Digest& digest, NodeList holders);
  bool IsLeadingTarget(const NodeRecord& node, const Digest& digest);
  void CancelReplicationsTo(const NodeRecord& node, const std::set<Digest>& advanced_digests);

  EventLoop& loop_;
  const MembershipView& membership_;
  BlobIndex& index_;
  BlobOrders& orders_;
  BlobSpace space_{index_, orders_};
  BlobPlacement placement_;
  InterruptedNodes interrupted_nodes_;
  // They have completed no replication since their last timeout, as when cut off from the holders.
  NodeList stalled_nodes_;
  // Without `stalled_nodes_`. A commit waits only for this, and the repair continues until
  // `placement_` is met.
  BlobPlacement reachable_placement_;
  // The same two, for checkpoints.
  BlobPlacement checkpoint_placement_{/*has_extra_copy=*/true};
  BlobPlacement reachable_checkpoint_placement_{/*has_extra_copy=*/true};
  DigestSet checkpoint_blobs_;

  BlobSchedule version_replications_;
  BlobSchedule job_replications_;
  // Of the last copy that a job wrote itself, other than a blob's third. While most disks are busy
  // with those, copying would only add to their work. Afterwards it bypasses the slowest disks.
  TimePoint last_write_time_;
  bool are_most_hosts_idle_ = false;  // As of the last OrderDueJobReplications.
  TimePoint space_expected_until_;
  DigestSet blobs_without_target_;  // They wait for a node to become eligible.
  DigestSet handover_blobs_;
  // Those of them that belong to versions, by the copy that they are getting.
  std::map<Digest, NodeList> first_copy_holders_;
  DigestSet second_copy_shards_;
  std::map<const NodeRecord*, size_t> first_copy_counts_;  // By holder; all are positive.
  std::array<size_t, kBlobCopyCount> shard_counts_{};      // By a positive lost_tolerance_count.
  size_t repairing_count_ = 0;                             // Of BlobEntry::is_being_repaired.
};

}  // namespace dsgd
