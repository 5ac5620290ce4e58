// Jobs and deletions on a cluster whose disks have room for one version only.
#include <gmock/gmock.h>

#include "simulation/cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kInput = "synthetic:ratings=5000";
constexpr const char* kLog = "synthetic:users=300,days=4,plays_per_day=3";

Scenario CreateScenario() {
  return {.worker_count = 3,
          .domain_count = 3,
          .max_link_delay = 1ms,
          .max_bulk_delay = 1ms,
          .max_task_delay = 1ms,
          .max_disk_delay = 1ms,
          .max_etcd_latency = 1ms,
          .inputs = {{kInput, OpenInputSource({.inputs = {kInput}}, Objective::kRatings, {})},
                     {kLog, OpenInputSource({.inputs = {kLog}, .time_column = "day"},
                                            Objective::kPlays, {})}}};
}

JobRequest CreateRequest(uint64_t seed) {
  JobRequest request{.model = "m", .input = {.inputs = {kInput}}, .keep_versions = 1};
  request.options.rank = 8;
  request.options.epochs = 2;
  request.options.grid_size = 6;
  request.options.seed = seed;
  return request;
}

class FullDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.on_progress = [](const std::string&, const ProgressEvent&) {};
    cluster.on_elected = [](const std::string&) {};
    simulator.RunFor(5s);
    ASSERT_EQ(RunJobFor(CreateRequest(1), 20s)["version"], 1);
    for (auto& [name, node] : cluster.nodes) {
      uint64_t blob_bytes = 0;  // Stored segments yield their space.
      for (const FileEntry& file : node.process->blob_files.ListFiles()) blob_bytes += file.size;
      node.disk.SetCapacity(blob_bytes * 5 / 4);
    }
  }

  template <typename Method, typename... Arguments>
  Json Call(Method method, const Arguments&... arguments) {
    std::optional<CoordinatorResult> result;
    Coordinator& coordinator = cluster.FindProcess(cluster.GetLeaderName())->leader->coordinator;
    (coordinator.*method)(arguments...,
                          [&](CoordinatorResult reply) { result = std::move(reply); });
    DSGD_CHECK(simulator.RunUntil([&] { return result.has_value(); }, 1s));
    if (const Error* error = std::get_if<Error>(&*result)) throw Error(*error);
    return std::get<Json>(*result);
  }

  Json GetStatusAfter(const Json& status, Duration duration) {
    simulator.RunFor(duration);
    return Call(&Coordinator::GetJob, status.at("job_id").get<std::string>());
  }

  Json RunJobFor(const JobRequest& request, Duration duration) {
    return GetStatusAfter(Call(&Coordinator::SubmitJob, request), duration);
  }

  Json DeleteFirstVersion() { return Call(&Coordinator::DeleteVersions, "m", 1, 1); }

  Simulator simulator{1};
  const Scenario scenario = CreateScenario();
  SimulatedCluster cluster{simulator, scenario};
};

TEST_F(FullDiskTest, ADeletionLetsTheWaitingJobCommitUnderANewNumber) {
  const Json waiting = RunJobFor(CreateRequest(2), 30s);
  EXPECT_EQ(waiting["state"], "committing");
  EXPECT_THAT(waiting.value("waiting_reason", ""),
              AllOf(HasSubstr("disk full"), HasSubstr("dsgd model delete")));
  DeleteFirstVersion();
  const Json committed = GetStatusAfter(waiting, 15s);
  EXPECT_EQ(committed["version"], 2);
  EXPECT_EQ(committed["attempt"], 1);
  EXPECT_FALSE(committed.contains("waiting_reason"));
}

TEST_F(FullDiskTest, StoredSegmentsLeaveRoomForTheVersionAndTheCachedPartitions) {
  JobRequest request{
      .model = "m", .input = {.inputs = {kLog}, .time_column = "day"}, .keep_versions = 1};
  request.options = {.objective = Objective::kPlays, .rank = 32};
  request.options.epochs = 2;
  request.options.grid_size = 6;
  for (auto& [name, node] : cluster.nodes) node.disk.SetCapacity(UINT64_MAX);
  ASSERT_EQ(RunJobFor(request, 20s)["version"], 2);
  for (const std::string& name : cluster.worker_names) {
    SimulatedCluster::Node& node = cluster.nodes.at(name);
    uint64_t blob_bytes = 0;
    for (const FileEntry& file : node.process->blob_files.ListFiles()) blob_bytes += file.size;
    node.disk.SetCapacity(blob_bytes * 23 / 10);
  }
  request.warm_start = {.model = "m"};
  for (const int version : {3, 4}) {
    const Json status = RunJobFor(request, 20s);
    EXPECT_EQ(status["version"], version);
    EXPECT_EQ(status["dataset"]["reused_partition_count"], 4);
  }
  for (const std::string& name : cluster.worker_names)
    EXPECT_EQ(cluster.FindProcess(name)->blob_disk.GetEvictionCount(), 0);
}

