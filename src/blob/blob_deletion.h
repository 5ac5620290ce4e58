// Deletes unreferenced blobs, and the copies that a referenced one does not need.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <vector>

#include "base/event_loop.h"
#include "base/release_handle.h"
#include "blob/blob_index.h"
#include "blob/blob_orders.h"
#include "blob/blob_repair.h"
#include "blob/inventory_collector.h"

namespace dsgd {

// The references outlive it.
class BlobDeletion {
 public:
  BlobDeletion(EventLoop& loop, BlobIndex& index, BlobOrders& orders, BlobRepair& repair,
               const InventoryCollector& collector, ConfirmLeadership confirm_leadership);

  // As the methods of BlobDirectory.
  [[nodiscard]] ReleaseHandle SuspendDeletion();
  [[nodiscard]] ReleaseHandle ProtectNewBlobs();

  // The blob keeps its surplus copies until the returned handle is released.
  [[nodiscard]] ReleaseHandle KeepCopies(const Digest& digest);

  // For a blob that has more copies than it needs.
  void ScheduleDeletion(const Digest& digest, BlobEntry& blob);
  // For a blob that lacks copies. Full workers may still hold more than it needs.
  void FreeFullWorkers(const Digest& digest, BlobEntry& blob);
  // Call it only while all references and inventories are known.
  void StartDueDeletions();

  // Removes those of the node's unreadable copies and failed writes that it need not retry. If
  // `are_pending`, they are writes that wait for its disk, and other nodes' copies replace them.
  void RemoveUnneededCopies(const NodeRecord& node, std::vector<proto::blob::Copy> copies,
                            bool are_references_known, bool are_pending);

 private:
  bool IsSuspended(const BlobEntry& blob) const;
  NodeList SortByUsage(NodeList holders) const;
  void DeleteSurplusCopies(const Digest& digest, uint64_t last_report_number);
  bool RequestMissingVerifications(const Digest& digest, const BlobEntry& blob,
                                   const NodeList& keepers);

  EventLoop& loop_;
  BlobIndex& index_;
  BlobOrders& orders_;
  BlobRepair& repair_;
  const InventoryCollector& collector_;
  const ConfirmLeadership confirm_leadership_;
  BlobSchedule deletions_;
  std::multiset<Digest> kept_blobs_;
  size_t suspension_count_ = 0;
  size_t writer_suspension_count_ = 0;     // Those of them that ProtectNewBlobs made.
  uint64_t suspension_report_number_ = 0;  // Of the last copy before the current suspensions.
  bool is_confirming_leadership_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
