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
                                          const std::function<bool(uint32_t)>& is_reachable,
                                          Duration min_timeout, TimePoint now) {
  // The node with the most broken links is excluded; of two, the one that does not answer.
  std::map<std::string, int> scores;
  std::map<std::string, std::set<std::string>> peers;  // The other ends of each node's links.
  std::map<std::string, uint32_t> host_ids;
  Duration longest_stall{};
  recent_stall_ = recent_stall_ * kRetainedStallPerMille / 1000;
  for (int index = 0; index < placement.nodes_size(); ++index) {
    const proto::job::Node& node = placement.nodes(index);
    const auto stalls = stalls_.find(node.incarnation());
    if (stalls == stalls_.end()) continue;
    const auto ended_durations = std::exchange(stalls->second.ended_durations, {});
    if (!is_reachable(index)) continue;
    for (const auto& [peer, duration] : ended_durations) {
      if (is_reachable(peer)) recent_stall_ = std::max(recent_stall_, duration);
    }
    for (const auto& [peer, start_time] : stalls->second.start_times) {
      if (!is_reachable(peer)) continue;
      longest_stall = std::max(longest_stall, stalls->second.reported_at - start_time);
      const std::string& peer_name = GetNode(placement, peer).name();
      scores[node.name()] += 2;
      scores[peer_name] += 3;
      peers[node.name()].insert(peer_name);
      peers[peer_name].insert(node.name());
      host_ids[node.name()] = node.host_id();
      host_ids[peer_name] = GetNode(placement, peer).host_id();
    }
  }
  // On a congested network stalls come and go, so the timeout follows them
  // (journal/measurements/scale.md).
  const Duration timeout = std::max(
      {min_timeout, kLinkTimeoutPerWorker * placement.nodes_size(), kStallMargin * recent_stall_});
  if (longest_stall <= std::min(timeout, kMaxLinkTimeout)) return;
  recent_stall_ = longest_stall;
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
