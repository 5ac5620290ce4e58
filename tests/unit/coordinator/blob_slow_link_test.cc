#include <gmock/gmock.h>

#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Of ten workers, worker-0 and worker-1 hold a blob, which they send in chunks of 1 MiB.
struct SlowLinkCluster : StorageCluster {
  explicit SlowLinkCluster(size_t chunk_count) : StorageCluster(10, 10) {
    memory_limit_bytes = 512 << 20;
    for (const char* name : {"worker-0", "worker-1"}) StartNode(name);
    simulator.RunFor(2s);
    digest = Store(std::string(chunk_count << 20, 'x'), {"worker-0", "worker-1"});
    simulator.RunFor(500ms);
  }

  void SetChunkDelay(const std::function<Duration(const Address&, const Address&)>& get_delay) {
    links.on_send = [this, get_delay](const Address& sender, const Address& receiver,
                                      Channel channel, Packet& packet) {
      const bool is_chunk = channel == Channel::kBlobs && !packet.attachments.empty();
      links.send_delays[sender] = is_chunk ? get_delay(sender, receiver) : Duration();
    };
  }

  bool FetchBlob(Duration timeout) {
    bool is_fetched = false;
    const ReleaseHandle fetch =
        processes.at("worker-2").blobs.Fetch(digest, [&](const Buffer&) { is_fetched = true; });
    return simulator.RunUntil([&] { return is_fetched; }, timeout);
  }

  bool RepairBlob(Duration timeout) {
    const ReleaseHandle reference = leader->blobs.AddReference({digest}, /*is_urgent=*/true);
    return simulator.RunUntil([&] { return leader->blobs.AreDurable({digest}); }, timeout);
  }

  ReleaseHandle suspension = leader->blobs.SuspendDeletion();
  Digest digest;
};

TEST(BlobSlowLinkTest, AThrottledRepairDelaysOnlyShardsWithTwoCopies) {
  SlowLinkCluster cluster(1);
  BlobDirectory& blobs = cluster.leader->blobs;
  std::vector<Digest> shards;
  for (char content = 'a'; content < 'm'; ++content)
    shards.push_back(cluster.Store(std::string(1 << 20, content), {"worker-0", "worker-1"}));
  const Digest last_copy = cluster.Store(std::string(1 << 20, 'z'), {"worker-0"});
  cluster.SetChunkDelay([](const Address&, const Address&) { return 500ms; });
  ReleaseHandle throttle = blobs.ThrottleRepair();
  const ReleaseHandle version = blobs.AddVersionReference(shards, /*committed_at_ms=*/1);
  const ReleaseHandle other_version = blobs.AddVersionReference({last_copy}, 1);
  ASSERT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable({last_copy}); }, 5s));
  cluster.simulator.RunFor(800ms);
  EXPECT_THAT(
      std::ranges::count_if(shards, [&](Digest shard) { return blobs.AreDurable({shard}); }),
      testing::AllOf(testing::Ge(2), testing::Le(6)));
  throttle = {};
  EXPECT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable(shards); }, 1s));
}

TEST(BlobSlowLinkTest, AFetchLeavesASlowSource) {
  for (const char* slow_source : {"worker-0", "worker-1"}) {
    SlowLinkCluster cluster(16);
    cluster.SetChunkDelay([&](const Address& sender, const Address&) {
      return sender == slow_source ? 2500ms : 300ms;
    });
    EXPECT_TRUE(cluster.FetchBlob(9s)) << slow_source;
  }
}

TEST(BlobSlowLinkTest, AFetchLeavesASlowSourceWithinAChunk) {
  for (const char* slow_source : {"worker-0", "worker-1"}) {
    SlowLinkCluster cluster(2);
    cluster.links.blob_send_rates[slow_source] = 1000;
    EXPECT_TRUE(cluster.FetchBlob(15s)) << slow_source;
  }
}

TEST(BlobSlowLinkTest, AFetchReturnsToASlowSourceIfTheOtherSendsNothing) {
  for (const char* failed_source : {"worker-0", "worker-1"}) {
    SlowLinkCluster cluster(8);
    cluster.SetChunkDelay([](const Address&, const Address&) { return 2s; });
    cluster.links.max_packet_bytes[{failed_source, "worker-2"}] = 400;
    EXPECT_TRUE(cluster.FetchBlob(30s)) << failed_source;
  }
}

TEST(BlobSlowLinkTest, ARepairFromSlowSourcesKeepsItsProgress) {
  SlowLinkCluster cluster(16);
  size_t chunk_count = 0;
  cluster.SetChunkDelay([&](const Address&, const Address&) {
    ++chunk_count;
    return 2500ms;
  });
  EXPECT_TRUE(cluster.RepairBlob(45s));
  EXPECT_LE(chunk_count, 2 * 16);
}

TEST(BlobSlowLinkTest, ARepairContinuesIfAChunkTakesLongerThanTheTimeouts) {
  constexpr int kChunkCount = 5;
  for (const int chunk_seconds : {7, 30}) {
    SlowLinkCluster cluster(kChunkCount);
    cluster.processes.erase("worker-1");
    cluster.simulator.RunFor(5s);
    cluster.links.blob_send_rates["worker-0"] = (1 << 20) / chunk_seconds;
    // Two targets and their two replacements share the link.
    EXPECT_TRUE(cluster.RepairBlob(5 * kChunkCount * std::chrono::seconds(chunk_seconds)))
        << chunk_seconds;
  }
}

TEST(BlobSlowLinkTest, SlowTargetsDoNotBlockACommit) {
  SlowLinkCluster cluster(16);
  std::set<Address> slow_targets;
  cluster.SetChunkDelay([&](const Address&, const Address& receiver) {
    if (slow_targets.size() < 2) slow_targets.insert(receiver);
    return slow_targets.contains(receiver) ? 2500ms : 0ms;
  });
  EXPECT_TRUE(cluster.RepairBlob(28s));
}

}  // namespace
}  // namespace dsgd
