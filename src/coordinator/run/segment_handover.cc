#include "coordinator/run/segment_handover.h"

#include <algorithm>
#include <vector>

#include "protocol/membership_view.h"

namespace dsgd {

std::set<std::string> PlanSegmentHandover(const Placement& current, const WorkerView& workers,
                                          const BlobView& blobs, PlacementPlan& plan) {
  const auto is_leaving = [&](const Member& member) {
    return workers.IsLeaving(GetNode(plan.next, member.node()));
  };
  const auto is_staying = [&](const Member& member) {
    return !is_leaving(member) &&
           workers.GetHealth(GetNode(plan.next, member.node())) <= NodeHealth::kRetiring;
  };
  std::set<std::string> awaited_workers;
  std::vector<int> affected_segments;
  size_t max_staying_count = blobs.HasUrgentHandover() ? 0 : kHandoverCopyCount;
  for (int segment = 0; segment < current.segments_size(); ++segment) {
    const auto& members = current.segments(segment).members();
    if (std::ranges::none_of(members, is_leaving)) continue;
    affected_segments.push_back(segment);
    const size_t in_sync_count = std::ranges::count_if(members, [&](const Member& member) {
      return member.stage() == Member::IN_SYNC && is_staying(member);
    });
    const size_t planned_count =
        std::ranges::count_if(plan.next.segments(segment).members(), is_staying);
    if (in_sync_count >= std::min(kHandoverCopyCount, planned_count)) continue;
    max_staying_count = std::min(max_staying_count, in_sync_count + 1);
    for (const Member& member : std::views::filter(members, is_leaving))
      awaited_workers.insert(GetNode(current, member.node()).name());
  }
  if (affected_segments.empty()) return {};

  for (const int segment : affected_segments) {
    auto& members = *plan.next.mutable_segments(segment)->mutable_members();
    size_t staying_count = std::ranges::count_if(members, is_staying);
    for (int index = members.size() - 1; index >= 0 && staying_count > max_staying_count; --index) {
      if (members[index].stage() == Member::IN_SYNC ||
          FindMember(current, segment, members[index].node()) != nullptr) {
        continue;
      }
      members.DeleteSubrange(index, 1);
      --staying_count;
    }
  }
  plan.is_changed = !HasSameMembers(current, plan.next);
  return awaited_workers;
}

}  // namespace dsgd
