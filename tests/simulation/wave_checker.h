// Checks the invariants of user epochs (journal/design/waves.md) on the packets of a simulation.
// TraceChecker checks those that all passes share.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "engine/grid.h"
#include "simulation/record.h"
#include "simulation/store_history.h"

namespace dsgd {

class WaveChecker {
 public:
  explicit WaveChecker(SimulationRecord& record) : record_(record) {}

  // `placement` has the generation of `message`, which goes to its node `receiver`. `grid` is
  // empty until a replica has finished a block or a pass.
  void ObserveMessage(const proto::job::PeerMessage& message, size_t attachment_count,
                      uint32_t receiver, const Placement& placement, const Grid& grid,
                      bool has_injected_fault);

 private:
  struct Requester {
    // By pass and column: the ids of the requests that have named it.
    std::map<std::pair<uint32_t, uint32_t>, std::set<uint64_t>> column_ids;
    std::map<uint64_t, uint64_t> generations;  // By id: of its last request.
    // The generation, the server and the id of each request without a reply.
    std::set<std::tuple<uint64_t, uint32_t, uint64_t>> unanswered;
  };

  SimulationRecord& record_;
  std::map<std::pair<RunOrder, uint32_t>, Requester> requesters_;  // By run and node.
};

}  // namespace dsgd
