// The tree over which nodes sum their values. Nodes are numbered breadth first from the root, 0.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>

namespace dsgd {

inline constexpr uint32_t kTreeDegree = 8;

// `node` is not the root.
inline uint32_t GetTreeParent(uint32_t node) { return (node - 1) / kTreeDegree; }

inline bool IsTreeParent(uint32_t parent, uint32_t node) {
  return node > 0 && GetTreeParent(node) == parent;
}

inline auto ListTreeChildren(uint32_t node, uint32_t node_count) {
  return std::views::iota(std::min(node * kTreeDegree + 1, node_count),
                          std::min((node + 1) * kTreeDegree + 1, node_count));
}

}  // namespace dsgd
