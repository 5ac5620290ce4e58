#include "coordinator/run/replica_targets.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "protocol/copy_spread.h"

namespace dsgd {
namespace {

using NodesBySegment = std::map<size_t, std::vector<uint32_t>>;

class TargetPlanner {
 public:
  explicit TargetPlanner(const PlacementInput& input)
      : input_(input),
        hosts_(ListHostIndices(input.current.nodes())),
        targets_(input.current.segments_size()),
        target_loads_(input.health.size()),
        held_loads_(input.health.size()) {
    for (const auto& segment : input.current.segments()) {
      for (const Member& member : segment.members()) ++held_loads_[member.node()];
    }
  }

  std::vector<std::vector<uint32_t>> Plan(const NodesBySegment& fixed_targets = {}) {
    if (!ComputeLimits()) return targets_;
    for (size_t segment = 0; segment < targets_.size(); ++segment) {
      if (!fixed_targets.contains(segment)) AddPredecessors(segment);
    }
    PreferRunStarts();
    for (const auto& [segment, nodes] : fixed_targets) {
      for (const uint32_t node : nodes) AddTarget(segment, node);
    }
    // The nodes of small domains may have room only for the segments that need them.
    for (size_t segment = 0; segment < targets_.size(); ++segment) {
      while (LacksSecondDomain(segment) && AddBestNode(segment)) continue;
    }
    for (size_t segment = 0; segment < targets_.size(); ++segment) {
      while (targets_[segment].size() < target_count_ && AddBestNode(segment)) continue;
    }
    return targets_;
  }

  // Returns the active members of each segment for which `targets` would improve only the load.
  NodesBySegment ListMembersToKeep(const std::vector<std::vector<uint32_t>>& targets) const {
    const auto measure_spread = [this](const std::vector<uint32_t>& nodes) {
      return MeasureCopySpread(nodes, std::bind_front(&TargetPlanner::GetLocation, this));
    };
    const auto may_stay = [this](uint32_t node) {
      return IsHealthy(node) &&
             held_loads_[node] <= std::min<uint64_t>(input_.replica_count + 1, GetCapacity(node));
    };
    NodesBySegment kept;
    for (size_t segment = 0; segment < targets.size(); ++segment) {
      auto active = ListActiveNodes(input_.current, segment);
      const std::vector nodes(active.begin(), active.end());
      if (nodes.size() == input_.replica_count && std::ranges::all_of(nodes, may_stay) &&
          measure_spread(nodes).IsAtLeast(measure_spread(targets[segment]))) {
        kept[segment] =
            std::ranges::is_permutation(nodes, targets[segment]) ? targets[segment] : nodes;
      }
    }
    return kept;
  }

 private:
  bool IsHealthy(uint32_t node) const { return input_.health[node] == NodeHealth::kHealthy; }
  bool IsMember(size_t segment, uint32_t node) const {
    return FindMember(input_.current, static_cast<uint32_t>(segment), node) != nullptr;
  }
  uint32_t GetPredecessor(size_t segment, size_t distance) const {
    return input_.ring[(segment + input_.ring.size() - distance) % input_.ring.size()];
  }
  uint32_t GetDomainId(uint32_t node) const { return GetNode(input_.current, node).domain_id(); }
  uint64_t GetCapacity(uint32_t node) const {
    const uint64_t segment_count = targets_.size();
    return input_.capacities.empty() ? segment_count
                                     : std::min(segment_count, input_.capacities[node]);
  }
  CopyLocation GetLocation(uint32_t node) const { return {GetDomainId(node), hosts_[node] + 1}; }
  CopyOverlap GetOverlap(size_t segment, uint32_t node) const {
    return GetCopyOverlap(targets_[segment], node,
                          std::bind_front(&TargetPlanner::GetLocation, this));
  }

  // Returns false if there is nothing to plan.
  bool ComputeLimits() {
    size_t node_count = 0;
    uint64_t capacity = 0;
    std::set<uint32_t> hosts;
    std::map<uint32_t, uint64_t> domain_capacities;
    for (const uint32_t node : input_.ring) {
      if (!IsHealthy(node)) continue;
      ++node_count;
      hosts.insert(hosts_[node]);
      capacity += GetCapacity(node);
      domain_capacities[GetDomainId(node)] += GetCapacity(node);
    }
    const size_t segment_count = targets_.size();
    if (node_count == 0 || segment_count == 0) return false;
    target_count_ = std::clamp<size_t>(capacity / segment_count, 1, input_.replica_count);
    needs_two_domains_ =
        target_count_ > 1 &&
        capacity - std::ranges::max(std::views::values(domain_capacities)) >= segment_count;
    has_shared_hosts_ = hosts.size() < node_count;
    const size_t separate_count = segment_count * std::min(target_count_, hosts.size());
    even_load_ = (separate_count + node_count - 1) / node_count;
    max_separate_load_ = std::max(even_load_, std::min(even_load_ + 1, GetReservedLoad()));
    return true;
  }

  size_t GetReservedLoad() const { return target_count_ + kToleratedFailureCount; }

