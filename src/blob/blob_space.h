// Keeps the repair from filling a worker's disk, since a job writes its own shards there too
// (journal/design/failure-domains.md).
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "blob/blob_index.h"
#include "blob/blob_orders.h"
#include "blob/blob_placement.h"

namespace dsgd {

// Of BlobIndex::Inventory::capacity_bytes.
inline constexpr uint64_t kMaxRepairFillPercent = 80;

// The references outlive it.
class BlobSpace {
 public:
  BlobSpace(BlobIndex& index, BlobOrders& orders) : index_(index), orders_(orders) {}

  // Returns whether the result of ListFilledWorkers has changed.
  bool Update(const std::map<std::string, NodeRecord>& nodes);
  // Call it after a report of `node`, before its next orders are sent.
  void UpdateRoom(const NodeRecord& node);

  // Returns the eligible workers that the largest blob would fill beyond kMaxRepairFillPercent, and
  // which should therefore be no targets. It is empty if fewer than three others are eligible: the
  // number of copies goes before the free space.
  const NodeList& ListFilledWorkers() const { return filled_workers_; }

 private:
  uint64_t GetRoom(const NodeRecord& node) const;

  BlobIndex& index_;
  BlobOrders& orders_;
  NodeList filled_workers_;
  bool limits_orders_ = false;
};

}  // namespace dsgd
