// Several workers on each host.
#include <gmock/gmock.h>

#include "simulation/script.h"
#include "simulation/simulation.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

std::string GetHostName(const Address& address) { return address.substr(0, address.find(':')); }

auto UseSharedHosts(uint32_t host_count, uint32_t workers_per_host, uint32_t grid_size) {
  return [=](Scenario& scenario) {
    scenario.worker_count = host_count * workers_per_host;
    scenario.workers_per_host = workers_per_host;
    scenario.domain_count = host_count;
    scenario.jobs[0].request.options.grid_size = grid_size;
  };
}

void CrashHostOf(Script& script, const std::string& worker) {
  for (const std::string& name : script.cluster.worker_names) {
    if (GetHostName(name) == GetHostName(worker)) script.faults.CrashFor(name, 10min);
  }
}

uint64_t CountRowBytesBetweenHosts(uint32_t workers_per_host) {
  uint64_t byte_count = 0;
  ExpectScriptToPass(
      [&](Script& script) {
        script.cluster.links.on_send = [&byte_count, on_send = script.cluster.links.on_send](
                                           const Address& sender, const Address& receiver,
                                           Channel channel, Packet& packet) {
          if (channel == Channel::kTraining && GetHostName(sender) != GetHostName(receiver)) {
            for (const Buffer& attachment : packet.attachments) byte_count += attachment.size();
          }
          on_send(sender, receiver, channel, packet);
        };
        EXPECT_EQ(script.WaitForJob().at("state"), "committed");
      },
      [=](Scenario& scenario) {
        UseSharedHosts(7, workers_per_host, 28)(scenario);
        std::vector<TestRating> ratings(20'000);
        for (size_t index = 0; index < ratings.size(); ++index) {
          ratings[index] = {std::to_string(index % 997), std::to_string(index % 500),
                            static_cast<float>(1 + index % 5)};
        }
        JobRequest& request = scenario.jobs[0].request;
        request.input.validation_inputs.clear();
        scenario.inputs[request.input.inputs.front()] =
            std::make_shared<MemoryInputSource>(std::move(ratings), std::vector<TestRating>(), 997);
        request.options = {.rank = 32, .epochs = 2, .grid_size = 28};
        scenario.max_link_delay = 1ms;
      },
      /*seed_count=*/1);
  return byte_count;
}

TEST(SharedHost, AHostReceivesEachRowOnceHoweverManyWorkersItHas) {
  const uint64_t byte_count = CountRowBytesBetweenHosts(1);
  for (const uint32_t workers_per_host : {4, 6}) {  // Six exceed the grid size.
    EXPECT_LT(CountRowBytesBetweenHosts(workers_per_host), byte_count / 4 * 5);
  }
}

TEST(SharedHost, TrainingSurvivesTheLossOfTwoHosts) {
  for (const auto& [host_count, grid_size] : {std::pair(3, 12), {5, 12}, {5, 20}}) {
    ExpectScriptToPass(
        [](Script& script) {
          script.WaitForEpoch(2);
          const std::vector<std::string> members = script.ListMembers(1);
          for (const size_t index : {0U, 1U}) CrashHostOf(script, members[index]);
          const Json status = script.WaitForJob();
          EXPECT_EQ(status.at("state"), "committed");
          EXPECT_EQ(status.at("attempt"), 1);
          EXPECT_LE(status.at("max_sub_epochs_repeated"), 1);
        },
        UseSharedHosts(host_count, 4, grid_size), /*seed_count=*/3);
  }
}

bool HasEverySegmentInThreeDomains(const Placement& placement) {
  return std::ranges::all_of(placement.segments(), [&](const auto& segment) {
    std::set<uint32_t> domains;
    for (const Member& member : segment.members()) {
      if (member.stage() == Member::IN_SYNC)
        domains.insert(GetNode(placement, member.node()).domain_id());
    }
    return domains.size() == 3;
  });
}

// Nine workers are in three failure domains.
void ExpectReturnedDomainsToGetReplicas(uint32_t workers_per_host) {
  for (const auto& [absent_count, grid_size, epoch] :
       {std::tuple(6, 12, 0), {3, 12, 0}, {6, 3, 1}}) {
    ExpectScriptToPass(
        [&](Script& script) {
          script.RunFor(2s);
          script.WaitForEpoch(epoch);
          const Duration absence = epoch == 0 ? 15s : 4s;
          std::vector<std::string> names = script.cluster.worker_names;
          std::ranges::stable_sort(names, {}, [&](const std::string& name) {
            return script.cluster.nodes.at(name).identity.failure_domain;
          });
          for (int index = 0; index < absent_count; ++index)
            script.faults.CrashFor(names[index], absence + index * 200ms);
          script.RunFor(absence + 6s);
          ASSERT_TRUE(script.history.IsTraining() && !script.HasJobEnded());
          EXPECT_LT(script.history.state.placement().segments_size(), 9);
          EXPECT_TRUE(HasEverySegmentInThreeDomains(script.history.state.placement()));
        },
        [&](Scenario& scenario) {
          UseSharedHosts(3, 3, grid_size)(scenario);
          scenario.workers_per_host = workers_per_host;
          scenario.max_task_delay = 20ms;
          scenario.jobs[0].submit_delay = 15s;
          scenario.jobs[0].request.options.rank = 1;
          scenario.jobs[0].request.options.epochs = 900 / grid_size;
        },
        /*seed_count=*/2);
  }
}

TEST(SharedHost, HostsThatReturnGetReplicas) { ExpectReturnedDomainsToGetReplicas(3); }

TEST(SharedRack, RacksThatReturnGetReplicas) { ExpectReturnedDomainsToGetReplicas(1); }

// A ring of five cannot have three racks in every segment.
TEST(SharedRack, NoSegmentOfAnOddRingStaysInOneRack) {
  ExpectScriptToPass(
      [](Script& script) {
        script.RunFor(2s);
        const auto get_domain = [&](const std::string& name) {
          return script.cluster.nodes.at(name).identity.failure_domain;
        };
        for (const std::string& name : script.cluster.worker_names) {
          if (get_domain(name) != get_domain("worker-0")) script.faults.CrashFor(name, 15s);
        }
        script.RunFor(21s);
        ASSERT_TRUE(script.history.IsTraining() && !script.HasJobEnded());
        const Placement& placement = script.history.state.placement();
        ASSERT_EQ(placement.segments_size(), 5);
        for (const auto& segment : placement.segments()) {
          std::set<std::string> domains;
          for (const auto& member : segment.members())
            domains.insert(get_domain(GetNode(placement, member.node()).name()));
          EXPECT_GT(domains.size(), 1);
        }
      },
      [](Scenario& scenario) {
        UseSharedHosts(3, 5, 5)(scenario);
        scenario.workers_per_host = 1;
        scenario.max_task_delay = 20ms;
        scenario.jobs[0].submit_delay = 15s;
        scenario.jobs[0].request.options.rank = 1;
        scenario.jobs[0].request.options.epochs = 180;
      },
      /*seed_count=*/2);
}

// Two of three workers crash, and one crash is detected first. The other two workers share a host.
TEST(SharedHost, ALackOfRoomDropsNoReplica) {
  const auto change_scenario = [](Scenario& scenario) { scenario.workers_per_host = 3; };
  EXPECT_THAT(RunSimulation({.seed = 80715, .change_scenario = change_scenario}).violations,
              testing::IsEmpty());
}

TEST(SharedHost, RandomFaultsBreakNoPromise) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const auto change_scenario = [=](Scenario& scenario) {
      scenario.workers_per_host = 2 + seed % 2;
    };
    EXPECT_THAT(RunSimulation({.seed = seed, .change_scenario = change_scenario}).violations,
                testing::IsEmpty())
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace dsgd
