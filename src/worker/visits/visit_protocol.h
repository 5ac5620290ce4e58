// One worker's part in an item epoch, as a state machine without I/O (journal/design/visits.md).
//
// Each part of a column has one trainer at a time, which visits it and sends the result to the
// next. A worker keeps its latest state of a part until enough workers (CopyRule) have later ones.
// A visit is finished once enough have its result or a later state: two hops later, or after
// witness copies. The blocks of a worker's unfinished visits fit into a window, which bounds what a
// failure repeats. All counts of blocks are per part, so a whole block counts once for each part.
//
// A generation starts with each participant's inventory. Their union, the cut, names the latest
// state of every part. That state gets its copies again, and the part continues from it.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/visit.pb.h"
#include "worker/visits/visit_planner.h"

namespace dsgd {

struct VisitBatch {
  proto::visit::VisitMessage message;
  std::vector<Buffer> attachments;  // One per state.
};

class VisitProtocol {
 public:
  // `on_stored` is called for each state that this worker keeps.
  VisitProtocol(VisitParameters parameters,
                std::function<void(uint32_t part, const PartState&)> on_stored);

  // Stops starting visits until SetCut. This worker must be a participant of `placement`.
  void SetPlacement(std::shared_ptr<const Placement> placement);
  // Keeps a state from a snapshot. Call it between SetPlacement and GetInventory. Throws
  // kCorruption.
  void AddFinalState(const proto::visit::PartState& message, Buffer packed);
  // Returns null while a visit of an earlier generation runs, and then one value per generation.
  const proto::visit::ColumnInventory* GetInventory();
  // Call it once per generation, after GetInventory has returned a value. Throws kCorruption.
  void SetCut(const proto::visit::ColumnInventory& cut);
  bool HasCut() const { return has_cut_; }

  // Takes a message of the current generation, in any order, after SetCut. Throws kCorruption.
  void Receive(uint32_t sender, VisitBatch batch);
  // Call it before each other call that follows a wait. The time affects only choices.
  void AdvanceTime(TimePoint now);
  // Parts and copies avoid these nodes.
  void SetStalledNodes(std::set<uint32_t> nodes);
  // Parts avoid these nodes, where they would wait for the end of an earlier pass.
  void SetLateNodes(std::set<uint32_t> nodes) { loads_.late_nodes = std::move(nodes); }

  // Returns the next visit to run, if there is one and the window has room for it. Call it only
  // while this worker has a lease, and the rows of all its in-sync replicas.
  std::optional<Visit> StartVisit();
  void FinishVisit(uint32_t part, VisitOutput output);

  // Returns the messages to send, by receiver.
  std::map<uint32_t, VisitBatch> TakeMessages();

  // Returns this worker's latest state of `part`, which is at position 0 if it has none.
  const PartState& GetState(uint32_t part) const { return parts_[part].state; }
  // Returns that state without its holders and its rows.
  proto::visit::PartState EncodeState(uint32_t index) const;
  // Returns the blocks that had started, as far as the participants knew, and that the cut lacks.
  uint64_t GetRepeatedBlockCount() const { return repeated_block_count_; }
  // Whether work could be lost if this worker left, although it is retiring.
  bool HasUnfinishedWork() const { return !has_cut_ || !unfinished_.empty(); }
  // Whether SetStalledNodes has to be called again. A node that stays in that set gets no copies.
  bool MayHaveStalledNodes() const {
    return HasUndeliveredStates() || !loads_.stalled_nodes.empty();
  }

 private:
  struct Part {
    PartState state;
    PartHolders holders;  // Those at finished_position or later.
    PartHolders sent;     // Its own copies of this generation, delivered or not.
    uint32_t finished_position = 0;
    uint32_t started_position = 0;
    bool is_active = false;  // On its home's owner: it has left and not yet returned.
  };

  // A part of which this worker is the trainer.
  struct QueuedPart {
    uint32_t part = 0;
    uint32_t sender = 0;
    std::optional<VisitAudit> audit;
  };

  struct UnfinishedVisit {
    uint32_t part = 0;
    uint32_t end_position = 0;
    uint32_t block_count = 0;
  };

  // The parts of the columns of a segment that this worker owns.
  struct Home {
    std::deque<uint32_t> waiting_parts;
    uint32_t active_count = 0;
  };

  uint32_t GetColumn(uint32_t index) const { return index / parameters_.part_count; }
  bool HasUndeliveredStates() const;
  void ResumePart(uint32_t index);
  void AdmitParts(uint32_t segment);
  void RoutePart(uint32_t index, const std::optional<VisitAudit>& audit);
  proto::visit::PartState& SendState(uint32_t node, uint32_t index);
  void SendWitnessCopies(uint32_t index);
  void MakeRoom(uint32_t block_count);
  PartState DecodeState(uint32_t index, const proto::visit::PartState& message,
                        Buffer packed) const;
  void ReceiveState(uint32_t sender, const proto::visit::PartState& message, Buffer packed);
  void StoreState(uint32_t index, PartState state);
  void DropState(uint32_t index);
  // Returns the part's index.
  uint32_t MergeHolders(const proto::visit::PartHolders& message);
  void UpdateFinishedPosition(uint32_t index);
  void DescribeHolders(uint32_t index, proto::visit::PartHolders& message) const;
  void NotifyNode(uint32_t node, uint32_t index);
  void ReportBacklog();

  const VisitParameters parameters_;
  const std::function<void(uint32_t, const PartState&)> on_stored_;
  std::vector<Part> parts_;
  std::map<uint32_t, uint32_t> running_;     // By part: the generation of its visit.
  std::vector<UnfinishedVisit> unfinished_;  // Of all generations, the oldest first.
  uint32_t unfinished_block_count_ = 0;
  std::deque<uint32_t> dropped_parts_;  // The latest.
  TimePoint time_;

  // The current generation.
  std::optional<VisitPlanner> planner_;
  std::optional<proto::visit::ColumnInventory> inventory_;
  bool has_cut_ = false;
  uint64_t repeated_block_count_ = 0;
  std::deque<QueuedPart> queue_;
  std::map<uint32_t, Home> homes_;  // By segment.
  PeerLoads loads_;
  std::map<uint32_t, VisitBatch> messages_;
};

}  // namespace dsgd
