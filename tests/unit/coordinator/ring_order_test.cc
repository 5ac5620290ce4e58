#include "coordinator/run/ring_order.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "support/simulation/simulator.h"

namespace dsgd {
namespace {

using testing::ElementsAre;

class RingOrderTest : public testing::Test {
 protected:
  // The worker's name is its index. An empty `model` or `domain` is one of its own.
  void AddWorker(double cpu_count, double rate, const std::string& model = "",
                 const std::string& domain = "") {
    const std::string name = std::to_string(records_.size());
    records_.push_back({.identity = {.name = name,
                                     .failure_domain = domain.empty() ? name : domain,
                                     .capacity = {model.empty() ? name : model, cpu_count, rate}}});
    pointers_.push_back(&records_.back());
  }

  // Returns "NAME:SPEED" for each position.
  std::vector<std::string> DescribeRing() const {
    std::vector<std::string> ring;
    for (const proto::job::Node& node : ArrangeWorkers(pointers_, speeds_)) {
      ring.push_back(fmt::format("{}:{}", node.name(), node.speed()));
    }
    return ring;
  }

  // Worker i trains block_counts[i] blocks, or is a spare if that is 0. The leader changes
  // afterwards.
  void RunJob(double busy_seconds, const std::vector<double>& block_counts,
              bool has_cached_partitions = false) {
    std::map<std::string, NodeRecord> nodes;
    TrainingTotalsByWorker totals;
    for (const double block_count : block_counts) {
      const NodeRecord& record = records_[nodes.size()];
      nodes[record.identity.name] = record;
      if (block_count > 0) totals[record.identity.name] = {busy_seconds, block_count};
    }
    const MetaWrite write = speeds_.RecordJob(nodes, totals, has_cached_partitions).at(0);
    speeds_ = WorkerSpeeds({{write.key, write.value.value_or("")}});
  }

