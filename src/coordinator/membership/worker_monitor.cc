#include "coordinator/membership/worker_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/median.h"
#include "coordinator/membership/ring_order.h"
#include "coordinator/run/worker_selection.h"

namespace dsgd {
namespace {

constexpr double kLittleMemoryRatio = 0.98;  // Machines of one type differ by less.

bool IsEqual(const proto::job::ReplicaStatus& left, const proto::job::ReplicaStatus& right) {
  return left.segment() == right.segment() && left.has_ratings() == right.has_ratings() &&
         left.has_rows() == right.has_rows();
}

}  // namespace

WorkerMonitor::WorkerMonitor(EventLoop& loop, const Membership& membership,
                             const WorkerSpeeds& speeds, uint32_t replica_count)
    : loop_(loop), membership_(membership), speeds_(speeds), replica_count_(replica_count) {}

bool WorkerMonitor::RecordStatus(const NodeRecord& node, Status status) {
  const auto [entry, is_first] = workers_.try_emplace(node.identity.name);
  Observation& worker = entry->second;
  const bool is_changed = is_first || status.ingest_state() != worker.status.ingest_state() ||
                          status.restore().state() != worker.status.restore().state() ||
                          status.restore().has_input() != worker.status.restore().has_input() ||
                          !std::ranges::equal(status.replicas(), worker.status.replicas(), IsEqual);
  worker.incarnation = node.identity.incarnation;
  link_detector_.RecordStatus(worker.incarnation, status, loop_.GetTime());
  straggler_detector_.RecordStatus(worker.incarnation, node.identity.thread_count, status);
  worker.status = std::move(status);
  return is_changed;
}

void WorkerMonitor::RecordSessionEnd(const NodeRecord& node) {
  workers_.erase(node.identity.name);
  link_detector_.ForgetStatus(node.identity.incarnation);
  backoff_.RecordSessionEnd(node, loop_.GetTime());
}

void WorkerMonitor::ForgetStatuses() {
  workers_.clear();
  link_detector_.ForgetStatuses();
  straggler_detector_.ForgetUsage();
}

void WorkerMonitor::UpdateBackoffs() {
  suspended_incarnations_.clear();
  std::set<uint64_t> incarnations;
  size_t returned_count = 0;
  for (const NodeRecord* node : backoff_.UpdatePeriods(loop_.GetTime())) {
    incarnations.insert(node->identity.incarnation);
    returned_count += GetHealth(DescribeNode(*node)) == NodeHealth::kHealthy ? 1 : 0;
  }
  if (incarnations.empty()) return;
  // If many workers timed out, the cause was not theirs.
  const size_t other_count = ListHealthyRecords().size() - returned_count;
  if (other_count >= replica_count_ && returned_count <= 2 + other_count / 10) {
    suspended_incarnations_ = std::move(incarnations);
  }
}

const WorkerMonitor::Status* WorkerMonitor::FindStatus(const Node& node) const {
  const auto worker = workers_.find(node.name());
  if (worker == workers_.end() || worker->second.incarnation != node.incarnation()) return nullptr;
  return &worker->second.status;
}

uint64_t WorkerMonitor::GetMinMemoryBytes() const {
  uint64_t bytes = UINT64_MAX;
  for (const NodeRecord* worker : ListHealthyRecords())
    bytes = std::min(bytes, worker->identity.memory_limit_bytes);
  return bytes;
}

bool WorkerMonitor::HasLittleMemory(const NodeRecord& node) const {
  const auto get_limit = [](const NodeRecord& record) {
    return static_cast<double>(record.identity.memory_limit_bytes);
  };
  std::vector<double> limits = {get_limit(node)};
  for (const NodeRecord* worker : ListHealthyRecords()) {
    if (worker != &node) limits.push_back(get_limit(*worker));
  }
  return get_limit(node) < kLittleMemoryRatio * ComputeMedian(std::move(limits));
}

NodeHealth WorkerMonitor::GetHealth(const Node& node) const {
  const auto entry = membership_.GetNodes().find(node.name());
  if (entry == membership_.GetNodes().end()) return NodeHealth::kUnreachable;
  const NodeRecord& record = entry->second;
  if (record.identity.incarnation != node.incarnation() ||
      failed_incarnations_.contains(node.incarnation())) {
    return NodeHealth::kGone;
  }
  if (!record.is_live || link_detector_.IsExcluded(node.name(), loop_.GetTime())) {
    return NodeHealth::kUnreachable;
  }
  return record.IsEligible() && !IsSlow(node) &&
                 !suspended_incarnations_.contains(node.incarnation())
             ? NodeHealth::kHealthy
             : NodeHealth::kRetiring;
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

void WorkerMonitor::DetectBrokenLinks(const Placement& placement) {
  const auto is_reachable = [&](uint32_t index) {
    return std::cmp_less(index, placement.nodes_size()) &&
           GetHealth(GetNode(placement, index)) <= NodeHealth::kRetiring;
  };
  link_detector_.DetectBrokenLink(placement, is_reachable, membership_.GetFailureTimeout(),
                                  loop_.GetTime());
}

void WorkerMonitor::DetectStragglers(const Placement& placement, const ProgressEstimate& estimate) {
  std::vector<uint32_t> nodes;
  std::set<uint64_t> incarnations;
  std::vector<bool> has_work(placement.nodes_size(), placement.segments().empty());
  for (const auto& segment : placement.segments()) {
    for (const Member& member : segment.members()) has_work[member.node()] = true;
  }
  for (uint32_t index = 0; std::cmp_less(index, placement.nodes_size()); ++index) {
    const Node& node = GetNode(placement, index);
    if (!has_work[index]) continue;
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
    spdlog::warn("worker {} {} and is being replaced", node.name(), straggler.reason);
  }
}

}  // namespace dsgd
