#include "coordinator/run/placement_policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "ingest/memory_estimate.h"
#include "support/simulation/simulator.h"

namespace dsgd {
namespace {

using testing::ElementsAre;

// A ring whose members have whatever their stage was waiting for by the next plan.
struct Ring {
  // `domains` has a letter for each node, or is empty.
  Ring(uint32_t node_count, uint32_t segment_count, std::string_view domains = {})
      : nodes(node_count), health(node_count) {
    std::iota(nodes.begin(), nodes.end(), 0);
    for (uint32_t node = 0; node < node_count; ++node)
      placement.add_nodes()->set_domain_id(domains.empty() ? node : domains[node]);
    for (uint32_t segment = 0; segment < segment_count; ++segment) {
      Member& owner = *placement.add_segments()->add_members();
      owner.set_node(segment);
      owner.set_stage(Member::IN_SYNC);
    }
    Converge();
  }

  PlacementPlan Plan() const {
    return PlanPlacement({.current = placement,
                          .ring = nodes,
                          .health = health,
                          .replica_count = 3,
                          .get_content =
                              [](uint32_t, const Member& member) {
                                return member.stage() == Member::COPYING ? ReplicaContent::kRatings
                                                                         : ReplicaContent::kRows;
                              },
                          .capacities = capacities,
                          .tolerates_late_replicas = tolerates_late_replicas});
  }

  void Converge() {
    for (int step = 0; step < 3; ++step) placement = Plan().next;
    EXPECT_FALSE(Plan().is_changed);
  }

  std::vector<uint32_t> ListInSyncNodes(uint32_t segment) const {
    std::vector<uint32_t> members;
    for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
      if (member.stage() == Member::IN_SYNC) members.push_back(member.node());
    }
    return members;
  }

  uint32_t GetMaxLoad() const {
    std::vector<uint32_t> loads(nodes.size());
    for (const auto& segment : placement.segments()) {
      for (const Member& member : segment.members()) ++loads[member.node()];
    }
    return std::ranges::max(loads);
  }

  size_t CountFewestDomains() const {
    size_t count = SIZE_MAX;
    for (int segment = 0; segment < placement.segments_size(); ++segment) {
      std::set<uint32_t> domains;
      for (const uint32_t node : ListInSyncNodes(segment))
        domains.insert(GetNode(placement, node).domain_id());
      count = std::min(count, domains.size());
    }
    return count;
  }

