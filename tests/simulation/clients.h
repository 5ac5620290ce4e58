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
  void Cancel(const std::string& job_id);
  void SetDraining(const std::string& name, bool is_draining,
                   const std::function<void()>& on_reply);

  bool HaveJobsFinished() const {
    return finished_ids_.size() == cluster_.scenario.jobs.size() && candidate_request_count_ == 0;
  }
  bool WasCancelled(const std::string& job_id) const { return cancelled_ids_.contains(job_id); }
  bool WasCandidateDeleted(const std::string& job_id) const {
    return deleted_candidate_ids_.contains(job_id);
  }
  // Whether a promotion has failed because a shard had no copy.
  bool HasLostCandidate() const { return has_lost_candidate_; }
  // Reads every copy of every version and candidate, which makes their nodes notice damaged ones.
  void ReadAllCopies();

 private:
  void Submit(const JobPlan& job);
  void PollJob(const std::string& job_id, uint64_t revision);
  void CheckStatus(const Json& status);
  void ScheduleCandidateRequests(const Json& status);
  void Promote(const std::string& model, const std::string& job_id, bool is_repeated);
  void CheckPromotion(const std::string& job_id, const CoordinatorResult& result);
  void DeleteCandidate(const std::string& model, const std::string& job_id);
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
  std::set<std::string> deleted_candidate_ids_;
  size_t candidate_request_count_ = 0;  // Those that are scheduled or unanswered.
  bool has_lost_candidate_ = false;
  std::map<std::string, uint64_t> reported_versions_;  // The highest that any client has seen.
};

}  // namespace dsgd
