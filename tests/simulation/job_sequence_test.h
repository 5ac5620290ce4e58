// The fixture of tests that run several jobs on one simulated cluster.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <utility>

#include "simulation/simulation.h"

namespace dsgd {

using namespace std::chrono_literals;

// A cluster without the checkers of RunSimulation, for several jobs in sequence.
class JobSequenceTest : public testing::Test {
 protected:
  static constexpr const char* kRatings = "synthetic:ratings=5000";

  static JobRequest CreateRequest(const std::string& input = kRatings) {
    JobRequest request{.model = "m", .input = {.inputs = {input}}};
    request.options.rank = 8;
    request.options.epochs = 2;
    request.options.grid_size = 6;
    return request;
  }

  void StartCluster(uint32_t worker_count) {
    scenario.worker_count = worker_count;
    scenario.domain_count = std::max(worker_count, 1U);
    cluster.emplace(simulator, scenario);
    cluster->on_progress = [](const std::string&, const ProgressEvent&) {};
    cluster->on_elected = [](const std::string&) {};
    simulator.RunFor(5s);
  }

  template <typename Method, typename... Arguments>
  Json CallLeader(Method method, const Arguments&... arguments) {
    std::optional<CoordinatorResult> result;
    DSGD_CHECK(simulator.RunUntil([&] { return !cluster->GetLeaderName().empty(); }, 10s));
    Coordinator& coordinator = cluster->FindProcess(cluster->GetLeaderName())->leader->coordinator;
    (coordinator.*method)(arguments...,
                          [&](CoordinatorResult reply) { result = std::move(reply); });
    DSGD_CHECK(simulator.RunUntil([&] { return result.has_value(); }, 10s));
    if (const Error* error = std::get_if<Error>(&*result)) throw Error(*error);
    return std::get<Json>(*result);
  }

  std::string SubmitJob(const JobRequest& request) {
    return CallLeader(&Coordinator::SubmitJob, request).at("job_id");
  }

  Json GetStatus(const std::string& job_id) { return CallLeader(&Coordinator::GetJob, job_id); }

  // Returns the status once the job has ended or `timeout` has elapsed.
  Json WaitForJob(const std::string& job_id, Duration timeout = 1min) {
    const TimePoint deadline = simulator.GetTime() + timeout;
    while (true) {
      simulator.RunFor(1s);
      Json status = GetStatus(job_id);
      if (status.at("state") == "committed" || status.at("state") == "failed" ||
          simulator.GetTime() >= deadline) {
        return status;
      }
    }
  }

  Json RunJob(const JobRequest& request) { return WaitForJob(SubmitJob(request)); }

  void CrashNode(const std::string& name) { cluster->nodes.at(name).process.reset(); }

  // Leaves room for the disk's probe, but not for a version.
  void FillDisks(const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      uint64_t blob_bytes = 0;  // Stored segments yield their space.
      for (const FileEntry& file : cluster->FindProcess(name)->blob_files.ListFiles())
        blob_bytes += file.size;
      cluster->nodes.at(name).disk.SetCapacity(blob_bytes + 5000);
    }
  }

  Simulator simulator{1};
  Scenario scenario{
      .max_link_delay = 1ms,
      .max_bulk_delay = 1ms,
      .max_task_delay = 1ms,
      .max_disk_delay = 1ms,
      .max_etcd_latency = 1ms,
      .inputs = {{kRatings, OpenInputSource({.inputs = {kRatings}}, Objective::kRatings, {})}}};
  std::optional<SimulatedCluster> cluster;
};

}  // namespace dsgd
