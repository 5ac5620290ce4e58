// A job writes its final shards while it is compared with the previous version.
#include <gtest/gtest.h>

#include <set>

#include "blob/blob_names.h"
#include "coordinator/run/run_state.h"
#include "simulation/script.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::run::RunState;

void CreateComparedJobs(Scenario& scenario) {
  JobRequest& request = scenario.jobs.front().request;
  // The input that a seed draws may have no usable validation row, which the gate refuses.
  std::vector<TestRating> ratings(2000);
  for (uint64_t index = 0; index < ratings.size(); ++index) {
    ratings[index] = {std::to_string(index % 97), std::to_string(MixBits(index) % 200),
                      static_cast<float>(1 + index % 5)};
  }
  scenario.inputs[request.input.inputs.front()] =
      std::make_shared<MemoryInputSource>(std::move(ratings));
  request.options.epochs = 2;
  request.options.validation_fraction = 0.3;
  request.input.validation_inputs.clear();
  request.quality_gate.max_shrinkage = 1;
  request.quality_gate.max_regression = 1e6;
  request.keep_versions = 2;
  JobPlan second = scenario.jobs.front();
  second.request.request_id += "-second";
  second.request.options.epochs = 3;
  second.submit_delay += 5s;
  scenario.jobs.push_back(std::move(second));
}

std::set<Digest> ListBlobs(const Script& script, const std::string& worker) {
  const auto sizes = GetBlobSizes(script.cluster.FindProcess(worker)->blob_files.ListFiles());
  return {std::views::keys(sizes).begin(), std::views::keys(sizes).end()};
}

// The leader plans each pass in a task, so a delay gives unreferenced blobs the time to be deleted.
void SetMetaTaskDelay(const Script& script, Duration max_delay) {
  for (const std::string& name : script.cluster.meta_names) {
    if (auto* process = script.cluster.FindProcess(name)) process->loop.SetMaxTaskDelay(max_delay);
  }
}

// Returns once the owner of segment 2 has a blob of the second job, before the final pass.
void WaitForEarlyShard(const Script& script) {
  const RunState& state = script.history.state;
  script.WaitUntil([&] { return script.history.jobs.size() == 2 && CountEndedEpochs(state) == 3; },
                   "the last epoch of the second job");
  const std::string owner = script.ListMembers(2).front();
  const size_t blob_count = ListBlobs(script, owner).size();
  SetMetaTaskDelay(script, 20s);
  script.WaitUntil([&] { return ListBlobs(script, owner).size() > blob_count; }, "a shard");
  ASSERT_NE(state.timer(), RunState::COMMIT);
}

// Shards that were deleted would be saved again only after 30 s.
void ExpectPromptCommit(const Script& script) {
  const Json& status = script.history.jobs.rbegin()->second.final_status;
  script.WaitUntil([&] { return !status.is_null(); }, "the end of the second job");
  SetMetaTaskDelay(script, script.cluster.scenario.max_task_delay);
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
  EXPECT_LT(status.at("seconds").at("commit"), 15);
}

TEST(EarlyShards, StayUntilTheCommit) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForEarlyShard(script);
        ExpectPromptCommit(script);
      },
      CreateComparedJobs);
}

TEST(EarlyShards, BypassAStalledDiskBeforeTheCommit) {
  ExpectScriptToPass(
      [](Script& script) {
        const RunState& state = script.history.state;
        script.WaitUntil(
            [&] { return script.history.jobs.size() == 2 && CountEndedEpochs(state) == 3; },
            "the last epoch of the second job");
        script.faults.StallDiskFor(script.ListMembers(2).front(), 200s);
        const auto count_sent_bytes = [&] {
          uint64_t byte_count = 0;
          for (const std::string& name : script.cluster.worker_names)
            byte_count +=
                script.cluster.FindProcess(name)->network.GetSentByteCount(Channel::kBlobs);
          return byte_count;
        };
        const uint64_t byte_count = count_sent_bytes();
        SetMetaTaskDelay(script, 90s);  // Two passes then outlast the 2 s until a replication.
        script.WaitUntil([&] { return count_sent_bytes() > byte_count; }, "a replication");
        EXPECT_NE(state.timer(), RunState::COMMIT);
        SetMetaTaskDelay(script, script.cluster.scenario.max_task_delay);
        ExpectPromptCommit(script);
      },
      CreateComparedJobs);
}

// The disks stall after the last placement, so the shards exist only as their pending writes.
TEST(FinalShards, BypassTheStalledDisksOfAllReplicas) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForTimer(RunState::COMMIT);
        for (const std::string& name : script.ListMembers(2))
          script.faults.StallDiskFor(name, 200s);
        // No other worker can build a replica and write the shards instead.
        script.cluster.links.is_packet_held = [](Channel channel, const Packet&) {
          return channel == Channel::kRepair;
        };
        const Json status = script.WaitForJob();
        script.cluster.links.is_packet_held = {};
        EXPECT_EQ(status.at("state"), "committed");
        EXPECT_EQ(status.at("attempt"), 1);
        EXPECT_LT(status.at("seconds").at("commit"), 30);
      },
      [](Scenario& scenario) { scenario.worker_count = scenario.domain_count = 10; });
}

TEST(EarlyShards, SurviveACrashOfTheLeaderAndTheOwner) {
  ExpectScriptToPass(
      [](Script& script) {
        WaitForEarlyShard(script);
        script.faults.CrashFor(script.ListMembers(2).front(), 60s);
        script.faults.CrashFor(script.cluster.GetLeaderName(), 5s);
        ExpectPromptCommit(script);
      },
      CreateComparedJobs);
}

}  // namespace
}  // namespace dsgd
