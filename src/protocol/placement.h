// Queries on a placement, shared by workers and the coordinator.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <utility>
#include <vector>

#include "protocol/job.pb.h"

namespace dsgd {

using Placement = proto::job::Placement;
using Member = proto::job::Member;

// Orders the attempts of all jobs.
inline std::pair<uint64_t, uint64_t> GetRunOrder(const proto::job::RunId& run) {
  return {run.term(), run.sequence()};
}

inline const proto::job::Node& GetNode(const Placement& placement, uint32_t node) {
  return placement.nodes(static_cast<int>(node));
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

// Returns the nodes that may deliver the rows of `source` to a replica on `receiver`. A replica on
// the same node is preferred to all others.
inline std::vector<uint32_t> ListFeeders(const Placement& placement, uint32_t source,
                                         uint32_t receiver) {
  if (IsInSync(placement, source, receiver)) return {receiver};
  std::vector<uint32_t> nodes;
  for (const Member& member : placement.segments(static_cast<int>(source)).members()) {
    if (member.stage() == Member::IN_SYNC) nodes.push_back(member.node());
  }
  return nodes;
}

}  // namespace dsgd
