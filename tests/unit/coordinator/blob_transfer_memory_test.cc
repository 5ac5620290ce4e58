#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

TEST(BlobTransferMemoryTest, CopiesInTransitTakeASmallPartOfTheMemoryLimit) {
  constexpr size_t kBlobBytes = 10'000;
  StorageCluster cluster(4, 4);
  cluster.memory_limit_bytes = 32 * kBlobBytes;
  for (int index = 0; index < 4; ++index) cluster.StartNode(fmt::format("worker-{}", index));
  cluster.simulator.RunFor(2s);
  std::map<std::string, size_t> counts;  // By node and direction.
  size_t max_count = 0;
  cluster.links.on_send = [&](const Address& sender, const Address& receiver, Channel channel,
                              Packet& packet) {
    if (channel != Channel::kBlobs || packet.attachments.empty()) return;
    max_count = std::max({max_count, ++counts["from " + sender], ++counts["to " + receiver]});
  };
  cluster.links.on_deliver = [&](const Address& sender, const Address& receiver, Channel channel,
                                 Packet& packet) {
    if (channel != Channel::kBlobs || packet.attachments.empty()) return;
    --counts["from " + sender];
    --counts["to " + receiver];
  };
  std::vector<Digest> digests;
  for (char letter = 'a'; letter <= 'z'; ++letter)
    digests.push_back(cluster.Store(std::string(kBlobBytes, letter), {"worker-0"}));
  BlobDirectory& blobs = cluster.leader->blobs;
  const auto reference = blobs.AddReference(digests, /*is_urgent=*/true);
  ASSERT_TRUE(cluster.simulator.RunUntil([&] { return blobs.AreDurable(digests); }, 10s));
  EXPECT_EQ(max_count, 2);  // A second receiver does not wait for a slow first one.
  // An open bug: the estimate has no room for it (journal/bug-slow-receiver-blocks-uploads.md).
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(max_count, 1), "max_count");
}

}  // namespace
}  // namespace dsgd
