// Failures between the quality gate and the commit of a job that refits.
#include <gtest/gtest.h>

#include "simulation/script.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kValidatedEpochCount = 3;

void EnableRefit(Scenario& scenario) {
  JobRequest& request = scenario.jobs.front().request;
  request.options.epochs = kValidatedEpochCount;
  request.options.validation_fraction = 0.3;
  request.options.refit = true;
  request.checkpoint_interval_seconds = 0;
}

TEST(Refit, ContinuesAfterACrashOfTheLeaderAndAWorker) {
  for (const uint32_t epoch : {kValidatedEpochCount, kValidatedEpochCount + 1}) {
    ExpectScriptToPass(
        [epoch](Script& script) {
          script.WaitForEpoch(epoch);
          script.faults.CrashFor(script.ListMembers(2).front(), 5s);
          script.faults.CrashFor(script.cluster.GetLeaderName(), 5s);
          const Json status = script.WaitForJob();
          EXPECT_EQ(status.at("epochs_committed"), 2 * kValidatedEpochCount);
          EXPECT_EQ(status.at("attempt"), 1);
        },
        EnableRefit);
  }
}

// A checkpoint is skipped while an earlier one is written, which can take longer than three epochs.
TEST(Refit, ResumesACheckpointOfItsEpochs) {
  static constexpr uint32_t kEpochCount = 4 * kValidatedEpochCount;
  ExpectScriptToPass(
      [](Script& script) {
        const proto::run::RunState& state = script.history.state;
        // The checkpoint before the first epoch of the refit holds only random rows.
        script.WaitUntil([&] { return state.checkpoint().epoch_count() > kEpochCount; },
                         "a checkpoint");
        for (const std::string& name : script.ListNodes()) script.faults.CrashFor(name, 1s);
        script.WaitUntil([&] { return state.has_resumed_checkpoint(); }, "the next attempt");
        EXPECT_EQ(script.WaitForJob().at("epochs_committed"), 2 * kEpochCount);
      },
      [](Scenario& scenario) {
        EnableRefit(scenario);
        scenario.jobs.front().request.options.epochs = kEpochCount;
      });
}

void EnableSampledHoldout(Scenario& scenario) {
  EnableRefit(scenario);
  JobRequest& request = scenario.jobs.front().request;
  request.options.objective = Objective::kPlays;
  request.options.validation_fraction = 0;
  request.options.validation_user_fraction = 0.5;
  request.options.initialization.reset();
  request.input.validation_inputs = {"/validation"};
  std::vector<TestRating> ratings(1500);
  for (uint64_t index = 0; index < ratings.size(); ++index) {
    ratings[index] = {std::to_string(MixBits(index) % 80), std::to_string(MixBits(~index) % 90), 1};
  }
  const auto first_held_out = ratings.end() - 200;
  scenario.inputs[request.input.inputs.front()] = std::make_shared<MemoryInputSource>(
      std::vector(ratings.begin(), first_held_out), std::vector(first_held_out, ratings.end()), 97);
}

// The new replicas get snapshots with the users' copies, and later with their validated rows.
TEST(Refit, ASampledHoldoutContinuesAfterACrashOfTwoReplicas) {
  for (uint32_t epoch = 1; epoch <= kValidatedEpochCount; ++epoch) {
    ExpectScriptToPass(
        [epoch](Script& script) {
          script.WaitForEpoch(epoch);
          script.RunFor(script.cluster.simulator.DrawDuration(20ms));
          const std::vector<std::string> members = script.ListMembers(2);
          for (const std::string& name : {members[0], members[1]}) script.faults.CrashFor(name, 5s);
          const Json status = script.WaitForJob();
          EXPECT_EQ(status.at("epochs_committed"), kValidatedEpochCount);
          EXPECT_EQ(status.at("attempt"), 1);
        },
        EnableSampledHoldout);
  }
}

// The pass of the last epoch adds the users' copies, which the checkpoint before it lacks.
TEST(Refit, ASampledHoldoutResumesAfterASuspensionBeforeEachEpoch) {
  std::set<uint32_t> checkpoint_epochs;
  for (uint32_t epoch = 1; epoch <= kValidatedEpochCount; ++epoch) {
    ExpectScriptToPass(
        [&](Script& script) {
          script.WaitForTimer(proto::run::RunState::TRAIN);
          script.WaitForEpoch(epoch - 1);
          script.SubmitJob(1);
          const Json status = script.WaitForJob();
          checkpoint_epochs.insert(status.at("checkpoint_epoch").get<uint32_t>());
          EXPECT_LE(status.at("checkpoint_epoch"), epoch);
        },
        [](Scenario& scenario) {
          EnableSampledHoldout(scenario);
          scenario.jobs.front().request.checkpoint_interval_seconds = 3600;
          AddScriptedJob(scenario, "urgent", /*priority=*/1);
        });
  }
  EXPECT_TRUE(checkpoint_epochs.contains(1) &&
              checkpoint_epochs.contains(kValidatedEpochCount - 1));
}

// Only an owner ranks, so a promoted standby must rank a pass that it has finished before.
TEST(Refit, RanksAllItemsAfterACrashOfAnOwnerInTheLastPass) {
  ExpectScriptToPass(
      [](Script& script) {
        const proto::run::RunState& state = script.history.state;
        script.WaitUntil([&] { return state.epochs_committed() == kValidatedEpochCount; },
                         "the last epoch");
        script.RunFor(script.cluster.simulator.DrawDuration(5ms));
        script.faults.CrashFor(script.ListMembers(2).front(), 5s);
        const Json status = script.WaitForJob();
        EXPECT_GT(status.at("validation").at("recall_at_20"), 0);
        EXPECT_EQ(status.at("attempt"), 1);
      },
      EnableSampledHoldout);
}

}  // namespace
}  // namespace dsgd
