// Records where the nodes report their copies to be, and tells readers.
#pragma once

#include <functional>
#include <utility>

#include "blob/blob_deletion.h"
#include "blob/blob_index.h"
#include "blob/blob_orders.h"
#include "blob/blob_references.h"
#include "blob/blob_repair.h"

namespace dsgd {

// The references outlive it.
class BlobLocations {
 public:
  // `on_stall_ended` runs when a node that had stalled has completed a copy.
  BlobLocations(const EventLoop& loop, BlobIndex& index, BlobOrders& orders, BlobRepair& repair,
                BlobDeletion& deletion, BlobReferences& references,
                std::function<void()> on_stall_ended)
      : loop_(loop),
        index_(index),
        orders_(orders),
        repair_(repair),
        deletion_(deletion),
        references_(references),
        on_stall_ended_(std::move(on_stall_ended)) {}

  void ApplyReport(const NodeRecord& node, const proto::blob::Report& report);
  // As in BlobDirectory.
  NodeList ListHolders(const Digest& digest);

 private:
  void RecordPendingWrites(const NodeRecord& node, const proto::blob::Report& report);
  void SendLocation(const NodeRecord& node, const Digest& digest);

  const EventLoop& loop_;
  BlobIndex& index_;
  BlobOrders& orders_;
  BlobRepair& repair_;
  BlobDeletion& deletion_;
  BlobReferences& references_;
  const std::function<void()> on_stall_ended_;
};

}  // namespace dsgd