  bool LacksSecondDomain(size_t segment) const {
    const std::vector<uint32_t>& nodes = targets_[segment];
    return needs_two_domains_ && nodes.size() < target_count_ &&
           std::ranges::all_of(
               nodes, [&](uint32_t node) { return GetDomainId(node) == GetDomainId(nodes[0]); });
  }

  bool CanHold(size_t segment, uint32_t node) const {
    return IsHealthy(node) && std::ranges::count(targets_[segment], node) == 0 &&
           (held_loads_[node] < GetCapacity(node) || IsMember(segment, node));
  }

  void AddTarget(size_t segment, uint32_t node) {
    targets_[segment].push_back(node);
    ++target_loads_[node];
    if (!IsMember(segment, node)) ++held_loads_[node];
  }

  void AddPredecessors(size_t segment) {
    for (size_t distance = 0; distance < std::min(target_count_, input_.ring.size()); ++distance) {
      const uint32_t node = GetPredecessor(segment, distance);
      const bool needs_new_domain =
          targets_[segment].size() + 1 == target_count_ && LacksSecondDomain(segment);
      if (CanHold(segment, node) &&
          GetOverlap(segment, node) <
              (needs_new_domain ? CopyOverlap::kDomain : CopyOverlap::kHost))
        AddTarget(segment, node);
    }
  }

  // Whether GetPredecessor(segment, distance) shares a segment of the ring with an overloaded node.
  bool HasOverloadedNeighbour(size_t segment, size_t distance) const {
    if (!input_.tolerates_late_replicas) return false;
    const size_t size = input_.ring.size();
    for (size_t offset = 1; offset < std::min(target_count_, size); ++offset) {
      for (const size_t other : {distance + offset, distance + size - offset}) {
        if (target_loads_[GetPredecessor(segment, other % size)] > target_count_) return true;
      }
    }
    return false;
  }

  // Returns false if no node can hold a further replica of `segment`.
  bool AddBestNode(size_t segment) {
    const bool needs_new_domain = LacksSecondDomain(segment);
    std::optional<std::tuple<bool, bool, size_t, CopyOverlap, bool, bool, bool, size_t>> best;
    for (size_t distance = 0; distance < input_.ring.size(); ++distance) {
      const uint32_t node = GetPredecessor(segment, distance);
      if (!CanHold(segment, node)) continue;
      const bool is_member = IsMember(segment, node);
      const bool is_predecessor = distance < target_count_;
      const size_t load = 1 + (is_member || is_predecessor ? target_loads_ : held_loads_)[node];
      const CopyOverlap overlap = GetOverlap(segment, node);
      const bool is_preferred =
          !has_shared_hosts_ || (overlap < CopyOverlap::kHost && load <= max_separate_load_);
      if (!is_preferred && load > GetReservedLoad() && !input_.has_memory_for(load)) continue;
      const bool allows_even_load =
          is_preferred && (even_load_ <= target_count_ || !input_.tolerates_late_replicas);
      const size_t min_load = allows_even_load ? even_load_ : target_count_;
      const std::tuple rank(needs_new_domain && overlap != CopyOverlap::kNone, !is_preferred,
                            std::max(load, min_load), overlap, !is_predecessor, !is_member,
                            HasOverloadedNeighbour(segment, distance), distance);
      if (!best || rank < *best) best = rank;
    }
    if (best) AddTarget(segment, GetPredecessor(segment, std::get<7>(*best)));
    return best.has_value();
  }

  // An owner waits for the owner before it, so consecutive owners should share a host. Prefers the
  // target that comes earliest in its host's run, which has its rows last.
  void PreferRunStarts() {
    const size_t size = input_.ring.size();
    std::vector<size_t> run_offsets(hosts_.size());  // By node.
    for (size_t position = 0; position < 2 * size; ++position) {
      const uint32_t node = input_.ring[position % size];
      const uint32_t next = input_.ring[(position + input_.replica_count) % size];
      if (next != node && hosts_[next] == hosts_[node]) run_offsets[next] = run_offsets[node] + 1;
    }
    for (std::vector<uint32_t>& nodes : targets_) {
      std::ranges::stable_sort(nodes, {}, [&](uint32_t node) { return run_offsets[node]; });
    }
  }

  const PlacementInput& input_;
  const std::vector<uint32_t> hosts_;           // By node.
  std::vector<std::vector<uint32_t>> targets_;  // By segment.
  std::vector<size_t> target_loads_;            // By node.
  std::vector<size_t> held_loads_;              // Targets and current members.
  size_t target_count_ = 0;                     // Of every segment.
  size_t even_load_ = 0;                        // Of the replicas that can be on different hosts.
  size_t max_separate_load_ = 0;
  bool needs_two_domains_ = false;
  bool has_shared_hosts_ = false;
};

}  // namespace

std::vector<std::vector<uint32_t>> ComputeTargets(const PlacementInput& input) {
  auto targets = TargetPlanner(input).Plan();
  if (!input.tolerates_late_replicas) return targets;
  TargetPlanner planner(input);
  return planner.Plan(planner.ListMembersToKeep(targets));
}

}  // namespace dsgd
