#include "coordinator/run/detours.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace dsgd {
namespace {

std::map<WorkerLink, uint32_t> MapForwarders(const Placement& placement) {
  std::map<WorkerLink, uint32_t> forwarders;
  for (const proto::job::Detour& detour : placement.detours())
    forwarders[{detour.first_node(), detour.second_node()}] = detour.forwarder();
  return forwarders;
}

void RestartUnfinishedMembers(Placement& next, WorkerLink link) {
  for (auto& segment : *next.mutable_segments()) {
    for (Member& member : *segment.mutable_members()) {
      if (member.stage() == Member::IN_SYNC ||
          (member.node() != link.first && member.node() != link.second)) {
        continue;
      }
      member.set_stage(Member::COPYING);
      member.set_since_generation(next.generation());
    }
  }
}

}  // namespace

std::set<WorkerLink> ListBrokenLinks(const Placement& placement, std::set<WorkerLink> links,
                                     const NodePredicate& is_reachable) {
  for (const auto& [link, forwarder] : MapForwarders(placement)) links.insert(link);
  std::erase_if(links, [&](WorkerLink link) {
    return !is_reachable(link.first) || !is_reachable(link.second);
  });
  return links;
}

std::optional<uint32_t> FindForwarder(const Placement& placement, WorkerLink link,
                                      const std::set<WorkerLink>& broken_links,
                                      const NodePredicate& is_reachable) {
  const auto node_count = static_cast<uint32_t>(placement.nodes_size());
  const uint32_t current = GetNextHop(placement, link.first, link.second);
  const auto reaches = [&](uint32_t node, uint32_t end) {
    return node != end && !broken_links.contains(std::minmax(node, end));
  };
  // The current one stays. Otherwise different links prefer different nodes.
  std::optional<std::tuple<bool, uint32_t, uint32_t>> best;
  for (const auto& segment : placement.segments()) {
    for (const Member& member : segment.members()) {
      const uint32_t node = member.node();
      const std::tuple rank(node != current, (node + node_count - link.second) % node_count, node);
      if ((!best || rank < *best) && member.stage() == Member::IN_SYNC && is_reachable(node) &&
          reaches(node, link.first) && reaches(node, link.second)) {
        best = rank;
      }
    }
  }
  return best ? std::optional(std::get<2>(*best)) : std::nullopt;
}

bool UpdateDetours(Placement& next, const std::set<WorkerLink>& new_links,
                   const NodePredicate& is_reachable) {
  const std::set<WorkerLink> links = ListBrokenLinks(next, new_links, is_reachable);
  const std::map<WorkerLink, uint32_t> previous = MapForwarders(next);
  std::map<WorkerLink, uint32_t> planned;
  for (const WorkerLink& link : links) {
    if (const auto node = FindForwarder(next, link, links, is_reachable)) planned[link] = *node;
  }
  std::map<WorkerLink, uint32_t> changed;
  std::ranges::set_symmetric_difference(previous, planned, std::inserter(changed, changed.end()));
  for (const auto& [link, forwarder] : changed) RestartUnfinishedMembers(next, link);
  next.clear_detours();
  for (const auto& [link, forwarder] : planned) {
    proto::job::Detour& detour = *next.add_detours();
    detour.set_first_node(link.first);
    detour.set_second_node(link.second);
    detour.set_forwarder(forwarder);
  }
  return !changed.empty();
}

}  // namespace dsgd
