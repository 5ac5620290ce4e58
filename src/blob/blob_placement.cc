#include "blob/blob_placement.h"

#include <algorithm>

namespace dsgd {
namespace {

constexpr size_t kCopyCount = 3;

bool IsWorker(const NodeRecord* node) { return node->identity.role == NodeRole::kWorker; }

bool ContainsDomainOf(const NodeList& nodes, const NodeRecord* node) {
  return std::ranges::any_of(nodes, [&](const NodeRecord* other) {
    return other->identity.failure_domain == node->identity.failure_domain;
  });
}

bool ContainsHostOf(const NodeList& nodes, const NodeRecord* node) {
  return std::ranges::any_of(nodes, [&](const NodeRecord* other) {
    return other->identity.GetHostId() == node->identity.GetHostId();
  });
}

// Returns the first node of each failure domain, at most `limit` in all.
NodeList SelectDistinctDomains(const NodeList& nodes, size_t limit) {
  NodeList selected;
  selected.reserve(limit);
  for (const NodeRecord* node : nodes) {
    if (selected.size() < limit && !ContainsDomainOf(selected, node)) selected.push_back(node);
  }
  return selected;
}

size_t CountDistinctHosts(const NodeList& nodes, size_t limit) {
  NodeList selected;
  selected.reserve(limit);
  for (const NodeRecord* node : nodes) {
    if (selected.size() < limit && !ContainsHostOf(selected, node)) selected.push_back(node);
  }
  return selected.size();
}

}  // namespace

void BlobPlacement::SetNodes(const std::map<std::string, NodeRecord>& nodes,
                             ClusterSize cluster_size, const NodeList& excluded_nodes) {
  candidates_.clear();
  size_t eligible_worker_count = 0;
  for (const auto& [name, node] : nodes) {
    if (std::ranges::count(excluded_nodes, &node) > 0) continue;
    candidates_.push_back(&node);
    eligible_worker_count += node.IsEligible() && IsWorker(&node);
  }
  rule_.copy_count = std::clamp<size_t>(cluster_size.node_count, 1, kCopyCount);
  rule_.uses_meta_nodes = eligible_worker_count < kCopyCount;
  rule_.uses_draining_nodes =
      cluster_size.node_count < rule_.copy_count + cluster_size.draining_count;
  std::erase_if(candidates_, [this](const NodeRecord* node) { return !IsCandidate(*node); });
  rule_.host_count = CountDistinctHosts(candidates_, rule_.copy_count);
  rule_.domain_count = SelectDistinctDomains(candidates_, rule_.copy_count).size();
  if (has_extra_copy_ && eligible_worker_count > kCopyCount) ++rule_.copy_count;
}

bool BlobPlacement::IsSufficient(const NodeList& nodes) const {
  return nodes.size() >= rule_.copy_count &&
         SelectDistinctDomains(nodes, rule_.domain_count).size() == rule_.domain_count &&
         !NeedsAnotherHost(nodes);
}

NodeList BlobPlacement::SelectKeepers(NodeList holders) const {
  std::erase_if(holders, [this](const NodeRecord* node) { return !IsCandidate(*node); });
  return SelectAnyKeepers(std::move(holders));
}

NodeList BlobPlacement::SelectAnyKeepers(NodeList holders) const {
  if (holders.size() <= rule_.copy_count) return holders;
  if (rule_.uses_meta_nodes) std::ranges::stable_partition(holders, IsWorker);
  if (rule_.uses_draining_nodes)
    std::ranges::stable_partition(holders, [](const auto* node) { return !node->is_draining; });
  NodeList keepers = SelectDistinctDomains(holders, rule_.copy_count);
  for (const NodeRecord* node : holders) {
    if (keepers.size() < rule_.copy_count && !ContainsHostOf(keepers, node))
      keepers.push_back(node);
  }
  for (const NodeRecord* node : holders) {
    if (keepers.size() < rule_.copy_count && std::ranges::count(keepers, node) == 0) {
      keepers.push_back(node);
    }
  }
  return keepers;
}

const NodeRecord* BlobPlacement::ChooseTarget(const NodeList& holders) {
  const NodeList keepers = SelectKeepers(holders);
  if (IsSufficient(keepers)) return nullptr;
  const bool needs_new_domain =
      SelectDistinctDomains(keepers, rule_.domain_count).size() < rule_.domain_count;
  const bool needs_new_host = NeedsAnotherHost(keepers);
  const NodeRecord* fallback = nullptr;  // A worker on the host of a keeper, or else a meta node.
  for (size_t step = 0; step < candidates_.size(); ++step) {
    const NodeRecord* node = candidates_[next_candidate_index_++ % candidates_.size()];
    if (std::ranges::count(holders, node) > 0) continue;
    if (needs_new_domain && ContainsDomainOf(keepers, node)) continue;
    if (needs_new_host && ContainsHostOf(keepers, node)) continue;
    if (IsWorker(node) && !node->is_draining && !ContainsHostOf(keepers, node)) return node;
    if (fallback == nullptr || (IsWorker(node) && !IsWorker(fallback))) fallback = node;
  }
  ++next_candidate_index_;  // After a whole turn, the next search would start at the same node.
  return fallback;
}

// Hosts in different domains differ, so they need no count unless there are more of them.
bool BlobPlacement::NeedsAnotherHost(const NodeList& nodes) const {
  return rule_.host_count > rule_.domain_count &&
         CountDistinctHosts(nodes, rule_.host_count) < rule_.host_count;
}

bool BlobPlacement::IsCandidate(const NodeRecord& node) const {
  return node.is_live && node.fault.empty() && (rule_.uses_draining_nodes || !node.is_draining) &&
         (rule_.uses_meta_nodes || IsWorker(&node));
}

}  // namespace dsgd
