#include "coordinator/scheduler/scheduler.h"

#include <gmock/gmock.h>

#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

std::vector<std::string> ListOrderedIds(std::vector<ScheduledJob> jobs) {
  std::vector<std::string> ids;
  for (const ScheduledJob& job : OrderJobs(std::move(jobs))) ids.push_back(job.id);
  return ids;
}

TEST(JobOrderTest, SortsByPriorityAndThenBySubmission) {
  EXPECT_THAT(ListOrderedIds({{"1", -1, "a"}, {"2", 0, "b"}, {"3", 7, "c"}, {"4", 0, "d"}}),
              ElementsAre("3", "2", "4", "1"));
}

TEST(JobOrderTest, APriorityIsInheritedAlongModelsAndWarmStarts) {
  EXPECT_THAT(
      ListOrderedIds(
          {{"1", 5, "other"}, {"2", 0, "a"}, {"3", 0, "b", "a"}, {"4", 9, "b"}, {"5", 0, "a"}}),
      ElementsAre("2", "3", "4", "1", "5"));
}

TEST(JobOrderTest, AJobPassesOneThatOnlyReadsItsModel) {
  EXPECT_THAT(ListOrderedIds({{"sweep", 0, "b", "a"}, {"night", 1, "a", "a"}}),
              ElementsAre("night", "sweep"));
}

TEST(JobOrderTest, ABlockedJobBlocksThoseThatDependOnIt) {
  EXPECT_THAT(ListOrderedIds({{"1", 9, "a", "", /*is_blocked=*/true},
                              {"2", 9, "b", "a"},
                              {"3", 9, "b"},
                              {"4", -9, "c"}}),
              ElementsAre("4", "1", "2", "3"));
}

class SchedulerTest : public testing::Test {
 protected:
  // Makes the running job wait for workers, and returns whether it must stop then.
  bool RunOutage(Duration duration) {
    scheduler.RecordOutage("workers are absent", /*is_training=*/false);
    cluster.simulator.RunFor(duration);
    return scheduler.ShouldSuspendJob();
  }

  void StartJob(const std::string& expected_id) {
    ASSERT_EQ(scheduler.SelectNextJob(), expected_id);
    scheduler.GrantWorkers(expected_id);
  }

  StorageCluster cluster{3, 3};
  Scheduler scheduler{cluster.processes.at("meta-0").loop, cluster.leader->membership};
};

TEST_F(SchedulerTest, OnlyAHigherPrioritySuspendsAJob) {
  scheduler.AddJob({"1", 0, "a"});
  StartJob("1");
  scheduler.AddJob({"2", 0, "b"});
  EXPECT_FALSE(scheduler.ShouldSuspendJob());
  scheduler.AddJob({"3", 1, "c"});
  EXPECT_TRUE(scheduler.ShouldSuspendJob());
  EXPECT_EQ(scheduler.SelectNextJob(), std::nullopt);
  EXPECT_FALSE(scheduler.RevokeWorkers());
  StartJob("3");
  EXPECT_EQ(scheduler.GetPosition("3"), 0);
  EXPECT_EQ(scheduler.GetPosition("1"), 1);
  EXPECT_EQ(scheduler.GetPosition("2"), 2);
}

TEST_F(SchedulerTest, AJobThatHasYieldedIsRetriedBetweenJobsAndKeepsItsTimeouts) {
  scheduler.AddJob({"blocked", 9, "a"});
  StartJob("blocked");
  const TimePoint outage_start = cluster.simulator.GetTime();
  for (const char* id : {"1", "2", "3"}) scheduler.AddJob({id, 0, "b"});
  EXPECT_FALSE(RunOutage(kYieldDelay - 1s));
  EXPECT_TRUE(RunOutage(2s));
  EXPECT_TRUE(scheduler.RevokeWorkers());
  StartJob("1");
  scheduler.RemoveJob("1");
  StartJob("2");
  cluster.simulator.RunFor(kYieldRetryInterval);
  EXPECT_FALSE(scheduler.ShouldSuspendJob());
  scheduler.RemoveJob("2");
  StartJob("blocked");
  EXPECT_EQ(scheduler.GetOutageStart("blocked"), outage_start);
  scheduler.RecordOutage("", /*is_training=*/false);
  EXPECT_FALSE(scheduler.ShouldSuspendJob());
  EXPECT_TRUE(RunOutage(0s));
}

TEST_F(SchedulerTest, TwoBlockedJobsDoNotAlternateAtOnce) {
  scheduler.AddJob({"1", 0, "a"});
  scheduler.AddJob({"2", 0, "b"});
  StartJob("1");
  ASSERT_TRUE(RunOutage(kYieldDelay + 1s));
  scheduler.RevokeWorkers();
  StartJob("2");
  EXPECT_FALSE(RunOutage(kYieldRetryInterval - 1s));
  EXPECT_TRUE(RunOutage(2s));
}

TEST_F(SchedulerTest, NoJobStartsDuringATopKPublication) {
  scheduler.AddJob({"1", 0, "a"});
  ReleaseHandle transfers =
      scheduler.RegisterTransfers([] { return TransferMemoryUse{.is_publishing_top_k = true}; });
  EXPECT_EQ(scheduler.SelectNextJob(), std::nullopt);
  transfers.reset();
  StartJob("1");
  EXPECT_TRUE(scheduler.GetJobMemoryUse().is_allocating);
}

}  // namespace
}  // namespace dsgd