TEST_F(FullDiskTest, ARollbackNeedsNoSpace) {
  ASSERT_THAT(RunJobFor(CreateRequest(2), 30s).value("waiting_reason", ""), HasSubstr("disk full"));
  EXPECT_EQ(Call(&Coordinator::RollBackModel, "m", 1, "")["version"], 2);
}

TEST_F(FullDiskTest, AJobThatTimesOutNamesTheFullDisk) {
  JobRequest request = CreateRequest(2);
  request.deadline_seconds = 20;
  EXPECT_THAT(RunJobFor(request, 30s).value("error", ""),
              AllOf(HasSubstr("deadline"), HasSubstr("disk full")));
}

TEST_F(FullDiskTest, AJobWithoutAWorkerNamesTheFullDisk) {
  for (auto& [name, node] : cluster.nodes) node.disk.SetFull(true);
  simulator.RunFor(15s);
  const Json queued = RunJobFor(CreateRequest(2), 1s);
  EXPECT_THAT(queued.value("waiting_reason", ""), HasSubstr("disk full"));
  EXPECT_THAT(GetStatusAfter(queued, 6min).value("error", ""),
              AllOf(HasSubstr("no worker"), HasSubstr("disk full")));
}

TEST_F(FullDiskTest, TheWarmStartOfARunningJobCannotBeDeleted) {
  JobRequest request = CreateRequest(2);
  request.warm_start = {.model = "m"};
  const Json waiting = RunJobFor(request, 30s);
  EXPECT_THAT([&] { DeleteFirstVersion(); }, ThrowsMessage<Error>(HasSubstr("warm start of job-")));
  Call(&Coordinator::CancelJob, waiting["job_id"].get<std::string>());
  DeleteFirstVersion();
  const Json committed = RunJobFor(request, 60s);
  EXPECT_EQ(committed["version"], 2);
  EXPECT_FALSE(committed.contains("warm_start"));
}

TEST_F(FullDiskTest, TheBaselineOfARunningQualityGateCannotBeDeleted) {
  JobRequest request = CreateRequest(2);
  request.options.validation_fraction = 0.1;
  request.options.objective = Objective::kPlays;  // The version has trained on all held-out pairs.
  request.quality_gate = {.max_regression = 10};
  EXPECT_EQ(RunJobFor(request, 30s)["state"], "committing");
  EXPECT_THAT([&] { DeleteFirstVersion(); }, ThrowsMessage<Error>(HasSubstr("baseline of job-")));
}

TEST_F(FullDiskTest, ACommitTimesOutAlthoughAnIsolatedWorkerChangesThePlacement) {
  const Json status = RunJobFor(CreateRequest(2), 20s);
  ASSERT_EQ(status["state"], "committing");
  const std::string isolated_worker = cluster.AddNode(NodeRole::kWorker);
  for (const char* name : {"worker-0", "worker-1", "worker-2"})
    cluster.links.blocked.emplace(isolated_worker, name);
  cluster.StartProcess(isolated_worker);
  EXPECT_EQ(GetStatusAfter(status, 700s)["attempt"], 2);
}

TEST_F(FullDiskTest, DeletingAVersionUnblocksTheKnownItems) {
  for (auto& [name, node] : cluster.nodes) {
    uint64_t blob_bytes = 0;
    for (const FileEntry& file : node.process->blob_files.ListFiles()) blob_bytes += file.size;
    node.disk.SetCapacity(blob_bytes + 5000);  // The disk's probe fits.
  }
  JobRequest request = CreateRequest(2);
  request.options.rank = 1;
  request.publish_top_k = 5;
  const Json status = RunJobFor(request, 60s);
  ASSERT_EQ(status["state"], "committing");
  const std::vector<FileEntry> files = cluster.FindProcess("worker-0")->blob_files.ListFiles();
  DeleteFirstVersion();
  simulator.RunFor(20s);
  const std::vector<FileEntry> remaining = cluster.FindProcess("worker-0")->blob_files.ListFiles();
  const auto is_deleted_blob = [&](const FileEntry& file) {
    return file.name.ends_with(".blob") &&
           std::ranges::count(remaining, file.name, &FileEntry::name) == 0;
  };
  EXPECT_EQ(std::ranges::count_if(files, is_deleted_blob),
            9);  // 6 shards and 3 blobs of trained pairs.
}

}  // namespace
}  // namespace dsgd
