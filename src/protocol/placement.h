// Queries on a placement, shared by workers and the coordinator.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>
#include <vector>

#include "protocol/job.pb.h"

namespace dsgd {

using Placement = proto::job::Placement;
using Member = proto::job::Member;
using PassLag = proto::job::PassLag;

inline bool IsLateNode(const PassLag& lag, uint32_t node) {
  return std::ranges::binary_search(lag.late_nodes(), node);
}

// Orders the attempts of all jobs.
inline std::pair<uint64_t, uint64_t> GetRunOrder(const proto::job::RunId& run) {
  return {run.term(), run.sequence()};
}

inline const proto::job::Node& GetNode(const Placement& placement, uint32_t node) {
  return placement.nodes(static_cast<int>(node));
}

inline bool IsOnSameHost(const proto::job::Node& left, const proto::job::Node& right) {
  return left.host_id() != 0 && left.host_id() == right.host_id();
}

// Returns, for each of `nodes`, the index of the first node on its host. If all are on one host,
// each counts as a host of its own.
std::vector<uint32_t> ListHostIndices(const auto& nodes) {
  std::map<uint32_t, uint32_t> first_indices;  // By host_id.
  std::vector<uint32_t> hosts(nodes.size());
  for (uint32_t index = 0; const proto::job::Node& node : nodes) {
    hosts[index] =
        node.host_id() == 0 ? index : first_indices.emplace(node.host_id(), index).first->second;
    ++index;
  }
  if (std::cmp_equal(std::ranges::count(hosts, 0U), hosts.size()))
    std::iota(hosts.begin(), hosts.end(), 0);
  return hosts;
}

// Returns those of the nodes on which ingest started.
inline std::vector<uint32_t> ListSpeeds(const Placement& placement) {
  const auto speeds = placement.nodes() | std::views::transform(&proto::job::Node::speed);
  return {speeds.begin(),
          placement.slot_count() > 0 ? speeds.begin() + placement.slot_count() : speeds.end()};
}

inline uint32_t GetOwner(const Placement& placement, uint32_t segment) {
  return placement.segments(static_cast<int>(segment)).members(0).node();
}

// Returns `receiver`, or the forwarder if its link to `sender` has a detour.
inline uint32_t GetNextHop(const Placement& placement, uint32_t sender, uint32_t receiver) {
  for (const proto::job::Detour& detour : placement.detours()) {
    if (detour.first_node() == std::min(sender, receiver) &&
        detour.second_node() == std::max(sender, receiver)) {
      return detour.forwarder();
    }
  }
  return receiver;
}

// Appends a segment to a placement that is about to become generation 1.
inline void AddFirstOwner(Placement& placement, uint32_t node) {
  Member& owner = *placement.add_segments()->add_members();
  owner.set_node(node);
  owner.set_stage(Member::IN_SYNC);
  owner.set_since_generation(placement.generation() + 1);
}

// Returns null if `node` is not a member of `segment`.
inline const Member* FindMember(const Placement& placement, uint32_t segment, uint32_t node) {
  if (segment >= static_cast<uint32_t>(placement.segments_size())) return nullptr;
  const auto& members = placement.segments(static_cast<int>(segment)).members();
  const auto member = std::ranges::find(members, node, &Member::node);
  return member == members.end() ? nullptr : &*member;
}

inline bool IsInSync(const Placement& placement, uint32_t segment, uint32_t node) {
  const Member* member = FindMember(placement, segment, node);
  return member != nullptr && member->stage() == Member::IN_SYNC;
}

// Returns the nodes whose replicas of `segment` each pass waits for: in-sync and joining ones.
inline auto ListActiveNodes(const Placement& placement, uint32_t segment) {
  return placement.segments(static_cast<int>(segment)).members() |
         std::views::filter(
             [](const Member& member) { return member.stage() != Member::COPYING; }) |
         std::views::transform(&Member::node);
}

// Returns the nodes that are active in any segment, in ascending order.
inline std::vector<uint32_t> ListParticipants(const Placement& placement) {
  std::vector<uint32_t> nodes;
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    for (const uint32_t node : ListActiveNodes(placement, segment)) nodes.push_back(node);
  }
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

// Returns the nodes that may deliver the rows of `source` to a replica on `receiver`. A replica on
// the same node is preferred to all others, and then those on the same host.
inline std::vector<uint32_t> ListFeeders(const Placement& placement, uint32_t source,
                                         uint32_t receiver) {
  if (IsInSync(placement, source, receiver)) return {receiver};
  std::vector<uint32_t> nodes;
  for (const Member& member : placement.segments(static_cast<int>(source)).members()) {
    if (member.stage() == Member::IN_SYNC) nodes.push_back(member.node());
  }
  const auto is_remote = [&](uint32_t node) {
    return !IsOnSameHost(GetNode(placement, node), GetNode(placement, receiver));
  };
  if (!std::ranges::all_of(nodes, is_remote)) std::erase_if(nodes, is_remote);
  return nodes;
}

}  // namespace dsgd
