// The choices of an item epoch that change no result: how far a visit goes, and who gets a column.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "base/event_loop.h"
#include "engine/grid.h"
#include "engine/visit_task.h"
#include "worker/visits/copy_rule.h"

namespace dsgd {

struct VisitParameters {
  Grid grid;
  uint32_t part_count = 1;  // Of each column.
  uint32_t pass = 0;
  uint32_t local_node = 0;
  uint32_t copy_count = 1;  // The job's replicas.
  size_t thread_count = 1;
  double audit_fraction = 0;  // Of the pairs of a column and a segment.
  uint64_t seed = 0;
};

// What a worker knows about its own load and that of its peers.
struct PeerLoads {
  struct Peer {
    uint32_t undelivered_count = 0;  // Of the states that it was sent.
    uint32_t backlog = 0;            // As it last reported.
  };

  Peer GetPeer(uint32_t node) const {
    const auto peer = peers.find(node);
    return peer == peers.end() ? Peer() : peer->second;
  }

  bool IsComputeBound() const { return has_receipt && compute_time > link_time; }

  std::map<uint32_t, Peer> peers;
  std::set<uint32_t> stalled_nodes;  // They acknowledge nothing.
  std::set<uint32_t> late_nodes;     // As in PassLag.
  // The times for which this worker has had a running visit, and an undelivered state.
  Duration compute_time{};
  Duration link_time{};
  bool has_receipt = false;  // Before the first, link_time says nothing.
};

// One instance serves one generation.
class VisitPlanner {
 public:
  VisitPlanner(VisitParameters parameters, std::shared_ptr<const Placement> placement);

  const Placement& GetPlacement() const { return *placement_; }
  const CopyRule& GetCopyRule() const { return rule_; }

  // Returns the most blocks of parts that a worker may have started and not yet finished.
  uint32_t GetWindow() const { return window_; }
  size_t GetMaxRunningCount() const;
  // Returns how many parts of the home columns of `segment` may be away at a time.
  uint32_t GetMaxActiveCount(uint32_t segment, const PeerLoads& loads) const;

  // Returns the other workers that may select this one as a trainer.
  const std::set<uint32_t>& GetPredecessors() const { return predecessors_; }

  uint32_t GetSegment(uint32_t column, uint32_t position) const;
  // Returns the position up to which `node` can train the column in one visit.
  uint32_t GetReach(uint32_t node, uint32_t column, uint32_t position) const;

  // Sets the two end positions of a local visit.
  void PlanVisit(Visit& visit, const PeerLoads& loads) const;

  // Returns a holder of the column's next stripe: another worker than this one if `is_audited`.
  uint32_t SelectTrainer(uint32_t column, uint32_t position, bool is_audited,
                         const PartHolders& holders, const PeerLoads& loads) const;

  // Returns the participant that `nodes` lack most, or nothing if they suffice or all that would
  // help are stalled.
  std::optional<uint32_t> SelectWitness(std::vector<uint32_t> nodes, const PeerLoads& loads) const;

 private:
  bool IsAudited(uint32_t column, uint32_t segment, const PeerLoads& loads) const;

  const VisitParameters parameters_;
  const std::shared_ptr<const Placement> placement_;
  const CopyRule rule_;
  std::set<uint32_t> predecessors_;
  uint32_t window_ = UINT32_MAX;
  uint32_t max_visit_length_ = 0;
  uint32_t window_visit_count_ = 0;  // The typical visits that fit into the window.
};

}  // namespace dsgd
