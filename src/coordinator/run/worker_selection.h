// Chooses by their speeds the workers that get segments (journal/design/unequal-segments.md).
#pragma once

#include <set>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"
#include "engine/grid.h"
#include "protocol/placement.h"

namespace dsgd {

// Returns the workers of an ingest, in the ring order of `workers`. The spares come last. A few
// slow workers become spares, because each worker must receive nearly all item rows, however few
// stripes it has. They still take part in ingest, which needs their cached partitions. A large
// cluster's other spares are the fastest, since they can take any position. The speeds are 0 if
// they change nothing, or with `requires_equal_segments`.
std::vector<proto::job::Node> SelectIngestWorkers(std::vector<proto::job::Node> workers,
                                                  bool requires_equal_segments);

// As above, but it caps the speeds until the largest segment fits into every worker's memory. The
// job is assumed to be slightly larger than its model's previous version, until its size is known.
// If even equal segments leave no memory for the replicas of lost workers, the last become spares.
std::vector<proto::job::Node> SelectIngestWorkers(const JobRunSpec& spec, const RunState& state,
                                                  const WorkerView& workers);

// Returns the result of SelectIngestWorkers in the order of OrderByHost if it has shared hosts.
// At most `grid_size` workers then ingest, since more would add connections but no hosts.
std::vector<proto::job::Node> ArrangeSharedHosts(std::vector<proto::job::Node> workers,
                                                 uint32_t grid_size, uint32_t replica_count);

// Returns the grid that an ingest on the nodes of `placement` builds.
Grid PlanGrid(const Placement& placement, uint32_t grid_size, uint32_t replica_count);

// Returns how many segments of state.dataset() each node of state.placement() has the memory to
// train now.
std::vector<uint64_t> ListReplicaCapacities(const JobRunSpec& spec, const RunState& state,
                                            const WorkerView& workers);

// Returns the least memory that training leaves on a node of state.placement(), or UINT64_MAX while
// the job has no dataset.
uint64_t EstimateUnusedBytes(const JobRunSpec& spec, const RunState& state,
                             const WorkerView& workers);

// Whether the nodes have the memory for their replicas and for a checkpoint's rows beside them.
bool CanResumeWithAllReplicas(const JobRunSpec& spec, const RunState& state,
                              const WorkerView& workers);

// Whether the cluster's only worker lacks the memory for a checkpoint's rows beside its own. With
// more workers, the room of a further replica holds them.
bool LacksMemoryForCheckpoint(const JobRunSpec& spec, const RunState& state,
                              const WorkerView& workers);

// Returns how many hosts of `workers` have no work and are fast enough to replace the median one.
// `workers` are in ring order.
size_t CountFastSpares(const std::vector<proto::job::Node>& workers,
                       const std::set<uint64_t>& busy_incarnations, uint32_t replica_count);

// Gives a position to a spare if its node is not healthy, or has the memory for fewer of the
// position's replicas. A ring with fewer positions than a segment has replicas grows.
void FillRing(const JobRunSpec& spec, const WorkerView& workers, RunState& state);

// Applies SpreadRing to the healthy workers of the ring and to the spares that have the memory for
// a position.
void SpreadRingPositions(const JobRunSpec& spec, const WorkerView& workers, RunState& state);

}  // namespace dsgd
