// The entries of "Known issues" in README.md. Each test expects its violation, so it fails once the
// bug is fixed.
#include <gmock/gmock.h>

#include <memory>
#include <optional>
#include <utility>

#include "simulation/job_sequence_test.h"
#include "simulation/planted_bugs.h"
#include "simulation/script.h"
#include "simulation/simulation.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

using KnownIssueTest = JobSequenceTest;

TEST_F(KnownIssueTest, AWorkerInACrashLoopBlocksIngestUntilTheDeadline) {
  scenario.max_task_delay = 300ms;
  StartCluster(6);
  // With 1 GB of cached days, ingest awaits the return of a worker for 10 s.
  cluster->links.on_deliver = [](const Address&, const Address&, Channel channel, Packet& packet) {
    if (channel != Channel::kToCoordinator) return;
    ChangeReports(packet, [](proto::job::Report& report) {
      if (report.has_status()) report.mutable_status()->set_snapshot_bytes(1'000'000'000);
    });
  };
  JobRequest request = CreateRequest();
  request.options.epochs = 1;
  request.deadline_seconds = 60;
  ASSERT_EQ(RunJob(request).at("state"), "committed");
  request.input.min_item_pairs = 1;  // The job cannot load the stored segments.
  const std::string job_id = SubmitJob(request);
  for (const TimePoint end = simulator.GetTime() + 62s; simulator.GetTime() < end;) {
    simulator.RunFor(500ms);
    CrashNode("worker-2");
    simulator.RunFor(400ms);
    cluster->StartProcess("worker-2");
  }
  EXPECT_THAT(GetStatus(job_id).at("error").dump(),
              HasSubstr("the deadline of 60 s passed while the job was ingesting"));
}

TEST_F(KnownIssueTest, ANewFileFailsAJobThatIngestsAgainBeforeTraining) {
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
  EXPECT_THAT(run_job(1000).at("error").dump(), HasSubstr("input has changed"));
}

// journal/bugs/memory/small-workers-fail-job.md
TEST_F(KnownIssueTest, ThreeAdditionalWorkersWithLittleMemoryFailAJob) {
  scenario.memory_limit_bytes = 1 << 30;
  StartCluster(7);
  scenario.memory_limit_bytes = 1000;
  JobRequest request = CreateRequest();
  request.options.grid_size = 10;
  for (int count = 0; count < 2; ++count)
    cluster->StartProcess(cluster->AddNode(NodeRole::kWorker));
  simulator.RunFor(5s);
  ASSERT_EQ(RunJob(request).at("state"), "committed");
  cluster->StartProcess(cluster->AddNode(NodeRole::kWorker));
  simulator.RunFor(5s);
  request.input.min_item_pairs = 1;  // The job cannot load the stored segments.
  EXPECT_THAT(RunJob(request).at("error").dump(), HasSubstr("not enough memory"));
}

// journal/bugs/training/stalled-host-disk-blocks-ingest.md
class KnownIssueStalledDiskTest : public KnownIssueTest {
 protected:
  // Returns the job's state 150 s after the disk of the first host has stalled during ingest.
  Json RunJobWithStalledDisk(uint32_t workers_per_host) {
    scenario.workers_per_host = workers_per_host;
    scenario.max_task_delay = 100ms;
    StartCluster(3 * workers_per_host);
    JobRequest request = CreateRequest();
    request.options.grid_size = 9;
    request.options.epochs = 1;
    const std::string job_id = SubmitJob(request);
    simulator.RunFor(500ms);
    EXPECT_EQ(GetStatus(job_id).at("state"), "ingesting");
    for (uint32_t index = 0; index < workers_per_host; ++index) {
      SimulatedCluster::Process& process = *cluster->FindProcess(cluster->worker_names[index]);
      process.disk_executor.Pause();
      process.loop.SetMaxTaskDelay(1000h);  // Tasks that spill block on the same disk.
    }
    return WaitForJob(job_id, 150s).at("state");
  }
};

TEST_F(KnownIssueStalledDiskTest, AHostWithOneWorkerIsExcluded) {
  EXPECT_EQ(RunJobWithStalledDisk(1), "committed");
}

TEST_F(KnownIssueStalledDiskTest, AHostWithThreeWorkersBlocksIngest) {
  EXPECT_EQ(RunJobWithStalledDisk(3), "ingesting");
}

}  // namespace
}  // namespace dsgd
