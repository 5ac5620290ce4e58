#include "blob/blob_references.h"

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

void BlobReferences::Review(const Digest& digest, BlobEntry& blob) {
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
  if (is_referenced && !blob.copies.empty() && !placement.IsSufficient(keepers)) {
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
