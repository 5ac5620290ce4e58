// Decides which nodes hold each segment: pure functions of the placement and the nodes' health.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "protocol/placement.h"

namespace dsgd {

// The workers have memory for the replicas of this many failed hosts (GetReservedReplicaCount).
inline constexpr size_t kToleratedFailureCount = 2;

enum class NodeHealth : uint8_t {
  kHealthy,
  kRetiring,     // Slow, draining or without a working disk: it works until it is replaced.
  kUnreachable,  // Silent or behind a broken link; it may come back with its state.
  kGone,         // Its process has ended.
};

// What a member has reported about its replica since it became a member.
enum class ReplicaContent : uint8_t { kUnknown, kNothing, kRatings, kRows };

struct PlacementInput {
  const Placement& current;
  // For each segment, the node that should own it; then any nodes that only hold standbys.
  std::span<const uint32_t> ring;
  std::span<const NodeHealth> health;  // By node.
  uint32_t replica_count;
  std::function<ReplicaContent(uint32_t segment, const Member&)> get_content;
  // Whether an unreachable node may keep a replica of a segment that has only one other in sync.
  std::function<bool(uint32_t node)> may_retain = [](uint32_t) { return false; };
  // Whether a worker has the memory for `load` replicas, which exceeds the reserved number.
  std::function<bool(size_t load)> has_memory_for = [](size_t) { return false; };
  // By node: the most replicas that its memory holds. If it is empty, they are unlimited.
  std::span<const uint64_t> capacities;
  // Set if a pass may end without a late replica. An overloaded node then delays nothing, unless
  // the other replicas of its segments are overloaded too.
  bool tolerates_late_replicas = false;
};

struct PlacementPlan {
  Placement next;  // With the next generation number.
  bool is_changed = false;
  bool removes_failed_member = false;
  bool has_unfinished_member = false;          // In `next`, a member is not yet in sync.
  bool has_waiting_member = false;             // One such member stays in the stage that it is in.
  std::vector<uint32_t> unreachable_segments;  // None of their in-sync replicas is reachable.
  std::vector<uint32_t> retaining_segments;    // They keep unreachable replicas, so training waits.
  bool has_lost_segment = false;               // None of its in-sync replicas exists any more.
};

// Whether `member` has reported less than its stage requires.
bool IsContentLost(const Member& member, ReplicaContent content);
bool HasSameMembers(const Placement& left, const Placement& right);

// Returns the index of this process in placement.nodes().
uint32_t FindOrAddNode(Placement& placement, const proto::job::Node& node);

// Whether `segment` has fewer than `replica_count` reachable in-sync replicas, or has them in fewer
// failure domains or on fewer hosts than its members will be. `health` is by node.
bool IsUnderReplicated(const Placement& placement, uint32_t segment,
                       std::span<const NodeHealth> health, uint32_t replica_count);

// Takes one step toward each segment's targets (ComputeTargets). A working replica is dropped only
// after all targets are in sync, and the last in-sync replicas are never dropped. One network fault
// can make two replicas unreachable, so those stay until a replacement is in sync. They are listed
// last, so that the replacement does not copy from them.
PlacementPlan PlanPlacement(const PlacementInput& input);

}  // namespace dsgd
