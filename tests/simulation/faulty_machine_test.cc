// A fault that lasts on some machines neither fails nor blocks a job that the others can run.
#include <gmock/gmock.h>

#include <memory>
#include <ranges>
#include <utility>

#include "simulation/job_sequence_test.h"
#include "simulation/planted_bugs.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// An empty mount point, or an input that is invalid.
class RefusedInputSource final : public InputSource {
 public:
  InputListing ListSplits() const override {
    ++listing_count;
    throw Error(ErrorCode::kInvalidInput, "the directory is empty");
  }

  SplitSummary ReadSplit(
      const InputSplit& /*split*/,
      const std::function<void(const RatingBatch&)>& /*consume*/) const override {
    throw Error(ErrorCode::kInvalidInput, "the directory is empty");
  }

  mutable size_t listing_count = 0;
};

class FaultyMachineTest : public JobSequenceTest {
 protected:
  bool HasEnded(const std::string& job_id) {
    const Json status = GetStatus(job_id);
    waiting_reasons += status.value("waiting_reason", "");
    return status.at("state") == "committed" || status.at("state") == "failed";
  }

  // Restarts `name` every 900 ms, and returns the job's status at its end or after `timeout`.
  Json RunWithCrashLoop(const JobRequest& request, const std::string& name, Duration timeout) {
    const std::string job_id = SubmitJob(request);
    for (const TimePoint end = simulator.GetTime() + timeout;
         simulator.GetTime() < end && !HasEnded(job_id);) {
      simulator.RunFor(500ms);
      CrashNode(name);
      simulator.RunFor(400ms);
      cluster->StartProcess(name);
    }
    return GetStatus(job_id);
  }

