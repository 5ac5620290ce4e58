#include "coordinator/run/host_order.h"

#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "coordinator/run/placement_policy.h"
#include "coordinator/run/run_status.h"
#include "coordinator/run/worker_selection.h"
#include "ingest/memory_estimate.h"
#include "support/simulation/simulator.h"
#include "unit/coordinator/fake_run_views.h"

namespace dsgd {
namespace {

using HostRing = std::vector<proto::job::Node>;

// Host i has the id i + 1. A worker's incarnation is its index.
HostRing MakeHosts(const std::vector<uint32_t>& worker_counts, uint32_t domain_count = 1000) {
  HostRing workers;
  for (uint32_t host = 0; host < worker_counts.size(); ++host) {
    for (uint32_t index = 0; index < worker_counts[host]; ++index) {
      proto::job::Node& worker = workers.emplace_back();
      worker.set_incarnation(workers.size() - 1);
      worker.set_host_id(host + 1);
      worker.set_domain_id(host % domain_count);
      worker.set_speed(100);
    }
  }
  return workers;
}

// Returns the number of runs of consecutive segments that each host holds, by host id.
std::map<uint32_t, int> CountHostRuns(const HostRing& ring) {
  std::map<uint32_t, int> run_counts;
  for (size_t position = 0; position < ring.size(); ++position) {
    run_counts[ring[position].host_id()] +=
        IsOnSameHost(ring[position], ring[(position + 3) % ring.size()]) ? 0 : 1;
  }
  return run_counts;
}

// Plans until nothing changes, and expects the reserved load at each step.
void ConvergeHostPlacement(const HostRing& ring, const std::vector<NodeHealth>& health,
                           Placement& placement) {
  std::vector<uint32_t> positions(ring.size());
  std::iota(positions.begin(), positions.end(), 0);
  const uint32_t max_load = GetReservedReplicaCount(3, ring.size(), GetMaxWorkersPerHost(ring));
  for (int step = 0; step < 10; ++step) {
    const PlacementPlan plan =
        PlanPlacement({placement, positions, health, 3,
                       [](uint32_t, const Member&) { return ReplicaContent::kRows; }});
    ASSERT_FALSE(plan.has_lost_segment);
    if (!plan.is_changed) return;
    placement = plan.next;
    std::vector<uint32_t> loads(ring.size());
    for (const auto& segment : placement.segments()) {
      for (const Member& member : segment.members()) ASSERT_LE(++loads[member.node()], max_load);
    }
  }
  FAIL() << "the placement does not converge";
}

Placement PlaceHostRing(const HostRing& ring) {
  Placement placement;
  placement.mutable_nodes()->Assign(ring.begin(), ring.end());
  for (uint32_t node = 0; node < ring.size(); ++node) AddFirstOwner(placement, node);
  ConvergeHostPlacement(ring, std::vector<NodeHealth>(ring.size()), placement);
  return placement;
}

size_t CountFewestHosts(const Placement& placement) {
  size_t host_count = SIZE_MAX;
  for (const auto& segment : placement.segments()) {
    std::set<uint32_t> hosts;
    for (const Member& member : segment.members()) {
      hosts.insert(GetNode(placement, member.node()).host_id());
    }
    host_count = std::min(host_count, hosts.size());
  }
  return host_count;
}

TEST(HostOrder, OneWorkerPerHostKeepsItsOrder) {
  for (uint32_t size = 1; size < 20; ++size) {
    for (const uint32_t replica_count : {1, 2, 3}) {
      const HostRing workers = MakeHosts(std::vector(size + 2, 1U));
      const HostRing ring = OrderByHost(workers, size, replica_count);
      for (size_t index = 0; index < ring.size(); ++index)
        EXPECT_EQ(ring[index].incarnation(), index);
    }
  }
}

TEST(HostOrder, EachHostHoldsAtMostTwoRunsAndEachSegmentIsOnThreeHosts) {
  Simulator random(0);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<uint32_t> worker_counts(3 + random.DrawInteger(12));
    for (uint32_t& count : worker_counts) count = 1 + random.DrawInteger(1 + trial % 8);
    const HostRing workers = MakeHosts(worker_counts, 4);
    if (size_t{3} * GetMaxWorkersPerHost(workers) > workers.size()) continue;
    SCOPED_TRACE(testing::PrintToString(worker_counts));
    const HostRing ring = OrderByHost(workers, workers.size(), 3);
    EXPECT_EQ(CountFewestHosts(PlaceHostRing(ring)), 3);
    for (size_t index = 0; index < ring.size(); ++index) {
      const auto get_domain = [&](size_t offset) {
        return ring[(index + offset) % ring.size()].domain_id();
      };
      EXPECT_FALSE(get_domain(0) == get_domain(1) && get_domain(0) == get_domain(2));
    }
    for (const auto& [host, run_count] : CountHostRuns(ring)) EXPECT_LE(run_count, 2);
  }
}

TEST(HostOrder, ASmallGridUsesAllHostsEvenly) {
  const HostRing ring = ArrangeSharedHosts(MakeHosts(std::vector(64, 16U)), 416, 3);
  ASSERT_EQ(ring.size(), 416);
  for (uint32_t host = 1; host <= 64; ++host) {
    EXPECT_THAT(std::ranges::count(ring, host, &proto::job::Node::host_id), testing::AnyOf(6, 7));
    EXPECT_EQ(CountHostRuns(ring).at(host), 1);
  }
}

TEST(HostOrder, EachHostOwnsOneRunOfSegments) {
  const Placement placement = PlaceHostRing(OrderByHost(MakeHosts(std::vector(8, 5U)), 40, 3));
  int boundary_count = 0;
  for (uint32_t segment = 0; segment < 40; ++segment) {
    boundary_count += IsOnSameHost(GetNode(placement, GetOwner(placement, segment)),
                                   GetNode(placement, GetOwner(placement, (segment + 1) % 40)))
                          ? 0
                          : 1;
  }
  EXPECT_EQ(boundary_count, 8);
}

TEST(HostOrder, IngestKeepsTheSparesThatTheOrderAssumes) {
  HostRing workers = MakeHosts(std::vector(16, 16U));
  for (auto& worker : workers) worker.set_speed(200 - worker.incarnation() % 97);
  workers = ArrangeSharedHosts(workers, 2048, 3);
  Placement placement;
  placement.mutable_nodes()->Assign(workers.begin(), workers.end());
  const auto spare_count = std::ranges::count(workers, 0, &proto::job::Node::speed);
  EXPECT_GE(spare_count, 2);
  EXPECT_EQ(PlanGrid(placement, 2048, 3).segment_count, 256 - spare_count);
}

TEST(HostOrder, OnlyAHostWithoutWorkIsASpare) {
  EXPECT_EQ(CountFastSpares(MakeHosts({4, 4, 4, 4}), {0, 4, 8}, 3), 1);
}

TEST(HostOrder, FewerThanThreeHostsStillHoldThreeReplicas) {
  for (const std::vector<uint32_t>& worker_counts : {std::vector{7U}, {4U, 4U}, {16U, 1U, 1U}}) {
    const HostRing workers = MakeHosts(worker_counts);
    const Placement placement = PlaceHostRing(OrderByHost(workers, workers.size(), 3));
    for (const auto& segment : placement.segments()) EXPECT_EQ(segment.members_size(), 3);
  }
}

TEST(HostOrder, TheLossOfAnyTwoHostsIsRepairedWithinTheReservedMemory) {
  for (uint32_t host_count = 3; host_count <= 13; ++host_count) {
    for (const uint32_t worker_count : {2, 3, 7}) {
      const HostRing workers = MakeHosts(std::vector(host_count, worker_count));
      const HostRing ring = OrderByHost(workers, workers.size(), 3);
      const Placement intact = PlaceHostRing(ring);
      for (uint32_t pair = 0; pair < host_count * host_count; ++pair) {
        SCOPED_TRACE(testing::PrintToString(std::tuple(host_count, worker_count, pair)));
        const std::set lost_hosts = {pair / host_count + 1, pair % host_count + 1};
        std::vector<NodeHealth> health;
        for (const auto& worker : ring) {
          health.push_back(lost_hosts.contains(worker.host_id()) ? NodeHealth::kGone
                                                                 : NodeHealth::kHealthy);
        }
        Placement placement = intact;
        ASSERT_NO_FATAL_FAILURE(ConvergeHostPlacement(ring, health, placement));
        // Four remaining hosts may have room only where a segment has a replica already.
        const size_t remaining_count = host_count - lost_hosts.size();
        const bool is_nearly_full = remaining_count == 4 && lost_hosts.size() == 2;
        ASSERT_GE(CountFewestHosts(placement),
                  std::min<size_t>(is_nearly_full ? 2 : 3, remaining_count));
      }
    }
  }
}

TEST(HostOrder, ALackOfRoomDropsNoHealthyReplica) {
  Simulator random(0);
  int short_segment_count = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<uint32_t> worker_counts(2 + random.DrawInteger(2));
    for (uint32_t& count : worker_counts) count = 1 + random.DrawInteger(4);
    const HostRing workers = MakeHosts(worker_counts);
    const HostRing ring = OrderByHost(workers, workers.size(), 3);
    Placement placement = PlaceHostRing(ring);
    std::vector<uint32_t> positions(ring.size());
    std::iota(positions.begin(), positions.end(), 0);
    std::vector<NodeHealth> health(ring.size());
    const auto count_replicas = [&](const Placement& counted, int segment) {
      return std::ranges::count_if(counted.segments(segment).members(), [&](const Member& member) {
        return member.stage() == Member::IN_SYNC && health[member.node()] == NodeHealth::kHealthy;
      });
    };
    for (int step = 0; step < 12; ++step) {
      if (random.DrawBool(0.4)) health[random.DrawInteger(ring.size())] = NodeHealth::kGone;
      const Placement next =
          PlanPlacement({placement, positions, health, 3,
                         [](uint32_t, const Member&) { return ReplicaContent::kRows; }})
              .next;
      for (int segment = 0; segment < next.segments_size(); ++segment) {
        ASSERT_GE(count_replicas(next, segment),
                  std::min<ptrdiff_t>(3, count_replicas(placement, segment)));
        short_segment_count += next.segments(segment).members_size() < 3 &&
                                       std::ranges::count(health, NodeHealth::kHealthy) >= 3
                                   ? 1
                                   : 0;
      }
      placement = next;
    }
  }
  EXPECT_GT(short_segment_count, 0);
}

TEST(HostOrder, ASegmentIsUnderReplicatedWhileAReplicaMovesToAThirdHost) {
  FakeWorkers workers(4);
  for (uint32_t index = 0; index < 4; ++index)
    workers.processes[index].node.set_host_id(std::max(1U, index));
  RunState state = CreateTrainingState(workers);
  for (uint32_t node = 0; node < 4; ++node) state.add_ring(node);
  Member& member = *state.mutable_placement()->mutable_segments(0)->mutable_members(3);
  member.set_stage(Member::JOINING);
  EXPECT_EQ(CountUnderReplicatedSegments(state, workers, 3), 1);
  member.set_stage(Member::IN_SYNC);
  EXPECT_EQ(CountUnderReplicatedSegments(state, workers, 3), 0);
  workers.processes[3].health = NodeHealth::kGone;  // No third host remains.
  EXPECT_EQ(CountUnderReplicatedSegments(state, workers, 3), 0);
}

}  // namespace
}  // namespace dsgd
