#include "coordinator/run/slot_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "engine/segment_plan.h"

namespace dsgd {
namespace {

using Node = WorkerView::Node;
using Status = WorkerView::Status;

// An input that makes workers crash would otherwise be retried until the deadline (P1).
constexpr int kMaxSlotMoveCount = 1000;
// A slot that moves receives its snapshot over one link, and without a copy about eight times as
// much. The timeout is a quarter of that time at 200 MB/s (journal/design/partition-cache.md).
constexpr uint64_t kSnapshotBytesPerMillisecond = 800'000;
constexpr uint64_t kRereadBytesPerSnapshotByte = 8;
constexpr Duration kMaxReturnTimeout = std::chrono::minutes(1);

}  // namespace

std::optional<Status::IngestState> SlotPlanner::FindState(const SlotHost& host) const {
  const Status* status = workers_.FindStatus(GetNode(placement_, host.node));
  if (status == nullptr || status->generation() < host.since_generation) return std::nullopt;
  return status->ingest_state();
}

bool SlotPlanner::IsLost(const SlotHost& host) const {
  return workers_.GetHealth(GetNode(placement_, host.node)) >= NodeHealth::kUnreachable ||
         FindState(host) == Status::ABSENT;
}

std::vector<const Status*> SlotPlanner::ListFinishedStatuses() const {
  std::vector<const Status*> statuses;
  for (const SlotHost& host : hosts_) {
    if (FindState(host) == Status::FINISHED)
      statuses.push_back(workers_.FindStatus(GetNode(placement_, host.node)));
  }
  return statuses;
}

std::string SlotPlanner::DescribeStalledRead() const {
  for (const SlotHost& host : hosts_) {
    const Node& node = GetNode(placement_, host.node);
    const Status* status = workers_.FindStatus(node);
    if (status != nullptr && status->has_stalled_read()) {
      return fmt::format("a read of the input on worker {} is making no progress", node.name());
    }
  }
  return "";
}

bool SlotPlanner::IsBuilding(uint32_t segment, const Member& member) const {
  if (segment >= hosts_.size() || member.stage() != Member::IN_SYNC) return false;
  const SlotHost& host = hosts_[segment];
  return member.node() == host.node && !IsLost(host) && FindState(host) != Status::FINISHED &&
         workers_.GetContent(GetNode(placement_, host.node), segment, member) !=
             ReplicaContent::kRows;
}

ReplicaContent SlotPlanner::GetContent(uint32_t segment, const Member& member) const {
  if (IsBuilding(segment, member)) return ReplicaContent::kUnknown;
  return workers_.GetContent(GetNode(placement_, member.node()), segment, member);
}

bool SlotPlanner::HasReplica(uint32_t segment) const {
  return std::ranges::any_of(
      placement_.segments(static_cast<int>(segment)).members(), [&](const Member& member) {
        const ReplicaContent content = GetContent(segment, member);
        return member.stage() == Member::IN_SYNC && !IsBuilding(segment, member) &&
               workers_.GetHealth(GetNode(placement_, member.node())) <= NodeHealth::kRetiring &&
               (content == ReplicaContent::kRows || content == ReplicaContent::kUnknown);
      });
}

bool SlotPlanner::IsIngestNeeded() const {
  const auto segment_count = static_cast<uint32_t>(placement_.segments_size());
  return !hosts_.empty() &&
         (segment_count == 0 ||
          !std::ranges::all_of(std::views::iota(0U, segment_count),
                               [&](uint32_t segment) { return HasReplica(segment); }));
}

bool SlotPlanner::HasSnapshot(const Node& node, uint32_t slot) const {
  const Status* status = workers_.FindStatus(node);
  return status != nullptr && std::ranges::count(status->cached_slots(), slot) > 0;
}

bool SlotPlanner::HasSnapshotCopy(uint32_t slot) const {
  return slot < hosts_.size() &&
         std::ranges::any_of(
             placement_.nodes(),
             [&](const Node& node) {
               return node.name() != GetNode(placement_, hosts_[slot].node).name() &&
                      HasSnapshot(node, slot) && workers_.GetHealth(node) == NodeHealth::kHealthy;
             });
}

bool SlotPlanner::HasSilentHost() const {
  return std::ranges::any_of(hosts_, [&](const SlotHost& host) {
    return workers_.IsAwaited(GetNode(placement_, host.node));
  });
}

Duration SlotPlanner::ComputeReturnTimeout() const {
  uint64_t received_snapshot_count = 0;
  uint64_t snapshot_bytes = 0;
  const size_t building_count =
      std::min<size_t>(hosts_.size(), CountSegmentWorkers(ListSpeeds(placement_)));
  for (uint32_t slot = 0; slot < building_count; ++slot) {
    const Node& node = GetNode(placement_, hosts_[slot].node);
    if (IsLost(hosts_[slot]) && !workers_.HasSession(node.name())) {
      received_snapshot_count = std::max(received_snapshot_count,
                                         HasSnapshotCopy(slot) ? 1 : kRereadBytesPerSnapshotByte);
    }
    if (const Status* status = workers_.FindStatus(node))
      snapshot_bytes = std::max(snapshot_bytes, status->snapshot_bytes());
  }
  return std::min<Duration>(kMaxReturnTimeout,
                            std::chrono::milliseconds(received_snapshot_count * snapshot_bytes /
                                                      kSnapshotBytesPerMillisecond));
}

std::variant<std::monostate, Placement, AttemptEnd> SlotPlanner::MoveLostSlots() const {
  std::vector<uint32_t> lost_slots;
  std::map<uint64_t, size_t> slot_counts;  // By incarnation.
  std::set<uint64_t> building_hosts;
  const uint32_t first_spare_slot = CountSegmentWorkers(ListSpeeds(placement_));
  for (uint32_t slot = 0; slot < hosts_.size(); ++slot) {
    const Node& node = GetNode(placement_, hosts_[slot].node);
    if (IsLost(hosts_[slot])) {
      lost_slots.push_back(slot);
    } else if (FindState(hosts_[slot]) == Status::ABANDONED) {
      return AttemptEnd{
          fmt::format("worker {} lacks the memory to replace a worker that was lost during ingest",
                      node.name())};
    } else {
      ++slot_counts[node.incarnation()];
      if (slot < first_spare_slot) building_hosts.insert(node.incarnation());
    }
  }
  if (lost_slots.empty()) return {};

  const std::vector<Node> candidates = workers_.ListHealthyWorkers();
  size_t shared_count = hosts_.size() - lost_slots.size() - slot_counts.size();
  Placement next = placement_;
  next.set_generation(placement_.generation() + 1);
  next.set_slot_count(static_cast<uint32_t>(hosts_.size()));
  for (const uint32_t slot : lost_slots) {
    const std::string& name = GetNode(placement_, hosts_[slot].node).name();
    const auto host = std::ranges::min_element(candidates, {}, [&](const Node& node) {
      return std::tuple(slot_counts[node.incarnation()],
                        building_hosts.contains(node.incarnation()), node.name() != name,
                        !HasSnapshot(node, slot));
    });
    const size_t slot_count =
        host == candidates.end() ? SIZE_MAX : slot_counts[host->incarnation()]++;
    const bool is_endless = next.slot_moves_size() >= kMaxSlotMoveCount;
    if (slot_count > 1 || (slot_count == 1 && ++shared_count > kToleratedFailureCount) ||
        is_endless) {
      return AttemptEnd{fmt::format("worker {} was lost during ingest", name),
                        is_endless ? AttemptEnd::kStall : AttemptEnd::kLoss};
    }
    proto::job::SlotMove& move = *next.add_slot_moves();
    move.set_slot(slot);
    move.set_node(FindOrAddNode(next, *host));
    move.set_generation(next.generation());
  }
  return next;
}

bool SlotPlanner::AssignMissingSegments(Placement& next) const {
  bool is_changed = false;
  for (uint32_t segment = 0; !hosts_.empty() && std::cmp_less(segment, next.segments_size());
       ++segment) {
    auto& members = *next.mutable_segments(static_cast<int>(segment))->mutable_members();
    if (HasReplica(segment) || IsLost(hosts_[segment]) ||
        std::ranges::any_of(members,
                            [&](const Member& member) { return IsBuilding(segment, member); })) {
      continue;
    }
    members.Clear();
    Member& owner = *members.Add();
    owner.set_node(hosts_[segment].node);
    owner.set_stage(Member::IN_SYNC);
    owner.set_since_generation(placement_.generation() + 1);
    is_changed = true;
  }
  return is_changed;
}

}  // namespace dsgd
