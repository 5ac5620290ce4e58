#include "worker/visits/visit_planner.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/hash.h"

namespace dsgd {
namespace {

// A larger window would only take memory.
constexpr uint32_t kMaxWindowVisitCount = 48;

// A network may limit the rate between two hosts, so a queue for one trainer counts more than its
// backlog (journal/design/visit-parts.md).
constexpr uint32_t kUndeliveredPartWeight = 3;

}  // namespace

VisitPlanner::VisitPlanner(VisitParameters parameters, std::shared_ptr<const Placement> placement)
    : parameters_(std::move(parameters)),
      placement_(std::move(placement)),
      rule_(*placement_, parameters_.copy_count),
      max_visit_length_(parameters_.grid.size),
      window_visit_count_(kMaxWindowVisitCount) {
  const Grid& grid = parameters_.grid;
  for (uint32_t segment = 0; segment < grid.segment_count; ++segment) {
    if (!IsInSync(*placement_, (segment + 1) % grid.segment_count, parameters_.local_node))
      continue;
    for (const uint32_t node : ListActiveNodes(*placement_, segment)) predecessors_.insert(node);
  }
  predecessors_.erase(parameters_.local_node);
  if (parameters_.copy_count == 1 || rule_.GetParticipants().size() == 1) return;
  window_ = std::max(1U, grid.size / (parameters_.copy_count - 1)) * parameters_.part_count;
  max_visit_length_ = std::clamp(window_ / 2, 1U, grid.size);
  const uint32_t typical_length =
      std::min(max_visit_length_, parameters_.copy_count * grid.size / grid.segment_count);
  window_visit_count_ = std::clamp(window_ / typical_length, 1U, kMaxWindowVisitCount);
}

size_t VisitPlanner::GetMaxRunningCount() const {
  if (window_ == UINT32_MAX) return parameters_.thread_count + 1;
  return std::clamp<size_t>(window_visit_count_ / 3, 2, parameters_.thread_count + 1);
}

uint32_t VisitPlanner::GetMaxActiveCount(uint32_t segment, const PeerLoads& loads) const {
  // A part that is away is in the windows of its last two trainers. Further ones keep the threads
  // busy, but need witnesses.
  const uint32_t mean_count = window_visit_count_ / 2 + (loads.IsComputeBound() ? 2 : 0);
  const Grid& grid = parameters_.grid;
  return std::max(
      1U,
      (mean_count * grid.GetStripeCount(segment) * grid.segment_count + grid.size / 2) / grid.size);
}

uint32_t VisitPlanner::GetSegment(uint32_t column, uint32_t position) const {
  return parameters_.grid.GetSegment((column + position) % parameters_.grid.size);
}

uint32_t VisitPlanner::GetReach(uint32_t node, uint32_t column, uint32_t position) const {
  const uint32_t limit = std::min(parameters_.grid.size, position + max_visit_length_);
  while (position < limit && IsInSync(*placement_, GetSegment(column, position), node)) {
    position = parameters_.grid.GetSegmentEnd(column, position);
  }
  return std::min(position, limit);
}

bool VisitPlanner::IsAudited(uint32_t column, uint32_t segment, const PeerLoads& loads) const {
  const uint64_t hash =
      HashCounter(HashCounter(HashCounter(parameters_.seed, parameters_.pass), column), segment);
  if (static_cast<double>(hash >> 11) * 0x1p-53 >= parameters_.audit_fraction) return false;
  return std::ranges::any_of(ListActiveNodes(*placement_, segment), [&](uint32_t node) {
    return node != parameters_.local_node && IsInSync(*placement_, segment, node) &&
           !loads.late_nodes.contains(node) &&
           (!rule_.IsRetiring(node) || rule_.IsRetiring(parameters_.local_node));
  });
}

void VisitPlanner::PlanVisit(Visit& visit, const PeerLoads& loads) const {
  const uint32_t column = visit.part.column;
  const uint32_t reach = GetReach(parameters_.local_node, column, visit.input.position);
  uint32_t end = visit.expected ? visit.expected->end_position : visit.input.position;
  while (end < reach && !IsAudited(column, GetSegment(column, end), loads)) {
    end = std::min(reach, parameters_.grid.GetSegmentEnd(column, end));
  }
  visit.end_position = end;
  visit.audit_end_position =
      end < reach ? std::min(parameters_.grid.GetSegmentEnd(column, end), end + max_visit_length_)
                  : end;
}

uint32_t VisitPlanner::SelectTrainer(uint32_t column, uint32_t position, bool is_audited,
                                     const PartHolders& holders, const PeerLoads& loads) const {
  const uint32_t segment = GetSegment(column, position);
  // A shorter visit costs bytes, so each segment of it is worth this much backlog. The backlogs are
  // compared with each other: where all are long, shorter visits would only lengthen them.
  const double segment_cost = window_visit_count_ * (loads.IsComputeBound() ? 0.125 : 0.5);
  const double stripe_cost = segment_cost * parameters_.grid.segment_count / parameters_.grid.size;
  const auto rank_trainer = [&](uint32_t node) {
    const PeerLoads::Peer peer = loads.GetPeer(node);
    // With the latest holders, the trainer should finish their visits without a witness.
    std::vector<uint32_t> nodes = {node};
    for (const PartHolder& holder : holders | std::views::take(parameters_.copy_count - 1)) {
      if (holder.node != node) nodes.push_back(holder.node);
    }
    // A backlog may justify two holders in one failure domain, but not all of them.
    const size_t deficit = rule_.MeasureDeficit(nodes);
    const double cost = peer.backlog + kUndeliveredPartWeight * peer.undelivered_count +
                        2 * segment_cost * static_cast<double>(deficit) -
                        stripe_cost * GetReach(node, column, position);
    return std::tuple(!IsInSync(*placement_, segment, node),
                      is_audited && node == parameters_.local_node, rule_.IsRetiring(node),
                      loads.stalled_nodes.contains(node), loads.late_nodes.contains(node),
                      deficit > 1, cost);
  };
  return std::ranges::min(ListActiveNodes(*placement_, segment), {}, rank_trainer);
}

std::optional<uint32_t> VisitPlanner::SelectWitness(std::vector<uint32_t> nodes,
                                                    const PeerLoads& loads) const {
  const std::vector<uint32_t>& participants = rule_.GetParticipants();
  // The next nodes are normally the neighbours in the ring, to which it has connections.
  const size_t first_index =
      std::ranges::upper_bound(participants, parameters_.local_node) - participants.begin();
  std::optional<uint32_t> best_node;
  std::pair<size_t, uint32_t> best_rank(rule_.MeasureDeficit(nodes), 0);
  for (size_t offset = 0; offset < participants.size(); ++offset) {
    const uint32_t node = participants[(first_index + offset) % participants.size()];
    if (std::ranges::count(nodes, node) > 0 || loads.stalled_nodes.contains(node)) continue;
    nodes.push_back(node);
    const std::pair rank(rule_.MeasureDeficit(nodes), loads.GetPeer(node).undelivered_count);
    nodes.pop_back();
    if (rank < best_rank) std::tie(best_node, best_rank) = std::pair(node, rank);
  }
  return best_node;
}

}  // namespace dsgd
