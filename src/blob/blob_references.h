// Counts the references to each blob, and passes a changed blob to the repair or the deletion.
#pragma once

#include <cstdint>
#include <vector>

#include "blob/blob_deletion.h"
#include "blob/blob_index.h"
#include "blob/blob_repair.h"

namespace dsgd {

enum class ReferenceKind : uint8_t { kRoutine, kUrgent, kVersion, kOptionalVersion, kCheckpoint };

inline bool IsVersionReference(ReferenceKind kind) {
  return kind == ReferenceKind::kVersion || kind == ReferenceKind::kOptionalVersion;
}

// The arguments of the constructor outlive it.
class BlobReferences {
 public:
  BlobReferences(BlobIndex& index, BlobOrders& orders, BlobRepair& repair, BlobDeletion& deletion)
      : index_(index), orders_(orders), repair_(repair), deletion_(deletion) {}

  void ChangeCounts(const std::vector<Digest>& digests, ReferenceKind kind, int change);
  // Schedules whatever the blob needs after a change to its references, copies or their nodes. It
  // may erase `blob`.
  void Review(const Digest& digest, BlobEntry& blob);

  // As BlobDirectory::ReleaseRetainedBlobs.
  void ReleaseRetainedBlobs(const std::vector<Digest>& digests) {
    released_digests_.insert(digests.begin(), digests.end());
  }
  // Call it once all references and copies are known. Until then, only the blobs of jobs are
  // repaired.
  void Settle();
  // These are as in BlobDirectory.
  bool IsSettled() const { return is_settled_; }
  size_t CountUnderReplicatedBlobs() const { return under_replicated_count_; }
  size_t CountUnderReplicatedVersionShards() const {
    return is_settled_ ? under_replicated_version_shard_count_ : 0;
  }

 private:
  void UpdateRetention(const Digest& digest, BlobEntry& blob);

  BlobIndex& index_;
  BlobOrders& orders_;
  BlobRepair& repair_;
  BlobDeletion& deletion_;
  DigestSet released_digests_;
  bool is_settled_ = false;
  size_t under_replicated_count_ = 0;
  size_t under_replicated_version_shard_count_ = 0;
};

}  // namespace dsgd
