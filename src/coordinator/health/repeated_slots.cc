#include "coordinator/health/repeated_slots.h"

#include <fmt/format.h>

#include <vector>

#include "protocol/ingest_slots.h"

namespace dsgd {
namespace {

constexpr uint32_t kMinRepeatedMoveCount = 2;

std::string DescribeRepetition(const std::string& name, uint32_t move_count) {
  return fmt::format("worker {} has restarted its part of the ingest {} times", name, move_count);
}

}  // namespace

std::optional<AttemptEnd> RepeatedSlots::RecordMove(const Placement& placement,
                                                    const proto::job::SlotMove& move,
                                                    TimePoint now) {
  const std::string& name = GetNode(placement, move.node()).name();
  Repetition& repetition = repetitions_[{move.slot(), name}];
  if (++repetition.move_count <= kMinRepeatedMoveCount) repetition.since = now;
  if (now - repetition.since <= kProgressTimeout) return std::nullopt;
  return AttemptEnd{DescribeRepetition(name, repetition.move_count), AttemptEnd::kStall};
}

std::string RepeatedSlots::GetWaitingReason(const Placement& placement,
                                            const WorkerView& workers) const {
  const std::vector<SlotHost> hosts = ListSlotHosts(placement);
  for (const auto& [key, repetition] : repetitions_) {
    const auto& [slot, name] = key;
    if (repetition.move_count < kMinRepeatedMoveCount || slot >= hosts.size()) continue;
    const proto::job::Node& node = GetNode(placement, hosts[slot].node);
    const WorkerView::Status* status = workers.FindStatus(node);
    if (node.name() == name &&
        (status == nullptr || status->ingest_state() != WorkerView::Status::FINISHED)) {
      return DescribeRepetition(name, repetition.move_count) + "; check its log";
    }
  }
  return "";
}

}  // namespace dsgd
