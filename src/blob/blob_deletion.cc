#include "blob/blob_deletion.h"

#include <algorithm>
#include <utility>

#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kDeletionDelay = std::chrono::seconds(3);
// From the deletion of a copy until a full node reports that it has space.
constexpr Duration kDiskRecoveryTimeout = std::chrono::seconds(5);
// A surplus copy is deleted only if the remaining ones were read this recently.
constexpr Duration kVerificationLifetime = std::chrono::seconds(60);

}  // namespace

BlobDeletion::BlobDeletion(EventLoop& loop, BlobIndex& index, BlobOrders& orders,
                           BlobRepair& repair, const InventoryCollector& collector,
                           ConfirmLeadership confirm_leadership)
    : loop_(loop),
      index_(index),
      orders_(orders),
      repair_(repair),
      collector_(collector),
      confirm_leadership_(std::move(confirm_leadership)),
      deletions_(&BlobEntry::deletion_due, kDeletionDelay) {}

ReleaseHandle BlobDeletion::SuspendDeletion() {
  if (suspension_count_++ == 0) suspension_report_number_ = index_.GetReportCount();
  return MakeReleaseHandle(scope_.Bind([this] { --suspension_count_; }));
}

ReleaseHandle BlobDeletion::ProtectNewBlobs() {
  ++writer_suspension_count_;
  return MakeReleaseHandle(
      scope_.Bind([this, suspension = SuspendDeletion()] { --writer_suspension_count_; }));
}

ReleaseHandle BlobDeletion::KeepCopies(const Digest& digest) {
  return MakeReleaseHandle(
      scope_.Bind([this, entry = kept_blobs_.insert(digest)] { kept_blobs_.erase(entry); }));
}

void BlobDeletion::ScheduleDeletion(const Digest& digest, BlobEntry& blob) {
  deletions_.Add(digest, blob, loop_.GetTime());
}

void BlobDeletion::FreeFullWorkers(const Digest& digest, BlobEntry& blob) {
  const NodeList holders = ListReadableWorkers(blob);
  const BlobPlacement& placement = repair_.GetPlacement(blob);
  if (holders.size() <= placement.GetRule().copy_count) return;
  const NodeList keepers = placement.SelectAnyKeepers(SortByUsage(holders));
  if (!placement.IsSufficient(keepers) ||
      std::ranges::count_if(keepers, HasFullDisk) >= std::ranges::count_if(holders, HasFullDisk)) {
    return;
  }
  ScheduleDeletion(digest, blob);
  repair_.ExpectSpaceAt(loop_.GetTime() + kDeletionDelay + kDiskRecoveryTimeout);
}

// A deposed leader does not know the newest versions. So a copy is deleted only if this node was
// still the leader after the copy was reported; a later leader cannot count on that copy until its
// node leaves this session, which drops the order.
void BlobDeletion::StartDueDeletions() {
  if (is_confirming_leadership_) return;
  std::vector<Digest> digests = index_.TakeDue(deletions_);
  std::erase_if(digests, [this](const Digest& digest) {
    const BlobEntry& blob = *index_.FindBlob(digest);
    if (blob.reference_count > 0 || !IsSuspended(blob)) return false;
    index_.Review(digest);
    return true;
  });
  if (digests.empty()) return;
  is_confirming_leadership_ = true;
  confirm_leadership_(scope_.Bind([this, digests, last_report_number = index_.GetReportCount()] {
    is_confirming_leadership_ = false;
    for (const Digest& digest : digests) {
      DeleteSurplusCopies(digest, last_report_number);
      index_.Review(digest);
    }
  }));
}

bool BlobDeletion::IsSuspended(const BlobEntry& blob) const {
  const auto is_new = [this](const ReportedCopy& copy) {
    return copy.report_number > suspension_report_number_;
  };
  if (suspension_count_ > writer_suspension_count_) return true;
  return suspension_count_ > 0 &&
         (!blob.was_version_shard || std::ranges::any_of(blob.copies, is_new));
}

// Later holders lose a surplus copy first, which reverses a repair once its node is back.
NodeList BlobDeletion::SortByUsage(NodeList holders) const {
  std::ranges::stable_sort(holders, {}, [this](const NodeRecord* node) {
    return std::pair(HasFullDisk(node), index_.GetInventory(node->identity.name).digests->size());
  });
  return holders;
}

