#include "blob/blob_placement.h"

#include <algorithm>
#include <tuple>

namespace dsgd {
namespace {

bool IsWorker(const NodeRecord* node) { return node->identity.role == NodeRole::kWorker; }

CopyLocation GetLocation(const NodeRecord* node) {
  return {node->identity.GetDomainId(), node->identity.GetHostId()};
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
  rule_.copy_count = std::clamp<size_t>(cluster_size.node_count, 1, kBlobCopyCount);
  rule_.uses_meta_nodes = eligible_worker_count < kBlobCopyCount;
  rule_.uses_draining_nodes =
      cluster_size.node_count < rule_.copy_count + cluster_size.draining_count;
  std::erase_if(candidates_, [this](const NodeRecord* node) { return !IsCandidate(*node); });
  rule_.spread =
      MeasureCopySpread(SelectSpreadNodes(candidates_, rule_.copy_count, GetLocation), GetLocation);
  if (has_extra_copy_ && eligible_worker_count > kBlobCopyCount) ++rule_.copy_count;
}

bool BlobPlacement::IsSufficient(const NodeList& nodes) const {
  return nodes.size() >= rule_.copy_count &&
         MeasureCopySpread(nodes, GetLocation).IsAtLeast(rule_.spread);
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
  return SelectSpreadNodes(holders, rule_.copy_count, GetLocation);
}

const NodeRecord* BlobPlacement::ChooseTarget(
    const NodeList& holders, const std::function<bool(const NodeRecord&)>& is_busy) {
  const NodeList keepers = SelectKeepers(holders);
  if (IsSufficient(keepers)) return nullptr;
  const CopySpread spread = MeasureCopySpread(keepers, GetLocation);
  CopyOverlap max_overlap = CopyOverlap::kHost;
  if (spread.host_count < rule_.spread.host_count) max_overlap = CopyOverlap::kDomain;
  if (spread.domain_count < rule_.spread.domain_count) max_overlap = CopyOverlap::kNone;
  // A busy worker, or else a worker on the host of a keeper, or else a meta node.
  const NodeRecord* fallback = nullptr;
  std::tuple<bool, bool, bool> fallback_rank;
  for (size_t step = 0; step < candidates_.size(); ++step) {
    const NodeRecord* node = candidates_[next_candidate_index_++ % candidates_.size()];
    if (std::ranges::count(holders, node) > 0) continue;
    const CopyOverlap overlap = GetCopyOverlap(keepers, node, GetLocation);
    if (overlap > max_overlap) continue;
    const bool is_suitable = IsWorker(node) && !node->is_draining && overlap < CopyOverlap::kHost;
    if (is_suitable && !is_busy(*node)) return node;
    const std::tuple rank(is_suitable, IsWorker(node), !is_busy(*node));
    if (fallback != nullptr && rank <= fallback_rank) continue;
    fallback = node;
    fallback_rank = rank;
  }
  ++next_candidate_index_;  // After a whole turn, the next search would start at the same node.
  return fallback;
}

bool BlobPlacement::IsCandidate(const NodeRecord& node) const {
  return node.is_live && node.fault.empty() && !node.is_leaving &&
         (rule_.uses_draining_nodes || !node.is_draining) &&
         (rule_.uses_meta_nodes || IsWorker(&node));
}

}  // namespace dsgd
