// Checks P3, P4, P5 and P7 on the packets and progress events of a simulation, and signals the
// events that faults are aimed at.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/pass.h"
#include "simulation/cluster.h"
#include "simulation/fault_injector.h"
#include "simulation/lag_checker.h"
#include "simulation/store_history.h"
#include "simulation/visit_checker.h"
#include "simulation/wave_checker.h"

namespace dsgd {

// What the trace allows as a job's max_sub_epochs_repeated.
struct RepeatBounds {
  uint64_t min = 0;
  uint64_t max = 0;
};

class TraceChecker {
 public:
  TraceChecker(SimulatedCluster& cluster, const StoreHistory& history, FailureTracker& failures,
               FaultInjector& faults, SimulationRecord& record);

  void ObserveSend(const Address& sender, const Address& receiver, Channel channel,
                   const Packet& packet);
  // Overwrites the rows that the receiver must not use, so that using them changes its digest.
  void ObserveDelivery(const Address& sender, const Address& receiver, Channel channel,
                       Packet& packet);
  void ObserveProgress(const std::string& name, const ProgressEvent& event);
  void ObserveVisit(const std::string& name, const VisitEvent& event);
  void ObserveChange(const StoreChange& change);

  // Returns the newest generation of `run` that the node is known to have installed.
  uint64_t GetGeneration(const std::string& name, const RunOrder& run);
  bool IsFromOwner(const proto::job::PeerMessage& message, uint32_t segment) const;
  RepeatBounds GetRepeatBounds(const std::string& job_id);
  // Returns what workers still hold or do that belongs to a job; empty if nothing.
  std::string DescribeRetainedState() const;

 private:
  struct Position {
    static Position Read(const proto::job::Progress& progress);
    // Returns the sub-epochs of `other_pass` that were finished on the segment's stripe `index`.
    uint32_t GetSubEpochs(uint32_t other_pass, size_t index) const;
    void AdvanceTo(const Position& other);
    auto operator<=>(const Position&) const = default;

    std::optional<uint32_t> pass;
    std::vector<uint32_t> finished_sub_epochs;
  };

  struct Replica {
    uint64_t since_generation = 0;
    Position position;
    Position known_owner_position;  // The last that an owner told this replica.
    bool has_caught_up = false;     // The lag of a joiner does not count before that.
    // The positions that may be the last that it has accepted from an owner, each with whether this
    // replica was behind when the position was first delivered.
    std::map<Position, bool> was_behind;
  };

  struct Worker {
    uint64_t generation = 0;
    std::map<uint32_t, Replica> replicas;
    uint32_t known_repeated_sub_epochs = 0;
  };

  // The owner of one segment in one generation, after a standby has left that generation.
  struct SupersededOwner {
    TimePoint lease_end;
    std::optional<Position> position;  // At lease_end.
  };

  struct Run {
    // Returns the most sub-epochs by which `leader` is ahead on any stripe.
    uint32_t CountLead(const Position& leader, const Position& follower) const;

    // Returns the furthest position of the segment's owners in generations below `end_generation`.
    Position GetOwnerPosition(uint32_t segment, uint64_t end_generation);

    std::string job_id;
    Grid grid;                            // Set by the first progress event.
    std::map<uint32_t, PassSpec> passes;  // `rotates` is set only if the ring runs the pass.
    // Of the last snapshot that was sent and not yet installed, by segment and receiver.
    std::map<std::pair<uint32_t, std::string>, uint64_t> snapshot_generations;
    std::map<uint64_t, Worker> workers;                                // By incarnation.
    std::map<uint32_t, std::map<uint64_t, Position>> owner_positions;  // By segment and generation.
    std::map<uint32_t, std::vector<uint32_t>> sources;                 // By destination segment.
    std::map<std::pair<uint32_t, uint64_t>, SupersededOwner>
        superseded_owners;            // As owner_positions.
    uint64_t started_sub_epochs = 0;  // Counted from the start of the job.
  };

  Worker& GetWorker(const std::string& name, const RunOrder& run);
  std::optional<uint32_t> FindNode(const Placement& placement, const std::string& name) const;
  void InstallGeneration(const std::string& name, const RunOrder& run, uint64_t generation);
  void CheckPromotion(Run& run, uint32_t segment, uint64_t generation, const Replica& replica,
                      bool is_revoked, const proto::job::Node& previous_owner);
  void CheckOwnerPosition(const std::string& name, const RunOrder& order,
                          const Placement& placement, uint32_t segment, const Position& position);
  void CheckSupersededOwner(const std::string& name, Run& run, const ProgressEvent& event,
                            const Position& previous);
  void CheckLease(const std::string& name);
  void CheckColumnOrder(const std::string& name, Run& run, uint32_t segment,
                        const Position& position);
  void ObserveCommand(const Packet& packet);
  void ObserveReport(const std::string& sender, const Packet& packet);
  void ObservePeerMessage(const std::string& sender, const std::string& next_hop,
                          const Packet& packet);
  void CheckSnapshot(const std::string& sender, const proto::job::PeerMessage& message);
  void CorruptColumn(proto::job::PeerMessage message, Packet& packet);
  void DeliverProgress(const std::string& receiver, const proto::job::PeerMessage& message);
  void DeliverTraining(const std::string& receiver, Packet& packet);
  void CheckNewStandbys(const Placement& previous, const proto::run::RunState& state);
  bool IsCheckpointUnavailable(const proto::run::Checkpoint& checkpoint) const;
  void CheckRestart(const proto::run::RunState& previous);
  LagTrace GetLagTrace(const RunOrder& order);
  void CheckCommittedPasses(const StoreChange& change);
  void CheckEpoch(const proto::run::EpochRecord& epoch, uint32_t pass);

  SimulatedCluster& cluster_;
  const StoreHistory& history_;
  FailureTracker& failures_;
  FaultInjector& faults_;
  SimulationRecord& record_;
  VisitChecker visits_{cluster_, history_, failures_, record_};
  std::map<RunOrder, Run> runs_;
  std::map<std::string, RepeatBounds> repeat_bounds_;
  proto::run::RunState last_training_state_;
  WaveChecker waves_{record_};
  std::set<size_t> insufficient_worker_counts_;
  std::map<std::string, TimePoint> heartbeat_reply_times_;
  TimePoint last_report_time_;
  // Every attachment that a worker has received from another shares this pointer.
  const std::shared_ptr<char> attachment_token_ = std::make_shared<char>();
};

}  // namespace dsgd