  WorkerSpeeds speeds_{KeyValueMap()};
  std::deque<NodeRecord> records_;
  std::vector<const NodeRecord*> pointers_;
};

TEST_F(RingOrderTest, SortsByCpuCountTimesRate) {
  AddWorker(2, 10);
  AddWorker(4, 10);
  AddWorker(2, 5);
  AddWorker(0.5, 10);
  AddWorker(2, 33.75);  // The only sample of a faster model counts with its cube root.
  EXPECT_THAT(DescribeRing(), ElementsAre("1:400", "4:300", "0:200", "2:100", "3:50"));
}

TEST_F(RingOrderTest, NoiseChangesNeitherSpeedsNorOrder) {
  for (const double rate : {8.2, 12.2, 10.0}) AddWorker(1, rate);
  for (const double rate : {4.0, 10.0, 20.0}) AddWorker(1, rate, "shared model");
  EXPECT_THAT(DescribeRing(), ElementsAre("0:100", "1:100", "2:100", "3:100", "4:100", "5:100"));
}

TEST_F(RingOrderTest, OneUnknownSpeedMakesAllUnknown) {
  for (const double cpu_count : {1, 0, 2}) AddWorker(cpu_count, 10);
  EXPECT_THAT(DescribeRing(), ElementsAre("0:0", "1:0", "2:0"));
}

TEST_F(RingOrderTest, TheWorkersOfAHostShareTheirLearnedSpeed) {
  for (const char* host : {"a", "a", "b", "b", "c", "c"}) AddWorker(1, 10, "", host);
  RunJob(10'000, {500, 0, 900, 1100, 1000, 0});
  EXPECT_THAT(DescribeRing(), ElementsAre("2:100", "4:100", "0:50", "3:100", "5:100", "1:50"));
}

TEST_F(RingOrderTest, ALongJobSetsTheSpeedsAndAShortOneDoesNot) {
  for (const double cpu_count : {1, 1, 2}) AddWorker(cpu_count, 10);
  RunJob(1, {500, 1000, 2000});
  EXPECT_THAT(DescribeRing(), ElementsAre("2:200", "0:100", "1:100"));
  RunJob(10'000, {500, 1000, 2000});
  EXPECT_THAT(DescribeRing(), ElementsAre("2:200", "1:100", "0:50"));
}

TEST_F(RingOrderTest, SimilarSpeedsInEarlierJobsCountAsEqual) {
  for (int count = 0; count < 3; ++count) AddWorker(1, 10);
  RunJob(10'000, {900, 1000, 1100});
  EXPECT_THAT(DescribeRing(), ElementsAre("0:100", "1:100", "2:100"));
}

TEST_F(RingOrderTest, SmallChangesOfUnequalSpeedsKeepTheOrderAndTheSpeeds) {
  for (int count = 0; count < 4; ++count) AddWorker(1, 10);
  RunJob(10'000, {500, 1000, 1000, 1050});
  RunJob(10'000, {540, 950, 1080, 1000});
  EXPECT_THAT(DescribeRing(), ElementsAre("3:105", "1:100", "2:100", "0:50"));
}

TEST_F(RingOrderTest, JobsWithCachedPartitionsFollowOnlyALastingChangeOfSpeed) {
  for (int count = 0; count < 4; ++count) AddWorker(1, 10);
  for (int night = 0; night < 8; ++night) {
    std::vector<double> block_counts(4, 1000);
    block_counts[night % 4] = 600;
    RunJob(10'000, block_counts, /*has_cached_partitions=*/true);
    EXPECT_THAT(DescribeRing(), ElementsAre("0:100", "1:100", "2:100", "3:100"));
  }
  for (int night = 0; night < 3; ++night)
    RunJob(10'000, {1000, 500, 1000, 1000}, /*has_cached_partitions=*/true);
  EXPECT_THAT(DescribeRing(), ElementsAre("0:100", "2:100", "3:100", "1:50"));
}

TEST_F(RingOrderTest, AnotherSlowWorkerEachNightNeverMovesTheCachedPartitions) {
  for (int count = 0; count < 64; ++count) AddWorker(1, 10);
  const std::vector<std::string> first_ring = DescribeRing();
  for (int night = 0; night < 60; ++night) {
    std::vector<double> block_counts(64, 1000);
    block_counts[night] = 600;
    RunJob(10'000, block_counts, /*has_cached_partitions=*/true);
    ASSERT_EQ(DescribeRing(), first_ring) << night;
  }
}

TEST_F(RingOrderTest, ShortJobsBetweenTwoNightsDoNotMoveTheCachedPartitions) {
  for (int count = 0; count < 4; ++count) AddWorker(1, 10);
  RunJob(10'000, {1000, 500, 1000, 1000}, /*has_cached_partitions=*/true);
  for (int job = 0; job < 20; ++job) RunJob(0.1, {1000, 500, 1000, 1000});
  EXPECT_THAT(DescribeRing(), ElementsAre("0:100", "1:100", "2:100", "3:100"));
  for (int job = 0; job < 2; ++job) RunJob(10'000, {1000, 500, 1000, 1000});
  EXPECT_THAT(DescribeRing(), ElementsAre("0:100", "2:100", "3:100", "1:50"));
}

TEST_F(RingOrderTest, AWorkerThatWasLeftOutIsTriedAgain) {
  for (int count = 0; count < 3; ++count) AddWorker(1, 10);
  RunJob(10'000, {10, 1000, 1000});
  RunJob(10'000, {0, 1000, 1000});
  EXPECT_THAT(DescribeRing(), ElementsAre("1:100", "2:100", "0:50"));
}

TEST_F(RingOrderTest, NeighboursAreInDifferentDomains) {
  for (const char* domain : {"a", "b", "c"}) AddWorker(1, 10, "", domain);
  for (const char* domain : {"c", "b", "a"}) AddWorker(2, 10, "", domain);
  EXPECT_THAT(DescribeRing(), ElementsAre("5:200", "4:200", "3:200", "0:100", "1:100", "2:100"));
}

TEST_F(RingOrderTest, SpeedsDoNotPutASegmentIntoOneDomain) {
  for (int count = 0; count < 2; ++count) AddWorker(2, 10, "", "fast");
  for (int count = 0; count < 4; ++count) AddWorker(1, 10, "", "slow");
  EXPECT_THAT(DescribeRing(), ElementsAre("2:100", "0:200", "3:100", "4:100", "1:200", "5:100"));
}

TEST_F(RingOrderTest, NeighboursAreInAsManyDomainsAsTheLargestAllows) {
  Simulator random(0);
  for (int trial = 0; trial < 2000; ++trial) {
    records_.clear();
    pointers_.clear();
    std::vector<size_t> sizes(2 + random.DrawInteger(8));
    for (size_t domain = 0; domain < sizes.size(); ++domain) {
      sizes[domain] = 1 + random.DrawInteger(random.DrawBool(0.3) ? 12 : 3);
      for (size_t index = 0; index < sizes[domain]; ++index) {
        const double cpu_count =
            trial % 2 == 0 ? 1 : 1 + static_cast<double>(random.DrawInteger(4));
        AddWorker(cpu_count, 10, "", std::to_string(domain));
      }
    }
    const std::vector<proto::job::Node> ring = ArrangeWorkers(pointers_, speeds_);
    ASSERT_EQ(ring.size(), pointers_.size());
    const size_t largest = std::ranges::max(sizes);
    if (3 * largest > 2 * ring.size()) continue;
    for (size_t position = 0; position < ring.size(); ++position) {
      std::set<uint32_t> domains;
      for (const size_t offset : {0, 1, 2})
        domains.insert(ring[(position + offset) % ring.size()].domain_id());
      ASSERT_GE(domains.size(), 3 * largest <= ring.size() ? 3 : 2)
          << testing::PrintToString(sizes);
    }
  }
}

}  // namespace
}  // namespace dsgd