  std::vector<uint32_t> nodes;
  std::vector<NodeHealth> health;
  std::vector<uint64_t> capacities;
  bool tolerates_late_replicas = false;
  Placement placement;
};

TEST(PlacementPolicy, StandbysAreTheTwoNodesBeforeTheOwner) {
  const Ring ring(5, 5);
  EXPECT_THAT(ring.ListInSyncNodes(0), ElementsAre(0, 4, 3));
  EXPECT_THAT(ring.ListInSyncNodes(3), ElementsAre(3, 2, 1));
}

TEST(PlacementPolicy, ASingleSegmentGetsThreeReplicas) {
  EXPECT_THAT(Ring(3, 1).ListInSyncNodes(0), ElementsAre(0, 2, 1));
}

TEST(PlacementPolicy, AStandbyTakesOverInOneGeneration) {
  Ring ring(5, 5);
  ring.health[3] = NodeHealth::kGone;
  ring.health[2] = NodeHealth::kUnreachable;
  const PlacementPlan plan = ring.Plan();
  EXPECT_TRUE(plan.removes_failed_member);
  EXPECT_EQ(plan.next.generation(), ring.placement.generation() + 1);
  EXPECT_EQ(GetOwner(plan.next, 3), 1);
}

TEST(PlacementPolicy, TheLastReplicasAreNeverDropped) {
  Ring ring(5, 5);
  ring.health[1] = ring.health[2] = NodeHealth::kGone;
  ring.health[3] = NodeHealth::kUnreachable;
  EXPECT_FALSE(ring.Plan().unreachable_segments.empty());
  EXPECT_FALSE(ring.Plan().has_lost_segment);
  EXPECT_TRUE(IsInSync(ring.Plan().next, 3, 3));
  ring.health[3] = NodeHealth::kGone;
  EXPECT_TRUE(ring.Plan().has_lost_segment);
}

TEST(PlacementPolicy, ARetiringNodeStaysUntilItsReplacementIsInSync) {
  Ring ring(5, 5);
  ring.health[2] = NodeHealth::kRetiring;
  for (int step = 0; step < 3; ++step) {
    EXPECT_NE(FindMember(ring.placement, 2, 2), nullptr);
    ring.placement = ring.Plan().next;
    EXPECT_EQ(ring.ListInSyncNodes(2).size(), 3);
  }
  EXPECT_EQ(FindMember(ring.placement, 2, 2), nullptr);
}

TEST(PlacementPolicy, ARepairStaysWithinTheCapacitiesAndEndsWhenTheNodesReturn) {
  for (const NodeHealth failure : {NodeHealth::kGone, NodeHealth::kRetiring}) {
    Ring ring(12, 12);
    ring.capacities.assign(12, 4);
    for (const NodeHealth health : {failure, NodeHealth::kHealthy}) {
      for (const uint32_t node : {0, 1, 4, 5, 8}) ring.health[node] = health;
      for (int step = 0; step < 12; ++step) {
        ring.placement = ring.Plan().next;
        EXPECT_LE(ring.GetMaxLoad(), 4);
      }
      EXPECT_FALSE(ring.Plan().is_changed);
      for (uint32_t segment = 0; segment < 12; ++segment)
        EXPECT_GE(ring.ListInSyncNodes(segment).size(), health == NodeHealth::kGone ? 2 : 3);
    }
  }
}

TEST(PlacementPolicy, ANodeWithLittleMemoryGetsNoFurtherReplica) {
  Ring ring(6, 6);
  ring.capacities = {5, 3, 5, 5, 3, 5};
  ring.health[3] = NodeHealth::kGone;
  ring.Converge();
  std::vector<uint32_t> loads(6);
  for (uint32_t segment = 0; segment < 6; ++segment) {
    EXPECT_EQ(ring.ListInSyncNodes(segment).size(), 3);
    for (const uint32_t node : ring.ListInSyncNodes(segment))
      EXPECT_LE(++loads[node], ring.capacities[node]);
  }
}

TEST(PlacementPolicy, TwoFailuresAreRepairedWithAtMostFiveReplicasPerNode) {
  Simulator random(0);
  for (uint32_t node_count = 5; node_count < 60; ++node_count) {
    Ring ring(node_count, node_count);
    const uint32_t first = random.DrawInteger(node_count);
    ring.health[first] = ring.health[(first + 1 + random.DrawInteger(3)) % node_count] =
        NodeHealth::kGone;
    ring.Converge();
    std::vector<int> loads(node_count);
    for (uint32_t segment = 0; segment < node_count; ++segment) {
      const std::vector<uint32_t> members = ring.ListInSyncNodes(segment);
      EXPECT_EQ(std::set(members.begin(), members.end()).size(), 3);
      for (const uint32_t node : members) {
        EXPECT_EQ(ring.health[node], NodeHealth::kHealthy);
        EXPECT_LE(++loads[node], 5);
      }
    }
  }
}

// The second failure comes at any stage of the first repair, or after it.
TEST(PlacementPolicy, NoNodeExceedsItsReservedReplicasDuringTwoRepairs) {
  for (const uint32_t node_count : {5, 6, 7, 8, 9, 10, 11, 12, 13, 20}) {
    const Ring intact(node_count, node_count);
    for (uint32_t pair = 0; pair < node_count * node_count; ++pair) {
      for (int second_sub_epoch = 0; second_sub_epoch <= 3; ++second_sub_epoch) {
        Ring ring = intact;
        ring.health[pair / node_count] = NodeHealth::kGone;
        for (int step = 0; step < 9; ++step) {
          if (step == second_sub_epoch) ring.health[pair % node_count] = NodeHealth::kGone;
          ring.placement = ring.Plan().next;
          ASSERT_LE(ring.GetMaxLoad(), GetReservedReplicaCount(3, node_count)) << pair;
        }
        ASSERT_FALSE(ring.Plan().is_changed);
      }
    }
  }
}

TEST(PlacementPolicy, NoOrderAndNoFailureLeavesASegmentInOneDomain) {
  Simulator random(0);
  for (int trial = 0; trial < 500; ++trial) {
    std::string domains = "BCD";
    for (uint64_t count = 2 + random.DrawInteger(20); count > 0; --count)
      domains.insert(random.DrawInteger(domains.size()), 1, "AAAABC"[random.DrawInteger(6)]);
    SCOPED_TRACE(domains);
    Ring ring(domains.size(), domains.size(), domains);
    ASSERT_GE(ring.CountFewestDomains(), 2);
    ring.health[random.DrawInteger(domains.size())] = NodeHealth::kGone;
    ring.Converge();
    ASSERT_GE(ring.CountFewestDomains(), 2);
  }
}

TEST(PlacementPolicy, ARepairPrefersAThirdDomain) {
  Ring ring(12, 12, "ABCABCABCABC");
  ring.health[4] = NodeHealth::kGone;
  ring.Converge();
  EXPECT_EQ(ring.CountFewestDomains(), 3);
  EXPECT_EQ(ring.GetMaxLoad(), 4);
}

// A part of the segments in two domains would slow the job and not let it survive.
TEST(PlacementPolicy, SmallDomainsTakeFurtherReplicasOnlyIfAllSegmentsFit) {
  for (const auto& [capacity, domain_count, load] : {std::tuple(5, 1, 3), {6, 2, 6}}) {
    Ring ring(12, 12);
    for (int node = 0; node < 12; ++node)
      ring.placement.mutable_nodes(node)->set_domain_id("BAAAAACAAAAA"[node]);
    ring.capacities.assign(12, capacity);
    ring.Converge();
    EXPECT_EQ(ring.CountFewestDomains(), domain_count);
    EXPECT_EQ(ring.GetMaxLoad(), load);
  }
}

TEST(PlacementPolicy, FeedersAreLocalOrAnyReplica) {
  const Ring ring(7, 7);
  using Nodes = std::vector<uint32_t>;
  // Node 3 owns segment 3 and is a standby of segments 4 and 5.
  EXPECT_EQ(ListFeeders(ring.placement, 2, 3), (Nodes{2, 1, 0}));
  EXPECT_EQ(ListFeeders(ring.placement, 3, 3), Nodes{3});
  EXPECT_EQ(ListFeeders(ring.placement, 5, 3), Nodes{3});
  EXPECT_EQ(ListFeeders(ring.placement, 1, 3), (Nodes{1, 0, 6}));
}

TEST(PlacementPolicy, WithLateReplicasNoSegmentIsOnTwoOverloadedNodes) {
  Ring ring(16, 16);
  ring.tolerates_late_replicas = true;
  ring.health[8] = NodeHealth::kGone;
  ring.Converge();
  std::vector<uint32_t> loads(16);
  for (uint32_t segment = 0; segment < 16; ++segment) {
    for (const uint32_t node : ring.ListInSyncNodes(segment)) ++loads[node];
  }
  EXPECT_EQ(std::ranges::count(loads, 4), 3);
  for (uint32_t segment = 0; segment < 16; ++segment) {
    const auto is_overloaded = [&](uint32_t node) { return loads[node] > 3; };
    EXPECT_LE(std::ranges::count_if(ring.ListInSyncNodes(segment), is_overloaded), 1) << segment;
  }
}

TEST(PlacementPolicy, WithLateReplicasANodeThatReturnsAfterTheRepairServesTheNextOne) {
  Ring ring(16, 16);
  ring.tolerates_late_replicas = true;
  ring.health[8] = NodeHealth::kGone;
  ring.Converge();
  ring.health[8] = NodeHealth::kHealthy;
  EXPECT_FALSE(ring.Plan().is_changed);
  ring.health[13] = NodeHealth::kGone;
  ring.Converge();
  EXPECT_EQ(ring.GetMaxLoad(), 4);
  for (const uint32_t segment : {13, 14, 15})
    EXPECT_THAT(ring.ListInSyncNodes(segment), testing::Contains(8));
}

}  // namespace
}  // namespace dsgd
