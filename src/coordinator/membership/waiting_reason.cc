#include "coordinator/membership/waiting_reason.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "blob/blob_repair.h"

namespace dsgd {

std::string FindWaitingReason(const Membership& membership, bool is_committing) {
  if (!membership.IsSettled()) return "";
  bool has_worker = false;
  std::vector<const NodeRecord*> faulty_nodes;
  for (const auto& [name, node] : membership.GetNodes()) {
    has_worker |= node.identity.role == NodeRole::kWorker && node.IsEligible();
    if (node.is_live && !node.fault.empty()) faulty_nodes.push_back(&node);
  }
  if (faulty_nodes.empty()) return has_worker ? "" : "no worker is in service";
  if (has_worker && !is_committing) return "";
  const NodeRecord& first = *faulty_nodes.front();
  const std::string others =
      faulty_nodes.size() > 1 ? fmt::format(" and {} more", faulty_nodes.size() - 1) : "";
  const bool is_any_disk_full = std::ranges::any_of(faulty_nodes, HasFullDisk);
  return fmt::format("{}{} cannot store shards ({}); {}repair or add disks", first.identity.name,
                     others, first.fault,
                     is_any_disk_full ? "free space with `dsgd model delete`, or " : "");
}

}  // namespace dsgd
