// All workers of a failure domain are lost with their disks.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "simulation/script.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;

uint64_t GetSeedCount(uint64_t default_count) {
  const char* count = std::getenv("DSGD_RACK_LOSS_SEED_COUNT");
  return count != nullptr ? std::stoull(count) : default_count;
}

std::map<std::string, Names> ListWorkersByRack(const SimulatedCluster& cluster) {
  std::map<std::string, Names> racks;
  for (const std::string& name : cluster.worker_names) {
    if (cluster.FindProcess(name) != nullptr)
      racks[cluster.nodes.at(name).identity.failure_domain].push_back(name);
  }
  return racks;
}

// Reads the disks.
size_t CountFewestShardRacks(const Script& script) {
  size_t fewest = SIZE_MAX;
  for (const auto& [id, version] : script.history.versions) {
    for (const Digest& shard : version.shards) {
      std::set<std::string> racks;
      for (const auto& [name, node] : script.cluster.nodes) {
        const Buffer content = node.disk.ReadDurableContent(shard.ToHex() + ".blob");
        if (Digest::Compute(content.AsText()) == shard) racks.insert(node.identity.failure_domain);
      }
      fewest = std::min(fewest, racks.size());
    }
  }
  return fewest;
}

// Returns the rack with the largest share of any segment's replicas.
std::string FindMostCriticalRack(const Script& script) {
  std::pair<size_t, std::string> best;
  for (int segment = 0; segment < script.history.state.placement().segments_size(); ++segment) {
    std::map<std::string, size_t> counts;
    for (const std::string& name : script.ListMembers(segment)) {
      const std::string& rack = script.cluster.nodes.at(name).identity.failure_domain;
      best = std::max(best, {++counts[rack], rack});
    }
  }
  return best.second;
}

// Returns as soon as the status has noticed every crash and reports no shortage.
void WaitForRepair(const Script& script) {
  for (int count = 0; count < 1000; ++count) {
    const Json status = script.GetClusterStatus();
    const auto is_current = [&](const Json& node) {
      return (node.at("state") == "dead") == !script.cluster.IsRunning(node.at("name"));
    };
    if (status.at("under_replicated") == 0 &&
        status.at("nodes").size() == script.cluster.nodes.size() &&
        std::ranges::all_of(status.at("nodes"), is_current)) {
      return;
    }
    script.RunFor(50ms);
  }
  FAIL() << "under_replicated stays above 0";
}

// Replaces one worker at a time by one in the rack that the scenario gives it.
void ReplaceWorkers(Script& script, uint64_t count) {
  for (; count > 0; --count) {
    const std::map<std::string, Names> racks = ListWorkersByRack(script.cluster);
    const Names& rack = DrawElement(script.cluster.simulator, racks).second;
    if (rack.size() > 1 || racks.size() > 3) {
      script.faults.DestroyWorker(DrawElement(script.cluster.simulator, rack));
    } else if (!script.faults.HasInjectedFault()) {
      continue;  // The check of P7 lets ratings move only after a fault.
    }
    script.faults.AddWorker();
    WaitForRepair(script);
  }
}

// The first job commits a version. The second runs during the faults.
void LoseRackAfter(Script& script, const std::function<void()>& change_workers) {
  const StoreHistory& history = script.history;
  script.WaitUntil(
      [&] {
        return history.jobs.size() == 2 && history.running_job_id == history.jobs.rbegin()->first &&
               history.IsTraining() && history.state.epochs_committed() > 0;
      },
      "the second job's first epoch");
  change_workers();
  WaitForRepair(script);
  ASSERT_EQ(history.versions.size(), 1);
  EXPECT_GE(CountFewestShardRacks(script), 3);

  const Names lost_workers = ListWorkersByRack(script.cluster).at(FindMostCriticalRack(script));
  for (const std::string& name : lost_workers) script.faults.DestroyWorker(name);
  const Json& status = history.jobs.rbegin()->second.final_status;
  script.WaitUntil([&] { return !status.is_null(); }, "the end of the second job");
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
  EXPECT_LE(status.at("max_sub_epochs_repeated"), 1);
  WaitForRepair(script);
  EXPECT_GE(CountFewestShardRacks(script),
            std::min<size_t>(3, ListWorkersByRack(script.cluster).size()));
}

void UseTwoJobs(Scenario& scenario, uint32_t grid_size, uint64_t replacement_count) {
  scenario.max_link_delay = 1ms;
  scenario.max_task_delay = 20ms;
  scenario.max_disk_delay = 1ms;
  JobPlan job = scenario.jobs.front();
  job.submit_delay = 1s;
  job.request.options.rank = 1;
  job.request.options.epochs = 1;
  job.request.options.grid_size = grid_size;
  scenario.jobs = {job, job};
  scenario.jobs[1].submit_delay = 2s;
  scenario.jobs[1].request.request_id += "-second";
  scenario.jobs[1].request.model += "-second";
  scenario.jobs[1].request.options.epochs = (150 + 250 * replacement_count) / grid_size;
}

