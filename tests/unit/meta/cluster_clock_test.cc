#include "meta/cluster_clock.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "support/simulation/simulated_network.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

struct SkewedProcess : SimulatedProcess {
  using SimulatedProcess::SimulatedProcess;
  int64_t GetUnixMilliseconds() const override {
    return SimulatedProcess::GetUnixMilliseconds() + skew / 1ms;
  }

  Duration skew{};
};

class ClusterClockTest : public testing::Test {
 protected:
  struct Node {
    Node(ClusterClockTest& test, const Address& address)
        : loop(test.simulator),
          network(test.links, loop, address),
          clock(loop, network, test.addresses) {}

    SkewedProcess loop;
    SimulatedNetwork network;
    ClusterClock clock;
  };

  ClusterClockTest() {
    for (const Address& address : addresses) nodes.emplace_back(std::in_place, *this, address);
  }

  double GetErrorSeconds(size_t index) const {
    const Node& node = *nodes.at(index);
    const int64_t true_ms = node.loop.SimulatedProcess::GetUnixMilliseconds();
    return static_cast<double>(node.clock.GetUnixMilliseconds() - true_ms) / 1e3;
  }

  Simulator simulator{1};
  SimulatedLinks links{simulator};
  const std::vector<Address> addresses = {"a", "b", "c", "d", "e"};
  std::deque<std::optional<Node>> nodes;
};

TEST_F(ClusterClockTest, TwoWrongClocksChangeTheTimeOfNoNode) {
  nodes[0]->loop.skew = 3h;
  for (const Duration skew : {3h, -3h}) {
    nodes[1]->loop.skew = skew;
    simulator.RunFor(2s);
    for (size_t index = 0; index < nodes.size(); ++index) EXPECT_NEAR(GetErrorSeconds(index), 0, 1);
  }
}

TEST_F(ClusterClockTest, AClockNearTheMedianIsUsedAsItIs) {
  nodes[0]->loop.skew = 500ms;
  simulator.RunFor(2s);
  EXPECT_EQ(GetErrorSeconds(0), 0.5);
}

TEST_F(ClusterClockTest, AStepOfTheLocalClockHasNoEffectEvenWhileThePeersAreDown) {
  simulator.RunFor(2s);
  for (size_t index = 1; index < nodes.size(); ++index) nodes[index].reset();
  simulator.RunFor(1min);
  nodes[0]->loop.skew = 3h;
  EXPECT_NEAR(GetErrorSeconds(0), 0, 1);
}

TEST_F(ClusterClockTest, RepliesThatAPauseHasDelayedAreIgnored) {
  simulator.RunFor(2s);
  for (const Address& address : addresses) links.send_delays[address] = 500ms;
  simulator.RunFor(2s);
  nodes[0]->loop.Pause();
  simulator.RunFor(1min);
  nodes[0]->loop.Resume();
  for (int step = 0; step < 300; ++step) {
    simulator.RunFor(10ms);
    ASSERT_EQ(GetErrorSeconds(0), 0);
  }
}

TEST_F(ClusterClockTest, ItFollowsACorrectionOfAllClocks) {
  simulator.RunFor(2s);
  for (auto& node : nodes) node->loop.skew = 1h;
  simulator.RunFor(2s);
  EXPECT_EQ(GetErrorSeconds(0), 3600);
}

}  // namespace
}  // namespace dsgd
