// Faults in the middle of an item epoch. VisitChecker checks P3 and P4.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/proto.h"
#include "simulation/parallel_simulations.h"
#include "simulation/script.h"
#include "simulation/simulation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWorkerCount = 12;
constexpr uint32_t kGridSize = 48;

void UsePlays(Scenario& scenario) {
  scenario.worker_count = scenario.domain_count = kWorkerCount;
  scenario.cpu_counts.clear();
  std::optional<double>& audit_fraction = scenario.jobs[0].request.audit_fraction;
  if (audit_fraction.value_or(1) == 1) audit_fraction = 0.01;
  TrainingOptions& options = scenario.jobs[0].request.options;
  options.objective = Objective::kPlays;
  options.epochs = 4;
  options.grid_size = kGridSize;
}

// The epoch outlasts the eviction of a worker.
void UseSlowItemEpochs(Scenario& scenario) {
  UsePlays(scenario);
  scenario.max_task_delay = 100ms;
}

// Returns the last three trainers of the first column that has had four, as the last one starts.
std::vector<std::string> WaitForHolders(Script& script) {
  std::map<uint32_t, std::vector<std::string>> trainers;
  std::vector<std::string> holders;
  auto on_visit = std::exchange(script.cluster.on_visit, nullptr);
  script.cluster.on_visit = [&](const std::string& name, const VisitEvent& event) {
    on_visit(name, event);
    std::vector<std::string>& names = trainers[event.part.GetId()];
    if (event.is_visit && std::ranges::count(names, name) == 0) names.push_back(name);
    if (names.size() == 4 && holders.empty()) holders.assign(names.begin() + 1, names.end());
  };
  script.WaitUntil([&] { return !holders.empty(); }, "a column's fourth visit");
  script.cluster.on_visit = std::move(on_visit);
  return holders;
}

uint64_t CountPath(const Script& script, const std::string& path) {
  return script.record.path_counts[path];
}

TEST(ItemEpochTest, TwoConsecutiveTrainersOfAColumnCrash) {
  ExpectScriptToPass(
      [](Script& script) {
        const std::vector<std::string> holders = WaitForHolders(script);
        script.faults.CrashFor(holders[1], 20s);
        script.faults.CrashFor(holders[2], 20s);
        const Json status = script.WaitForJob();
        EXPECT_EQ(status["attempt"], 1);
        EXPECT_LE(status["max_sub_epochs_repeated"], 1);
        EXPECT_GT(CountPath(script, "lost visit"), 0);
      },
      UsePlays);
}

TEST(ItemEpochTest, AColumnStartsAgainAfterTheLossOfAllItsHolders) {
  uint64_t count = 0;
  ExpectScriptToPass(
      [&](Script& script) {
        for (const std::string& name : WaitForHolders(script)) script.faults.CrashFor(name, 20s);
        script.WaitForJob();
        count += CountPath(script, "finished visit lost beyond the tolerated failures");
      },
      UsePlays);
  EXPECT_GT(count, 0);
}

TEST(ItemEpochTest, ThePreemptionOfAllHoldersOfAColumnRepeatsNothing) {
  ExpectScriptToPass(
      [](Script& script) {
        for (const std::string& name : WaitForHolders(script)) script.faults.PreemptFor(name, 60s);
        EXPECT_EQ(script.WaitForJob()["attempt"], 1);
        EXPECT_GT(CountPath(script, "cut in the middle of an item epoch"), 0);
        EXPECT_EQ(CountPath(script, "lost visit"), 0);
      },
      UsePlays);
}

// The partition is one failure, and the crash a second.
TEST(ItemEpochTest, ALeaderThatLosesHoldersOfAColumnRepeatsNoFinishedBlock) {
  for (const bool has_crash : {false, true}) {
    ExpectScriptToPass(
        [&](Script& script) {
          std::vector<std::string> holders = WaitForHolders(script);
          if (has_crash) {
            script.faults.CrashFor(holders.back(), 20s);
            holders.pop_back();
          }
          script.faults.CutOffMetaNodeFor(script.cluster.GetLeaderName(), holders, 10s);
          EXPECT_EQ(script.WaitForJob()["attempt"], 1);
        },
        UseSlowItemEpochs, /*seed_count=*/10);
  }
}

