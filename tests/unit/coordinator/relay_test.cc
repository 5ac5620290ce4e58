// Sessions in a cluster that is large enough to have relays.
#include <gmock/gmock.h>

#include <numeric>
#include <ranges>

#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

struct LeaderTraffic {
  size_t packet_count = 0;
  size_t attachment_bytes = 0;
  std::set<Address> peers;
};

LeaderTraffic MeasureTraffic(StorageCluster& cluster, const Address& leader, Duration duration) {
  LeaderTraffic traffic;
  cluster.links.on_send = [&](const Address& sender, const Address& receiver, Channel,
                              const Packet& packet) {
    if (sender != leader && receiver != leader) return;
    ++traffic.packet_count;
    for (const Buffer& buffer : packet.attachments) traffic.attachment_bytes += buffer.size();
    traffic.peers.insert(sender == leader ? receiver : sender);
  };
  cluster.simulator.RunFor(duration);
  cluster.links.on_send = nullptr;
  return traffic;
}

TEST(LeaderTrafficTest, DoesNotGrowWithTheWorkers) {
  for (const size_t worker_count : {200, 1000}) {
    SCOPED_TRACE(worker_count);
    StorageCluster cluster(worker_count, worker_count);
    // Per round, one packet in each direction for each group and meta node.
    EXPECT_LE(MeasureTraffic(cluster, "meta-0", 1s).packet_count,
              20 * (kDefaultRelayGroupCount + 3));

    const Buffer body = Buffer::CopyFrom("body");
    cluster.leader->membership.SendToWorkers(Topic::kJob, {.attachments = {body}});
    EXPECT_EQ(MeasureTraffic(cluster, "meta-0", 1s).attachment_bytes,
              kDefaultRelayGroupCount * body.size());

    cluster.ElectLeader("meta-1");
    EXPECT_LE(MeasureTraffic(cluster, "meta-1", 1s).peers.size(), 4 * kDefaultRelayGroupCount + 3);
    EXPECT_TRUE(cluster.leader->membership.IsSettled());
    EXPECT_EQ(cluster.leader->membership.GetNodes().size(), worker_count + 3);
  }
}

TEST(LeaderTrafficTest, ALoadedLeaderRecoversFromTheTimeoutOfAllWorkers) {
  StorageCluster cluster(500, 500);
  const auto count_live_nodes = [&] {
    return std::ranges::count(std::views::values(cluster.leader->membership.GetNodes()), true,
                              &NodeRecord::is_live);
  };
  cluster.links.packet_costs["meta-0"] = 500us;
  for (const auto& [name, process] : cluster.processes)
    cluster.links.blocked.emplace("meta-0", name);
  cluster.simulator.RunFor(3s);
  ASSERT_EQ(count_live_nodes(), 0);
  cluster.links.blocked.clear();
  for (int count = 0; count < 4; ++count) {
    cluster.simulator.RunFor(2s);
    EXPECT_EQ(count_live_nodes(), cluster.processes.size());
  }
}

class RelayTest : public testing::Test {
 protected:
  void SetUp() override {
    std::map<Address, std::set<Address>> relays_by_worker;
    cluster_.links.on_send = [&](const Address& sender, const Address& receiver, Channel channel,
                                 const Packet&) {
      if (channel == Channel::kHeartbeatReply) relays_by_worker[receiver].insert(sender);
    };
    cluster_.simulator.RunFor(500ms);
    cluster_.links.on_send = nullptr;
    for (const auto& [worker, relays] : relays_by_worker) {
      if (relays.contains("meta-0")) continue;
      worker_ = worker;
      relays_.assign(relays.begin(), relays.end());
    }
    ASSERT_EQ(relays_.size(), 4);
    GetMembership().SetHandler(Topic::kJob, {[this](const NodeRecord& node) {
                                               if (!node.is_live)
                                                 evicted_names_.insert(node.identity.name);
                                             },
                                             [this](const NodeRecord&, const Packet& packet) {
                                               reports_.push_back(std::stoi(packet.header));
                                             }});
    GetLink().SetHandler(Topic::kJob, {.on_packet = [this](const Packet& packet) {
                           commands_.push_back(std::stoi(packet.header));
                         }});
  }

  Membership& GetMembership() { return cluster_.leader->membership; }
  CoordinatorLink& GetLink() { return cluster_.processes.at(worker_).link; }

