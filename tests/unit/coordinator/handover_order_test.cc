// The order in which leaving workers hand over shards and segments.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "base/proto.h"
#include "coordinator/run/segment_handover.h"
#include "protocol/blob.pb.h"
#include "protocol/blob_key.h"
#include "unit/coordinator/fake_run_views.h"
#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Names = std::vector<std::string>;
using Digests = std::vector<Digest>;

const Names kLeavingWorkers = {"worker-0", "worker-1", "worker-2"};
constexpr size_t kShardCount = 400;  // Many more than the active replications of three targets.

class ShardHandoverTest : public testing::Test {
 protected:
  Digests AddVersion(const Names& holders, int64_t committed_at_ms) {
    Digests shards;
    while (shards.size() < kShardCount) {
      std::string content = fmt::format("{}/{}", committed_at_ms, shards.size());
      content.resize(1000);
      shards.push_back(cluster_.Store(content, holders));
    }
    cluster_.simulator.RunFor(1s);
    references_.push_back(cluster_.leader->blobs.AddVersionReference(shards, committed_at_ms));
    return shards;
  }

  void AnnounceDepartures() {
    for (const std::string& name : kLeavingWorkers) {
      cluster_.links.blob_send_rates[name] = 10'000;
      cluster_.processes.at(name).link.AnnounceDeparture();
    }
  }

  // Returns how many of `shards` are on the disks of at least `copy_count` staying workers.
  size_t CountShards(const Digests& shards, int copy_count) {
    return std::ranges::count_if(shards, [&](const Digest& shard) {
      const auto has_copy = [&](const char* name) {
        return !cluster_.disks.at(name).ReadDurableContent(shard.ToHex() + ".blob").empty();
      };
      return std::ranges::count_if(std::array{"worker-3", "worker-4", "worker-5"}, has_copy) >=
             copy_count;
    });
  }

  bool RunUntil(const std::function<bool()>& is_done) {
    for (int step = 0; step < 1000 && !is_done(); ++step) cluster_.simulator.RunFor(100ms);
    return is_done();
  }

  StorageCluster cluster_{6, 6};
  std::vector<ReleaseHandle> references_;
};

TEST_F(ShardHandoverTest, FirstCopiesPrecedeSecondOnesAndThoseTheThird) {
  const Digests scarce = AddVersion(kLeavingWorkers, 1);
  const Digests newer = AddVersion({"worker-0", "worker-1", "worker-3"}, 2);
  cluster_.links.blob_send_rates["worker-3"] = 10'000;
  AnnounceDepartures();
  const BlobDirectory& blobs = cluster_.leader->blobs;
  ASSERT_TRUE(RunUntil([&] { return blobs.HasUrgentHandover(); }));
  EXPECT_EQ(blobs.CountToleratedFailures(), 0);
  ASSERT_TRUE(RunUntil([&] { return CountShards(scarce, 1) == kShardCount; }));
  EXPECT_LT(CountShards(scarce, 2) + CountShards(newer, 2), kShardCount);

  ASSERT_TRUE(RunUntil([&] { return !blobs.HasUrgentHandover(); }));
  EXPECT_EQ(CountShards(scarce, 2) + CountShards(newer, 2), 2 * kShardCount);
  EXPECT_LT(CountShards(scarce, 3) + CountShards(newer, 3), kShardCount / 2);
  EXPECT_EQ(blobs.CountToleratedFailures(), 1);

  ASSERT_TRUE(RunUntil([&] { return !blobs.IsHandingOver("worker-0"); }));
  EXPECT_EQ(CountShards(scarce, 3) + CountShards(newer, 3), 2 * kShardCount);
  EXPECT_EQ(blobs.CountToleratedFailures(), 2);
}

TEST_F(ShardHandoverTest, AVersionThatAJobReadsGetsOneCopyAtATimeToo) {
  const Digests shards = AddVersion(kLeavingWorkers, 1);
  references_.push_back(cluster_.leader->blobs.AddReference(shards, /*is_urgent=*/false));
  AnnounceDepartures();
  ASSERT_TRUE(RunUntil([&] { return CountShards(shards, 1) == kShardCount; }));
  EXPECT_LT(CountShards(shards, 3), kShardCount / 8);
}