std::vector<uint32_t> ListHostDomains(const std::vector<uint32_t>& rack_sizes) {
  std::vector<uint32_t> domains;
  for (uint32_t rack = 0; rack < rack_sizes.size(); ++rack)
    domains.insert(domains.end(), rack_sizes[rack], rack);
  return domains;
}

TEST(RackLoss, TheLargestOfUnevenRacksIsOneFailure) {
  for (const std::vector<uint32_t>& sizes : {std::vector{5U, 1U, 1U, 1U, 1U}, {8U, 1U, 1U}}) {
    SCOPED_TRACE(testing::PrintToString(sizes));
    ExpectScriptToPass([](Script& script) { LoseRackAfter(script, [] {}); },
                       [&](Scenario& scenario) {
                         scenario.host_domains = ListHostDomains(sizes);
                         scenario.worker_count = scenario.host_domains.size();
                         UseTwoJobs(scenario, scenario.worker_count, 0);
                       },
                       /*seed_count=*/1);
  }
}

TEST(RackLoss, ARackThatReplacesTwoNeighboursIsOneFailure) {
  const auto replace_neighbours = [](Script& script) {
    for (const char* name : {"worker-1", "worker-2"}) {
      script.faults.DestroyWorker(name);
      script.faults.AddWorker();
      WaitForRepair(script);
    }
  };
  ExpectScriptToPass(
      [&](Script& script) { LoseRackAfter(script, [&] { replace_neighbours(script); }); },
      [](Scenario& scenario) {
        scenario.host_domains = {0, 1, 2, 3, 4, 0, 1, 2, 3, 4, 0, 0};
        scenario.worker_count = 10;
        UseTwoJobs(scenario, scenario.worker_count, /*replacement_count=*/2);
      },
      /*seed_count=*/1);
}

// The seed also draws the speeds, the workers per host, and whether there are spares.
TEST(RackLoss, AnyRackIsOneFailureAfterReplacements) {
  Simulator random(0);
  uint64_t replacement_count = 0;
  ExpectScriptToPass(
      [&](Script& script) {
        LoseRackAfter(script, [&] { ReplaceWorkers(script, replacement_count); });
      },
      [&](Scenario& scenario) {
        std::vector<uint32_t> sizes(3 + random.DrawInteger(3));
        for (uint32_t& size : sizes) size = 1 + random.DrawInteger(random.DrawBool(0.3) ? 6 : 2);
        scenario.host_domains = ListHostDomains(sizes);
        scenario.workers_per_host = random.DrawBool(0.2) ? 2 : 1;
        scenario.worker_count = scenario.host_domains.size() * scenario.workers_per_host;
        replacement_count = random.DrawInteger(4);
        const uint32_t favoured_rack = random.DrawInteger(sizes.size());
        scenario.host_domains.insert(scenario.host_domains.end(), replacement_count, favoured_rack);
        for (uint64_t count = random.DrawBool(0.3) ? 5 : 0; count > 0; --count)
          scenario.cpu_counts.push_back(DrawElement(random, std::array{1, 2, 2, 4}));
        UseTwoJobs(scenario, scenario.worker_count / 2 + 2 + random.DrawInteger(10),
                   replacement_count);
      },
      GetSeedCount(6));
}

TEST(RackLoss, RandomFaultsOnUnevenRacksBreakNoPromise) {
  for (uint64_t seed = 0; seed < GetSeedCount(20); ++seed) {
    const auto change_scenario = [=](Scenario& scenario) {
      Simulator random(seed);
      scenario.host_domains.resize(scenario.worker_count + 5);
      for (uint32_t& domain : scenario.host_domains)
        domain = random.DrawBool(0.5) ? 0 : random.DrawInteger(4);
    };
    EXPECT_THAT(RunSimulation({.seed = seed, .change_scenario = change_scenario}).violations,
                testing::IsEmpty())
        << "seed " << seed;
  }
}

TEST(RackMove, EndsBeforeTheFirstPass) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitUntil([&] { return script.history.IsTraining(); }, "the first placement");
        ASSERT_EQ(script.ListMembers(0).size(), 4);
        // It shares the rack of the owner, which it replaces. Its requests for ratings arrive last.
        script.cluster.links.send_delays["worker-3"] = 400ms;
      },
      [](Scenario& scenario) {
        scenario.worker_count = 4;
        scenario.domain_count = 3;
        scenario.jobs.front().request.options.grid_size = 1;
        scenario.jobs.front().request.options.epochs = 200;
      });
}

}  // namespace
}  // namespace dsgd
