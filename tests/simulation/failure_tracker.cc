#include "simulation/failure_tracker.h"

#include <algorithm>

#include "protocol/relay_tree.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// The coordinator may still act on a fault for this long after the fault has ended.
constexpr Duration kReactionTime = 2s;
// It may count on the copies of a dead node for this long.
constexpr Duration kMaxDetectionTime = 7s;

template <typename Failures>
size_t CountUnion(const Failures& failures, const std::vector<std::string>& names) {
  return failures.size() +
         std::ranges::count_if(names, [&](const auto& name) { return !failures.contains(name); });
}

}  // namespace

FailureTracker::FailureTracker(const SimulatedCluster& cluster, const StoreHistory& history)
    : cluster_(cluster), history_(history) {}

void FailureTracker::AddWorkerFailure(const std::string& name, TimePoint ends_at) {
  worker_failures_.try_emplace(name);
  available_at_[name] = std::max(available_at_[name], ends_at + kReactionTime);
}

void FailureTracker::AddLinkFailure(const std::string& link_name, TimePoint ends_at) {
  worker_failures_[link_name] = std::max(worker_failures_[link_name], ends_at + kReactionTime);
}

void FailureTracker::AddOnlyLinkFailure(const std::string& worker, const std::string& peer,
                                        TimePoint ends_at) {
  TimePoint& end_time = only_link_failures_[{worker, peer}];
  end_time = std::max(end_time, ends_at + kReactionTime);
}

size_t FailureTracker::CountExcludedPeers() const {
  return CountWorkerFailures({excluded_peers_.begin(), excluded_peers_.end()}) -
         CountWorkerFailures();
}

void FailureTracker::AddDiskFailure(const std::string& name) {
  disk_failures_.insert(name);
  disk_failed_at_ = cluster_.simulator.GetTime();
  may_have_lost_versions_ |= disk_failures_.size() > 2;
}

void FailureTracker::AddUnavailability(const std::string& name, TimePoint ends_at) {
  available_at_[name] = std::max(available_at_[name], ends_at + kReactionTime);
  available_count_ = std::min(available_count_, CountAvailableWorkers());
}

bool FailureTracker::StartDrain(const std::string& name) {
  AddUnavailability(name, cluster_.simulator.GetTime());
  return draining_names_.insert(name).second;
}

void FailureTracker::EndDrain(const std::string& name) {
  AddUnavailability(name, cluster_.simulator.GetTime());
  draining_names_.erase(name);
}

void FailureTracker::Update() {
  const TimePoint now = cluster_.simulator.GetTime();
  const bool is_idle = history_.running_job_id.empty();
  const auto has_replica = [&placement = history_.state.placement()](const std::string& name) {
    return std::ranges::any_of(ListMemberNodes(placement), [&](uint32_t node) {
      return GetNode(placement, node).name() == name;
    });
  };
  for (const auto& [link, end_time] : only_link_failures_) {
    if (now <= end_time && has_replica(link.first) && !has_replica(link.second) &&
        std::ranges::count(history_.state.placement().nodes(), link.second,
                           &proto::job::Node::name) > 0)
      excluded_peers_.insert(link.second);
  }
  if (is_idle || AreSegmentsReplicated()) {
    excluded_peers_.clear();
    std::erase_if(worker_failures_, [&](const auto& failure) { return failure.second <= now; });
    available_count_ = CountAvailableWorkers();
  }
  if (!disk_failures_.empty() && is_idle && now > disk_failed_at_ + kMaxDetectionTime &&
      AreReplicated(history_.ListNeededBlobs())) {
    disk_failures_.clear();
  }
}

size_t FailureTracker::CountWorkerFailures(const std::vector<std::string>& names) const {
  return CountUnion(worker_failures_, names);
}

size_t FailureTracker::CountDiskFailures(const std::vector<std::string>& names) const {
  return CountUnion(disk_failures_, names);
}

size_t FailureTracker::GetExpectedReplicaCount() const {
  return std::min(available_count_, GetRequestedReplicaCount());
}

bool FailureTracker::AreVersionsReplicated() const {
  return AreReplicated(history_.ListLiveShards());
}

bool FailureTracker::AreReplicated(const std::vector<Digest>& blobs) const {
  return std::ranges::all_of(
      blobs, [&](const Digest& blob) { return cluster_.CountDurableCopies(blob) >= 3; });
}

bool FailureTracker::AreSegmentsReplicated() const {
  if (!history_.IsTraining()) return false;
  const Placement& placement = history_.state.placement();
  const size_t expected_count =
      std::clamp<size_t>(CountAvailableWorkers(), 1, GetRequestedReplicaCount());
  const auto is_intact = [&](const Member& member) {
    const proto::job::Node& node = placement.nodes(static_cast<int>(member.node()));
    return member.stage() == Member::IN_SYNC && IsAvailable(node.name()) &&
           cluster_.nodes.at(node.name()).identity.incarnation == node.incarnation();
  };
  return std::ranges::all_of(placement.segments(), [&](const auto& segment) {
    return std::cmp_greater_equal(std::ranges::count_if(segment.members(), is_intact),
                                  expected_count);
  });
}

bool FailureTracker::IsAvailable(const std::string& name) const {
  if (draining_names_.contains(name)) return false;
  const auto entry = available_at_.find(name);
  return entry == available_at_.end() || entry->second <= cluster_.simulator.GetTime();
}

size_t FailureTracker::CountAvailableWorkers() const {
  return std::ranges::count_if(cluster_.worker_names,
                               [&](const std::string& name) { return IsAvailable(name); });
}

size_t FailureTracker::GetRequestedReplicaCount() const {
  return history_.jobs.at(history_.running_job_id).request.at("replicas");
}

}  // namespace dsgd