TEST_F(ShardHandoverTest, NoSecondCopyCompetesWithTheLastFirstCopyForALink) {
  const Digest large = cluster_.Store(std::string(150'000, 'x'), kLeavingWorkers);
  const Digests small = AddVersion(kLeavingWorkers, 1);
  references_.push_back(cluster_.leader->blobs.AddVersionReference({large}, 1));
  AnnounceDepartures();
  Address large_receiver;
  std::vector<Address> second_copy_receivers;
  std::map<std::pair<Address, Digest>, std::set<Address>> requested_sources;
  size_t competing_count = 0;
  size_t small_packet_count = 0;
  cluster_.links.on_send = [&](const Address& sender, const Address& receiver, Channel channel,
                               Packet& packet) {
    if (channel != Channel::kBlobs || CountShards({large}, 1) == 1) return;
    const Digest digest = DecodeBlobKey(ParseProto<proto::blob::Transfer>(packet.header).key());
    if (packet.attachments.empty()) {
      requested_sources[{sender, digest}].insert(receiver);
      return;
    }
    if (digest == large) large_receiver = receiver;
    // A request that waited behind the large shard is repeated at another source, and its late
    // reply duplicates the first copy.
    const bool is_duplicate =
        requested_sources[{receiver, digest}].size() > 1 &&
        !cluster_.disks.at(receiver).ReadDurableContent(digest.ToHex() + ".blob").empty();
    const bool is_second_copy = CountShards({digest}, 1) == 1 && !is_duplicate;
    small_packet_count += std::ranges::count(small, digest);
    if (is_second_copy) second_copy_receivers.push_back(receiver);
    competing_count += is_second_copy && std::ranges::count(kLeavingWorkers, sender) > 0;
  };
  ASSERT_TRUE(RunUntil([&] { return CountShards({large}, 1) == 1; }));
  cluster_.links.on_send = {};
  EXPECT_FALSE(large_receiver.empty());
  EXPECT_EQ(competing_count, 0);
  EXPECT_EQ(std::ranges::count(second_copy_receivers, large_receiver), 0);
  EXPECT_GT(small_packet_count, 0);
}

TEST_F(ShardHandoverTest, AFirstCopyThatStallsDoesNotBlockOtherRepairs) {
  const Digest isolated = cluster_.Store("isolated", {"worker-0"});
  const Digest other = cluster_.Store("other", {"worker-3"});
  cluster_.simulator.RunFor(1s);
  for (int index = 1; index < 6; ++index)
    cluster_.links.blocked.emplace("worker-0", fmt::format("worker-{}", index));
  cluster_.processes.at("worker-0").link.AnnounceDeparture();
  references_.push_back(cluster_.leader->blobs.AddVersionReference({isolated, other}, 1));
  cluster_.simulator.RunFor(15s);
  EXPECT_THAT(cluster_.ListIntactCopies(other), testing::SizeIs(3));
}

TEST_F(ShardHandoverTest, ATargetThatIsCutOffLeavesTheSendersLinkToOthers) {
  const Digests shards = AddVersion({"worker-0"}, 1);
  cluster_.links.blocked.emplace("worker-0", "worker-3");
  AnnounceDepartures();
  cluster_.links.blob_send_rates["worker-0"] = 100'000;
  cluster_.simulator.RunFor(9s);  // Before the timeout of worker-3.
  EXPECT_GT(CountShards(shards, 1), kShardCount / 4);
}

TEST_F(ShardHandoverTest, TheNewestVersionGoesFirst) {
  const Digests oldest = AddVersion(kLeavingWorkers, 1);
  const Digests newest = AddVersion(kLeavingWorkers, 3);
  const Digests older = AddVersion(kLeavingWorkers, 2);
  for (const char* name : {"worker-3", "worker-4", "worker-5"})
    cluster_.links.blob_send_rates[name] = 10'000;
  AnnounceDepartures();
  for (const int copy_count : {1, 2, 3}) {
    ASSERT_TRUE(RunUntil([&] { return CountShards(newest, copy_count) == kShardCount; }));
    EXPECT_LT(CountShards(oldest, copy_count) + CountShards(older, copy_count), kShardCount);
  }
}

// Two versions of 137 GB on links of 150 MB/s, with 1 byte for 6,500.
TEST(LargeHandoverTest, HalfOf64WorkersHandOverTwoVersions) {
  constexpr size_t kWorkerCount = 64;
  constexpr size_t kShardBytes = 10'000;
  const auto get_name = [](size_t index) { return fmt::format("worker-{}", index % kWorkerCount); };
  StorageCluster cluster(0, 1, /*seed=*/1);
  cluster.memory_limit_bytes = (uint64_t{64} << 20) / 6500 * 64;  // As kMaxActiveHandoverBytes.
  Names names;
  for (size_t index = 0; index < kWorkerCount; ++index)
    cluster.AddNode(names.emplace_back(get_name(index)), index);
  Digests older;
  Digests newest;
  std::vector<ReleaseHandle> references;
  for (Digests* shards : {&older, &newest}) {
    const int64_t version = std::ssize(references) + 1;
    for (size_t index = 0; index < 33 * kWorkerCount; ++index) {
      std::string content = fmt::format("{}/{}", version, index);
      content.resize(kShardBytes);
      shards->push_back(
          cluster.Store(content, {get_name(index), get_name(index + 1), get_name(index + 2)}));
    }
    cluster.simulator.RunFor(2s);
    references.push_back(cluster.leader->blobs.AddVersionReference(*shards, version));
  }
  cluster.simulator.RunFor(2s);
  for (const std::string& name : names)
    cluster.links.blob_send_rates[name] = cluster.links.blob_receive_rates[name] = 23'000;
  Simulator random(/*seed=*/5);  // The worst of the first 12, whatever the cluster has drawn.
  while (names.size() > kWorkerCount / 2) {
    std::swap(names[random.DrawInteger(names.size())], names.back());
    cluster.processes.at(names.back()).link.AnnounceDeparture();
    names.pop_back();
  }
  const auto count_shards_below = [&](const Digests& shards, int copy_count) {
    return std::ranges::count_if(shards, [&](const Digest& shard) {
      return std::ranges::count(cluster.leader->blobs.ListHolders(shard), false,
                                &NodeRecord::is_leaving) < copy_count;
    });
  };
  cluster.simulator.RunFor(30s);
  EXPECT_EQ(count_shards_below(newest, 1) + count_shards_below(older, 1), 0);
  EXPECT_LT(count_shards_below(newest, 2), std::ssize(newest) / 20);
  // A known issue: 30 s should suffice for all second copies of the newest version.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_shards_below(newest, 2), 0), "");
  cluster.simulator.RunFor(10s);
  EXPECT_EQ(count_shards_below(newest, 2), 0);
}

// Workers 0 to 2 are leaving and hold one segment, to which the plan adds workers 3 to 5.
class SegmentHandoverTest : public testing::Test {
 protected:
  // Returns the workers of the segment in the next placement.
  std::vector<uint32_t> PlanMembers(uint32_t in_sync_count) {
    Placement current;
    for (FakeWorkers::Worker& worker : workers_.processes) {
      *current.add_nodes() = worker.node;
      worker.is_leaving = worker.node.incarnation() < 3;
      worker.health = worker.is_leaving ? NodeHealth::kRetiring : NodeHealth::kHealthy;
    }
    current.add_segments();
    PlacementPlan plan{.next = current, .is_changed = true};
    for (uint32_t node = 0; node < 6; ++node) {
      Member& member = *plan.next.mutable_segments(0)->add_members();
      member.set_node(node);
      if (node >= 3 + in_sync_count) continue;
      member.set_stage(Member::IN_SYNC);
      *current.mutable_segments(0)->add_members() = member;
    }
    awaited_workers_ = PlanSegmentHandover(current, workers_, blobs_, plan);
    std::vector<uint32_t> nodes;
    for (const Member& member : plan.next.segments(0).members()) nodes.push_back(member.node());
    EXPECT_EQ(plan.is_changed, nodes.size() > 3 + in_sync_count);
    return nodes;
  }

  FakeWorkers workers_{6};
  FakeBlobs blobs_;
  std::set<std::string> awaited_workers_;
};

TEST_F(SegmentHandoverTest, ASegmentGetsOneReplicaAtATimeUpToThree) {
  EXPECT_THAT(PlanMembers(0), testing::ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(PlanMembers(1), testing::ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(PlanMembers(2), testing::ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_THAT(awaited_workers_, testing::ElementsAreArray(kLeavingWorkers));
  EXPECT_THAT(PlanMembers(3), testing::ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_THAT(awaited_workers_, testing::IsEmpty());
}

TEST_F(SegmentHandoverTest, ASegmentWaitsForAnUrgentHandoverOfVersions) {
  blobs_.has_urgent_handover = true;
  EXPECT_THAT(PlanMembers(0), testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(awaited_workers_, testing::ElementsAreArray(kLeavingWorkers));
}

}  // namespace
}  // namespace dsgd
