// The tree of segments over which a pass's statistics are summed. They have rank^2 entries, so the
// coordinator receives them only from the first kTreeDegree segments. The coordinator is the root
// of a reduction tree, and segment i is node i + 1.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/reduction_tree.h"
#include "protocol/placement.h"

namespace dsgd {

inline bool IsRelayRoot(uint32_t segment) { return IsTreeParent(0, segment + 1); }

// `segment` is not a root.
inline uint32_t GetRelayParent(uint32_t segment) { return GetTreeParent(segment + 1) - 1; }

inline size_t CountRelayChildren(uint32_t segment, uint32_t segment_count) {
  return ListTreeChildren(segment + 1, segment_count + 1).size();
}

// Returns the node that reports the ledger of `segment`, ranks it and sums its subtree: the first
// in-sync member that is not late, or else the owner.
inline uint32_t GetReporter(const Placement& placement, const PassLag& lag, uint32_t segment) {
  for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
    if (member.stage() == Member::IN_SYNC && !IsLateNode(lag, member.node())) return member.node();
  }
  return GetOwner(placement, segment);
}

// Returns the nodes that are members of a segment, in ascending order.
inline std::vector<uint32_t> ListMemberNodes(const Placement& placement) {
  std::vector<uint32_t> nodes;
  for (const auto& segment : placement.segments()) {
    for (const Member& member : segment.members()) nodes.push_back(member.node());
  }
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

}  // namespace dsgd