// The only worker fails when its new standbys have its snapshots, but none of the states that it
// has sent after a cut.
TEST(ItemEpochTest, ASnapshotHasTheStatesOfItsFinishedColumns) {
  ExpectScriptToPass(
      [](Script& script) {
        std::map<uint32_t, uint32_t> final_part_counts;  // By column.
        bool has_finished_column = false;
        auto on_visit = std::exchange(script.cluster.on_visit, nullptr);
        script.cluster.on_visit = [&](const std::string& name, const VisitEvent& event) {
          on_visit(name, event);
          has_finished_column |= !event.is_visit && event.position == kGridSize &&
                                 ++final_part_counts[event.part.column] == event.part.count;
        };
        script.WaitUntil([&] { return has_finished_column; }, "a finished column");
        script.cluster.on_visit = std::move(on_visit);
        script.RunFor(500ms);
        const uint32_t pass = script.history.state.next_pass();

        const std::string first_worker = script.cluster.worker_names.front();
        auto& on_send = script.cluster.links.on_send;
        on_send = [first_worker, on_send](const Address& sender, const Address& receiver,
                                          Channel channel, Packet& packet) {
          on_send(sender, receiver, channel, packet);
          if (sender != first_worker || channel != Channel::kTraining) return;
          auto message = ParseProto<proto::job::PeerMessage>(packet.header);
          if (!message.has_visits()) return;
          message.mutable_visits()->clear_states();
          packet = {message.SerializeAsString(), {}};
        };
        script.faults.DelayLinks(first_worker, 1ms);  // P7 lets ratings move only after a fault.
        script.faults.AddWorker();
        script.faults.AddWorker();
        script.WaitUntil([&] { return script.ListFewestReplicas().size() == 3; }, "two standbys");
        ASSERT_EQ(script.history.state.next_pass(), pass);
        script.faults.DestroyWorker(first_worker);
        EXPECT_EQ(script.WaitForJob().at("attempt"), 1);
      },
      [](Scenario& scenario) {
        UseSlowItemEpochs(scenario);
        scenario.worker_count = scenario.thread_count = 1;
        scenario.column_part_count = 2;
        scenario.jobs[0].request.options.epochs = 2;
      },
      /*seed_count=*/3);
}

TEST(ItemEpochTest, TheLossOfARackLosesNoFinishedVisit) {
  ExpectScriptToPass(
      [](Script& script) {
        const std::string domain =
            script.cluster.nodes.at(WaitForHolders(script).back()).identity.failure_domain;
        for (const std::string& name : script.cluster.worker_names) {
          if (script.cluster.nodes.at(name).identity.failure_domain == domain)
            script.faults.CrashFor(name, 20s);
        }
        EXPECT_EQ(script.WaitForJob()["attempt"], 1);
        EXPECT_GT(CountPath(script, "lost visit"), 0);
        EXPECT_EQ(CountPath(script, "finished visit lost beyond the tolerated failures"), 0);
      },
      [](Scenario& scenario) {
        UsePlays(scenario);
        scenario.domain_count = 3;
      });
}

TEST(ItemEpochTest, RandomFaultsKeepEveryPromise) {
  constexpr uint64_t kBatchSize = 30;
  std::set<std::string> missing_paths = {"lost visit", "column trained in several generations",
                                         "audited column changed with its digest"};
  for (uint64_t index = 0; index < 1000 && !missing_paths.empty(); index += kBatchSize) {
    const auto path_counts = ExpectSeedsToPass(kBatchSize, {.seed = kFirstPlaysSeed + index});
    for (const auto& [path, count] : path_counts) missing_paths.erase(path);
  }
  EXPECT_THAT(missing_paths, testing::IsEmpty());
}

}  // namespace
}  // namespace dsgd
