// Decides which nodes should hold the copies of a blob.
#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <vector>

#include "protocol/copy_spread.h"
#include "protocol/membership_view.h"

namespace dsgd {

inline constexpr size_t kBlobCopyCount = 3;

using NodeList = std::vector<const NodeRecord*>;

// What the cluster's current nodes allow.
struct PlacementRule {
  size_t copy_count = 3;
  CopySpread spread{1, 1};
  bool uses_meta_nodes = true;       // Fewer than three workers are eligible.
  bool uses_draining_nodes = false;  // The cluster has fewer than `copy_count` other nodes.

  bool operator==(const PlacementRule&) const = default;
};

// Both counts include dead nodes.
struct ClusterSize {
  size_t node_count = 0;
  size_t draining_count = 0;

  bool operator==(const ClusterSize&) const = default;
};

class BlobPlacement {
 public:
  // With `has_extra_copy`, a blob needs a fourth copy while four workers are eligible.
  explicit BlobPlacement(bool has_extra_copy = false) : has_extra_copy_(has_extra_copy) {}

  // The rule and the targets leave out `excluded_nodes`, whose copies still count.
  void SetNodes(const std::map<std::string, NodeRecord>& nodes, ClusterSize cluster_size,
                const NodeList& excluded_nodes = {});

  const PlacementRule& GetRule() const { return rule_; }

  // Whether copies on `nodes` are enough, in number, in failure domains and in hosts.
  bool IsSufficient(const NodeList& nodes) const;

  // Returns the holders whose copies should stay, preferring nodes that are not draining, then
  // workers, and then earlier holders.
  NodeList SelectKeepers(NodeList holders) const;
  // The same, but holders that could not receive a copy may keep theirs.
  NodeList SelectAnyKeepers(NodeList holders) const;

  // Returns a node for one more copy, or null if none would help. Nodes are chosen in turn, and
  // among equally suitable ones a busy node comes last.
  const NodeRecord* ChooseTarget(
      const NodeList& holders, const std::function<bool(const NodeRecord&)>& is_busy =
                                   [](const NodeRecord&) { return false; });

 private:
  bool IsCandidate(const NodeRecord& node) const;

  const bool has_extra_copy_;
  PlacementRule rule_;
  NodeList candidates_;
  size_t next_candidate_index_ = 0;
};

}  // namespace dsgd
