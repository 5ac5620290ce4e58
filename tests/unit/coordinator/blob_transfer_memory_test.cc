#include <gmock/gmock.h>

#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLargeBlobBytes = (9 << 20) + 5;

std::string CreateLargeBlob(uint64_t seed) {
  std::string content(kLargeBlobBytes, 'x');
  for (size_t index = 0; index < content.size(); index += 1000)
    content[index] = static_cast<char>(HashCounter(seed, index));
  return content;
}

// Its workers send chunks of 1 MiB.
class BlobTransferMemoryTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kLimitBytes = 512 << 20;

  BlobTransferMemoryTest() {
    cluster_.memory_limit_bytes = kLimitBytes;
    for (int index = 0; index < 3; ++index) cluster_.StartNode(fmt::format("worker-{}", index));
    cluster_.simulator.RunFor(2s);
  }

  // Calls `action` once, with the sender and the receiver of the next third chunk.
  void RunDuringTransfer(const std::function<void(const Address&, const Address&)>& action) {
    cluster_.links.on_send = [action, count = 0](const Address& sender, const Address& receiver,
                                                 Channel channel, Packet& packet) mutable {
      if (channel == Channel::kBlobs && !packet.attachments.empty() && ++count == 3)
        action(sender, receiver);
    };
  }

  Digest StoreTwoCopies() {
    const Digest digest = cluster_.Store(CreateLargeBlob(0), {"worker-0", "worker-1"});
    cluster_.simulator.RunFor(500ms);
    return digest;
  }

  bool WaitUntilDurable(const std::vector<Digest>& digests, Duration timeout) {
    reference_ = cluster_.leader->blobs.AddReference(digests, /*is_urgent=*/true);
    return cluster_.simulator.RunUntil([&] { return cluster_.leader->blobs.AreDurable(digests); },
                                       timeout);
  }

  StorageCluster cluster_{3, 3};
  ReleaseHandle suspension_ = cluster_.leader->blobs.SuspendDeletion();
  ReleaseHandle reference_;
};

TEST_F(BlobTransferMemoryTest, CopiesInTransitTakeASmallPartOfTheMemoryLimit) {
  std::map<std::string, size_t> byte_counts;  // By node and direction.
  size_t max_byte_count = 0;
  cluster_.links.on_send = [&](const Address& sender, const Address& receiver, Channel channel,
                               Packet& packet) {
    if (channel != Channel::kBlobs || packet.attachments.empty()) return;
    for (const std::string& key : {"from " + sender, "to " + receiver})
      max_byte_count = std::max(max_byte_count, byte_counts[key] += packet.attachments[0].size());
  };
  cluster_.links.on_deliver = [&](const Address& sender, const Address& receiver, Channel channel,
                                  Packet& packet) {
    if (channel != Channel::kBlobs || packet.attachments.empty()) return;
    for (const std::string& key : {"from " + sender, "to " + receiver})
      byte_counts[key] -= packet.attachments[0].size();
  };
  ASSERT_TRUE(WaitUntilDurable({cluster_.Store(CreateLargeBlob(0), {"worker-0"}),
                                cluster_.Store(CreateLargeBlob(1), {"worker-0"})},
                               10s));
  EXPECT_GE(max_byte_count, 2 << 20);  // A second receiver does not wait for a slow first one.
  EXPECT_LE(max_byte_count, kLimitBytes / 64);
}

TEST_F(BlobTransferMemoryTest, DamagedChunksAreRejectedAndTheirSourceIsRepaired) {
  const Digest digest = StoreTwoCopies();
  std::string damaged_node;
  RunDuringTransfer([&](const Address& sender, const Address&) {
    cluster_.disks.at(damaged_node = sender)
        .WriteFile(digest.ToHex() + ".blob", Buffer::CopyFrom(CreateLargeBlob(1)));
  });
  ASSERT_TRUE(WaitUntilDurable({digest}, 4s));
  cluster_.simulator.RunFor(2s);  // It ends before the first scrub.
  EXPECT_NE(damaged_node, "");
  EXPECT_EQ(cluster_.ListIntactCopies(digest).size(), 3);
  EXPECT_EQ(cluster_.disks.at("worker-2").GetUsedBytes(), kLargeBlobBytes);
}

TEST_F(BlobTransferMemoryTest, AFetchContinuesAtAnotherSource) {
  const Digest digest = StoreTwoCopies();
  std::string lost_node;
  RunDuringTransfer([&](const Address& sender, const Address&) {
    cluster_.disks.at(lost_node = sender).Erase();
  });
  Buffer content;
  const ReleaseHandle fetch =
      cluster_.processes.at("worker-2").blobs.Fetch(digest, [&](Buffer blob) {
        content = std::move(blob);
      });
  ASSERT_TRUE(cluster_.simulator.RunUntil([&] { return !content.empty(); }, 5s));
  EXPECT_NE(lost_node, "");
  EXPECT_EQ(Digest::Compute(content.AsText()), digest);
}

TEST_F(BlobTransferMemoryTest, ADiskWithoutRoomForAllChunksKeepsItsFault) {
  const Digest digest = StoreTwoCopies();
  RunDuringTransfer([&](const Address&, const Address& receiver) {
    cluster_.disks.at(receiver).SetCapacity(kLargeBlobBytes / 2);
  });
  ASSERT_TRUE(WaitUntilDurable({digest}, 10s));
  const auto has_recovered = [&] {
    return cluster_.leader->membership.GetNodes().at("worker-2").fault.empty();
  };
  EXPECT_FALSE(cluster_.simulator.RunUntil(has_recovered, 15s));
  cluster_.disks.at("worker-2").SetCapacity(kLargeBlobBytes * 11 / 10);
  EXPECT_TRUE(cluster_.simulator.RunUntil(has_recovered, 5s));
  cluster_.simulator.RunFor(30s);
  EXPECT_THAT(cluster_.ListIntactCopies(digest), ::testing::Contains("worker-2"));
}

}  // namespace
}  // namespace dsgd
