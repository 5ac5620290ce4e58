#include "blob/blob_references.h"

#include <algorithm>
#include <utility>

#include "protocol/blob_key.h"

namespace dsgd {

void BlobReferences::ChangeCounts(const std::vector<Digest>& digests, ReferenceKind kind,
                                  int change) {
  for (const Digest& digest : digests) {
    BlobEntry& blob = index_.GetOrAddBlob(digest);
    blob.reference_count += change;
    if (kind == ReferenceKind::kUrgent) blob.urgent_reference_count += change;
    if (IsVersionReference(kind)) blob.version_reference_count += change;
    if (kind == ReferenceKind::kOptionalVersion) blob.optional_reference_count += change;
    if (kind == ReferenceKind::kCheckpoint) {
      blob.checkpoint_reference_count += change;
      repair_.UpdateCheckpointBlob(digest, blob);
    }
    blob.was_referenced = true;
    blob.was_version_shard |= IsVersionReference(kind);
    blob.deletion_due.reset();
    // A version's shard leaves the jobs' schedule, which checkpoints can delay indefinitely.
    if (!IsVersionReference(kind) && change < 0) blob.replication_due.reset();
    if (blob.urgent_reference_count == 0) blob.writer_count = 0;
    Review(digest, blob);
  }
}

// A blob that a node retains, and that this catalog has never known, may belong to a version of a
// newer backup. It is repaired and handed over as that version would be, and new copies are
// retained.
void BlobReferences::UpdateRetention(const Digest& digest, BlobEntry& blob) {
  const auto is_retained_copy = [&](const ReportedCopy& copy) {
    return copy.is_retained || (copy.is_adopted && !blob.was_referenced);
  };
  const bool is_retained = !blob.was_version_shard &&
                           std::ranges::any_of(blob.copies, is_retained_copy) &&
                           !released_digests_.contains(digest);
  const int change = int{is_retained} - int{std::exchange(blob.is_retained, is_retained)};
  blob.reference_count += change;
  blob.version_reference_count += change;
  if (!is_retained) return;
  for (ReportedCopy& copy : blob.copies) {
    if (is_retained_copy(copy)) continue;
    copy.is_retained = true;
    EncodeBlobKey(digest, orders_.GetPendingOrders(copy.node->identity.name).add_retain());
  }
}

void BlobReferences::Review(const Digest& digest, BlobEntry& blob) {
  if (is_settled_) UpdateRetention(digest, blob);
  const bool is_referenced = blob.reference_count > 0;
  under_replicated_count_ -= blob.is_under_replicated;
  const bool expects_copies =
      blob.reference_count > (blob.copies.empty() ? blob.optional_reference_count : 0);
  blob.is_under_replicated = expects_copies && !repair_.HasEnoughCopies(blob);
  under_replicated_count_ += blob.is_under_replicated;
  under_replicated_version_shard_count_ -= blob.is_under_replicated_version_shard;
  blob.is_under_replicated_version_shard =
      blob.is_under_replicated && blob.version_reference_count > 0;
  under_replicated_version_shard_count_ += blob.is_under_replicated_version_shard;
  // Other blobs may have copies and references that are not known yet.
  if (!is_settled_ && !blob.HasJobReference()) return blob.replication_due.reset();

  const BlobPlacement& placement = repair_.GetPlacement(blob);
  const NodeList keepers = is_referenced ? placement.SelectKeepers(blob.ListHolders()) : NodeList();
  // Every shard of a commit is only a pending write at first, so healthy writers order no copies.
  if (is_referenced && (!blob.copies.empty() || index_.HasFaultyWriter(digest)) &&
      !placement.IsSufficient(keepers)) {
    deletion_.FreeFullWorkers(digest, blob);
    return repair_.ScheduleReplications(digest, blob, keepers);
  }
  repair_.CancelReplications(digest, blob);
  if (blob.copies.size() > keepers.size()) {
    deletion_.ScheduleDeletion(digest, blob);
  } else if (!is_referenced) {
    index_.EraseBlob(digest);
  }
}

void BlobReferences::Settle() {
  is_settled_ = true;
  index_.StartFullReview();
}

}  // namespace dsgd
