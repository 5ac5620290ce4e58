// Holds the statuses of one job's workers, and derives each worker's health from its session and
// from the detectors.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/health/blocked_worker_detector.h"
#include "coordinator/health/broken_link_detector.h"
#include "coordinator/health/rejoin_backoff.h"
#include "coordinator/health/silence_budget.h"
#include "coordinator/health/straggler_detector.h"
#include "coordinator/membership/membership.h"
#include "coordinator/run/worker_view.h"
#include "protocol/job.pb.h"

namespace dsgd {

class WorkerMonitor final : public WorkerView {
 public:
  WorkerMonitor(EventLoop& loop, const Membership& membership, const WorkerSpeeds& speeds,
                uint32_t replica_count);

  // Returns whether anything but counters has changed.
  bool RecordStatus(const NodeRecord& node, Status status);
  // A status is valid only within its session and attempt. The worker stays healthy until its
  // silences add up to `silence_timeout`, its host refuses connections or the attempt ends.
  void RecordSessionEnd(const NodeRecord& node, Duration silence_timeout = {});
  void ForgetStatuses();

  const Status* FindStatus(const Node& node) const override;

  // For the rest of the job, this process counts as one that has ended.
  void RecordFailure(const NodeRecord& node) {
    failed_incarnations_.insert(node.identity.incarnation);
  }
  // Returns whether the healthy workers with clearly more memory than `node` are the majority, or
  // can hold a larger job than all can.
  bool HasLittleMemory(const NodeRecord& node) const;
  std::vector<const NodeRecord*> ListHealthyRecords() const;
  // Returns the host of each worker of this term by name, as ListHostIndices.
  std::map<std::string, uint32_t> MapWorkersToHosts() const;

  NodeHealth GetHealth(const Node& node) const override;
  bool IsAwaited(const Node& node) const override {
    return GetHealth(node) <= NodeHealth::kRetiring &&
           !membership_.GetNodes().at(node.name()).is_live;
  }
  bool HasSession(const std::string& name) const override {
    const auto entry = membership_.GetNodes().find(name);
    return entry != membership_.GetNodes().end() && entry->second.is_live;
  }
  bool IsLeaving(const Node& node) const override {
    return GetHealth(node) == NodeHealth::kRetiring &&
           membership_.GetNodes().at(node.name()).is_leaving;
  }
  bool IsSlow(const Node& node) const override {
    return !needs_slow_workers_ && slow_incarnations_.contains(node.incarnation());
  }
  size_t CountSlowWorkers() const override { return slow_incarnations_.size(); }
  std::set<WorkerLink> GetBrokenLinks() const override { return link_detector_.GetBrokenLinks(); }
  bool IsRefusing(const Node& node) const override {
    return membership_.IsAnnouncementRefused(node.address());
  }
  bool IsCutOff(const Node& node) const override;
  Duration GetEarlierSilence(const Node& node) const override {
    return membership_.GetEarlierSilence(node.name());
  }
  ReplicaContent GetContent(const Node& node, uint32_t segment,
                            const Member& member) const override;

  std::vector<Node> ListHealthyWorkers() const override;
  std::vector<Node> ListRetiringWorkers() const override;
  uint64_t GetMemoryLimit(const Node& node) const override;
  uint64_t GetMinMemoryBytes() const override;
  size_t CountExpectedWorkers() const override;
  size_t CountAbsentWorkers() const override;
  size_t CountExcludedWorkers() const override;
  bool MayGainWorkers() const override;
  TimePoint GetLastSessionChange() const override { return membership_.GetLastSessionChange(); }
  // Makes slow workers, and those in a backoff period, healthy again.
  void ReinstateWorkers();

  // As BrokenLinkDetector::DetectBrokenLink.
  void DetectBrokenLinks(const Placement& placement, bool is_ingesting);
  // As in BrokenLinkDetector, if too few workers are healthy for all replicas of a segment.
  void ReplaceExclusionsWithDetours(const Placement& placement);
  // As BrokenLinkDetector::ExtendExclusions, unless no worker is healthy.
  void ExtendLinkExclusions(Duration duration);

  // As the methods of BlockedWorkerDetector.
  void DetectBlockedWorkers();
  std::set<std::string> ListBlockedWorkers() const {
    return blocked_detector_.ListBlockedWorkers();
  }
  void ForgetBlockedWorkers() { blocked_detector_.ForgetWorkers(); }
  TimePoint GetProgressTime() const { return blocked_detector_.GetProgressTime(); }

  // Retires, until the job needs them, the workers whose replacement saves time. Call it every 100
  // ms.
  void DetectStragglers(const Placement& placement, const ProgressEstimate& estimate);
  const TrainingTotalsByWorker& GetTrainingTotals() const {
    return straggler_detector_.GetTrainingTotals();
  }

  // Suspends the workers in a backoff period, unless they are needed, and reinstates slow ones that
  // are. Call it every 100 ms, and after a change of the sessions. While `is_building_segments`, a
  // restart repeats work, so a worker in a crash loop is suspended even if replicas need it.
  void UpdateBackoffs(bool is_building_segments = false);

 private:
  std::set<std::string> SelectBlockingWorkers(const std::set<std::string>& blocked_names) const;
  NodePredicate MakeReachabilityPredicate(const Placement& placement) const;
  void UpdateSilences(const std::function<bool(const NodeRecord&)>& is_lost);

  EventLoop& loop_;
  const Membership& membership_;
  const WorkerSpeeds& speeds_;
  const uint32_t replica_count_;
  const size_t initial_worker_count_ = membership_.CountExpectedWorkers();
  std::map<uint64_t, Status> statuses_;  // By incarnation.
  BrokenLinkDetector link_detector_;
  BlockedWorkerDetector blocked_detector_;
  SilenceBudget silences_;
  RejoinBackoff backoff_;
  std::set<uint64_t> suspended_incarnations_;  // In a backoff period, and not needed.
  StragglerDetector straggler_detector_;
  std::set<uint64_t> slow_incarnations_;
  std::map<std::string, uint64_t> retired_incarnations_;  // By name, until the worker restarts.
  bool needs_slow_workers_ = false;  // The others are too few, or in one domain.
  std::set<uint64_t> failed_incarnations_;
};

}  // namespace dsgd
