#include "coordinator/health/broken_link_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/run/placement_policy.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstExclusion = 10s;  // It doubles with each repetition.
constexpr Duration kMaxExclusion = 5min;
// A large cluster opens many connections at once and saturates them, and a wrong exclusion costs it
// more than a late one.
constexpr Duration kLinkTimeoutPerWorker = 10ms;
constexpr Duration kMaxLinkTimeout = 30s;
constexpr int kStallMargin = 3;
constexpr int kRetainedStallPerMille = 998;  // Per call: a half-life of 35 s.

// Returns the nodes that hold the only reachable in-sync replica of a segment.
std::set<uint32_t> ListLastHolders(const Placement& placement, const auto& is_reachable) {
  std::set<uint32_t> nodes;
  const auto is_holder = [&](const Member& member) {
    return member.stage() == Member::IN_SYNC && is_reachable(member.node());
  };
  for (const auto& segment : placement.segments()) {
    if (std::ranges::count_if(segment.members(), is_holder) != 1) continue;
    nodes.insert(std::ranges::find_if(segment.members(), is_holder)->node());
  }
  return nodes;
}

// A healthy worker has at most one broken link per faulty worker.
bool AllowDetours(const Placement& placement, const std::set<WorkerLink>& links,
                  const NodePredicate& is_reachable) {
  std::map<uint32_t, size_t> link_counts;
  return std::ranges::all_of(links, [&](WorkerLink link) {
    return std::max(++link_counts[link.first], ++link_counts[link.second]) <=
               kToleratedFailureCount &&
           FindForwarder(placement, link, links, is_reachable);
  });
}

}  // namespace

void BrokenLinkDetector::RecordStatus(uint64_t incarnation, const proto::job::WorkerStatus& status,
                                      TimePoint now) {
  Stalls& stalls = stalls_[incarnation];
  std::map<uint32_t, TimePoint> start_times;
  for (const uint32_t peer : status.stalled_nodes()) {
    start_times[peer] = stalls.start_times.try_emplace(peer, now).first->second;
  }
  for (const auto& [peer, start_time] : stalls.start_times) {
    if (!start_times.contains(peer)) stalls.ended_durations[peer] = now - start_time;
  }
  stalls.start_times = std::move(start_times);
  stalls.reported_at = now;
  stalls.is_training = status.has_pass();
  if (stalls.start_times.empty() && stalls.ended_durations.empty()) stalls_.erase(incarnation);
}

void BrokenLinkDetector::ExtendExclusions(Duration duration, TimePoint now) {
  std::map<uint32_t, std::vector<TimePoint>> end_times;  // By host id.
  for (auto& [name, exclusion] : exclusions_) {
    if (now >= exclusion.ends_at) continue;
    exclusion.ends_at += duration;
    if (exclusion.host_id != 0) end_times[exclusion.host_id].push_back(exclusion.ends_at);
  }
  for (const auto& [host_id, times] : end_times) {
    if (times.size() > kToleratedFailureCount)
      host_exclusion_ends_[host_id] = std::ranges::min(times);
  }
}

bool BrokenLinkDetector::IsExcluded(const proto::job::Node& node, TimePoint now) const {
  const auto exclusion = exclusions_.find(node.name());
  const auto host = host_exclusion_ends_.find(node.host_id());
  return (exclusion != exclusions_.end() && now < exclusion->second.ends_at) ||
         (host != host_exclusion_ends_.end() && now < host->second);
}

void BrokenLinkDetector::DetectBrokenLink(const Placement& placement,
                                          const NodePredicate& is_reachable, bool is_ingesting,
                                          Duration min_timeout, TimePoint now) {
  broken_links_ = ListBrokenLinks(placement, std::move(broken_links_), is_reachable);
  // Their stalls end when the workers have the placement with the detour.
  const auto has_detour = [&](WorkerLink link) {
    return !is_ingesting && broken_links_.contains(link) &&
           FindForwarder(placement, link, broken_links_, is_reachable);
  };
  StalledLinks stalled_links;
  Duration longest_stall{};
  bool is_training = true;
  recent_stall_ = recent_stall_ * kRetainedStallPerMille / 1000;
  for (uint32_t node = 0; std::cmp_less(node, placement.nodes_size()); ++node) {
    const auto stalls = stalls_.find(GetNode(placement, node).incarnation());
    if (stalls == stalls_.end()) continue;
    const auto ended_durations = std::exchange(stalls->second.ended_durations, {});
    if (!is_reachable(node)) continue;
    for (const auto& [peer, duration] : ended_durations) {
      if (is_reachable(peer)) recent_stall_ = std::max(recent_stall_, duration);
    }
    for (auto& [peer, start_time] : stalls->second.start_times) {
      if (!is_reachable(peer)) start_time = now;  // The silence of a peer is no fault of the link.
      if (!is_reachable(peer) || has_detour(std::minmax(node, peer))) continue;
      longest_stall = std::max(longest_stall, stalls->second.reported_at - start_time);
      is_training &= stalls->second.is_training;
      stalled_links.emplace_back(node, peer);
    }
  }
  // On a congested network stalls come and go, so the timeout follows them
  // (journal/measurements/scale.md).
  const Duration timeout = std::max(
      {min_timeout, kLinkTimeoutPerWorker * placement.nodes_size(), kStallMargin * recent_stall_});
  if (longest_stall <= std::min(timeout, kMaxLinkTimeout)) return;
  recent_stall_ = longest_stall;
  std::set<WorkerLink> links = broken_links_;
  for (const auto& [node, peer] : stalled_links) links.insert(std::minmax(node, peer));
  if (is_training && AllowDetours(placement, links, is_reachable)) {
    for (const WorkerLink& link : links) {
      if (!broken_links_.insert(link).second) continue;
      spdlog::warn("the link between {} and {} is broken and gets a detour",
                   GetNode(placement, link.first).name(), GetNode(placement, link.second).name());
    }
    return;
  }
  std::ranges::copy(broken_links_, std::back_inserter(stalled_links));
  ExcludeWorker(placement, is_reachable, stalled_links, now);
}

