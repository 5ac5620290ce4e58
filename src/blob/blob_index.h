// The copies that the nodes have reported, by blob and by node, and the blobs that await a review.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/event_loop.h"
#include "blob/blob_table.h"
#include "protocol/blob.pb.h"

namespace dsgd {

// No turn of the loop reviews more than a few thousand blobs.
class BlobIndex {
 public:
  // What one node has reported in its current session.
  struct Inventory {
    std::shared_ptr<DigestSet> digests = std::make_shared<DigestSet>();
    uint64_t first_report_number = 0;  // Copies with a lower one are of an earlier session.
    bool is_complete = false;
    bool is_writing = false;               // As in proto::blob::Report.
    uint64_t byte_count = 0;               // Of `digests`.
    uint64_t capacity_bytes = UINT64_MAX;  // As in proto::blob::Report.
  };

  // `review` schedules whatever a blob needs after a change. It may call EraseBlob.
  BlobIndex(EventLoop& loop, std::function<void(const Digest&, BlobEntry&)> review)
      : loop_(loop), review_(std::move(review)) {}
  ~BlobIndex();

  // Returns null for a blob without a reference or a copy.
  BlobEntry* FindBlob(const Digest& digest);
  BlobEntry& GetOrAddBlob(const Digest& digest);
  void EraseBlob(const Digest& digest) { blobs_.GetPartition(digest).erase(digest); }
  // As BlobSchedule::TakeDue, with the limit of one tick.
  std::vector<Digest> TakeDue(BlobSchedule& schedule);

  // None of these three reviews a blob.
  BlobEntry& AddCopy(const NodeRecord& node, const proto::blob::Copy& added);
  void RemoveCopy(const NodeRecord& node, const Digest& digest);
  // The node's session has ended. A sweep of its digests must have been added.
  void ClearInventory(const std::string& node_name);

  // `digests` replace the node's earlier ones. They are as in Report::pending.
  void SetPendingWrites(const NodeRecord& node, DigestSet digests);
  // Returns the nodes that last reported the blob as a pending write.
  NodeList ListWriters(const Digest& digest) const;
  // Whether one of those has a stalled disk, so that its write may never end.
  bool HasFaultyWriter(const Digest& digest) const;
  // Queues the reviews of the node's pending writes.
  void AppendSweepOfPendingWrites(const std::string& node_name);

  Inventory& GetInventory(const std::string& node_name) { return inventories_[node_name]; }
  // Returns the ReportedCopy::report_number of the newest copy.
  uint64_t GetReportCount() const { return report_count_; }
  // Of all copies that have been reported, even if they have been deleted.
  uint64_t GetMaxBlobSize() const { return max_blob_size_; }

  void Review(const Digest& digest);
  // These two queue reviews, which ContinueReviews starts.
  void AppendSweep(std::shared_ptr<const DigestSet> digests) {
    sweeps_.push_back({std::move(digests)});
  }
  void PrependSweep(std::shared_ptr<const DigestSet> digests) {
    sweeps_.push_front({std::move(digests)});
  }
  void ContinueReviews();
  void StartFullReview();
  bool HasQueuedReviews() const { return !sweeps_.empty() || unreviewed_partition_count_ > 0; }

 private:
  // The review of a set of blobs, over several turns of the loop.
  struct Sweep {
    std::shared_ptr<const DigestSet> digests;
    Digest next_digest;
  };

  void DropStaleCopies(BlobEntry& blob) const;

  EventLoop& loop_;
  const std::function<void(const Digest&, BlobEntry&)> review_;
  BlobTable blobs_;
  std::map<std::string, Inventory> inventories_;
  // By node name. No set is empty.
  std::map<std::string, std::pair<const NodeRecord*, DigestSet>> pending_writes_;
  uint64_t report_count_ = 0;
  uint64_t max_blob_size_ = 0;
  std::deque<Sweep> sweeps_;
  size_t unreviewed_partition_count_ = 0;  // Of the full review.
  bool is_review_scheduled_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
