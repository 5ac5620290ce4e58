// What BlobDirectory knows about each blob. A new leader fills the table with millions of copies
// while it must keep answering heartbeats, so every operation takes constant time
// (journal/design/blob-storage.md).
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/hash.h"
#include "blob/blob_placement.h"

namespace dsgd {

struct ReportedCopy {
  const NodeRecord* node = nullptr;
  uint64_t id = 0;
  uint64_t report_number = 0;  // Orders the copy relative to confirmations of leadership.
  std::optional<TimePoint> verified_at;
  bool is_retained = false;  // These two are as in proto::blob::Copy.
  bool is_adopted = false;
};

struct BlobEntry {
  NodeList ListHolders() const {
    NodeList holders;
    holders.reserve(copies.size());
    for (const ReportedCopy& copy : copies) holders.push_back(copy.node);
    return holders;
  }

  // The nodes report such a blob ahead of their inventories.
  bool HasJobReference() const { return reference_count > version_reference_count; }

  uint64_t size = 0;
  int64_t committed_at_ms = 0;  // Of the newest version that has referenced it.
  uint32_t reference_count = 0;
  uint32_t urgent_reference_count = 0;
  uint32_t version_reference_count = 0;
  uint32_t optional_reference_count = 0;  // Of the version references.
  uint32_t checkpoint_reference_count = 0;
  uint8_t writer_count = 0;  // The copies that its urgent references wait for before they copy it.
  uint8_t lost_tolerance_count = 0;  // See BlobRepair::CountToleratedFailures.
  bool was_referenced = false;
  bool was_version_shard = false;
  bool is_retained = false;  // One of its version references stands for a version that may be lost.
  bool is_under_replicated = false;
  bool is_under_replicated_version_shard = false;
  bool is_being_repaired = false;    // See BlobRepair::IsRepairing.
  std::vector<ReportedCopy> copies;  // On live nodes.
  NodeList targets;                  // Nodes that are ordered to make a copy.
  std::optional<TimePoint> replication_due;
  std::optional<TimePoint> deletion_due;
};

struct DigestHash {
  size_t operator()(const Digest& digest) const noexcept { return digest.low; }
};

// It is ordered, so that a traversal can be resumed after changes.
using DigestSet = absl::btree_set<Digest>;

// A hash table in partitions, each of which is rehashed, traversed or destroyed in a short time.
struct BlobTable {
  using Partition = std::unordered_map<Digest, BlobEntry, DigestHash>;
  static constexpr size_t kPartitionCount = 1024;

  Partition& GetPartition(const Digest& digest) {
    return partitions[ReduceToRange(digest.high, kPartitionCount)];
  }

  BlobEntry* FindEntry(const Digest& digest) {
    Partition& partition = GetPartition(digest);
    const auto entry = partition.find(digest);
    return entry == partition.end() ? nullptr : &entry->second;
  }

  std::vector<Partition> partitions{kPartitionCount};
};

// Blobs that need attention after a fixed delay. The due time is a field of the blob's entry, and
// resetting that field cancels the work.
class BlobSchedule {
 public:
  BlobSchedule(std::optional<TimePoint> BlobEntry::* due_field, Duration delay)
      : due_field_(due_field), delay_(delay) {}

  // Keeps the existing time of a blob that is already scheduled.
  void Add(const Digest& digest, BlobEntry& blob, TimePoint now) {
    if (blob.*due_field_) return;
    blob.*due_field_ = now + delay_;
    queue_.emplace_back(now + delay_, digest);
  }

  // Examines up to `limit` queued items, and returns and unschedules the blobs that are due.
  std::vector<Digest> TakeDue(BlobTable& blobs, TimePoint now, size_t limit) {
    std::vector<Digest> due;
    for (; limit > 0 && !queue_.empty() && queue_.front().first <= now; --limit) {
      const auto [time, digest] = queue_.front();
      queue_.pop_front();
      BlobEntry* blob = blobs.FindEntry(digest);
      if (blob == nullptr || blob->*due_field_ != time) continue;
      (blob->*due_field_).reset();
      due.push_back(digest);
    }
    return due;
  }

 private:
  std::optional<TimePoint> BlobEntry::* due_field_;
  Duration delay_;
  std::deque<std::pair<TimePoint, Digest>> queue_;
};

}  // namespace dsgd
