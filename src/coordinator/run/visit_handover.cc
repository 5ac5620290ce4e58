#include "coordinator/run/visit_handover.h"

#include <algorithm>
#include <vector>

namespace dsgd {
namespace {

bool IsRetiring(const Placement& placement, uint32_t node) {
  return std::ranges::count(placement.retiring_nodes(), node) > 0;
}

bool HasFinishedItsVisits(const Placement& current, const WorkerView& workers, uint32_t node) {
  const WorkerView::Status* status = workers.FindStatus(GetNode(current, node));
  return IsRetiring(current, node) && status != nullptr &&
         status->generation() == current.generation() && !status->has_unfinished_visits();
}

// A retiring node trains the segments that no staying one has.
bool MayTrain(const Placement& current, uint32_t node) {
  return IsRetiring(current, node) &&
         std::ranges::any_of(std::views::iota(0, current.segments_size()), [&](int segment) {
           return IsInSync(current, segment, node) &&
                  std::ranges::none_of(ListActiveNodes(current, segment), [&](uint32_t other) {
                    return IsInSync(current, segment, other) && !IsRetiring(current, other);
                  });
         });
}

// Returns whether the node has a replica that it can keep.
bool KeepReplicas(const Placement& current, const WorkerView& workers, uint32_t node,
                  Placement& next) {
  bool has_replica = false;
  for (int segment = 0; segment < current.segments_size(); ++segment) {
    const Member* member = FindMember(current, segment, node);
    if (member == nullptr || member->stage() == Member::COPYING ||
        FindMember(next, segment, node) != nullptr) {
      continue;
    }
    const ReplicaContent content = workers.GetContent(GetNode(current, node), segment, *member);
    if (IsContentLost(*member, content)) continue;
    auto& members = *next.mutable_segments(segment)->mutable_members();
    *members.Add() = *member;
    // An in-sync member that follows a copying one would count as unreachable.
    const auto position = std::ranges::find_if(
        members, [&](const Member& other) { return other.stage() < member->stage(); });
    if (position != members.end()) std::rotate(position, members.end() - 1, members.end());
    has_replica = true;
  }
  return has_replica;
}

}  // namespace

std::set<std::string> PlanVisitHandover(const Placement& current, const WorkerView& workers,
                                        PlacementPlan& plan) {
  const std::vector<uint32_t> next_participants = ListParticipants(plan.next);
  std::set<uint32_t> retiring_nodes;
  for (const uint32_t node : next_participants) {
    if (workers.GetHealth(GetNode(plan.next, node)) == NodeHealth::kRetiring)
      retiring_nodes.insert(node);
  }
  std::set<std::string> awaited_workers;
  for (const uint32_t node : ListParticipants(current)) {
    const proto::job::Node& worker = GetNode(current, node);
    if (workers.GetHealth(worker) > NodeHealth::kRetiring) continue;
    const bool is_finished = HasFinishedItsVisits(current, workers, node);
    const bool may_train = MayTrain(current, node);
    // Whether the last trainer of a segment waits for a replacement is up to PlanSegmentHandover.
    if (!is_finished && !may_train && workers.IsLeaving(worker) &&
        plan.unreachable_segments.empty())
      awaited_workers.insert(worker.name());
    if (!std::ranges::binary_search(next_participants, node) && (!is_finished || may_train) &&
        KeepReplicas(current, workers, node, plan.next)) {
      retiring_nodes.insert(node);
    }
  }
  plan.next.mutable_retiring_nodes()->Assign(retiring_nodes.begin(), retiring_nodes.end());
  plan.is_changed = !HasSameMembers(current, plan.next) ||
                    !std::ranges::equal(current.retiring_nodes(), retiring_nodes);
  return awaited_workers;
}

}  // namespace dsgd
