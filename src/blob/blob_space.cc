#include "blob/blob_space.h"

#include <algorithm>
#include <utility>

namespace dsgd {

bool BlobSpace::Update(const std::map<std::string, NodeRecord>& nodes) {
  NodeList filled_workers;
  size_t other_count = 0;
  for (const auto& [name, node] : nodes) {
    if (!node.IsEligible() || node.identity.role != NodeRole::kWorker) continue;
    if (GetRoom(node) < index_.GetMaxBlobSize()) {
      filled_workers.push_back(&node);
    } else {
      ++other_count;
    }
  }
  limits_orders_ = other_count >= kBlobCopyCount;
  if (!limits_orders_) filled_workers.clear();
  for (const auto& [name, node] : nodes) UpdateRoom(node);
  return std::exchange(filled_workers_, filled_workers) != filled_workers;
}

void BlobSpace::UpdateRoom(const NodeRecord& node) {
  if (!node.is_live || node.identity.role != NodeRole::kWorker) return;
  orders_.SetRoom(node.identity.name,
                  limits_orders_ && node.IsEligible() ? GetRoom(node) : UINT64_MAX);
}

uint64_t BlobSpace::GetRoom(const NodeRecord& node) const {
  const BlobIndex::Inventory& inventory = index_.GetInventory(node.identity.name);
  const uint64_t max_bytes = inventory.capacity_bytes / 100 * kMaxRepairFillPercent;
  return max_bytes - std::min(max_bytes, inventory.byte_count);
}

}  // namespace dsgd