  // With 1 GB of cached days, ingest awaits the return of a worker for 10 s.
  void ReportLargeCaches() {
    cluster->links.on_deliver = [](const Address&, const Address&, Channel channel,
                                   Packet& packet) {
      if (channel != Channel::kToCoordinator) return;
      ChangeReports(packet, [](proto::job::Report& report) {
        if (report.has_status()) report.mutable_status()->set_snapshot_bytes(1'000'000'000);
      });
    };
  }

  void RefuseInput(size_t worker_count) {
    for (size_t index = 0; index < worker_count; ++index)
      cluster->nodes.at(cluster->worker_names[index]).input = refused_input;
  }

  void AddWorkers(int count, uint64_t memory_limit_bytes) {
    scenario.memory_limit_bytes = memory_limit_bytes;
    for (int index = 0; index < count; ++index)
      cluster->StartProcess(cluster->AddNode(NodeRole::kWorker));
    simulator.RunFor(5s);
  }

  const std::shared_ptr<RefusedInputSource> refused_input = std::make_shared<RefusedInputSource>();
  std::string waiting_reasons;
};

class WorkerCountTest : public FaultyMachineTest, public testing::WithParamInterface<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(FaultyMachine, WorkerCountTest, testing::Values(2, 3, 6));

TEST_P(WorkerCountTest, IngestContinuesWithoutAWorkerInACrashLoop) {
  scenario.max_task_delay = 300ms;
  StartCluster(GetParam());
  ReportLargeCaches();
  JobRequest request = CreateRequest();
  request.options.epochs = 1;
  const Json expected = WaitForJob(SubmitJob(request), 5min);
  ASSERT_EQ(expected.at("state"), "committed");
  request.input.min_item_pairs = 1;  // The job cannot load the stored segments.
  if (GetParam() == 6) request.deadline_seconds = 60;
  const Json status = RunWithCrashLoop(request, "worker-1", 5min);
  ASSERT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
  EXPECT_EQ(status.at("digest"), expected.at("digest"));
}

TEST_F(FaultyMachineTest, OtherWorkersLoadTheSegmentsOfOneThatCrashesWhileItLoads) {
  StartCluster(6);
  const Json expected = RunJob(CreateRequest());
  simulator.RunFor(5s);
  // Whatever a process of worker-2 has loaded, the leader never learns of it.
  bool has_loaded = false;
  cluster->links.on_deliver = [&](const Address& sender, const Address&, Channel channel,
                                  Packet& packet) {
    if (channel != Channel::kToCoordinator || sender != "worker-2") return;
    ChangeReports(packet, [&](proto::job::Report& report) {
      if (report.status().restore().state() != proto::job::RestoreStatus::LOADED) return;
      report.mutable_status()->mutable_restore()->set_state(proto::job::RestoreStatus::BUSY);
      has_loaded = true;
    });
  };
  const std::string job_id = SubmitJob(CreateRequest());
  size_t crash_count = 0;
  for (int poll = 0; poll < 600 && !HasEnded(job_id); ++poll) {
    simulator.RunFor(100ms);
    if (!std::exchange(has_loaded, false)) continue;
    CrashNode("worker-2");
    cluster->StartProcess("worker-2");
    ++crash_count;
  }
  EXPECT_GT(crash_count, 0);
  EXPECT_LT(crash_count, 5);
  EXPECT_EQ(GetStatus(job_id).at("digest"), expected.at("digest"));
}

// The shards should be on both hosts whenever those have sessions.
TEST_F(FaultyMachineTest, ACommitDoesNotWaitForCopiesOnAHostInACrashLoop) {
  scenario.workers_per_host = 3;
  scenario.max_disk_delay = 3s;
  StartCluster(6);
  simulator.RunFor(20s);
  for (const Duration running_time : {150ms, 1500ms}) {
    const std::string job_id = SubmitJob(CreateRequest());
    for (const TimePoint end = simulator.GetTime() + 4min;
         simulator.GetTime() < end && !HasEnded(job_id);) {
      simulator.RunFor(running_time);
      for (const std::string& name : cluster->worker_names | std::views::take(3)) {
        CrashNode(name);
        cluster->StartProcess(name);
      }
    }
    EXPECT_EQ(GetStatus(job_id).at("state"), "committed");
    simulator.RunFor(2min);
    EXPECT_EQ(CallLeader(&Coordinator::DescribeCluster).at("under_replicated"), 0);
  }
}

TEST_F(FaultyMachineTest, ACommitContinuesWithoutAReplicaWhoseTasksHang) {
  scenario.max_task_delay = 300ms;
  StartCluster(5);
  // The final pass reaches worker-0 only after the status has changed.
  cluster->links.send_delays[cluster->GetLeaderName()] = 100ms;
  const std::string job_id = SubmitJob(CreateRequest());
  for (int poll = 0; poll < 5000 && GetStatus(job_id).at("state") != "committing"; ++poll)
    simulator.RunFor(20ms);
  cluster->FindProcess("worker-0")->loop.SetMaxTaskDelay(1000h);
  EXPECT_EQ(WaitForJob(job_id, 50s).at("state"), "committing");
  EXPECT_EQ(WaitForJob(job_id, 2min).at("state"), "committed");
}

// No worker is left out, since most of them share the restarts.
TEST_F(FaultyMachineTest, ASlotThatKeepsRestartingIsAStall) {
  scenario.max_task_delay = 300ms;
  StartCluster(3);
  ReportLargeCaches();
  const std::string job_id = SubmitJob(CreateRequest());
  for (const TimePoint end = simulator.GetTime() + 11min;
       simulator.GetTime() < end && !HasEnded(job_id) && GetStatus(job_id).at("attempt") < 2;) {
    for (const char* name : {"worker-1", "worker-2"}) {
      simulator.RunFor(700ms);
      CrashNode(name);
      cluster->StartProcess(name);
    }
  }
  EXPECT_THAT(waiting_reasons, HasSubstr("worker-1 has restarted its part of the ingest"));
  EXPECT_EQ(WaitForJob(job_id, 5min).at("state"), "committed");
  EXPECT_EQ(GetStatus(job_id).at("attempt"), 2);
}

TEST_F(FaultyMachineTest, AnOutageThatEndsEveryAttemptDoesNotExhaustThem) {
  scenario.max_task_delay = 20ms;
  StartCluster(3);
  bool has_outage = true;
  cluster->links.on_deliver = [&](const Address&, const Address&, Channel channel, Packet& packet) {
    if (channel != Channel::kToCoordinator || !has_outage) return;
    ChangeReports(packet, [](proto::job::Report& report) { report.set_conflict("an outage"); });
  };
  const std::string job_id = SubmitJob(CreateRequest());
  const Json status = WaitForJob(job_id, 5min);
  EXPECT_LT(status.at("attempt"), 20);
  has_outage = false;
  EXPECT_EQ(WaitForJob(job_id).at("state"), "committed");
}

TEST_F(FaultyMachineTest, ARestartWithEqualSegmentsListsTheInputAgain) {
  scenario.cpu_counts = {1, 2};
  scenario.max_bulk_delay = 200ms;
  StartCluster(6);
  const auto write_input = [&](size_t row_count) {  // A file has 1000 rows.
    std::vector<TestRating> ratings(row_count);
    for (size_t index = 0; index < row_count; ++index)
      ratings[index] = {std::to_string(index % 97), std::to_string(index % 101), 3};
    scenario.inputs["/ratings"] = std::make_shared<MemoryInputSource>(std::move(ratings));
  };
  // An allocation fails during the first replication, so the job restarts with equal segments.
  bool fails_allocation = false;
  cluster->links.on_deliver = [&](const Address&, const Address&, Channel channel, Packet& packet) {
    if (channel != Channel::kToCoordinator) return;
    ChangeReports(packet, [&](proto::job::Report& report) {
      if (report.has_status() && std::exchange(fails_allocation, false))
        report.set_memory_failure("not enough memory");
    });
  };
  JobRequest request = CreateRequest("/ratings");
  request.options.grid_size = 18;
  const auto run_job = [&](size_t added_row_count) {
    write_input(3000);
    ++request.options.seed;  // The job cannot load the stored segments.
    const std::string job_id = SubmitJob(request);
    for (int poll = 0; poll < 5000 && GetStatus(job_id).value("generation", 0) == 0; ++poll)
      simulator.RunFor(10ms);
    EXPECT_EQ(GetStatus(job_id).at("state"), "ingesting");
    write_input(3000 + added_row_count);
    fails_allocation = true;
    return WaitForJob(job_id);
  };
  const Json status = run_job(0);
  ASSERT_EQ(status.at("state"), "committed");
  ASSERT_EQ(status.at("attempt"), 2);
  const Json grown = run_job(1000);
  EXPECT_EQ(grown.at("state"), "committed");
  EXPECT_EQ(grown.at("attempt"), 2);
  EXPECT_EQ(grown.at("dataset").at("rating_count"), 4000);
}

TEST_P(WorkerCountTest, AJobContinuesWithoutAWorkerWhoseMountPointIsEmpty) {
  StartCluster(GetParam());
  RefuseInput(1);
  EXPECT_EQ(RunJob(CreateRequest()).at("state"), "committed");
  EXPECT_EQ(refused_input->listing_count, 1);
}

TEST_P(WorkerCountTest, AnInputThatNoWorkerAcceptsFailsTheJobAtOnce) {
  StartCluster(GetParam());
  RefuseInput(GetParam());
  EXPECT_EQ(WaitForJob(SubmitJob(CreateRequest()), 2s).at("error"), "the directory is empty");
  EXPECT_EQ(refused_input->listing_count, 2);
}

TEST_F(FaultyMachineTest, ADeadWorkerDoesNotDelayAnErrorThatTwoOthersReport) {
  StartCluster(3);
  RefuseInput(3);
  CrashNode("worker-2");
  simulator.RunFor(20s);
  EXPECT_EQ(RunJob(CreateRequest()).at("error"), "the directory is empty");
}

TEST_F(FaultyMachineTest, TheWorkersOfAHostWithAnEmptyMountPointCountAsOneFailure) {
  scenario.workers_per_host = 6;
  StartCluster(12);
  RefuseInput(6);
  JobRequest request = CreateRequest();
  request.options.grid_size = 12;
  EXPECT_EQ(RunJob(request).at("state"), "committed");
}

TEST_F(FaultyMachineTest, AJobContinuesWithoutAnyNumberOfWorkersWithLittleMemory) {
  scenario.memory_limit_bytes = 1 << 30;
  StartCluster(7);
  JobRequest request = CreateRequest();
  request.options.grid_size = 20;
  for (const int added_count : {3, 10}) {
    AddWorkers(added_count, /*memory_limit_bytes=*/1000);
    ++request.options.seed;  // The job cannot load the stored segments.
    const Json status = RunJob(request);
    EXPECT_EQ(status.at("state"), "committed");
    EXPECT_LE(status.at("attempt"), 4);
  }
}

TEST_F(FaultyMachineTest, AJobThatFitsNoWorkerFailsDespiteUnequalLimits) {
  scenario.memory_limit_bytes = 4000;
  StartCluster(3);
  AddWorkers(3, /*memory_limit_bytes=*/1000);
  EXPECT_THAT(RunJob(CreateRequest()).at("error").dump(), HasSubstr("not enough memory"));
}

class StalledHostTest : public FaultyMachineTest, public testing::WithParamInterface<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(WorkersPerHost, StalledHostTest, testing::Values(1, 3));

TEST_P(StalledHostTest, IngestContinuesWithoutTheWorkersOfAStalledDisk) {
  scenario.workers_per_host = GetParam();
  scenario.max_task_delay = 100ms;
  StartCluster(3 * GetParam());
  JobRequest request = CreateRequest();
  request.options.grid_size = 9;
  request.options.epochs = 1;
  const std::string job_id = SubmitJob(request);
  simulator.RunFor(500ms);
  EXPECT_EQ(GetStatus(job_id).at("state"), "ingesting");
  for (uint32_t index = 0; index < GetParam(); ++index) {
    SimulatedCluster::Process& process = *cluster->FindProcess(cluster->worker_names[index]);
    process.disk_executor.Pause();
    process.loop.SetMaxTaskDelay(1000h);  // Tasks that spill block on the same disk.
  }
  EXPECT_THAT(WaitForJob(job_id, 30s).value("waiting_reason", ""),
              HasSubstr(GetParam() == 1 ? "and worker-0 cannot" : "and host-0:"));
  EXPECT_EQ(WaitForJob(job_id, 120s).at("state"), "committed");
}

}  // namespace
}  // namespace dsgd
