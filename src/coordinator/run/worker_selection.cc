#include "coordinator/run/worker_selection.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <span>

#include "base/median.h"
#include "coordinator/run/fetched_versions.h"
#include "coordinator/run/host_order.h"
#include "coordinator/run/ring_spread.h"
#include "engine/segment_plan.h"
#include "ingest/memory_estimate.h"

namespace dsgd {
namespace {

using Node = proto::job::Node;

constexpr size_t kMinWorkersForOmission = 16;
constexpr double kSlowSpeedRatio = 0.65;      // To the median.
constexpr double kMaxOmittedFraction = 0.08;  // Of the total speed.

// A job's memory may exceed that of the previous version by this part.
constexpr uint64_t kGrowthDivisor = 20;

// Removes and returns all slow workers or none, since any that remained would still set the pace.
std::vector<Node> ExtractSlowWorkers(std::vector<Node>& workers) {
  if (workers.size() < kMinWorkersForOmission) return {};
  std::vector<double> speeds(workers.size());
  std::ranges::transform(workers, speeds.begin(), &Node::speed);
  const double min_speed = kSlowSpeedRatio * ComputeMedian(speeds);
  double slow_total = 0;
  for (const double speed : speeds) slow_total += speed < min_speed ? speed : 0;
  if (slow_total > kMaxOmittedFraction * std::reduce(speeds.begin(), speeds.end())) return {};
  const auto slow = std::ranges::stable_partition(
      workers, [&](const Node& worker) { return worker.speed() >= min_speed; });
  std::vector<Node> slow_workers(slow.begin(), slow.end());
  workers.erase(slow.begin(), slow.end());
  return slow_workers;
}

JobSize AddJobProperties(const JobRunSpec& spec, JobSize size) {
  size.is_warm_start = !spec.warm_start_shards.empty();
  if (spec.gate.NeedsComparison()) size.previous_rank = spec.gate.previous->metadata.options.rank;
  size.compares_with_warm_start =
      spec.gate.NeedsComparison() && spec.warm_start_shards == spec.gate.previous->shards;
  size.keeps_known_items = spec.keeps_known_items;
  return size;
}

// A replica holds the rows of a resumed checkpoint until its first pass has ended.
JobSize GetTrainingSize(const JobRunSpec& spec, const RunState& state) {
  JobSize size = AddJobProperties(spec, GetJobSize(ParseSummary(state), spec.options));
  size.worker_count =
      std::max<uint32_t>(state.placement().segments_size(), state.dataset().segment_count());
  size.max_stripe_count = state.dataset().max_stripe_count();
  if (state.has_resumed_checkpoint() && state.next_pass() <= state.resumed_checkpoint().pass())
    size.is_warm_start = size.has_initial_users = true;
  return size;
}

JobSize GetPlannedSize(const JobRunSpec& spec, const DatasetSummary& summary,
                       const std::vector<Node>& workers) {
  JobSize size = GetJobSize(summary, spec.options);
  size.grid_size = spec.options.grid_size.value_or(summary.grid_size);
  Placement placement;
  for (Node& node : ArrangeSharedHosts(workers, size.grid_size, spec.replica_count))
    *placement.add_nodes() = std::move(node);
  size.worker_count = placement.nodes_size();
  size.max_stripe_count =
      PlanGrid(placement, size.grid_size, spec.replica_count).GetMaxStripeCount();
  size.replicas_per_worker =
      GetReservedReplicaCount(spec.replica_count, size.worker_count, GetMaxWorkersPerHost(workers));
  size.fetched_versions = EstimateFetchedVersions(spec, size.worker_count);
  return AddJobProperties(spec, size);
}

bool FitsIntoMemory(const JobRunSpec& spec, const DatasetSummary& summary,
                    const std::vector<Node>& workers, uint64_t limit_bytes) {
  const uint64_t bytes =
      EstimateWorkerMemory(GetPlannedSize(spec, summary, workers)).GetPeakBytes();
  return bytes + bytes / kGrowthDivisor <= limit_bytes;
}

// Returns how many workers may be lost, up to kToleratedFailureCount, before the others lack the
// memory for all replicas. It is 0 if the job does not fit.
size_t CountRepairableLosses(const JobRunSpec& spec, const DatasetSummary& summary,
                             const std::vector<Node>& workers, size_t spare_count,
                             uint64_t limit_bytes) {
  JobSize size = GetPlannedSize(spec, summary, workers);
  size.replicas_per_worker = spec.replica_count;
  if (EstimateWorkerMemory(size).GetRequiredBytes(/*can_spill=*/true) > limit_bytes) return 0;
  const uint64_t segment_count = std::min<uint64_t>(workers.size() - spare_count, size.grid_size);
  const uint64_t capacity = std::min(segment_count, CountFittingReplicas(size, limit_bytes));
  const uint64_t needed_count = (segment_count * spec.replica_count + capacity - 1) / capacity;
  return std::min(kToleratedFailureCount, workers.size() - std::min(workers.size(), needed_count));
}

// A spare costs each worker a small part of its memory, and a further replica a third. `workers`
// have equal segments.
std::vector<Node> AddSparesForRepairs(const JobRunSpec& spec, const DatasetSummary& summary,
                                      std::vector<Node> workers, uint64_t limit_bytes) {
  if (workers.size() <= spec.replica_count || spec.replica_count == 1) return workers;
  size_t loss_count = CountRepairableLosses(spec, summary, workers, 0, limit_bytes);
  const size_t max_spare_count =
      std::min(kToleratedFailureCount, workers.size() - spec.replica_count);
  for (size_t spare_count = 1; spare_count <= max_spare_count; ++spare_count) {
    std::vector<Node> candidate = workers;
    for (size_t index = 0; index < candidate.size(); ++index)
      candidate[index].set_speed(index + spare_count < candidate.size() ? 1 : 0);
    const size_t count = CountRepairableLosses(spec, summary, candidate, spare_count, limit_bytes);
    if (count <= loss_count) continue;
    loss_count = count;
    workers = std::move(candidate);
  }
  return workers;
}

// How many of a ring position's replicas fit into each worker's memory.
class PositionCapacities {
 public:
  PositionCapacities(const JobRunSpec& spec, const RunState& state, const WorkerView& workers)
      : workers_(workers),
        size_(GetTrainingSize(spec, state)),
        full_capacity_(std::min<uint64_t>(spec.replica_count, state.placement().segments_size())) {}

