#include "worker/visits/copy_rule.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace dsgd {

void AddHolder(PartHolders& holders, PartHolder holder) {
  if (holder.position <= GetHolderPosition(holders, holder.node)) return;
  std::erase_if(holders, [&](const PartHolder& other) { return other.node == holder.node; });
  holders.insert(
      std::ranges::lower_bound(holders, holder.position, std::greater(), &PartHolder::position),
      holder);
}

uint32_t GetHolderPosition(const PartHolders& holders, uint32_t node) {
  const auto holder = std::ranges::find(holders, node, &PartHolder::node);
  return holder == holders.end() ? 0 : holder->position;
}

CopyRule::CopyRule(const Placement& placement, uint32_t copy_count)
    : placement_(placement),
      participants_(ListParticipants(placement)),
      is_retiring_(placement.nodes_size()) {
  for (const uint32_t node : placement.retiring_nodes()) is_retiring_.at(node) = true;
  node_count_ = std::min<size_t>(copy_count, participants_.size());
  staying_count_ = std::min<size_t>(copy_count, CountStayingNodes(participants_));
  spread_ = {node_count_, node_count_};
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    auto nodes = ListActiveNodes(placement, segment);
    const CopySpread spread = MeasureSpread(std::vector(nodes.begin(), nodes.end()));
    spread_ = {std::min(spread_.domain_count, spread.domain_count),
               std::min(spread_.host_count, spread.host_count)};
  }
}

bool CopyRule::IsParticipant(uint32_t node) const {
  return std::ranges::binary_search(participants_, node);
}

bool CopyRule::IsRetiring(uint32_t node) const { return is_retiring_[node]; }

CopySpread CopyRule::MeasureSpread(std::span<const uint32_t> nodes) const {
  return MeasureCopySpread(nodes, [this](uint32_t node) {
    return CopyLocation{GetNode(placement_, node).domain_id(), GetNode(placement_, node).host_id()};
  });
}

size_t CopyRule::CountStayingNodes(std::span<const uint32_t> nodes) const {
  return std::ranges::count_if(nodes, [this](uint32_t node) { return !IsRetiring(node); });
}

size_t CopyRule::MeasureDeficit(std::span<const uint32_t> nodes) const {
  const auto subtract = [](size_t required, size_t count) {
    return required - std::min(required, count);
  };
  const CopySpread spread = MeasureSpread(nodes);
  return subtract(node_count_, nodes.size()) + subtract(staying_count_, CountStayingNodes(nodes)) +
         subtract(spread_.domain_count, spread.domain_count) +
         subtract(spread_.host_count, spread.host_count);
}

uint32_t CopyRule::GetFinishedPosition(const PartHolders& holders) const {
  std::vector<uint32_t> nodes;
  nodes.reserve(holders.size());
  for (const PartHolder& holder : holders) {
    nodes.push_back(holder.node);
    if (nodes.size() >= node_count_ && MeasureDeficit(nodes) == 0) return holder.position;
  }
  return 0;
}

}  // namespace dsgd
