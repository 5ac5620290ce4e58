// Which sets of workers protect a part's state as well as replicas protect a segment.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/copy_spread.h"
#include "protocol/placement.h"

namespace dsgd {

struct PartHolder {
  uint32_t node = 0;
  uint32_t position = 0;
};

// Distinct nodes, by descending position.
using PartHolders = std::vector<PartHolder>;

// Raises the position of holder.node, or adds it.
void AddHolder(PartHolders& holders, PartHolder holder);
// Returns 0 if `node` is not in `holders`.
uint32_t GetHolderPosition(const PartHolders& holders, uint32_t node);

// A set of participants suffices if it has `copy_count` nodes that are not retiring, in as many
// failure domains and on as many hosts as the least spread segment. Where the placement lacks such
// nodes, the rule demands those that it has.
class CopyRule {
 public:
  // `placement` outlives the rule.
  CopyRule(const Placement& placement, uint32_t copy_count);

  // The nodes with an active replica, in ascending order.
  const std::vector<uint32_t>& GetParticipants() const { return participants_; }
  bool IsParticipant(uint32_t node) const;
  bool IsRetiring(uint32_t node) const;

  // Returns 0 if the distinct `nodes` suffice, and otherwise a larger number the more they lack.
  size_t MeasureDeficit(std::span<const uint32_t> nodes) const;
  // Returns the highest position whose holders, with those of later positions, suffice; or 0.
  uint32_t GetFinishedPosition(const PartHolders& holders) const;

 private:
  CopySpread MeasureSpread(std::span<const uint32_t> nodes) const;
  size_t CountStayingNodes(std::span<const uint32_t> nodes) const;

  const Placement& placement_;
  std::vector<uint32_t> participants_;
  std::vector<bool> is_retiring_;  // By node.
  size_t node_count_ = 0;
  size_t staying_count_ = 0;
  CopySpread spread_;
};

}  // namespace dsgd
