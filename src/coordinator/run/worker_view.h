// What a run knows about the workers. WorkerMonitor implements it.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/run/detours.h"
#include "coordinator/run/placement_policy.h"
#include "protocol/job.pb.h"

namespace dsgd {

// A worker that has been dead for this long is not expected to return, nor are its copies.
inline constexpr Duration kDeadWorkerLifetime = std::chrono::hours(1);

class WorkerView {
 public:
  using Node = proto::job::Node;
  using Status = proto::job::WorkerStatus;

  virtual ~WorkerView() = default;

  // Returns null unless this very process has reported in its current session.
  virtual const Status* FindStatus(const Node& node) const = 0;
  virtual NodeHealth GetHealth(const Node& node) const = 0;
  std::vector<NodeHealth> ListHealth(const Placement& placement) const {
    std::vector<NodeHealth> health;
    for (const Node& node : placement.nodes()) health.push_back(GetHealth(node));
    return health;
  }
  // Returns the links that have been found broken in this attempt, and need a detour.
  virtual std::set<WorkerLink> GetBrokenLinks() const = 0;
  // Whether the node's host answers that no process listens at its address.
  virtual bool IsRefusing(const Node& node) const = 0;
  // Whether the node has no session, although another meta node may reach it.
  virtual bool IsCutOff(const Node& node) const = 0;
  // As Membership::GetEarlierSilence.
  virtual Duration GetEarlierSilence(const Node& node) const = 0;
  // Returns the memory limit of a node that is healthy or retiring.
  virtual uint64_t GetMemoryLimit(const Node& node) const = 0;
  // Whether the node has no session, and is healthy only in that the job awaits its return.
  virtual bool IsAwaited(const Node& node) const = 0;
  // Whether any process of that worker has a session.
  virtual bool HasSession(const std::string& name) const = 0;
  // Whether the node is retiring because its process will exit soon.
  virtual bool IsLeaving(const Node& node) const = 0;
  virtual bool IsSlow(const Node& node) const = 0;
  virtual size_t CountSlowWorkers() const = 0;
  virtual ReplicaContent GetContent(const Node& node, uint32_t segment,
                                    const Member& member) const = 0;

  // Returns the workers that may be given segments, in ring order.
  virtual std::vector<Node> ListHealthyWorkers() const = 0;
  // Returns the lowest memory limit of those workers.
  virtual uint64_t GetMinMemoryBytes() const = 0;
  // Returns the workers that are reachable but out of service, such as draining ones.
  virtual std::vector<Node> ListRetiringWorkers() const = 0;
  // Returns how many healthy workers there would be if every worker of the cluster had recovered.
  virtual size_t CountExpectedWorkers() const = 0;
  // These two count expected workers: those that have registered and have no session now, and those
  // that have one but are excluded for a time.
  virtual size_t CountAbsentWorkers() const = 0;
  virtual size_t CountExcludedWorkers() const = 0;
  // Whether an expected worker is not healthy, or the cluster has been growing during the job.
  virtual bool MayGainWorkers() const = 0;
  // As Membership::GetLastSessionChange.
  virtual TimePoint GetLastSessionChange() const = 0;
};

}  // namespace dsgd
