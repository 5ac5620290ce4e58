#include "net/striped_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "support/simulation/simulated_network.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr size_t kChunkBytes = StripedNetwork::kChunkBytes;

std::string DescribePacket(const Packet& packet) {
  std::string text = packet.header;
  for (const Buffer& attachment : packet.attachments) {
    text +=
        fmt::format(" {}:{}", attachment.size(), HashBytes(attachment.data(), attachment.size()));
  }
  return text;
}

class StripedNetworkTest : public testing::Test {
 protected:
  struct Node {
    Node(SimulatedLinks& links, const Address& address)
        : process(links.simulator),
          connections(links, process, address),
          network(connections, links.simulator.DrawInteger(UINT64_MAX)) {
      for (const Channel channel : kUnorderedChannels) {
        network.SetReceiver(channel, [this](const Address&, const Packet& packet) {
          received.push_back(DescribePacket(packet));
        });
      }
    }

    SimulatedProcess process;
    SimulatedNetwork connections;
    StripedNetwork network;
    std::vector<std::string> received;
  };

  // Returns the packet's description.
  std::string SendPacket(Channel channel, const std::vector<size_t>& sizes) {
    Packet packet{.header = std::to_string(simulator.DrawInteger(UINT64_MAX))};
    for (const size_t size : sizes) {
      Buffer& attachment = packet.attachments.emplace_back(Buffer::Allocate(size));
      uint64_t counter = simulator.DrawInteger(UINT64_MAX);
      for (uint8_t& byte : attachment.AsMutableSpan<uint8_t>()) byte = MixBits(++counter);
    }
    const std::string description = DescribePacket(packet);
    sender->network.Send("b", channel, std::move(packet), [this] { ++delivered_count; });
    return description;
  }

  Simulator simulator{1};
  SimulatedLinks links{simulator};
  std::optional<Node> sender{std::in_place, links, "a"};
  std::optional<Node> receiver{std::in_place, links, "b"};
  size_t delivered_count = 0;
};

TEST_F(StripedNetworkTest, StripesParcelsToABoundedNumberOfPeers) {
  std::set<Address> striped_peers;
  links.on_send = [&](const Address&, const Address& peer, Channel channel, Packet&) {
    if (channel >= Channel::kFirstSubflow) striped_peers.insert(peer);
  };
  const Packet packet{.attachments = {Buffer::CopyFrom(std::string(kChunkBytes / 2, 'x'))}};
  for (int index = 0; index < 200; ++index) {
    sender->network.Send(std::to_string(index), Channel::kTraining, packet);
  }
  const std::string expected = SendPacket(Channel::kTraining, {kChunkBytes});
  simulator.RunFor(1s);
  EXPECT_THAT(receiver->received, testing::ElementsAre(expected));
  EXPECT_THAT(striped_peers, testing::SizeIs(128));
}

TEST_F(StripedNetworkTest, DeliversEachPacketOnceOverAllSubflows) {
  std::set<Channel> channels;
  links.on_send = [&](const Address&, const Address&, Channel channel, Packet&) {
    channels.insert(channel);
  };
  std::vector<std::string> expected;
  for (int index = 0; index < 40; ++index) {
    std::vector<size_t> sizes(simulator.DrawInteger(6));
    for (size_t& size : sizes) size = simulator.DrawInteger(3) * simulator.DrawInteger(kChunkBytes);
    expected.push_back(SendPacket(kUnorderedChannels[index % 2], sizes));
  }
  simulator.RunFor(10s);
  EXPECT_THAT(receiver->received, testing::UnorderedElementsAreArray(expected));
  EXPECT_EQ(delivered_count, expected.size());
  EXPECT_EQ(channels.size(), kSubflowCount + kUnorderedChannels.size());
}

TEST_F(StripedNetworkTest, RowsOvertakeRatings) {
  const std::string ratings = SendPacket(Channel::kRepair, {200 * kChunkBytes});
  const std::string rows = SendPacket(Channel::kTraining, {4 * kChunkBytes});
  simulator.RunFor(10s);
  EXPECT_THAT(receiver->received, testing::ElementsAre(rows, ratings));
  EXPECT_NEAR(sender->network.GetSentByteCount(Channel::kTraining), 4 * kChunkBytes, 1000);
}

TEST_F(StripedNetworkTest, DisconnectDropsOnlyItsChannel) {
  links.blocked.emplace("a", "b");
  SendPacket(Channel::kRepair, {40 * kChunkBytes});
  const std::string rows = SendPacket(Channel::kTraining, {4 * kChunkBytes});
  simulator.RunFor(2s);
  EXPECT_THAT(sender->network.ListStalledPeers(Channel::kRepair, 1s), testing::ElementsAre("b"));
  sender->network.Disconnect("b", Channel::kRepair);
  EXPECT_THAT(sender->network.ListStalledPeers(Channel::kRepair, 1s), testing::IsEmpty());
  links.blocked.clear();
  simulator.RunFor(10s);
  EXPECT_THAT(receiver->received, testing::ElementsAre(rows));
  EXPECT_EQ(delivered_count, 1);
}

TEST_F(StripedNetworkTest, ARestartOfEitherEndNeverMixesPackets) {
  for (const bool is_sender : {true, false}) {
    size_t chunk_count = 0;
    links.on_deliver = [&](const Address&, const Address&, Channel, Packet&) { ++chunk_count; };
    SendPacket(Channel::kTraining, {40 * kChunkBytes});
    ASSERT_TRUE(simulator.RunUntil([&] { return chunk_count == 5; }, 10s));
    (is_sender ? sender : receiver).emplace(links, is_sender ? "a" : "b");
    const std::string expected = SendPacket(Channel::kTraining, {40 * kChunkBytes});
    simulator.RunFor(10s);
    EXPECT_THAT(std::exchange(receiver->received, {}), testing::ElementsAre(expected));
  }
}

}  // namespace
}  // namespace dsgd