  // Sends numbered packets in both directions.
  void ExchangePackets(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 30ms) {
      const Packet packet{std::to_string(packet_count_++)};
      GetLink().Send(Topic::kJob, packet,
                     packet_count_ % 3 == 0 ? Urgency::kAwaited : Urgency::kPeriodic);
      GetMembership().Send(worker_, Topic::kJob, packet);
      cluster_.simulator.RunFor(30ms);
      ASSERT_TRUE(GetLink().HasLease());
    }
  }

  void ExpectEachPacketOnceAndInOrder() {
    cluster_.simulator.RunFor(3s);
    std::vector<int> expected(packet_count_);
    std::iota(expected.begin(), expected.end(), 0);
    EXPECT_EQ(reports_, expected);
    EXPECT_EQ(commands_, expected);
  }

  StorageCluster cluster_{100, 100};
  std::string worker_;  // It is not a relay.
  std::vector<std::string> relays_;
  std::set<std::string> evicted_names_;
  int packet_count_ = 0;
  std::vector<int> reports_;
  std::vector<int> commands_;
};

class FailedRelayTest : public RelayTest, public testing::WithParamInterface<size_t> {};

TEST_P(FailedRelayTest, PausesEvictOnlyTheRelays) {
  relays_.resize(GetParam());
  ExchangePackets(500ms);
  for (const std::string& relay : relays_) cluster_.processes.at(relay).loop.Pause();
  ExchangePackets(4s);
  for (const std::string& relay : relays_) cluster_.processes.at(relay).loop.Resume();
  ExchangePackets(1s);
  ExpectEachPacketOnceAndInOrder();
  EXPECT_THAT(evicted_names_, testing::UnorderedElementsAreArray(relays_));
}

TEST_P(FailedRelayTest, RestartsEvictOnlyTheRelays) {
  relays_.resize(GetParam());
  for (int count = 0; count < 8; ++count) {
    ExchangePackets(150ms);
    for (const std::string& relay : relays_) cluster_.StartNode(relay);
  }
  ExpectEachPacketOnceAndInOrder();
  EXPECT_THAT(evicted_names_, testing::UnorderedElementsAreArray(relays_));
}

INSTANTIATE_TEST_SUITE_P(RelayCounts, FailedRelayTest, testing::Values(1, 2, 3, 4));

TEST_F(RelayTest, TwoCrashedRelaysAreDetectedAsSoonAsOtherWorkers) {
  cluster_.processes.erase(relays_[0]);
  cluster_.processes.erase(relays_[1]);
  cluster_.simulator.RunFor(1100ms);
  EXPECT_THAT(evicted_names_, testing::ElementsAre(relays_[0], relays_[1]));
}

TEST_F(RelayTest, OneWayFailuresOfThreeRoutesEvictNobody) {
  cluster_.links.blocked = {{worker_, relays_[0]}, {relays_[1], worker_}, {relays_[2], "meta-0"}};
  ExchangePackets(3s);
  ExpectEachPacketOnceAndInOrder();
  EXPECT_THAT(evicted_names_, testing::IsEmpty());
}

TEST_F(RelayTest, AWorkerThatReachesOnlyTheLeaderKeepsItsNextSession) {
  for (const std::string& relay : relays_) cluster_.links.blocked.emplace(worker_, relay);
  cluster_.simulator.RunFor(2s);
  evicted_names_.erase(worker_);
  ExchangePackets(3s);
  ExpectEachPacketOnceAndInOrder();
  EXPECT_THAT(evicted_names_, testing::IsEmpty());
}

TEST_F(RelayTest, RelaysProlongNoLeaseUnderAOneWayPartition) {
  for (const bool is_outbound : {false, true}) {
    for (const auto& [name, process] : cluster_.processes) {
      cluster_.links.blocked.emplace(is_outbound ? name : "meta-0", is_outbound ? "meta-0" : name);
    }
    cluster_.simulator.RunFor(3s);
    for (const auto& [name, process] : cluster_.processes) {
      EXPECT_FALSE(process.link.HasLease()) << name;
    }
    cluster_.links.blocked.clear();
    cluster_.simulator.RunFor(2s);
    EXPECT_TRUE(GetLink().HasLease());
  }
}

TEST_F(RelayTest, ANewLeaderWaitsForItsConnectionsToTheRelays) {
  for (const std::string& name : relays_) cluster_.links.blocked.emplace("meta-1", name);
  cluster_.links.blocked.emplace("meta-1", worker_);
  cluster_.ElectLeader("meta-1");
  cluster_.simulator.RunFor(4s);
  cluster_.links.blocked.clear();
  ASSERT_TRUE(cluster_.simulator.RunUntil([&] { return GetMembership().IsSettled(); }, 1s));
  EXPECT_EQ(GetMembership().GetNodes().size(), cluster_.processes.size());
}

}  // namespace
}  // namespace dsgd
