// Keeps an ingest going when workers are lost: it moves their slots, and has the slots' hosts build
// the segments that have no replica (journal/design/ingest-design.md). It applies until the first
// pass.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"
#include "protocol/ingest_slots.h"

namespace dsgd {

// The references outlive it.
class SlotPlanner {
 public:
  SlotPlanner(const Placement& placement, const WorkerView& workers)
      : placement_(placement), workers_(workers), hosts_(ListSlotHosts(placement)) {}

  size_t GetSlotCount() const { return hosts_.size(); }
  // Returns the statuses of the hosts of the finished slots, by slot.
  std::vector<const WorkerView::Status*> ListFinishedStatuses() const;

  // Returns the waiting reason if a worker's read of the input makes no progress, or else "".
  std::string DescribeStalledRead() const;

  // Whether a segment does not exist on any reachable worker, so that all slots are needed.
  bool IsIngestNeeded() const;
  // Whether the job awaits a silent host of a slot, which is not lost yet.
  bool HasSilentHost() const;
  // Returns how long a lost slot should wait for its worker, whose disk has its snapshot, including
  // the time in which it was silent. It is 0 if the workers of all lost slots have returned.
  Duration ComputeReturnTimeout() const;
  // Whether a healthy worker other than the slot's host has a snapshot that the slot has built.
  bool HasSnapshotCopy(uint32_t slot) const;
  // Returns the next generation if a slot is lost, unless the ingest cannot continue.
  std::variant<std::monostate, Placement, AttemptEnd> MoveLostSlots() const;

  // Gives each segment that neither exists nor is being built to the host of its slot, from the
  // next generation on. Returns whether there was one.
  bool AssignMissingSegments(Placement& next) const;
  // As WorkerView::GetContent, but kUnknown while `member` is building the segment.
  ReplicaContent GetContent(uint32_t segment, const Member& member) const;
  bool HasReplica(uint32_t segment) const;

 private:
  // Returns nothing until the host has reported since the slot came to it.
  std::optional<WorkerView::Status::IngestState> FindState(const SlotHost& host) const;
  bool IsLost(const SlotHost& host) const;
  bool HasSnapshot(const WorkerView::Node& node, uint32_t slot) const;
  bool IsBuilding(uint32_t segment, const Member& member) const;

  const Placement& placement_;
  const WorkerView& workers_;
  const std::vector<SlotHost> hosts_;
};

}  // namespace dsgd
