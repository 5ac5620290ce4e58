// The tree of segments over which a pass's statistics are summed. They have rank^2 entries, so the
// coordinator receives them only from the first kRelayDegree segments.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <vector>

#include "protocol/placement.h"

namespace dsgd {

inline constexpr uint32_t kRelayDegree = 8;

inline bool IsRelayRoot(uint32_t index) { return index < kRelayDegree; }

// `index` is not a root.
inline uint32_t GetRelayParent(uint32_t index) { return index / kRelayDegree - 1; }

inline auto ListRelayChildren(uint32_t index, uint32_t member_count) {
  return std::views::iota(std::min((index + 1) * kRelayDegree, member_count),
                          std::min((index + 2) * kRelayDegree, member_count));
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
