#include "coordinator/run/placement_policy.h"

#include <algorithm>
#include <tuple>

#include "coordinator/run/replica_targets.h"
#include "protocol/copy_spread.h"

namespace dsgd {
namespace {

bool IsEqual(const Member& left, const Member& right) {
  return left.node() == right.node() && left.stage() == right.stage() &&
         left.since_generation() == right.since_generation();
}

bool IsMemberInSync(const Member& member) { return member.stage() == Member::IN_SYNC; }

// Whether there are `count` of `nodes`, spread as well as any `count` of `planned_nodes`.
bool HasSpreadReplicas(const Placement& placement, const std::vector<uint32_t>& nodes,
                       const std::vector<uint32_t>& planned_nodes, size_t count) {
  const auto get_location = [&](uint32_t node) {
    return CopyLocation{GetNode(placement, node).domain_id(), GetNode(placement, node).host_id()};
  };
  return nodes.size() >= count &&
         MeasureCopySpread(nodes, get_location)
             .IsAtLeast(MeasureCopySpread(SelectSpreadNodes(planned_nodes, count, get_location),
                                          get_location));
}

// Returns the members that still work, each moved to its next stage if it is ready for it. If none
// of them is in sync, returns none and marks the segment in `plan`. Adds the unreachable in-sync
// members to `unreachable`.
std::vector<Member> AdvanceMembers(const PlacementInput& input, uint32_t segment,
                                   PlacementPlan& plan, std::vector<Member>& unreachable) {
  const auto& current = input.current.segments(static_cast<int>(segment)).members();
  std::vector<Member> members;
  for (Member member : current) {
    const NodeHealth health = input.health[member.node()];
    const ReplicaContent content = input.get_content(segment, member);
    if (health == NodeHealth::kGone || IsContentLost(member, content)) continue;
    if (health == NodeHealth::kUnreachable) {
      if (IsMemberInSync(member)) unreachable.push_back(std::move(member));
      continue;
    }
    if (member.stage() == Member::JOINING && content == ReplicaContent::kRows) {
      member.set_stage(Member::IN_SYNC);
    } else if (member.stage() == Member::COPYING && content >= ReplicaContent::kRatings) {
      member.set_stage(Member::JOINING);
    } else if (!IsMemberInSync(member)) {
      plan.has_waiting_member = true;
    }
    members.push_back(std::move(member));
  }
  if (std::ranges::any_of(members, IsMemberInSync)) return members;
  if (!unreachable.empty()) plan.unreachable_segments.push_back(segment);
  plan.has_lost_segment |= unreachable.empty();
  return {};
}

void ApplyTargets(const PlacementInput& input, const std::vector<uint32_t>& targets,
                  std::vector<Member>& members) {
  const auto get_rank = [&](const Member& member) -> size_t {
    return std::ranges::find(targets, member.node()) - targets.begin();
  };
  for (const uint32_t node : targets) {
    if (std::ranges::find(members, node, &Member::node) != members.end()) continue;
    Member& member = members.emplace_back();
    member.set_node(node);
    member.set_since_generation(input.current.generation() + 1);
  }
  const auto is_healthy = [&](uint32_t node) { return input.health[node] == NodeHealth::kHealthy; };
  const bool are_targets_in_sync =
      !targets.empty() && std::ranges::all_of(members, [&](const Member& member) {
        return get_rank(member) == targets.size() || IsMemberInSync(member);
      });
  std::erase_if(members, [&](const Member& member) {
    // The nodes may lack room for every target, which is no reason to drop an existing replica.
    if (targets.size() < input.replica_count && IsMemberInSync(member) &&
        (is_healthy(member.node()) ||
         std::cmp_less(targets.size(), std::ranges::count_if(input.ring, is_healthy)))) {
      return false;
    }
    return get_rank(member) == targets.size() && (are_targets_in_sync || !IsMemberInSync(member));
  });
  std::ranges::stable_sort(members, {}, [&](const Member& member) {
    return std::tuple(!IsMemberInSync(member), get_rank(member), input.health[member.node()]);
  });
}

}  // namespace

bool IsContentLost(const Member& member, ReplicaContent content) {
  const ReplicaContent required_content =
      IsMemberInSync(member) ? ReplicaContent::kRows : ReplicaContent::kRatings;
  return member.stage() != Member::COPYING && content != ReplicaContent::kUnknown &&
         content < required_content;
}

bool HasSameMembers(const Placement& left, const Placement& right) {
  return std::ranges::equal(left.segments(), right.segments(),
                            [](const auto& one, const auto& other) {
                              return std::ranges::equal(one.members(), other.members(), IsEqual);
                            });
}

uint32_t FindOrAddNode(Placement& placement, const proto::job::Node& node) {
  const auto& nodes = placement.nodes();
  const ptrdiff_t index =
      std::ranges::find(nodes, node.incarnation(), &proto::job::Node::incarnation) - nodes.begin();
  if (index == nodes.size()) *placement.add_nodes() = node;
  return static_cast<uint32_t>(index);
}

bool IsUnderReplicated(const Placement& placement, uint32_t segment,
                       std::span<const NodeHealth> health, uint32_t replica_count) {
  std::vector<uint32_t> intact_nodes;
  std::vector<uint32_t> healthy_nodes;
  for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
    if (IsMemberInSync(member) && health[member.node()] <= NodeHealth::kRetiring)
      intact_nodes.push_back(member.node());
    if (health[member.node()] == NodeHealth::kHealthy) healthy_nodes.push_back(member.node());
  }
  return !HasSpreadReplicas(placement, intact_nodes, healthy_nodes, replica_count);
}

PlacementPlan PlanPlacement(const PlacementInput& input) {
  PlacementPlan plan{.next = input.current};
  plan.next.set_generation(input.current.generation() + 1);
  auto targets = ComputeTargets(input);
  for (uint32_t segment = 0; segment < targets.size(); ++segment) {
    std::vector<Member> retained;
    std::vector<Member> members = AdvanceMembers(input, segment, plan, retained);
    if (members.empty()) continue;
    const bool has_standby = std::ranges::count_if(members, IsMemberInSync) > 1;
    std::erase_if(retained, [&](const Member& member) {
      return has_standby || !input.may_retain(member.node());
    });
    if (!retained.empty()) plan.retaining_segments.push_back(segment);
    auto& planned = *plan.next.mutable_segments(static_cast<int>(segment))->mutable_members();
    plan.removes_failed_member |= std::cmp_less(members.size() + retained.size(), planned.size());
    ApplyTargets(input, targets[segment], members);
    members.insert(members.end(), retained.begin(), retained.end());
    plan.has_unfinished_member |= !std::ranges::all_of(members, IsMemberInSync);
    if (std::ranges::equal(members, planned, IsEqual)) continue;
    planned.Assign(members.begin(), members.end());
    plan.is_changed = true;
  }
  return plan;
}

}  // namespace dsgd