void BrokenLinkDetector::ReplaceExclusionsWithDetours(const Placement& placement,
                                                      const NodePredicate& is_reachable,
                                                      TimePoint now) {
  // Returns the newest process of the worker, or an index beyond the nodes if it has none.
  const auto find_node = [&](const std::string& name) {
    auto index = static_cast<uint32_t>(placement.nodes_size());
    for (uint32_t node = 0; std::cmp_less(node, placement.nodes_size()); ++node) {
      if (GetNode(placement, node).name() == name) index = node;
    }
    return index;
  };
  for (auto& [name, exclusion] : exclusions_) {
    if (now >= exclusion.ends_at || exclusion.peer.empty()) continue;
    const WorkerLink link = std::minmax({find_node(name), find_node(exclusion.peer)});
    if (!FindForwarder(placement, link, broken_links_, is_reachable)) continue;
    spdlog::info("the link between {} and {} gets a detour, so {} is no longer excluded", name,
                 exclusion.peer, name);
    exclusion.ends_at = now;
    if (std::cmp_less(link.second, placement.nodes_size())) broken_links_.insert(link);
  }
}

void BrokenLinkDetector::ExcludeWorker(const Placement& placement,
                                       const NodePredicate& is_reachable, const StalledLinks& links,
                                       TimePoint now) {
  // The node with the most broken links is excluded; of two, the one that does not answer.
  std::map<std::string, int> scores;
  std::map<std::string, std::set<std::string>> peers;  // The other ends of each node's links.
  std::map<std::string, uint32_t> host_ids;
  for (const auto& [node_index, peer_index] : links) {
    const proto::job::Node& node = GetNode(placement, node_index);
    const proto::job::Node& peer = GetNode(placement, peer_index);
    scores[node.name()] += 2;
    scores[peer.name()] += 3;
    peers[node.name()].insert(peer.name());
    peers[peer.name()].insert(node.name());
    host_ids[node.name()] = node.host_id();
    host_ids[peer.name()] = peer.host_id();
  }
  // The link of an excluded worker carries no traffic, but still counts against its other end.
  std::set<std::string> suspects;
  for (const auto& [name, exclusion] : exclusions_) {
    if (now < exclusion.ends_at && scores.contains(exclusion.peer)) suspects.insert(exclusion.peer);
  }
  // Excluding a segment's last replica would end the attempt, so the link's other end is preferred.
  for (const uint32_t node : ListLastHolders(placement, is_reachable)) {
    const auto score = scores.find(GetNode(placement, node).name());
    if (score != scores.end()) score->second -= 2;
    suspects.erase(GetNode(placement, node).name());
  }
  for (const std::string& suspect : suspects) scores[suspect] += 2 + 3;
  const std::string& name =
      std::ranges::max_element(scores, {}, &decltype(scores)::value_type::second)->first;
  for (auto& [other_name, other] : exclusions_) {
    if (other.peer == name) other.ends_at = std::min(other.ends_at, now);
  }
  Exclusion& exclusion = exclusions_[name];
  exclusion.peer = peers[name].size() == 1 ? *peers[name].begin() : "";
  const bool has_local_peer = std::ranges::any_of(
      peers[name], [&](const std::string& peer) { return host_ids[peer] == host_ids[name]; });
  exclusion.host_id = has_local_peer ? 0 : host_ids[name];
  exclusion.duration = std::clamp(2 * exclusion.duration, kFirstExclusion, kMaxExclusion);
  exclusion.ends_at = now + exclusion.duration;
  spdlog::warn("worker {} has a broken link to another worker and is excluded for {:.0f} s", name,
               ToSeconds(exclusion.duration));
}

}  // namespace dsgd