  uint64_t GetFullCapacity() const { return full_capacity_; }
  uint64_t GetCapacity(const Node& node) const {
    return std::min(full_capacity_, CountFittingReplicas(size_, workers_.GetMemoryLimit(node)));
  }

 private:
  const WorkerView& workers_;
  const JobSize size_;
  const uint64_t full_capacity_;
};

using SparesByCapacity = std::map<uint64_t, std::vector<Node>, std::greater<>>;

SparesByCapacity GroupSparesByCapacity(const PositionCapacities& capacities,
                                       const WorkerView& workers, const RunState& state) {
  std::set<uint64_t> ring_incarnations;
  for (const uint32_t node : state.ring())
    ring_incarnations.insert(GetNode(state.placement(), node).incarnation());
  SparesByCapacity spares;
  for (const Node& node : workers.ListHealthyWorkers()) {
    if (!ring_incarnations.contains(node.incarnation()))
      spares[capacities.GetCapacity(node)].push_back(node);
  }
  return spares;
}

void AssignSpares(std::vector<Node> spares, std::set<size_t> vacancies, uint32_t replica_count,
                  RunState& state) {
  Placement& placement = *state.mutable_placement();
  const size_t size = state.ring_size();
  const auto get_node = [&](size_t position) -> const Node& {
    return GetNode(placement, state.ring(static_cast<int>(position % size)));
  };
  // In order of preference: the restarted process, a worker on its host, one that continues the run
  // of another host, and any. SpreadRingPositions then corrects the choice.
  const size_t back_offset = size - replica_count % size;
  const std::function<bool(const Node&, size_t)> criteria[] = {
      [&](const Node& spare, size_t position) { return spare.name() == get_node(position).name(); },
      [&](const Node& spare, size_t position) { return IsOnSameHost(spare, get_node(position)); },
      [&](const Node& spare, size_t position) {
        return IsOnSameHost(spare, get_node(position + back_offset));
      },
      [](const Node&, size_t) { return true; }};
  for (const bool allows_slow_spares : {false, true}) {
    for (const auto& is_suitable : criteria) {
      for (const size_t position : std::set(vacancies)) {
        const bool needs_any_spare =
            allows_slow_spares &&
            (vacancies.size() > kToleratedFailureCount || size < vacancies.size() + replica_count);
        const auto spare = std::ranges::find_if(spares, [&](const Node& node) {
          return (needs_any_spare || IsFastEnoughSpare(node, get_node(position), replica_count)) &&
                 is_suitable(node, position);
        });
        if (spare == spares.end()) continue;
        state.set_ring(static_cast<int>(position), FindOrAddNode(placement, *spare));
        spares.erase(spare);
        vacancies.erase(position);
      }
    }
  }
  for (const Node& spare : spares) {
    if (std::cmp_less(state.ring_size(), replica_count))
      state.add_ring(FindOrAddNode(placement, spare));
  }
}

}  // namespace

std::vector<Node> SelectIngestWorkers(std::vector<Node> workers, bool requires_equal_segments) {
  const bool are_speeds_equal =
      std::ranges::adjacent_find(workers, std::not_equal_to(), &Node::speed) == workers.end();
  if (requires_equal_segments || (are_speeds_equal && GetMinSpareCount(workers.size()) == 0)) {
    for (Node& worker : workers) worker.clear_speed();
    return workers;
  }
  std::vector<Node> slow_workers = ExtractSlowWorkers(workers);
  if (GetMaxWorkersPerHost(workers) > 1) slow_workers.clear();  // ArrangeSharedHosts reorders them.
  const size_t slow_count = slow_workers.size();
  const size_t spare_count =
      std::max<size_t>(slow_count, GetMinSpareCount(workers.size() + slow_count));
  std::ranges::rotate(workers,
                      std::next(workers.begin(), static_cast<ptrdiff_t>(spare_count - slow_count)));
  if (slow_count == 0) return workers;
  std::ranges::move(slow_workers, std::back_inserter(workers));
  for (Node& spare : std::span(workers).last(spare_count)) spare.clear_speed();
  return workers;
}

std::vector<Node> SelectIngestWorkers(const JobRunSpec& spec, const RunState& state,
                                      const WorkerView& workers) {
  const std::vector<Node> healthy = workers.ListHealthyWorkers();
  const auto select = [&](uint32_t max_speed) {
    std::vector<Node> capped = healthy;
    for (Node& worker : capped) worker.set_speed(std::min(worker.speed(), max_speed));
    return SelectIngestWorkers(std::move(capped),
                               state.requires_equal_segments() || max_speed == 0);
  };
  const bool has_summary = !state.summary_json().empty();
  if (healthy.empty() || (!has_summary && !spec.gate.previous)) return select(UINT32_MAX);
  const DatasetSummary summary =
      has_summary ? ParseSummary(state) : spec.gate.previous->metadata.dataset;
  const uint64_t limit_bytes = workers.GetMinMemoryBytes();
  const auto fits = [&](uint32_t max_speed) {
    return FitsIntoMemory(spec, summary, select(max_speed), limit_bytes);
  };
  const uint32_t top_speed = std::ranges::max(healthy, {}, &Node::speed).speed();
  if (fits(top_speed)) return select(top_speed);
  const auto speeds = std::views::iota(1U, top_speed + 1);
  const auto max_speed =
      static_cast<uint32_t>(std::ranges::partition_point(speeds, fits) - speeds.begin());
  if (max_speed > 0 || state.requires_equal_segments()) return select(max_speed);
  return AddSparesForRepairs(spec, summary, select(0), limit_bytes);
}

std::vector<Node> ArrangeSharedHosts(std::vector<Node> workers, uint32_t grid_size,
                                     uint32_t replica_count) {
  if (GetMaxWorkersPerHost(workers) == 1) return workers;
  std::vector<uint32_t> speeds(workers.size());
  std::ranges::transform(workers, speeds.begin(), &Node::speed);
  const uint32_t segment_count = PlanSegments(grid_size, speeds, replica_count).segment_count;
  workers = OrderByHost(std::move(workers), segment_count, replica_count);
  workers.resize(std::min<size_t>(workers.size(), grid_size));
  // The new order of the speeds could otherwise give another number of spares.
  for (Node& spare : std::views::drop(workers, segment_count)) spare.clear_speed();
  return workers;
}

Grid PlanGrid(const Placement& placement, uint32_t grid_size, uint32_t replica_count) {
  return PlanSegments(grid_size, ListSpeeds(placement), replica_count);
}

uint64_t EstimateUnusedBytes(const JobRunSpec& spec, const RunState& state,
                             const WorkerView& workers) {
  const auto& nodes = state.placement().nodes();
  if (state.summary_json().empty() || nodes.empty()) return UINT64_MAX;
  JobSize size = GetTrainingSize(spec, state);
  if (size.worker_count == 0) return UINT64_MAX;
  size.replicas_per_worker = GetReservedReplicaCount(
      spec.replica_count, size.worker_count, GetMaxWorkersPerHost({nodes.begin(), nodes.end()}));
  uint64_t limit_bytes = UINT64_MAX;
  for (const Node& node : nodes) limit_bytes = std::min(limit_bytes, workers.GetMemoryLimit(node));
  return limit_bytes - std::min(limit_bytes, EstimateWorkerMemory(size).training_bytes);
}

std::vector<uint64_t> ListReplicaCapacities(const JobRunSpec& spec, const RunState& state,
                                            const WorkerView& workers) {
  const JobSize size = GetTrainingSize(spec, state);
  std::vector<uint64_t> capacities;
  for (const Node& node : state.placement().nodes())
    capacities.push_back(CountFittingReplicas(size, workers.GetMemoryLimit(node)));
  return capacities;
}

bool CanResumeWithAllReplicas(const JobRunSpec& spec, const RunState& state,
                              const WorkerView& workers) {
  RunState resumed = state;
  resumed.mutable_resumed_checkpoint()->set_pass(state.next_pass());
  const std::vector<uint64_t> capacities = ListReplicaCapacities(spec, resumed, workers);
  std::vector<uint64_t> loads(capacities.size());
  for (const auto& segment : state.placement().segments()) {
    for (const Member& member : segment.members()) {
      const uint32_t node = member.node();
      if (member.stage() == Member::IN_SYNC && ++loads[node] > capacities[node]) return false;
    }
  }
  return true;
}

bool LacksMemoryForCheckpoint(const JobRunSpec& spec, const RunState& state,
                              const WorkerView& workers) {
  if (workers.CountExpectedWorkers() > 1 || state.summary_json().empty()) return false;
  JobSize size = AddJobProperties(spec, GetJobSize(ParseSummary(state), spec.options));
  size.is_warm_start = size.has_initial_users = true;
  return CountFittingReplicas(size, workers.GetMinMemoryBytes()) == 0;
}

size_t CountFastSpares(const std::vector<Node>& workers,
                       const std::set<uint64_t>& busy_incarnations, uint32_t replica_count) {
  const std::vector<uint32_t> hosts = ListHostIndices(workers);
  std::set<uint32_t> spare_hosts(hosts.begin(), hosts.end());
  for (size_t index = 0; index < workers.size(); ++index) {
    if (busy_incarnations.contains(workers[index].incarnation()) ||
        !IsFastEnoughSpare(workers[index], workers[workers.size() / 2], replica_count)) {
      spare_hosts.erase(hosts[index]);
    }
  }
  return spare_hosts.size();
}

void FillRing(const JobRunSpec& spec, const WorkerView& workers, RunState& state) {
  const PositionCapacities capacities(spec, state, workers);
  const auto list_vacancies = [&](uint64_t min_capacity) {
    std::set<size_t> vacancies;
    for (int position = 0; position < state.ring_size(); ++position) {
      const Node& node = GetNode(state.placement(), state.ring(position));
      if (workers.GetHealth(node) != NodeHealth::kHealthy ||
          capacities.GetCapacity(node) < min_capacity) {
        vacancies.insert(position);
      }
    }
    return vacancies;
  };
  if (std::cmp_greater_equal(state.ring_size(), spec.replica_count) &&
      list_vacancies(capacities.GetFullCapacity()).empty()) {
    return;
  }
  for (auto& [capacity, spares] : GroupSparesByCapacity(capacities, workers, state))
    AssignSpares(std::move(spares), list_vacancies(capacity), spec.replica_count, state);
}

void SpreadRingPositions(const JobRunSpec& spec, const WorkerView& workers, RunState& state) {
  std::vector<Node> nodes;
  std::vector<size_t> vacancies;
  for (const uint32_t index : state.ring()) {
    const Node& node = GetNode(state.placement(), index);
    if (workers.GetHealth(node) != NodeHealth::kHealthy) vacancies.push_back(nodes.size());
    nodes.push_back(node);
  }
  if (ComputeRingCost(nodes, spec.replica_count) == 0) return;
  const PositionCapacities capacities(spec, state, workers);
  SparesByCapacity spares = GroupSparesByCapacity(capacities, workers, state);
  std::ranges::move(spares[capacities.GetFullCapacity()], std::back_inserter(nodes));
  const std::vector<size_t> order =
      SpreadRing(nodes, state.ring_size(), spec.replica_count, vacancies);
  for (int position = 0; position < state.ring_size(); ++position) {
    if (std::cmp_not_equal(order[position], position))
      state.set_ring(position, FindOrAddNode(*state.mutable_placement(), nodes[order[position]]));
  }
}

}  // namespace dsgd
