#include "coordinator/health/worker_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "blob/blob_repair.h"
#include "coordinator/run/ring_order.h"
#include "coordinator/run/worker_selection.h"
#include "protocol/relay_tree.h"

namespace dsgd {
namespace {

constexpr double kLittleMemoryRatio = 0.98;  // Machines of one type differ by less.

bool IsEqual(const proto::job::ReplicaStatus& left, const proto::job::ReplicaStatus& right) {
  return left.segment() == right.segment() && left.has_ratings() == right.has_ratings() &&
         left.has_rows() == right.has_rows();
}

bool SpanDomains(const std::vector<const NodeRecord*>& workers) {
  return std::ranges::any_of(workers, [&](const NodeRecord* worker) {
    return worker->identity.failure_domain != workers.front()->identity.failure_domain;
  });
}

}  // namespace

WorkerMonitor::WorkerMonitor(EventLoop& loop, const Membership& membership,
                             const WorkerSpeeds& speeds, uint32_t replica_count)
    : loop_(loop), membership_(membership), speeds_(speeds), replica_count_(replica_count) {}

bool WorkerMonitor::RecordStatus(const NodeRecord& node, Status status) {
  const uint64_t incarnation = node.identity.incarnation;
  const auto [entry, is_first] = statuses_.try_emplace(incarnation);
  Status& previous = entry->second;
  const bool is_changed = is_first || status.ingest_state() != previous.ingest_state() ||
                          status.restore().state() != previous.restore().state() ||
                          status.restore().has_input() != previous.restore().has_input() ||
                          !std::ranges::equal(status.replicas(), previous.replicas(), IsEqual);
  link_detector_.RecordStatus(incarnation, status, loop_.GetTime());
  blocked_detector_.RecordActivity(node.identity.name, status.activity(), loop_.GetTime());
  straggler_detector_.RecordStatus(incarnation, node.identity.thread_count, status);
  if (const auto retired = retired_incarnations_.find(node.identity.name);
      retired != retired_incarnations_.end() && retired->second != incarnation) {
    retired_incarnations_.erase(retired);
    straggler_detector_.RecordStragglerRestart();
  }
  previous = std::move(status);
  return is_changed;
}

void WorkerMonitor::RecordSessionEnd(const NodeRecord& node, Duration silence_timeout) {
  statuses_.erase(node.identity.incarnation);
  link_detector_.ForgetStatus(node.identity.incarnation);
  blocked_detector_.ForgetWorker(node.identity.name);
  const TimePoint now = loop_.GetTime();
  backoff_.RecordSessionEnd(node, now);
  if (node.is_draining || node.is_leaving || !node.fault.empty()) silence_timeout = {};
  if (silences_.StartSilence(node, now - membership_.GetFailureTimeout(), silence_timeout, now)) {
    spdlog::info("worker {} keeps its work for up to {:.1f} s of silence", node.identity.name,
                 ToSeconds(silence_timeout));
  } else {
    backoff_.RecordLoss(node, now);
  }
}

void WorkerMonitor::UpdateSilences(const std::function<bool(const NodeRecord&)>& is_lost) {
  // Every worker waits for a silent one, so the usage of that time shows no straggler.
  if (silences_.IsAwaitingAny()) straggler_detector_.ForgetUsage();
  for (const NodeRecord* node : silences_.UpdateSilences(is_lost, loop_.GetTime()))
    backoff_.RecordLoss(*node, loop_.GetTime());
}

void WorkerMonitor::ForgetStatuses() {
  statuses_.clear();
  UpdateSilences([](const NodeRecord&) { return true; });
  link_detector_.ForgetStatuses();
  blocked_detector_.StartAttempt(loop_.GetTime());
  straggler_detector_.ForgetUsage();
}

void WorkerMonitor::UpdateBackoffs(bool is_building_segments) {
  UpdateSilences([this](const NodeRecord& node) { return IsRefusing(DescribeNode(node)); });
  const std::set<uint64_t> previous = std::exchange(suspended_incarnations_, {});
  needs_slow_workers_ = false;
  if (!slow_incarnations_.empty()) {
    const std::vector<const NodeRecord*> fast_workers = ListHealthyRecords();
    needs_slow_workers_ = true;  // So that the next list includes them.
    needs_slow_workers_ =
        fast_workers.size() < replica_count_ ||
        (replica_count_ > 1 && !SpanDomains(fast_workers) && SpanDomains(ListHealthyRecords()));
  }
  if (backoff_.IsEmpty()) return;
  const TimePoint now = loop_.GetTime();
  backoff_.UpdatePeriods(now);
  std::vector<const NodeRecord*> workers = ListHealthyRecords();
  const std::vector<const NodeRecord*> crashing = backoff_.SelectCrashLoops(workers, now);
  if (is_building_segments || workers.size() >= crashing.size() + replica_count_) {
    for (const NodeRecord* node : crashing) {
      suspended_incarnations_.insert(node->identity.incarnation);
      std::erase(workers, node);
      if (!previous.contains(node->identity.incarnation))
        spdlog::warn("worker {} keeps restarting and gets no work for now", node->identity.name);
    }
  }
  const auto returned = std::ranges::partition(
      workers, [&](const NodeRecord* node) { return !backoff_.HasRecentLoss(*node, now); });
  // If many workers timed out, the cause was not theirs.
  const size_t other_count = workers.size() - returned.size();
  if (other_count < replica_count_ || returned.size() > 2 + other_count / 10) return;
  for (const NodeRecord* node : returned)
    suspended_incarnations_.insert(node->identity.incarnation);
}

const WorkerMonitor::Status* WorkerMonitor::FindStatus(const Node& node) const {
  const auto entry = statuses_.find(node.incarnation());
  return entry == statuses_.end() ? nullptr : &entry->second;
}

uint64_t WorkerMonitor::GetMemoryLimit(const Node& node) const {
  const auto entry = membership_.GetNodes().find(node.name());
  return entry == membership_.GetNodes().end() ? 0 : entry->second.identity.memory_limit_bytes;
}

uint64_t WorkerMonitor::GetMinMemoryBytes() const {
  uint64_t bytes = UINT64_MAX;
  for (const NodeRecord* worker : ListHealthyRecords())
    bytes = std::min(bytes, worker->identity.memory_limit_bytes);
  return bytes;
}

size_t WorkerMonitor::CountExpectedWorkers() const {
  return membership_.CountExpectedWorkers() + membership_.GetUnregisteredWorkerCount() -
         std::ranges::count_if(membership_.GetNodes(), [this](const auto& entry) {
           const NodeRecord& node = entry.second;
           return node.is_live && !node.is_draining &&
                  failed_incarnations_.contains(node.identity.incarnation);
         });
}

size_t WorkerMonitor::CountAbsentWorkers() const {
  return membership_.CountExpectedWorkers() -
         std::ranges::count_if(membership_.GetNodes(), [this](const auto& entry) {
           return entry.second.is_live && entry.second.identity.role == NodeRole::kWorker &&
                  !membership_.IsDraining(entry.first);
         });
}

size_t WorkerMonitor::CountExcludedWorkers() const {
  return std::ranges::count_if(
      std::views::values(membership_.GetNodes()), [this](const auto& node) {
        return node.IsEligible() && GetHealth(DescribeNode(node)) == NodeHealth::kUnreachable;
      });
}

bool WorkerMonitor::MayGainWorkers() const {
  return ListHealthyRecords().size() < CountExpectedWorkers() ||
         membership_.CountExpectedWorkers() > initial_worker_count_;
}

void WorkerMonitor::ReinstateWorkers() {
  slow_incarnations_.clear();
  suspended_incarnations_.clear();
  backoff_ = {};
}

bool WorkerMonitor::HasLittleMemory(const NodeRecord& node) const {
  const auto get_limit = [](const NodeRecord& record) {
    return static_cast<double>(record.identity.memory_limit_bytes);
  };
  std::vector<double> limits;  // The larger ones.
  size_t worker_count = 1;
  for (const NodeRecord* worker : ListHealthyRecords()) {
    if (worker != &node) ++worker_count;
    if (get_limit(node) < kLittleMemoryRatio * get_limit(*worker))
      limits.push_back(get_limit(*worker));
  }
  if (2 * limits.size() >= worker_count) return true;
  // The smallest worker limits the size of each worker's part.
  std::ranges::sort(limits, std::greater());
  double count = 0;
  return std::ranges::any_of(limits, [&](double limit) {
    return ++count * limit > static_cast<double>(worker_count) * get_limit(node);
  });
}

std::map<std::string, uint32_t> WorkerMonitor::MapWorkersToHosts() const {
  std::vector<Node> nodes;
  for (const auto& [name, record] : membership_.GetNodes()) {
    if (record.identity.role == NodeRole::kWorker) nodes.push_back(DescribeNode(record));
  }
  std::map<std::string, uint32_t> hosts;
  for (size_t index = 0; const uint32_t host : ListHostIndices(nodes))
    hosts[nodes[index++].name()] = host;
  return hosts;
}

NodeHealth WorkerMonitor::GetHealth(const Node& node) const {
  const auto entry = membership_.GetNodes().find(node.name());
  if (entry == membership_.GetNodes().end()) return NodeHealth::kUnreachable;
  const NodeRecord& record = entry->second;
  if (record.identity.incarnation != node.incarnation() ||
      failed_incarnations_.contains(node.incarnation())) {
    return NodeHealth::kGone;
  }
  const bool is_awaited = !record.is_live && silences_.IsAwaited(node.incarnation());
  if ((!record.is_live && !is_awaited) || link_detector_.IsExcluded(node, loop_.GetTime()) ||
      blocked_detector_.IsExcluded(node.name(), loop_.GetTime())) {
    return NodeHealth::kUnreachable;
  }
  return (record.IsEligible() || is_awaited) && !IsSlow(node) &&
                 !suspended_incarnations_.contains(node.incarnation())
             ? NodeHealth::kHealthy
             : NodeHealth::kRetiring;
}

bool WorkerMonitor::IsCutOff(const Node& node) const {
  const auto entry = membership_.GetNodes().find(node.name());
  return (entry == membership_.GetNodes().end() || !entry->second.is_live) &&
         GetHealth(node) == NodeHealth::kUnreachable && membership_.MayOthersReach(node.address());
}

ReplicaContent WorkerMonitor::GetContent(const Node& node, uint32_t segment,
                                         const Member& member) const {
  const Status* status = FindStatus(node);
  if (status == nullptr || status->generation() < member.since_generation()) {
    return ReplicaContent::kUnknown;
  }
  for (const auto& replica : status->replicas()) {
    if (replica.segment() != segment || !replica.has_ratings()) continue;
    return replica.has_rows() ? ReplicaContent::kRows : ReplicaContent::kRatings;
  }
  return ReplicaContent::kNothing;
}

std::vector<const NodeRecord*> WorkerMonitor::ListHealthyRecords() const {
  std::vector<const NodeRecord*> records;
  for (const auto& [name, record] : membership_.GetNodes()) {
    if (record.identity.role == NodeRole::kWorker &&
        GetHealth(DescribeNode(record)) == NodeHealth::kHealthy) {
      records.push_back(&record);
    }
  }
  return records;
}

std::vector<WorkerMonitor::Node> WorkerMonitor::ListHealthyWorkers() const {
  return ArrangeWorkers(ListHealthyRecords(), speeds_);
}

std::vector<WorkerMonitor::Node> WorkerMonitor::ListRetiringWorkers() const {
  std::vector<Node> nodes;
  for (const auto& [name, record] : membership_.GetNodes()) {
    Node node = DescribeNode(record);
    if (record.identity.role == NodeRole::kWorker && GetHealth(node) == NodeHealth::kRetiring)
      nodes.push_back(std::move(node));
  }
  return nodes;
}

NodePredicate WorkerMonitor::MakeReachabilityPredicate(const Placement& placement) const {
  return [this, &placement](uint32_t index) {
    return std::cmp_less(index, placement.nodes_size()) &&
           !silences_.IsAwaited(GetNode(placement, index).incarnation()) &&
           GetHealth(GetNode(placement, index)) <= NodeHealth::kRetiring;
  };
}

void WorkerMonitor::DetectBrokenLinks(const Placement& placement, bool is_ingesting) {
  link_detector_.DetectBrokenLink(placement, MakeReachabilityPredicate(placement), is_ingesting,
                                  membership_.GetFailureTimeout(), loop_.GetTime());
}

void WorkerMonitor::ReplaceExclusionsWithDetours(const Placement& placement) {
  if (ListHealthyRecords().size() >= replica_count_) return;
  link_detector_.ReplaceExclusionsWithDetours(placement, MakeReachabilityPredicate(placement),
                                              loop_.GetTime());
}

void WorkerMonitor::ExtendLinkExclusions(Duration duration) {
  const size_t eligible_count =
      std::ranges::count_if(membership_.GetNodes(), [](const auto& entry) {
        return entry.second.identity.role == NodeRole::kWorker && entry.second.IsEligible();
      });
  // If most workers are excluded, the cause is not theirs.
  if (2 * ListHealthyRecords().size() >= eligible_count)
    link_detector_.ExtendExclusions(duration, loop_.GetTime());
}

// A failing disk explains why a worker is blocked, and the others may only wait for it. The idle
// workers that share the disk would block the job next. Without such a disk, if many hosts or most
// workers are blocked, the cause is not theirs.
std::set<std::string> WorkerMonitor::SelectBlockingWorkers(
    const std::set<std::string>& blocked_names) const {
  const std::map<std::string, uint32_t> hosts = MapWorkersToHosts();
  const auto has_failing_disk = [this](const std::string& name) {
    const NodeRecord& node = membership_.GetNodes().at(name);
    return node.is_live && !node.fault.empty() && !HasFullDisk(&node);
  };
  std::set<uint32_t> blocked_hosts;
  std::set<uint32_t> failing_hosts;
  for (const std::string& name : blocked_names) {
    blocked_hosts.insert(hosts.at(name));
    if (has_failing_disk(name)) failing_hosts.insert(hosts.at(name));
  }
  std::set<std::string> names;
  for (const auto& [name, host] : hosts) {
    if (failing_hosts.contains(host) && has_failing_disk(name)) names.insert(name);
  }
  if (names.empty() && blocked_hosts.size() <= kToleratedFailureCount &&
      blocked_names.size() <= std::max(kToleratedFailureCount, hosts.size() / 2)) {
    names = blocked_names;
  }
  const auto remains = [&](const NodeRecord* node) { return !names.contains(node->identity.name); };
  if (std::ranges::none_of(ListHealthyRecords(), remains)) return {};
  return names;
}

void WorkerMonitor::DetectBlockedWorkers() {
  blocked_detector_.DetectBlockedWorkers(
      std::bind_front(&WorkerMonitor::SelectBlockingWorkers, this), loop_.GetTime());
}

void WorkerMonitor::DetectStragglers(const Placement& placement, const ProgressEstimate& estimate) {
  std::vector<uint32_t> nodes;
  std::set<uint64_t> incarnations;
  const std::vector<uint32_t> members = ListMemberNodes(placement);
  for (uint32_t index = 0; std::cmp_less(index, placement.nodes_size()); ++index) {
    const Node& node = GetNode(placement, index);
    if (!members.empty() && !std::ranges::binary_search(members, index)) continue;
    incarnations.insert(node.incarnation());
    if (FindStatus(node) != nullptr && GetHealth(node) == NodeHealth::kHealthy)
      nodes.push_back(index);
  }
  const auto count_spares = [&] {
    return CountFastSpares(ListHealthyWorkers(), incarnations, replica_count_);
  };
  for (const Straggler& straggler : straggler_detector_.DetectStragglers(
           {placement, estimate, nodes, replica_count_, count_spares})) {
    const Node& node = GetNode(placement, straggler.node);
    slow_incarnations_.insert(node.incarnation());
    retired_incarnations_[node.name()] = node.incarnation();
    spdlog::warn("worker {} {} and is being replaced", node.name(), straggler.reason);
  }
}

}  // namespace dsgd
