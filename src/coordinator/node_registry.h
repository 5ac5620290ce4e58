// The cluster's nodes, dead ones too, and whether each is draining. It is stored, so it survives a
// change of leader. A worker that is not draining is removed after kDeadWorkerLifetime.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/json.h"
#include "coordinator/jobs/job_run.h"

namespace dsgd {

class NodeRegistry {
 public:
  // It expects `initial_worker_count` workers, also after removals: new ones may replace those.
  NodeRegistry(const CoordinatorContext& context, Address leader_address,
               const KeyValueMap& snapshot, const std::vector<std::string>& meta_names,
               size_t initial_worker_count);
  ~NodeRegistry() { context_.membership.SetRecordCheck({}); }

  // Throws kNotFound for an unknown node.
  void SetDraining(const std::string& name, bool is_draining);

  // Forgets a dead worker, which is listed again if it returns. Throws kNotFound for an unknown
  // node and kConflict for any other node.
  void RemoveNode(const std::string& name);

  // A worker keeps draining while `has_needed_segments` returns true for its name.
  void SetSegmentCheck(std::function<bool(const std::string&)> has_needed_segments) {
    has_needed_segments_ = std::move(has_needed_segments);
  }

  // `run` is the running job, or null.
  Json DescribeNode(const std::string& name, const JobRun* run) const;
  // Returns the meta nodes, then the workers of the ring in order, then the other workers.
  Json ListNodes(const JobRun* run);

  // Returns what an operator should resolve before it takes nodes out of service.
  std::vector<std::string> ListWarnings() const;

 private:
  const NodeIdentity& GetNode(const std::string& name);
  void Tick();
  void RecordNewProcesses();
  void RecordDeaths();
  void RemoveWorkers(const std::vector<std::string>& names);
  MetaWrite EncodeNode(const NodeIdentity& identity) const;
  void UpdateClusterSize();
  std::string GetState(const std::string& name, const JobRun* run) const;
  std::vector<std::string> ListRing(const JobRun* run) const;

  CoordinatorContext context_;
  Address leader_address_;
  const size_t initial_worker_count_;
  std::function<bool(const std::string&)> has_needed_segments_;
  std::map<std::string, NodeIdentity> nodes_;
  std::map<std::string, Address> committed_addresses_;  // By name.
  std::map<std::string, int64_t> death_times_ms_;       // Unix times, by name.
  const TimePoint started_at_ = context_.loop.GetTime();
  CallbackScope scope_;
};

}  // namespace dsgd
