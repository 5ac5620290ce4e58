#include "coordinator/catalog/segment_repair.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace dsgd {
namespace {

// A source from which this many workers could not copy a segment ends its round.
constexpr size_t kMaxTargetsPerSource = 8;
// From the last failure of a round until the next one.
constexpr Duration kSegmentRoundDelay = std::chrono::seconds(10);

}  // namespace

void SegmentRepair::HandleNodeChange(const NodeRecord& node) {
  if (node.identity.role != NodeRole::kWorker) return;
  has_changed_ = true;
  const std::string& name = node.identity.name;
  // A worker that starts to leave tries every target again.
  std::erase_if(ordered_targets_, [&](const auto& entry) { return entry.first.second == name; });
  if (node.is_live) {
    workers_.try_emplace(name);
    return;
  }
  workers_.erase(name);
  for (auto& [target, worker] : workers_) {
    if (worker.copy && worker.copy->source == name) worker.copy.reset();
  }
  for (auto& [key, targets] : ordered_targets_) targets.erase(name);
}

void SegmentRepair::HandleInventory(const NodeRecord& node,
                                    const proto::job::SegmentInventory& inventory) {
  has_changed_ = true;
  WorkerState& worker = workers_[node.identity.name];
  worker.dataset_ids = {inventory.dataset_ids().begin(), inventory.dataset_ids().end()};
  worker.segments.clear();
  for (const proto::job::SegmentId& id : inventory.segments())
    worker.segments.emplace(id.dataset_id(), id.segment());
  if (worker.copy && worker.copy->number == inventory.ended_copy_number()) worker.copy.reset();
}

bool SegmentRepair::IsHandingOver(const std::string& name) const {
  return IsOutdated() || !HasReported(name) || handover_workers_.contains(name);
}

bool SegmentRepair::IsWorkerNeeded(const std::string& name) const {
  return IsOutdated() || !HasReported(name) || needed_workers_.contains(name);
}

bool SegmentRepair::IsOutdated() const {
  const DatasetCopyCounts datasets = list_datasets_();
  return !datasets.empty() && (has_changed_ || datasets != datasets_);
}

// A worker with a faulty disk may never list its segments.
bool SegmentRepair::HasReported(const std::string& name) const {
  const auto worker = workers_.find(name);
  return worker == workers_.end() || !membership_.GetNodes().at(name).fault.empty() ||
         std::ranges::includes(worker->second.dataset_ids, std::views::keys(datasets_));
}

void SegmentRepair::OrderCopies(TimePoint now) {
  if (!handover_workers_.empty() || lacking_count_ == 0) last_copy_time_ = now;
  if (now - last_copy_time_ > kSegmentRoundDelay) {
    last_copy_time_ = now;
    ordered_targets_.clear();
    has_changed_ = true;
  }
  DatasetCopyCounts datasets = list_datasets_();
  if (!membership_.IsSettled() || (!has_changed_ && datasets == datasets_)) return;
  has_changed_ = false;
  datasets_ = std::move(datasets);
  std::erase_if(ordered_targets_,
                [this](const auto& entry) { return !datasets_.contains(entry.first.first.first); });
  busy_sources_.clear();
  needed_workers_.clear();
  handover_workers_.clear();
  tolerated_failure_count_ = SIZE_MAX;
  std::erase_if(holders_by_segment_,
                [this](const auto& entry) { return !datasets_.contains(entry.first.first); });
  for (auto& [segment, holders] : holders_by_segment_) holders.clear();

  size_t eligible_count = 0;
  for (const auto& [name, worker] : workers_) {
    const NodeRecord& node = membership_.GetNodes().at(name);
    eligible_count += node.IsEligible();
    if (worker.copy) busy_sources_.insert(worker.copy->source);
    for (const SegmentId& segment : worker.segments) {
      if (datasets_.contains(segment.first)) holders_by_segment_[segment].push_back(&node);
    }
  }
  std::multimap<size_t, SegmentId> lacking_segments;  // The scarcest first.
  for (const auto& [segment, holders] : holders_by_segment_) {
    const size_t staying_count = std::ranges::count(holders, false, &NodeRecord::is_leaving);
    tolerated_failure_count_ =
        std::min(tolerated_failure_count_, std::max<size_t>(staying_count, 1) - 1);
    const size_t copy_count = std::ranges::count_if(holders, &NodeRecord::IsEligible);
    if (copy_count < std::min<size_t>(datasets_.at(segment.first), eligible_count) ||
        copy_count == 0)
      lacking_segments.emplace(copy_count, segment);
  }
  lacking_count_ = lacking_segments.size();
  for (const auto& [copy_count, segment] : lacking_segments) {
    const Holders& holders = holders_by_segment_.at(segment);
    const bool can_copy = OrderCopy(segment, holders);
    for (const NodeRecord* holder : holders) {
      needed_workers_.insert(holder->identity.name);
      if (can_copy) handover_workers_.insert(holder->identity.name);
    }
  }
}

// A segment has one copy under way at a time, and a worker sends one and receives one.
bool SegmentRepair::OrderCopy(const SegmentId& segment, const Holders& holders) {
  const auto is_receiving = [&](const WorkerState& worker) {
    return worker.copy && worker.copy->segment == segment;
  };
  if (std::ranges::any_of(std::views::values(workers_), is_receiving)) return true;
  const auto rank_target = [&](const NodeRecord& target) {
    size_t shared_domain_count = 0;
    size_t shared_host_count = 0;
    for (const NodeRecord* holder : holders) {
      if (!holder->IsEligible()) continue;
      shared_domain_count += holder->identity.failure_domain == target.identity.failure_domain;
      shared_host_count += holder->identity.GetHostId() == target.identity.GetHostId();
    }
    const WorkerState& worker = workers_.at(target.identity.name);
    return std::tuple(shared_domain_count, shared_host_count,
                      worker.copy || !HasReported(target.identity.name), worker.segments.size());
  };
  bool can_copy = false;
  for (const NodeRecord* source : holders) {
    std::set<std::string>& ordered_targets = ordered_targets_[{segment, source->identity.name}];
    if (ordered_targets.size() >= kMaxTargetsPerSource) continue;
    const bool is_busy = busy_sources_.contains(source->identity.name);
    const NodeRecord* target = nullptr;
    for (const auto& [name, worker] : workers_) {
      const NodeRecord& node = membership_.GetNodes().at(name);
      if (!node.IsEligible() || worker.segments.contains(segment) || ordered_targets.contains(name))
        continue;
      if (target == nullptr || rank_target(node) < rank_target(*target)) target = &node;
      if (is_busy) break;
    }
    if (target == nullptr) continue;
    can_copy = true;
    const std::string& name = target->identity.name;
    if (is_busy || workers_.at(name).copy || !HasReported(name)) continue;
    ordered_targets.insert(name);
    busy_sources_.insert(source->identity.name);
    workers_.at(name).copy = {++order_count_, segment, source->identity.name};
    proto::job::SegmentCopyOrder order;
    order.set_number(order_count_);
    order.mutable_segment()->set_dataset_id(segment.first);
    order.mutable_segment()->set_segment(segment.second);
    order.set_source_address(source->identity.address);
    membership_.Send(name, Topic::kSegments, {order.SerializeAsString()});
    break;
  }
  return can_copy;
}

}  // namespace dsgd
