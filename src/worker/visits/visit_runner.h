// Runs VisitProtocol on a worker: its visits on the executor, its messages on the network, and its
// finished columns into the replicas.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/event_loop.h"
#include "net/network.h"
#include "worker/replica/replica.h"
#include "worker/visits/visit_protocol.h"

namespace dsgd {

// A column after its last visit.
struct FinalColumn {
  uint32_t column = 0;
  Buffer packed;
  proto::job::StripeEntry entry;  // As for Replica::ReturnColumn.
};

// The methods that receive input only record it; Poll acts on it.
class VisitRunner {
 public:
  using Send = std::function<void(uint32_t node, Channel, PeerBatch)>;

  // `context` and `network` outlive the runner. `send` adds the generation and the sender.
  VisitRunner(const ReplicaContext& context, const Network& network, Send send);

  // Takes a message with `visits`, of any pass.
  void Receive(PeerBatch batch) { inbox_.push_back(std::move(batch)); }
  void ReceiveCut(proto::visit::ColumnInventory cut);
  // A finished column replaces the rows that it started from, so a replica that has it must also
  // hold its states (journal/bugs/training/joiner-has-column-without-state.md). The first method
  // appends them to a snapshot. The second removes them from one, and keeps them for the inventory
  // of the next generation, which is the first in which the new replica can be in sync. It throws
  // kCorruption.
  void AppendFinalStates(PeerBatch& snapshot) const;
  void TakeFinalStates(PeerBatch& snapshot);
  void ResendReports() { is_inventory_sent_ = false; }

  // It follows the newest pass, even while the replicas are in earlier ones. `data` is that of any
  // segment, or null until the worker has one. No visit starts without `has_lease`. Throws
  // kCorruption.
  void Poll(const std::shared_ptr<const Placement>& placement, const PassQueue& passes,
            const SegmentData* data, std::span<Replica* const> replicas, bool has_lease);

  // Adds to what the replicas have described.
  void DescribeStatus(proto::job::WorkerStatus& status) const;

 private:
  // This worker's part in one pass.
  struct Epoch {
    uint32_t pass = 0;
    Grid grid;
    uint32_t part_count = 1;
    std::optional<VisitProtocol> protocol;
    std::vector<uint32_t> final_part_counts;  // By column.
    std::vector<uint32_t> final_columns;      // In the order of their arrival.
    // By segment: a replica's hand-off, and how many of final_columns it has been offered.
    std::map<uint32_t, std::pair<std::weak_ptr<const LentSegment>, size_t>> offered_counts;
    CallbackScope scope;
  };

  struct FinalState {
    uint32_t pass = 0;
    proto::visit::PartState message;
    Buffer packed;
  };

  void StartEpoch(uint32_t pass, const Grid& grid, uint32_t part_count);
  void FollowPlacement(const std::shared_ptr<const Placement>& placement);
  void StartGeneration();
  void ExchangeInventory();
  void DeliverMessages(std::optional<uint32_t> pass);
  void StartVisit(Visit visit, const LentSegments& segments);
  void ReturnColumns(Replica& replica);
  FinalColumn GetFinalColumn(uint32_t column) const;
  void EndEpoch(std::span<Replica* const> replicas);
  void ReturnRetainedColumns(const PassLag& lag, std::span<Replica* const> replicas);
  void SendMessages();
  void WatchStalledPeers();
  void Trace(VisitEvent event) const;

  const ReplicaContext& context_;
  const Network& network_;
  const Send send_;
  std::shared_ptr<const Placement> placement_;
  std::vector<uint32_t> in_sync_segments_;
  std::vector<uint32_t> active_segments_;
  std::unique_ptr<Epoch> epoch_;
  // By segment: the columns of an epoch that ended before the segment's replica had finished it.
  std::map<uint32_t, std::vector<FinalColumn>> retained_columns_;
  uint32_t retained_pass_ = 0;
  std::vector<PeerBatch> inbox_;
  std::vector<FinalState> snapshot_states_;  // Until the next generation.
  proto::visit::ColumnInventory cut_;        // The newest.
  bool is_inventory_sent_ = false;
  bool is_watching_peers_ = false;
  uint32_t repeated_sub_epochs_ = 0;
  CallbackScope scope_;
};

}  // namespace dsgd
