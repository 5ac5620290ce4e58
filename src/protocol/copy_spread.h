// The one measure by which replicas of segments and copies of shards are kept apart
// (journal/design/failure-domains.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <ranges>
#include <vector>

namespace dsgd {

// As in proto::job::Node. A host is in one failure domain.
struct CopyLocation {
  uint32_t domain_id = 0;
  uint32_t host_id = 0;  // With 0, no other node is on that host.
};

// The smallest unit whose failure takes both a copy and another one. Earlier is better.
enum class CopyOverlap : uint8_t { kNone, kDomain, kHost };

// Returns the worst overlap of `node` with any of `holders`. In this file, `get_location` returns
// the CopyLocation of a node.
CopyOverlap GetCopyOverlap(const auto& holders, const auto& node, const auto& get_location) {
  const CopyLocation location = get_location(node);
  CopyOverlap overlap = CopyOverlap::kNone;
  for (const auto& holder : holders) {
    const CopyLocation other = get_location(holder);
    if (other.host_id != 0 && other.host_id == location.host_id) return CopyOverlap::kHost;
    if (other.domain_id == location.domain_id) overlap = CopyOverlap::kDomain;
  }
  return overlap;
}

struct CopySpread {
  size_t domain_count = 0;
  size_t host_count = 0;

  bool IsAtLeast(const CopySpread& other) const {
    return domain_count >= other.domain_count && host_count >= other.host_count;
  }
  bool operator==(const CopySpread&) const = default;
};

// Counts the distinct domains and hosts of `holders`, in quadratic time.
CopySpread MeasureCopySpread(const auto& holders, const auto& get_location) {
  CopySpread spread;
  for (auto holder = holders.begin(); holder != holders.end(); ++holder) {
    const CopyOverlap overlap =
        GetCopyOverlap(std::ranges::subrange(holders.begin(), holder), *holder, get_location);
    spread.domain_count += overlap < CopyOverlap::kDomain ? 1 : 0;
    spread.host_count += overlap < CopyOverlap::kHost ? 1 : 0;
  }
  return spread;
}

// Returns up to `count` of the distinct `nodes` with the best spread, preferring earlier ones.
template <typename Node>
std::vector<Node> SelectSpreadNodes(const std::vector<Node>& nodes, size_t count,
                                    const auto& get_location) {
  std::vector<Node> selected;
  std::vector<CopyLocation> locations;
  for (const CopyOverlap limit : {CopyOverlap::kNone, CopyOverlap::kDomain, CopyOverlap::kHost}) {
    for (const Node& node : nodes) {
      if (selected.size() == count) return selected;
      if (std::ranges::count(selected, node) > 0) continue;
      const CopyLocation location = get_location(node);
      if (GetCopyOverlap(locations, location, std::identity()) > limit) continue;
      selected.push_back(node);
      locations.push_back(location);
    }
  }
  return selected;
}

}  // namespace dsgd
