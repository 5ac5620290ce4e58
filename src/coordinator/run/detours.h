// Routes the packets of a broken link through a third worker, so that neither end loses a replica
// (journal/bugs/training/excluded-peer-loses-replica.md).
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <utility>

#include "protocol/placement.h"

namespace dsgd {

// Two indices of Placement.nodes, in ascending order.
using WorkerLink = std::pair<uint32_t, uint32_t>;
using NodePredicate = std::function<bool(uint32_t node)>;

// Returns those of `links` and of the detours of `placement` whose ends are both reachable.
std::set<WorkerLink> ListBrokenLinks(const Placement& placement, std::set<WorkerLink> links,
                                     const NodePredicate& is_reachable);

// Returns a reachable node with an in-sync replica that has no broken link to either end of `link`.
std::optional<uint32_t> FindForwarder(const Placement& placement, WorkerLink link,
                                      const std::set<WorkerLink>& broken_links,
                                      const NodePredicate& is_reachable);

// Sets the detours of `next`, which has those of the previous generation, and returns whether they
// have changed. A changed route loses the packets in transit. Ratings and snapshots are not sent
// again in a new generation, so the unfinished members at its ends start again.
bool UpdateDetours(Placement& next, const std::set<WorkerLink>& new_links,
                   const NodePredicate& is_reachable);

}  // namespace dsgd
