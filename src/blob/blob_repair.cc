#include "blob/blob_repair.h"

#include <algorithm>
#include <utility>

#include "blob/blob_store.h"

namespace dsgd {
namespace {

constexpr Duration kReplicationDelay = std::chrono::seconds(1);

void SetMembership(DigestSet& digests, const Digest& digest, bool is_member) {
  if (is_member) {
    digests.insert(digest);
  } else {
    digests.erase(digest);
  }
}

bool MeetsPlacement(const BlobEntry& blob, const BlobPlacement& placement) {
  NodeList holders = blob.ListHolders();
  // Another handler may ask before the directory has heard of a node's death.
  std::erase_if(holders, [](const auto* node) {
    return !node->is_live || node->is_leaving || !node->fault.empty();
  });
  return placement.IsSufficient(holders);
}

bool HasLeavingHolder(const BlobEntry& blob) {
  return std::ranges::any_of(blob.copies, &NodeRecord::is_leaving, &ReportedCopy::node);
}

size_t CountStayingCopies(const NodeList& holders) {
  return std::ranges::count_if(
      holders, [](const NodeRecord* node) { return !node->is_leaving && node->fault.empty(); });
}

bool NeedsHandover(const BlobEntry& blob) {
  return HasLeavingHolder(blob) && CountStayingCopies(blob.ListHolders()) < kHandoverCopyCount;
}

// Returns the most copies on staying nodes to order now. A handover makes one copy at a time, so
// that all first copies precede the second ones, and those the third.
size_t GetCopyLimit(const BlobEntry& blob) {
  const bool is_awaited =
      blob.version_reference_count == 0 && blob.reference_count > blob.checkpoint_reference_count;
  if (is_awaited || !HasLeavingHolder(blob)) return SIZE_MAX;
  return std::min(kHandoverCopyCount, CountStayingCopies(blob.ListHolders()) + 1);
}

ReplicationPriority GetPriority(const BlobEntry& blob) {
  const size_t remaining_count = std::ranges::count_if(
      blob.copies, [](const ReportedCopy& copy) { return !copy.node->is_leaving; });
  if (remaining_count == 0) return {ReplicationPriority::kFirstCopy, blob.committed_at_ms};
  if (remaining_count == 1 && HasLeavingHolder(blob) && blob.version_reference_count > 0)
    return {ReplicationPriority::kSecondCopy, blob.committed_at_ms};
  if (remaining_count == 1 || blob.urgent_reference_count > 0)
    return {ReplicationPriority::kUrgent};
  if (HasLeavingHolder(blob)) return {ReplicationPriority::kThirdCopy, blob.committed_at_ms};
  return {blob.HasJobReference() ? ReplicationPriority::kRoutine
                                 : ReplicationPriority::kBackground};
}

}  // namespace

bool HasFullDisk(const NodeRecord* node) { return node->fault.starts_with(kDiskFullFault); }

NodeList ListReadableWorkers(const BlobEntry& blob) {
  NodeList holders = blob.ListHolders();
  std::erase_if(holders, [](const NodeRecord* node) {
    return node->identity.role != NodeRole::kWorker || !node->is_live || node->is_draining ||
           (!node->fault.empty() && !HasFullDisk(node));
  });
  return holders;
}

BlobRepair::BlobRepair(EventLoop& loop, const MembershipView& membership, BlobIndex& index,
                       BlobOrders& orders)
    : loop_(loop),
      membership_(membership),
      index_(index),
      orders_(orders),
      version_replications_(&BlobEntry::replication_due, kReplicationDelay),
      job_replications_(&BlobEntry::replication_due, kReplicationDelay) {}

bool BlobRepair::UpdatePlacements(ClusterSize size) {
  const std::pair previous(placement_.GetRule(), reachable_placement_.GetRule());
  const PlacementRule previous_checkpoint_rule = checkpoint_placement_.GetRule();
  const auto& nodes = membership_.GetNodes();
  NodeList excluded_nodes = space_.ListFilledNodes();
  placement_.SetNodes(nodes, size, excluded_nodes);
  checkpoint_placement_.SetNodes(nodes, size, excluded_nodes);
  std::ranges::copy(stalled_nodes_, std::back_inserter(excluded_nodes));
  reachable_placement_.SetNodes(nodes, size, excluded_nodes);
  reachable_checkpoint_placement_.SetNodes(nodes, size, excluded_nodes);
  if (checkpoint_placement_.GetRule() != previous_checkpoint_rule) {
    for (const Digest& digest : checkpoint_blobs_) index_.Review(digest);
  }
  return std::pair(placement_.GetRule(), reachable_placement_.GetRule()) != previous;
}

void BlobRepair::UpdateCheckpointBlob(const Digest& digest, const BlobEntry& blob) {
  SetMembership(checkpoint_blobs_, digest, blob.checkpoint_reference_count > 0);
}

const BlobPlacement& BlobRepair::GetPlacement(const BlobEntry& blob) const {
  const bool has_extra_copy =
      blob.checkpoint_reference_count > 0 &&
      checkpoint_placement_.GetRule().copy_count > placement_.GetRule().copy_count;
  return has_extra_copy ? checkpoint_placement_ : placement_;
}

bool BlobRepair::HasEnoughCopies(const BlobEntry& blob) const {
  return MeetsPlacement(blob, placement_);
}

bool BlobRepair::IsDurable(const BlobEntry& blob) const {
  return HasEnoughCopies(blob) || MeetsPlacement(blob, reachable_placement_);
}

bool BlobRepair::HasExtraCopy(const BlobEntry& blob) const {
  return MeetsPlacement(blob, reachable_checkpoint_placement_);
}

bool BlobRepair::IsHandingOver(const std::string& node_name) const {
  const DigestSet& digests = *index_.GetInventory(node_name).digests;
  return std::ranges::any_of(handover_blobs_,
                             [&](const Digest& digest) { return digests.contains(digest); });
}

void BlobRepair::ExcludeFirstCopySenders(NodeList& holders) const {
  const auto is_staying = [](const NodeRecord* node) {
    return !node->is_leaving && node->fault.empty();
  };
  if (!HasUrgentHandover() || std::ranges::none_of(holders, is_staying)) return;
  std::erase_if(holders, [this](const NodeRecord* node) {
    return node->is_leaving && first_copy_counts_.contains(node);
  });
}

// A staying holder may be the only sender of other shards, and so may one with many first copies.
NodeList BlobRepair::OrderHandoverSenders(NodeList holders) const {
  ExcludeFirstCopySenders(holders);
  std::ranges::stable_sort(holders, {}, [this](const NodeRecord* node) {
    const auto count = first_copy_counts_.find(node);
    return std::tuple(!node->fault.empty(), !node->is_leaving,
                      count == first_copy_counts_.end() ? 0 : count->second);
  });
  return holders;
}

void BlobRepair::SetFirstCopyHolders(const Digest& digest, NodeList holders) {
  if (const auto previous = first_copy_holders_.extract(digest)) {
    for (const NodeRecord* node : previous.mapped()) {
      if (--first_copy_counts_.at(node) == 0) first_copy_counts_.erase(node);
    }
  }
  for (const NodeRecord* node : holders) ++first_copy_counts_[node];
  if (!holders.empty()) first_copy_holders_.emplace(digest, std::move(holders));
}

size_t BlobRepair::CountToleratedFailures() const {
  size_t lost_count = shard_counts_.size() - 1;
  while (lost_count > 0 && shard_counts_.at(lost_count) == 0) --lost_count;
  return kBlobCopyCount - 1 - lost_count;
}

void BlobRepair::ScheduleReplications(const Digest& digest, BlobEntry& blob,
                                      const NodeList& keepers) {
  blobs_without_target_.erase(digest);
  const bool is_urgent = blob.urgent_reference_count > 0 && blob.copies.size() >= blob.writer_count;
  // No replica is about to write a checkpoint's extra copy.
  if (is_urgent || placement_.IsSufficient(keepers) || NeedsHandover(blob))
    return OrderReplications(digest, blob);
  // With a leaving holder, the delay starts at the review that the end of its session causes.
  if (GetCopyLimit(blob) == SIZE_MAX) {
    (blob.HasJobReference() ? job_replications_ : version_replications_)
        .Add(digest, blob, loop_.GetTime());
  }
  RecordPendingWork(digest, blob);
}

void BlobRepair::CancelReplications(const Digest& digest, BlobEntry& blob) {
  blobs_without_target_.erase(digest);
  blob.replication_due.reset();
  for (const NodeRecord* target : std::exchange(blob.targets, {})) {
    orders_.RemoveReplication(target->identity.name, digest);
  }
  RecordPendingWork(digest, blob);
}

bool BlobRepair::IsWriting(const NodeRecord& node) const {
  return index_.GetInventory(node.identity.name).is_writing;
}

// The workers of one host may share a disk.
bool BlobRepair::AreMostHostsIdle() const {
  std::set<uint32_t> hosts;
  std::set<uint32_t> writing_hosts;
  for (const auto& [name, node] : membership_.GetNodes()) {
    if (node.identity.role != NodeRole::kWorker || !node.IsEligible()) continue;
    const uint32_t host = node.identity.GetHostId();
    hosts.insert(host);
    if (IsWriting(node)) writing_hosts.insert(host);
  }
  return !writing_hosts.empty() && 2 * writing_hosts.size() < hosts.size();
}

void BlobRepair::OrderDueJobReplications() {
  const bool have_writes_ended = loop_.GetTime() >= last_write_time_ + kReplicationDelay;
  are_most_hosts_idle_ = AreMostHostsIdle();
  if (!have_writes_ended && !are_most_hosts_idle_) return;
  for (const Digest& digest : index_.TakeDue(job_replications_)) {
    BlobEntry& blob = *index_.FindBlob(digest);
    const auto is_writing = [this](const ReportedCopy& copy) { return IsWriting(*copy.node); };
    if (!have_writes_ended && std::ranges::all_of(blob.copies, is_writing)) {
      job_replications_.Add(digest, blob, loop_.GetTime());
    } else {
      OrderReplications(digest, blob);
    }
  }
}

void BlobRepair::OrderDueVersionReplications() {
  for (const Digest& digest : index_.TakeDue(version_replications_))
    OrderReplications(digest, *index_.FindBlob(digest));
}

bool BlobRepair::RecordCopy(const NodeRecord& node, const Digest& digest, BlobEntry& blob) {
  if (std::erase(blob.targets, &node) > 0) {
    orders_.CompleteReplication(node.identity.name, digest);
    interrupted_nodes_.RecordCopy(node);
    return std::erase(stalled_nodes_, &node) > 0;
  }
  if (blob.HasJobReference() && blob.copies.size() < placement_.GetRule().copy_count)
    last_write_time_ = loop_.GetTime();
  return false;
}

bool BlobRepair::UpdateSpace() {
  if (!space_.Update(membership_.GetNodes())) return false;
  for (const NodeRecord* node : space_.ListFilledNodes()) CancelReplicationsTo(*node, {});
  index_.AppendSweep(std::make_shared<DigestSet>(std::exchange(blobs_without_target_, {})));
  return true;
}

bool BlobRepair::LacksSpace() const {
  return placement_.GetRule().uses_meta_nodes &&
         (!space_.ListFilledNodes().empty() ||
          std::ranges::any_of(membership_.GetNodes(), [](const auto& entry) {
            return entry.second.is_live && HasFullDisk(&entry.second);
          }));
}

void BlobRepair::UpdateNode(const NodeRecord& node) {
  if (!space_.ListFilledNodes().empty()) UpdateSpace();  // They may be needed now.
  const bool has_orders = !orders_.ListReplications(node.identity.name).empty();
  if (interrupted_nodes_.UpdateNode(node, has_orders, loop_.GetTime())) RecordStall(node, {});
  if (!node.IsEligible()) CancelReplicationsTo(node, {});
  if (!node.is_live) {
    orders_.RemoveNode(node.identity.name);
    std::erase(stalled_nodes_, &node);
  } else if (node.fault.empty()) {
    index_.AppendSweep(std::make_shared<DigestSet>(std::exchange(blobs_without_target_, {})));
  }
}

bool BlobRepair::ReinstateRecoveredNodes() {
  size_t count = 0;
  for (const NodeRecord* node : interrupted_nodes_.TakeRecoveredNodes(loop_.GetTime()))
    count += std::erase(stalled_nodes_, node);
  return count > 0;
}

void BlobRepair::RecordStall(const NodeRecord& node, const std::set<Digest>& advanced_digests) {
  CancelReplicationsTo(node, advanced_digests);
  if (std::ranges::count(stalled_nodes_, &node) == 0) stalled_nodes_.push_back(&node);
}

void BlobRepair::OrderReplications(const Digest& digest, BlobEntry& blob) {
  // While full workers are being freed, replacing their copies would fill the first to recover.
  if (loop_.GetTime() < space_expected_until_ && placement_.GetRule().uses_meta_nodes &&
      !blob.HasJobReference() && placement_.IsSufficient(ListReadableWorkers(blob))) {
    version_replications_.Add(digest, blob, loop_.GetTime());
    return RecordPendingWork(digest, blob);
  }
  if (!AddTargets(blob, placement_, {})) blobs_without_target_.insert(digest);
  if (!stalled_nodes_.empty()) AddTargets(blob, reachable_placement_, stalled_nodes_);
  if (blob.checkpoint_reference_count > 0) {
    AddTargets(blob, checkpoint_placement_, {});
    if (!stalled_nodes_.empty()) AddTargets(blob, reachable_checkpoint_placement_, stalled_nodes_);
  }
  for (const NodeRecord* target : blob.targets)
    orders_.AddReplication(target->identity.name, digest, blob.size, GetPriority(blob));
  RecordPendingWork(digest, blob);
}

void BlobRepair::RecordPendingWork(const Digest& digest, BlobEntry& blob) {
  const bool is_handed_over = !blob.targets.empty() && NeedsHandover(blob);
  SetMembership(handover_blobs_, digest, is_handed_over);
  const ReplicationPriority::Level level = is_handed_over && blob.version_reference_count > 0
                                               ? GetPriority(blob).level
                                               : ReplicationPriority::kRoutine;
  SetFirstCopyHolders(digest,
                      level == ReplicationPriority::kFirstCopy ? blob.ListHolders() : NodeList());
  SetMembership(second_copy_shards_, digest, level == ReplicationPriority::kSecondCopy);
  orders_.SetMaxLevel(HasUrgentHandover() ? ReplicationPriority::kSecondCopy
                                          : ReplicationPriority::kBackground);
  const auto is_readable = [](const ReportedCopy& copy) {
    return copy.node->fault.empty() || HasFullDisk(copy.node);
  };
  const size_t copy_count = std::ranges::count_if(blob.copies, [&](const ReportedCopy& copy) {
    return copy.node->is_live && !copy.node->is_leaving && is_readable(copy);
  });
  shard_counts_.at(blob.lost_tolerance_count) -= blob.lost_tolerance_count > 0;
  blob.lost_tolerance_count =
      blob.version_reference_count > (blob.copies.empty() ? blob.optional_reference_count : 0)
          ? static_cast<uint8_t>(kBlobCopyCount - std::clamp<size_t>(copy_count, 1, kBlobCopyCount))
          : 0;
  shard_counts_.at(blob.lost_tolerance_count) += blob.lost_tolerance_count > 0;
  const auto is_working = [this](const NodeRecord* target) {
    return std::ranges::count(stalled_nodes_, target) == 0;
  };
  repairing_count_ -= blob.is_being_repaired;
  blob.is_being_repaired = blob.is_under_replicated &&
                           blob.version_reference_count + blob.checkpoint_reference_count > 0 &&
                           std::ranges::any_of(blob.copies, is_readable) &&
                           (blob.replication_due || HasLeavingHolder(blob) ||
                            std::ranges::any_of(blob.targets, is_working));
  repairing_count_ += blob.is_being_repaired;
}

// Returns whether the copies and the targets other than `ignored_targets` will meet `placement`.
bool BlobRepair::AddTargets(BlobEntry& blob, BlobPlacement& placement,
                            const NodeList& ignored_targets) {
  NodeList planned = blob.ListHolders();
  for (const NodeRecord* target : blob.targets) {
    if (std::ranges::count(ignored_targets, target) == 0) planned.push_back(target);
  }
  // Any earlier, the first idle nodes would receive all copies.
  const auto is_busy = [this](const NodeRecord& node) {
    return are_most_hosts_idle_ && IsWriting(node);
  };
  for (const size_t limit = GetCopyLimit(blob); CountStayingCopies(planned) < limit;) {
    const NodeRecord* target = placement.ChooseTarget(planned, is_busy);
    if (target == nullptr) break;
    planned.push_back(target);
    blob.targets.push_back(target);
  }
  return placement.IsSufficient(placement.SelectKeepers(planned));
}

// Returns whether `node` is among the targets with the most bytes, one for each missing copy.
bool BlobRepair::IsLeadingTarget(const NodeRecord& node, const Digest& digest) {
  const BlobEntry& blob = *index_.FindBlob(digest);
  const uint64_t received_bytes = orders_.GetReceivedBytes(node.identity.name, digest);
  const size_t rank = std::ranges::count_if(blob.targets, [&](const NodeRecord* target) {
    return target != &node &&
           orders_.GetReceivedBytes(target->identity.name, digest) >= received_bytes;
  });
  const BlobPlacement& placement = GetPlacement(blob);
  return rank == 0 ||
         placement.SelectKeepers(blob.ListHolders()).size() + rank < placement.GetRule().copy_count;
}

void BlobRepair::CancelReplicationsTo(const NodeRecord& node,
                                      const std::set<Digest>& advanced_digests) {
  auto digests = std::make_shared<DigestSet>();
  for (const Digest& digest : orders_.ListReplications(node.identity.name)) {
    digests->insert(digest);
    if (advanced_digests.contains(digest) && IsLeadingTarget(node, digest)) continue;
    orders_.RemoveReplication(node.identity.name, digest);
    std::erase(index_.FindBlob(digest)->targets, &node);
  }
  index_.PrependSweep(std::move(digests));
}

}  // namespace dsgd
