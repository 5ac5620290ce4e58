#include "blob/blob_space.h"

#include <algorithm>
#include <utility>

namespace dsgd {
namespace {

bool IsWorker(const NodeRecord* node) { return node->identity.role == NodeRole::kWorker; }

}  // namespace

bool BlobSpace::Update(const std::map<std::string, NodeRecord>& nodes) {
  NodeList filled_nodes;
  size_t other_worker_count = 0;
  for (const auto& [name, node] : nodes) {
    if (!node.IsEligible()) continue;
    if (GetRoom(node) < index_.GetMaxBlobSize()) {
      filled_nodes.push_back(&node);
    } else if (IsWorker(&node)) {
      ++other_worker_count;
    }
  }
  limits_workers_ = other_worker_count >= kBlobCopyCount;
  // With three workers that have room, no meta node is a target.
  std::erase_if(filled_nodes,
                [this](const NodeRecord* node) { return IsWorker(node) != limits_workers_; });
  for (const auto& [name, node] : nodes) UpdateRoom(node);
  return std::exchange(filled_nodes_, filled_nodes) != filled_nodes;
}

void BlobSpace::UpdateRoom(const NodeRecord& node) {
  if (!node.is_live) return;
  const bool is_limited = node.IsEligible() && (limits_workers_ || !IsWorker(&node));
  orders_.SetRoom(node.identity.name, is_limited ? GetRoom(node) : UINT64_MAX);
}

uint64_t BlobSpace::GetRoom(const NodeRecord& node) const {
  const BlobIndex::Inventory& inventory = index_.GetInventory(node.identity.name);
  const uint64_t max_bytes = inventory.capacity_bytes / 100 *
                             (IsWorker(&node) ? kMaxRepairFillPercent : kMaxMetaNodeFillPercent);
  return max_bytes - std::min(max_bytes, inventory.byte_count);
}

}  // namespace dsgd
