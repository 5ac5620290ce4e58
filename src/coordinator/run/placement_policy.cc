#include "coordinator/run/placement_policy.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace dsgd {
namespace {

bool IsEqual(const Member& left, const Member& right) {
  return left.node() == right.node() && left.stage() == right.stage() &&
         left.since_generation() == right.since_generation();
}

bool IsMemberInSync(const Member& member) { return member.stage() == Member::IN_SYNC; }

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
    const ReplicaContent required_content =
        IsMemberInSync(member) ? ReplicaContent::kRows : ReplicaContent::kRatings;
    if (health == NodeHealth::kGone ||
        (member.stage() != Member::COPYING && content != ReplicaContent::kUnknown &&
         content < required_content)) {
      continue;
    }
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

// An owner waits for the owner before it, so consecutive owners should share a host. Prefers the
// target that comes earliest in its host's run, which has its rows last.
void PreferRunStarts(const PlacementInput& input, const std::vector<uint32_t>& hosts,
                     std::vector<std::vector<uint32_t>>& targets) {
  const size_t size = input.ring.size();
  std::vector<size_t> run_offsets(hosts.size());  // By node.
  for (size_t position = 0; position < 2 * size; ++position) {
    const uint32_t node = input.ring[position % size];
    const uint32_t next = input.ring[(position + input.replica_count) % size];
    if (next != node && hosts[next] == hosts[node]) run_offsets[next] = run_offsets[node] + 1;
  }
  for (std::vector<uint32_t>& nodes : targets) {
    std::ranges::stable_sort(nodes, {}, [&](uint32_t node) { return run_offsets[node]; });
  }
}

uint64_t GetCapacity(const PlacementInput& input, uint32_t node) {
  const uint64_t segment_count = input.current.segments_size();
  return input.capacities.empty() ? segment_count : std::min(segment_count, input.capacities[node]);
}

// Returns how many replicas of every segment the healthy nodes should hold.
size_t CountTargets(const PlacementInput& input) {
  uint64_t capacity = 0;
  for (const uint32_t node : input.ring)
    capacity += input.health[node] == NodeHealth::kHealthy ? GetCapacity(input, node) : 0;
  return std::clamp<size_t>(capacity / input.current.segments_size(), 1, input.replica_count);
}

// Returns the nodes that should hold each segment, preferred owner first. Beyond a segment's
// predecessors it prefers current members, and counts the replicas that a node has yet to drop. So
// the load stays within GetReservedReplicaCount during a repair too. A host gets a second replica
// of a segment only if no other host has room for it, and only within that load or the
// workers' memory.
std::vector<std::vector<uint32_t>> ComputeTargets(const PlacementInput& input) {
  const size_t size = input.ring.size();
  std::vector<std::vector<uint32_t>> targets(input.current.segments_size());
  const auto is_healthy = [&](uint32_t node) { return input.health[node] == NodeHealth::kHealthy; };
  const size_t healthy_count = std::ranges::count_if(input.ring, is_healthy);
  if (healthy_count == 0 || targets.empty()) return targets;
  const size_t target_count = CountTargets(input);
  const std::vector<uint32_t> hosts = ListHostIndices(input.current.nodes());
  std::set<uint32_t> healthy_hosts;
  for (const uint32_t node : std::views::filter(input.ring, is_healthy)) {
    healthy_hosts.insert(hosts[node]);
  }
  size_t missing_count = targets.size() * target_count;
  bool separates_hosts = true;
  const auto get_unit = [&](uint32_t node) { return separates_hosts ? hosts[node] : node; };
  std::vector<size_t> target_loads(input.health.size());
  std::vector<size_t> held_loads(input.health.size());  // Targets and current members.
  for (const auto& segment : input.current.segments()) {
    for (const Member& member : segment.members()) ++held_loads[member.node()];
  }
  const auto fill = [&](size_t max_distance, size_t max_target_load, size_t max_held_load) {
    for (size_t segment = 0; segment < targets.size(); ++segment) {
      std::vector<uint32_t>& nodes = targets[segment];
      for (size_t distance = 0; distance < max_distance && nodes.size() < target_count;
           ++distance) {
        const uint32_t node = input.ring[(segment + size - distance) % size];
        if (!is_healthy(node) || std::ranges::count(nodes, get_unit(node), get_unit) > 0) continue;
        const bool is_member = FindMember(input.current, segment, node) != nullptr;
        if (target_loads[node] >= max_target_load ||
            (!is_member && held_loads[node] >= std::min(max_held_load, GetCapacity(input, node)))) {
          continue;
        }
        nodes.push_back(node);
        --missing_count;
        ++target_loads[node];
        if (!is_member) ++held_loads[node];
      }
    }
  };
  const auto fill_evenly = [&](size_t min_load, size_t max_load) {
    for (size_t load = min_load; load <= max_load && missing_count > 0; ++load) {
      fill(size, load, 0);
      fill(size, load, load);
    }
  };
  fill(target_count, SIZE_MAX, SIZE_MAX);
  PreferRunStarts(input, hosts, targets);
  const size_t separate_count = targets.size() * std::min(target_count, healthy_hosts.size());
  const size_t even_load = (separate_count + healthy_count - 1) / healthy_count;
  const size_t max_load = target_count + 2;
  fill_evenly(even_load, std::max(even_load, std::min(even_load + 1, max_load)));
  if (healthy_hosts.size() == healthy_count) fill_evenly(even_load + 1, size + 1);
  separates_hosts = false;
  fill(target_count, target_count, SIZE_MAX);
  fill_evenly(target_count, max_load);
  for (size_t load = max_load + 1; missing_count > 0 && load <= size && input.has_memory_for(load);
       ++load) {
    fill_evenly(load, load);
  }
  return targets;
}

}  // namespace

uint32_t FindOrAddNode(Placement& placement, const proto::job::Node& node) {
  const auto& nodes = placement.nodes();
  const ptrdiff_t index =
      std::ranges::find(nodes, node.incarnation(), &proto::job::Node::incarnation) - nodes.begin();
  if (index == nodes.size()) *placement.add_nodes() = node;
  return static_cast<uint32_t>(index);
}

PlacementPlan PlanPlacement(const PlacementInput& input) {
  PlacementPlan plan{.next = input.current};
  plan.next.set_generation(input.current.generation() + 1);
  const auto targets = ComputeTargets(input);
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
