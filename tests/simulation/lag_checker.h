// Checks the invariants of passes that end before all replicas have finished them
// (journal/design/late-replicas.md).
#pragma once

#include <functional>
#include <map>

#include "model/pass.h"
#include "simulation/record.h"
#include "simulation/store_history.h"

namespace dsgd {

// What the trace shows of one attempt.
struct LagTrace {
  const std::map<uint32_t, PassSpec>& passes;  // `rotates` is set only if the ring runs the pass.
  // Whether the replica has run every stripe to the end of the pass.
  std::function<bool(const proto::job::Node&, uint32_t segment, uint32_t pass)> has_finished;
};

// Call it for each transaction in training.
void CheckEndedPasses(const proto::run::RunState& previous, const proto::run::RunState& state,
                      const LagTrace& trace, SimulationRecord& record);

// `state` is the stored one when a replica sends `snapshot` in its generation.
void CheckSnapshotLag(const proto::run::RunState& state, const proto::job::Snapshot& snapshot,
                      const LagTrace& trace, SimulationRecord& record);

}  // namespace dsgd
