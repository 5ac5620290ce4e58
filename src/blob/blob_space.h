// Keeps the repair from filling a worker's disk, since a job writes its own shards there too
// (journal/design/failure-domains.md), and a meta node's, since it would then be faulty.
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
inline constexpr uint64_t kMaxMetaNodeFillPercent = 90;

// The references outlive it.
class BlobSpace {
 public:
  BlobSpace(BlobIndex& index, BlobOrders& orders) : index_(index), orders_(orders) {}

  // Returns whether the result of ListFilledNodes has changed.
  bool Update(const std::map<std::string, NodeRecord>& nodes);
  // Call it after a report of `node`, before its next orders are sent.
  void UpdateRoom(const NodeRecord& node);

  // Returns the eligible nodes that the largest blob would fill beyond their percentage, and which
  // should therefore be no targets. It has no worker if fewer than three others are eligible: the
  // number of copies goes before their free space.
  const NodeList& ListFilledNodes() const { return filled_nodes_; }

 private:
  uint64_t GetRoom(const NodeRecord& node) const;

  BlobIndex& index_;
  BlobOrders& orders_;
  NodeList filled_nodes_;
  bool limits_workers_ = false;
};

}  // namespace dsgd
