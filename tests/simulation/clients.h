// Submitters, readers and operators. Each checks its replies against the history of the store.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "simulation/cluster.h"
#include "simulation/store_history.h"

namespace dsgd {

class Clients {
 public:
  using Request = std::function<void(Coordinator&, Coordinator::Reply)>;

  Clients(SimulatedCluster& cluster, const StoreHistory& history, SimulationRecord& record);

  // Starts the scenario's submitters and one reader for each job.
  void Start();
  // Repeats `request` until a coordinator, which may be a deposed one, answers it in time.
  void Call(const Request& request, const Coordinator::Reply& on_reply);
  void SetDraining(const std::string& name, bool is_draining,
                   const std::function<void()>& on_reply);

  bool HaveJobsFinished() const { return finished_ids_.size() == cluster_.scenario.jobs.size(); }
  bool WasCancelled(const std::string& job_id) const { return cancelled_ids_.contains(job_id); }
  // Reads every copy of every version, which makes their nodes notice damaged ones.
  void ReadAllCopies();

 private:
  void Submit(const JobPlan& job);
  void Cancel(const std::string& job_id);
  void PollJob(const std::string& job_id, uint64_t revision);
  void CheckStatus(const Json& status);
  void ReadModel(const std::string& model);
  void CheckManifest(const Json& manifest);
  // Returns whether the node had a copy.
  bool ReadCopy(const std::string& name, const Digest& shard);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  const StoreHistory& history_;
  SimulationRecord& record_;
  std::map<std::string, std::string> job_ids_;  // By request id.
  std::set<std::string> cancelled_ids_;
  std::set<std::string> finished_ids_;
  std::map<std::string, uint64_t> reported_versions_;  // The highest that any client has seen.
};

}  // namespace dsgd
