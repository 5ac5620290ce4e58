// A test's own sequence of faults. It waits for states of the job, so unlike a seed it reaches the
// same situation after any change of the protocol.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "simulation/cluster.h"
#include "simulation/fault_injector.h"
#include "simulation/store_history.h"

namespace dsgd {

// "The job" is the scenario's first. A method throws Error if its wait times out or the job has no
// status.
struct Script {
  void RunFor(Duration duration) const { cluster.simulator.RunFor(duration); }
  // Returns at the first event after which `is_reached` holds.
  void WaitUntil(const std::function<bool()>& is_reached, const std::string& description) const;
  void WaitForEpoch(uint32_t epoch) const;
  void WaitForTimer(proto::run::RunState::Timer timer) const;
  bool HasJobEnded() const;
  // Returns the final status.
  Json WaitForJob() const;

  Json CallLeader(const std::function<void(Coordinator&, Coordinator::Reply)>& call) const;
  // Submits a job of the scenario, unless that has been done, and returns its status.
  Json SubmitJob(size_t index) const;
  // Returns the status as the leader reports it.
  Json GetStatus() const;
  Json GetClusterStatus() const;
  // Returns the workers with an in-sync replica of the segment that has the fewest.
  std::vector<std::string> ListFewestReplicas() const;
  std::vector<std::string> ListMembers(int segment) const;
  std::vector<std::string> ListNodes() const;

  SimulatedCluster& cluster;
  const StoreHistory& history;
  FaultInjector& faults;
  SimulationRecord& record;
  Clients& clients;
};

// Leaves six workers, one job and no fault.
void SimplifyScenario(Scenario& scenario);
// Adds a variant of the first job for Script::SubmitJob. The clients repeat its request much later.
JobRequest& AddScriptedJob(Scenario& scenario, const std::string& model, int32_t priority);

// Runs `script` under several seeds, which vary the delays and the ratings, on six workers with one
// job and no other fault. Expects every promise to hold.
void ExpectScriptToPass(const std::function<void(Script&)>& script,
                        const std::function<void(Scenario&)>& change_scenario = {},
                        uint64_t seed_count = 5);

}  // namespace dsgd
