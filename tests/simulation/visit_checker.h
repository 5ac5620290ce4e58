// Checks P3 and P4 in item epochs, from the workers' visits and stored states, their inventories
// and the coordinator's cuts. It shares no logic with the protocol.
#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/failure_tracker.h"
#include "simulation/store_history.h"
#include "worker/visit_event.h"

namespace dsgd {

class VisitChecker {
 public:
  VisitChecker(const SimulatedCluster& cluster, const StoreHistory& history,
               const FailureTracker& failures, SimulationRecord& record);

  void ObserveEvent(const std::string& name, const VisitEvent& event);
  void ObserveInventory(const std::string& name, const RunOrder& run,
                        const proto::visit::ColumnInventory& inventory);
  void ObserveCut(const RunOrder& run, const proto::visit::ColumnInventory& cut);
  // Call it at each transaction, before FailureTracker forgets the failures that it repairs.
  void ObserveFailures();
  // Compares the committed ledger with the visits that ran.
  void CheckLedger(const RunOrder& run, uint32_t pass, const proto::run::EpochRecord& record);

  bool HasEpoch(const RunOrder& run, uint32_t pass) const;
  // Both count sub-epochs of the cut that lost the most: of the blocks that had started, and of
  // those that a participant of that cut had heard of.
  uint64_t CountLostSubEpochs(const std::string& job_id) const;
  uint64_t CountKnownLostSubEpochs(const RunOrder& run, uint64_t generation) const;

 private:
  struct Visit {
    uint32_t node = 0;
    uint64_t generation = 0;
    uint32_t part = 0;
    uint32_t position = 0;
    uint32_t end_position = 0;
    bool is_lost = false;  // A cut lacks it.
  };

  struct Generation {
    std::map<uint32_t, std::map<uint32_t, uint32_t>> positions;  // By part and node.
    bool has_cut = false;
    std::map<uint32_t, uint32_t> cut;        // By part.
    std::map<uint32_t, uint32_t> frontiers;  // By part: where its next visit must start.
    uint64_t lost_block_count = 0;
    uint64_t known_lost_block_count = 0;
    bool is_tolerated = false;  // The failures before its cut are those that P4 covers.
  };

  struct Epoch {
    uint32_t GetSubEpochSize() const { return grid_size * part_count; }

    std::string job_id;
    uint32_t grid_size = 0;
    uint32_t part_count = 1;  // A block counts once for each part of its column.
    std::vector<Visit> visits;
    std::map<uint64_t, Generation> generations;
    std::map<uint32_t, uint32_t> finished_positions;                   // By part.
    std::set<std::tuple<uint32_t, uint32_t, uint32_t>> stored_states;  // Node, part and position.
  };

  uint32_t GetNodeIndex(const Placement& placement, const std::string& name) const;
  size_t GetReplicaCount(const Epoch& epoch) const;
  void RecordCopy(Epoch& epoch, const Placement& placement, uint32_t node, uint32_t part,
                  uint32_t position);
  void CheckWindow(const RunOrder& run, Epoch& epoch, const Placement& placement, uint32_t node);
  // Charges `visit` to the first cut after its generation, if that lacks it.
  void CountLoss(Epoch& epoch, Visit& visit, uint64_t cut_generation);

  const SimulatedCluster& cluster_;
  const StoreHistory& history_;
  const FailureTracker& failures_;
  SimulationRecord& record_;
  std::map<std::pair<RunOrder, uint32_t>, Epoch> epochs_;  // By run and pass.
  bool has_excess_failures_ = false;                       // At some time since the previous cut.
};

}  // namespace dsgd