void BlobDeletion::DeleteSurplusCopies(const Digest& digest, uint64_t last_report_number) {
  BlobEntry* found = index_.FindBlob(digest);
  // A blob that is scheduled again has changed since leadership was confirmed.
  if (found == nullptr || found->deletion_due || kept_blobs_.contains(digest)) return;
  BlobEntry& blob = *found;
  NodeList keepers;
  if (blob.reference_count > 0) {
    const BlobPlacement& placement = repair_.GetPlacement(blob);
    keepers = placement.SelectKeepers(SortByUsage(blob.ListHolders()));
    // Nodes that a repair has filled would otherwise wait for one another to free space.
    const bool needs_full_nodes = !placement.IsSufficient(keepers);
    if (needs_full_nodes)
      keepers = placement.SelectAnyKeepers(SortByUsage(ListReadableWorkers(blob)));
    if (keepers.size() == blob.copies.size() || !placement.IsSufficient(keepers)) return;
    if (RequestMissingVerifications(digest, blob, keepers)) return;
    if (needs_full_nodes)
      std::ranges::remove_copy_if(blob.ListHolders(), std::back_inserter(keepers), HasFullDisk);
  } else if (IsSuspended(blob)) {
    return;
  }
  for (const ReportedCopy& copy : std::vector(blob.copies)) {
    if (std::ranges::count(keepers, copy.node) > 0) continue;
    if (copy.report_number > last_report_number) continue;
    // A page that is in flight could report the copy again.
    if (!collector_.IsComplete(copy.node->identity.name)) continue;
    proto::blob::Copy* removal = orders_.GetPendingOrders(copy.node->identity.name).add_remove();
    EncodeBlobKey(digest, removal->mutable_key());
    removal->set_id(copy.id);
    // Such a copy is a reference of its blob until the catalog has released that.
    removal->set_is_released(copy.is_retained || copy.is_adopted);
    index_.RemoveCopy(*copy.node, digest);
  }
}

void BlobDeletion::RemoveUnneededCopies(const NodeRecord& node,
                                        std::vector<proto::blob::Copy> copies,
                                        bool are_references_known, bool are_pending) {
  const auto is_needed = [=, this, &node](const proto::blob::Copy& copy) {
    const BlobEntry* blob = index_.FindBlob(DecodeBlobKey(copy.key()));
    if (blob == nullptr || blob->reference_count == 0)
      return !are_references_known || suspension_count_ > 0;
    if (are_pending) {
      const BlobPlacement& placement = repair_.GetPlacement(*blob);
      return !placement.IsSufficient(placement.SelectKeepers(blob->ListHolders()));
    }
    if (node.identity.role == NodeRole::kWorker) return true;
    // The node then reports its capacity again, and BlobSpace keeps further copies within that.
    if (HasFullDisk(&node) && copy.is_failed_write()) return false;
    return repair_.GetPlacement().GetRule().uses_meta_nodes || blob->is_under_replicated;
  };
  std::erase_if(copies, is_needed);
  if (copies.empty()) return;
  confirm_leadership_(scope_.Bind([this, &node, is_needed, copies = std::move(copies),
                                   incarnation = node.identity.incarnation] {
    if (!node.is_live || node.identity.incarnation != incarnation) return;
    for (const proto::blob::Copy& copy : copies) {
      if (!is_needed(copy)) *orders_.GetPendingOrders(node.identity.name).add_remove() = copy;
    }
  }));
}

// Returns whether any keeper has yet to verify its copy.
bool BlobDeletion::RequestMissingVerifications(const Digest& digest, const BlobEntry& blob,
                                               const NodeList& keepers) {
  bool is_any_missing = false;
  for (const ReportedCopy& copy : blob.copies) {
    if (std::ranges::count(keepers, copy.node) == 0) continue;
    if (copy.verified_at && loop_.GetTime() - *copy.verified_at < kVerificationLifetime) continue;
    EncodeBlobKey(digest, orders_.GetPendingOrders(copy.node->identity.name).add_verify());
    is_any_missing = true;
  }
  return is_any_missing;
}

}  // namespace dsgd
