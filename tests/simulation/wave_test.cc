// Faults inside a user epoch. The jobs have no other epoch, and slow links make it last.
#include <gmock/gmock.h>

#include "simulation/script.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLinkDelay = 150ms;

// Its users have enough plays for eight waves.
void TrainOneUserEpoch(Scenario& scenario) {
  std::vector<TestRating> plays(7000);
  for (uint64_t index = 0; index < plays.size(); ++index) {
    plays[index] = {std::to_string(index % 40), std::to_string(MixBits(index) % 2000), 1};
  }
  JobRequest& request = scenario.jobs[0].request;
  scenario.inputs[request.input.inputs.front()] =
      std::make_shared<MemoryInputSource>(std::move(plays), std::vector<TestRating>(), 500);
  scenario.worker_count = scenario.domain_count = 10;
  request.input.validation_inputs.clear();
  request.input.min_item_pairs = 0;
  request.options = {.objective = Objective::kPlays, .rank = 8, .epochs = 1, .grid_size = 30};
}

void WaitForFirstWave(Script& script, Duration link_delay) {
  script.WaitUntil([&] { return script.history.IsTraining(); }, "training");
  for (const std::string& name : script.cluster.worker_names) {
    script.faults.DelayLinks(name, link_delay);
  }
  script.WaitUntil(
      [&] { return script.record.path_counts.contains("user epoch in several waves"); }, "a wave");
}

TEST(Waves, AReplicaJoinsBetweenTwoWaves) {
  uint64_t snapshot_count = 0;
  ExpectScriptToPass(
      [&](Script& script) {
        WaitForFirstWave(script, kLinkDelay);
        script.CallLeader([](Coordinator& coordinator, Coordinator::Reply reply) {
          coordinator.SetDraining("worker-1", true, std::move(reply));
        });
        EXPECT_EQ(script.WaitForJob().at("max_sub_epochs_repeated"), 0);
        snapshot_count += script.record.path_counts["snapshot between waves"];
      },
      TrainOneUserEpoch);
  EXPECT_GT(snapshot_count, 0);
}

TEST(Waves, TwoCrashesRepeatNothing) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForFirstWave(script, kLinkDelay);
        const std::vector<std::string> members = script.ListMembers(4);
        for (const size_t index : {0, 2}) script.faults.DestroyWorker(members[index]);
        const Json status = script.WaitForJob();
        EXPECT_EQ(status.at("attempt"), 1);
        EXPECT_EQ(status.at("max_sub_epochs_repeated"), 0);
      },
      TrainOneUserEpoch);
}

// The pause ends before the coordinator would replace the worker.
TEST(Waves, APausedWorkerDelaysNoOther) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForFirstWave(script, /*link_delay=*/10ms);
        script.faults.PauseFor("worker-1", 800ms);
        script.RunFor(750ms);
        EXPECT_GE(script.record.path_counts["replica has run its last wave"], 27);
        EXPECT_GT(script.record.path_counts["column requested from a further replica"], 0);
      },
      TrainOneUserEpoch);
}

}  // namespace
}  // namespace dsgd
