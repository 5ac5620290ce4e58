// A worker keeps its session, but cannot do its part of a job.
#include <gmock/gmock.h>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBlockedDuration = 280s;

void ExpectCommitDuringFault(const Script& script) {
  EXPECT_TRUE(script.cluster.simulator.RunUntil([&] { return !script.history.versions.empty(); },
                                                kBlockedDuration - 10s));
}

void SubmitAfterFault(Scenario& scenario) {
  scenario.meta_count = 5;
  scenario.jobs.front().submit_delay = 5s;
}

void LimitPacketSize(Script& script, const std::vector<std::string>& senders,
                     const std::vector<std::string>& receivers) {
  SimulatedLinks& links = script.cluster.links;
  for (const std::string& sender : senders) {
    for (const std::string& receiver : receivers) links.max_packet_bytes[{sender, receiver}] = 400;
  }
  links.simulator.Schedule(links.simulator.GetTime() + kBlockedDuration,
                           [&links] { links.max_packet_bytes.clear(); });
}

void CheckpointEveryEpoch(Scenario& scenario) {
  scenario.max_disk_delay = 1ms;
  scenario.jobs.front().request.options.epochs = 16;
  scenario.jobs.front().request.checkpoint_interval_seconds = 0;
}

void RestartFromCheckpoint(Script& script) {
  script.WaitUntil([&] { return script.history.state.checkpoint().epoch_count() > 1; },
                   "a checkpoint");
  for (const std::string& name : script.cluster.worker_names) script.faults.CrashFor(name, 3s);
  script.WaitUntil(
      [&] {
        return script.history.state.attempt() > 1 &&
               script.history.state.restore().step() == proto::job::RestoreOrder::LOAD;
      },
      "the restart");
}

TEST(BlockedWorker, DoesNotBlockTheLoadOfACheckpoint) {
  ExpectScriptToPass(
      [](Script& script) {
        RestartFromCheckpoint(script);
        const std::string name = script.history.state.placement().nodes(0).name();
        SimulatedDisk& disk = script.cluster.nodes.at(name).disk;
        for (const FileEntry& file : disk.ListFiles()) {
          if (file.name.ends_with(".blob")) disk.CorruptFile(file.name);
        }
        script.faults.CutOffFor({name}, script.cluster.worker_names, kBlockedDuration);
        ExpectCommitDuringFault(script);
      },
      CheckpointEveryEpoch, /*seed_count=*/3);
}

TEST(BlockedWorker, WorkersThatWaitForAMissingShardAreNotExcluded) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForJob();
        for (const char* name : {"worker-3", "worker-4", "worker-5"})
          script.faults.CrashFor(name, 110s);
        script.RunFor(100s);
        EXPECT_EQ(script.history.state.phase(), proto::run::RunState::INGESTING);
        EXPECT_EQ(script.history.state.attempt(), 1);
        EXPECT_EQ(script.history.state.placement().slot_moves_size(), 0);
      },
      [](Scenario& scenario) {
        JobPlan job = scenario.jobs.front();
        job.submit_delay = 20s;
        JobRequest& request = job.request;
        request.request_id += "-warm";
        request.warm_start = {.model = request.model};
        scenario.jobs.push_back(std::move(job));
      },
      /*seed_count=*/2);
}

// All workers are idle, since packets of the shuffle are acknowledged and then dropped.
TEST(BlockedWorker, AnIngestWithoutProgressRestarts) {
  ExpectScriptToPass(
      [](Script& script) {
        script.faults.CutOffFor({"worker-1"}, {}, 11min);  // Counts the failure.
        script.cluster.FindProcess("worker-1")->network.SetReceiver(Channel::kIngest, {});
        script.RunFor(9min);
        EXPECT_EQ(script.history.state.attempt(), 1);
        script.RunFor(90s);
        EXPECT_EQ(script.history.state.attempt(), 2);
        script.faults.CrashFor("worker-1", 1s);
      },
      SubmitAfterFault, /*seed_count=*/1);
}

TEST(LostLargePackets, ALeaderResigns) {
  ExpectScriptToPass(
      [](Script& script) {
        script.RunFor(3s);
        const std::string leader = script.cluster.GetLeaderName();
        script.faults.CutOffMetaNodeFor(leader, {}, kBlockedDuration);  // Counts the failure.
        LimitPacketSize(script, {leader}, script.cluster.worker_names);
        ExpectCommitDuringFault(script);
      },
      SubmitAfterFault, /*seed_count=*/3);
}

TEST(LostLargePackets, TwoWorkersAreLeftOutWithoutAnElection) {
  for (const bool is_inbound : {false, true}) {
    ExpectScriptToPass(
        [is_inbound](Script& script) {
          script.RunFor(3s);
          const std::vector<std::string> workers = {"worker-1", "worker-4"};
          script.faults.CutOffFor(workers, {}, kBlockedDuration);  // Counts the failures.
          LimitPacketSize(script, is_inbound ? script.ListNodes() : workers,
                          is_inbound ? workers : script.ListNodes());
          ExpectCommitDuringFault(script);
          script.RunFor(kBlockedDuration + 20s);
          EXPECT_EQ(script.cluster.etcd.term, 1);
          const Json status = script.GetClusterStatus();
          for (const Json& node : status.at("nodes")) EXPECT_EQ(node.at("state"), "live");
        },
        SubmitAfterFault, /*seed_count=*/2);
  }
}

}  // namespace
}  // namespace dsgd
