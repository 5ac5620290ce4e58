// Nights on disks with little room: the meta nodes without workers, and retention.
#include <gmock/gmock.h>

#include "simulation/job_sequence_test.h"
#include "worker/departure.h"

namespace dsgd {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

class MetaNodeSpaceTest : public JobSequenceTest {
 protected:
  uint64_t CountBlobBytes(const std::string& name) {
    uint64_t byte_count = 0;
    for (const FileEntry& file : cluster->FindProcess(name)->blob_files.ListFiles())
      byte_count += file.size;
    return byte_count;
  }

  std::vector<std::string> ListMetaNodeStates() {
    std::vector<std::string> states;
    const Json nodes = CallLeader(&Coordinator::DescribeCluster).at("nodes");
    for (const Json& node : nodes) {
      if (node.at("role") == "meta") states.push_back(node.at("state"));
    }
    return states;
  }

  void SetUp() override {
    StartCluster(3);
    JobRequest request = CreateRequest();
    request.options.rank = 64;
    ASSERT_EQ(RunJob(request).at("state"), "committed");
  }

  // Each worker exits once its handover has ended.
  void StopWorkers() {
    for (const std::string& name : cluster->worker_names) {
      SimulatedCluster::Process& process = *cluster->FindProcess(name);
      StartDeparture(process.loop, process.link, 1h, [this, name] { exited_names.insert(name); });
    }
  }

  void RemoveWorkers() {
    ASSERT_EQ(exited_names.size(), cluster->worker_names.size());
    for (const std::string& name : cluster->worker_names) CrashNode(name);
    simulator.RunFor(10s);
    for (const std::string& name : cluster->worker_names)
      CallLeader(&Coordinator::RemoveNode, name);
  }

  std::set<std::string> exited_names;
};

TEST_F(MetaNodeSpaceTest, StoppingAllWorkersFillsNoMetaNode) {
  const uint64_t capacity = CountBlobBytes("worker-0") * 2 / 3;
  for (const std::string& name : cluster->meta_names)
    cluster->nodes.at(name).disk.SetCapacity(capacity);
  simulator.RunFor(15s);  // The nodes measure their capacity.
  StopWorkers();
  for (int poll = 0; poll < 100; ++poll) {
    simulator.RunFor(200ms);
    ASSERT_THAT(ListMetaNodeStates(), Each("live"));
  }
  RemoveWorkers();
  simulator.RunFor(90s);
  EXPECT_THAT(ListMetaNodeStates(), Each("live"));
  for (const std::string& name : cluster->meta_names) {
    EXPECT_GT(CountBlobBytes(name), 0);
    EXPECT_LE(CountBlobBytes(name), capacity * 9 / 10);
  }
}

TEST_F(MetaNodeSpaceTest, AMetaNodeWithLessRoomThanItHasReportedDoesNotStayFaulty) {
  FillDisks(cluster->meta_names);
  StopWorkers();
  simulator.RunFor(20s);
  RemoveWorkers();
  for (int poll = 0; poll < 100; ++poll) {
    ASSERT_THAT(ListMetaNodeStates(), Each("live"));
    simulator.RunFor(500ms);
  }
}

// Has versions 1 to 3 of the model m, and no room for a fourth.
class EarlyRetentionTest : public JobSequenceTest {
 protected:
  void SetUp() override {
    StartCluster(3);
    for (const int version : {1, 2, 3}) {
      ++request.options.seed;
      ASSERT_EQ(RunJob(request).at("version"), version);
    }
    ++request.options.seed;
    request.options.rank = 6;
    FillDisks(cluster->meta_names);
    FillDisks(cluster->worker_names);
  }

  std::vector<uint64_t> ListVersionNumbers() {
    std::vector<uint64_t> numbers;
    for (const Json& version : CallLeader(&Coordinator::ListVersions, "m"))
      numbers.push_back(version.at("version"));
    return numbers;
  }

  void ExpectBlockedCommit() {
    const Json status = WaitForJob(SubmitJob(request), 2min);
    EXPECT_EQ(status.at("state"), "committing");
    EXPECT_THAT(status.value("waiting_reason", ""), HasSubstr("disk full"));
  }

  JobRequest request = CreateRequest();
};

TEST_F(EarlyRetentionTest, AJobCommitsInTheSpaceThatItsRetentionFrees) {
  request.keep_versions = 3;
  const Json status = WaitForJob(SubmitJob(request), 2min);
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(2, 3, 4));
}

TEST_F(EarlyRetentionTest, TheNewestVersionStaysUntilTheCommit) {
  CallLeader(&Coordinator::DeleteVersions, "m", 1, 2);
  simulator.RunFor(2min);
  FillDisks(cluster->worker_names);
  request.keep_versions = 1;
  ExpectBlockedCommit();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(3));
}

TEST_F(EarlyRetentionTest, VersionsThatFreeTooLittleAreNotDeleted) {
  request.keep_versions = 1;
  request.options.rank = 256;
  ExpectBlockedCommit();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
}

TEST_F(EarlyRetentionTest, VersionsThatTheCommitKeepsAreNotDeleted) {
  request.keep_versions = 4;
  ExpectBlockedCommit();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
}

TEST_F(EarlyRetentionTest, AModelThatTheGateRefusesDeletesNothing) {
  request.keep_versions = 2;
  request.options.validation_fraction = 0.1;
  request.quality_gate.threshold = 1e-6;
  ExpectBlockedCommit();
  EXPECT_THAT(ListVersionNumbers(), ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace dsgd
