// Counts overlapping failures from the injected faults, which decides where P4 applies. A failure
// lasts until the data that it affected is fully replicated again.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/store_history.h"

namespace dsgd {

class FailureTracker {
 public:
  FailureTracker(const SimulatedCluster& cluster, const StoreHistory& history);

  void AddWorkerFailure(const std::string& name, TimePoint ends_at);
  // It is one failure, whichever end the coordinator excludes.
  void AddLinkFailure(const std::string& link_name, TimePoint ends_at);
  // The failure of `worker` is that of its link to `peer`, which the coordinator may exclude
  // instead.
  void AddOnlyLinkFailure(const std::string& worker, const std::string& peer, TimePoint ends_at);
  void AddDiskFailure(const std::string& name);
  // The worker has not failed, but the cluster cannot give it replicas before `ends_at`.
  void AddUnavailability(const std::string& name, TimePoint ends_at);
  // Returns false if the worker is already being drained.
  bool StartDrain(const std::string& name);
  void EndDrain(const std::string& name);
  // Forgets the failures that have been repaired.
  void Update();

  // Both return the number of failures if `names` failed as well.
  size_t CountWorkerFailures(const std::vector<std::string>& names = {}) const;
  size_t CountDiskFailures(const std::vector<std::string>& names = {}) const;
  // Returns the peers that have lost their replicas in that way, and have not failed themselves.
  size_t CountExcludedPeers() const;
  // Returns the number of replicas that each segment had to have before the current failures.
  size_t GetExpectedReplicaCount() const;
  // Whether three disks have ever been damaged at once.
  bool MayHaveLostVersions() const { return may_have_lost_versions_; }
  bool AreVersionsReplicated() const;
  bool AreSegmentsReplicated() const;

  bool IsAvailable(const std::string& name) const;

 private:
  bool AreReplicated(const std::vector<Digest>& blobs) const;
  size_t CountAvailableWorkers() const;
  size_t GetRequestedReplicaCount() const;

  const SimulatedCluster& cluster_;
  const StoreHistory& history_;
  std::map<std::string, TimePoint> worker_failures_;  // With the earliest time of their repair.
  std::map<std::string, TimePoint> available_at_;
  std::map<std::pair<std::string, std::string>, TimePoint> only_link_failures_;  // With their ends.
  std::set<std::string> excluded_peers_;
  std::set<std::string> draining_names_;
  size_t available_count_ = 0;  // When the segments were last fully replicated.
  std::set<std::string> disk_failures_;
  TimePoint disk_failed_at_;
  bool may_have_lost_versions_ = false;
};

}  // namespace dsgd
