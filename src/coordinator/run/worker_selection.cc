#include "coordinator/run/worker_selection.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/median.h"
#include "engine/segment_plan.h"

namespace dsgd {
namespace {

using Node = proto::job::Node;

constexpr size_t kMinWorkersForOmission = 16;
constexpr double kSlowSpeedRatio = 0.65;      // To the median.
constexpr double kMaxOmittedFraction = 0.08;  // Of the total speed.
// The workers have memory for the replicas of this many others (GetReservedReplicaCount).
constexpr size_t kMaxSharedVacancyCount = 2;

// Omits all slow workers or none, since any that remained would still set the pace.
void OmitSlowWorkers(std::vector<Node>& workers) {
  if (workers.size() < kMinWorkersForOmission) return;
  std::vector<double> speeds(workers.size());
  std::ranges::transform(workers, speeds.begin(), &Node::speed);
  const double min_speed = kSlowSpeedRatio * ComputeMedian(speeds);
  double slow_total = 0;
  for (const double speed : speeds) slow_total += speed < min_speed ? speed : 0;
  if (slow_total > kMaxOmittedFraction * std::reduce(speeds.begin(), speeds.end())) return;
  std::erase_if(workers, [&](const Node& worker) { return worker.speed() < min_speed; });
}

}  // namespace

std::vector<Node> SelectIngestWorkers(std::vector<Node> workers, bool requires_equal_segments) {
  const bool are_speeds_equal =
      std::ranges::adjacent_find(workers, std::not_equal_to(), &Node::speed) == workers.end();
  if (requires_equal_segments || (are_speeds_equal && GetMinSpareCount(workers.size()) == 0)) {
    for (Node& worker : workers) worker.clear_speed();
  } else {
    OmitSlowWorkers(workers);
    std::ranges::rotate(workers, workers.begin() + GetMinSpareCount(workers.size()));
  }
  return workers;
}

Grid PlanGrid(const Placement& placement, uint32_t grid_size, uint32_t replica_count) {
  return PlanSegments(grid_size, ListSpeeds(placement), replica_count);
}

bool IsFastEnoughSpare(const Node& spare, const Node& failed, uint32_t replica_count) {
  return uint64_t{spare.speed()} * (replica_count + 1) >= uint64_t{failed.speed()} * replica_count;
}

size_t CountFastSpares(const std::vector<Node>& workers,
                       const std::set<uint64_t>& busy_incarnations, uint32_t replica_count) {
  return std::ranges::count_if(workers, [&](const Node& worker) {
    return !busy_incarnations.contains(worker.incarnation()) &&
           IsFastEnoughSpare(worker, workers[workers.size() / 2], replica_count);
  });
}

void FillRing(const WorkerView& workers, uint32_t replica_count, RunState& state) {
  Placement& placement = *state.mutable_placement();
  std::vector<int> vacancies;
  for (int position = 0; position < state.ring_size(); ++position) {
    if (workers.GetHealth(GetNode(placement, state.ring(position))) != NodeHealth::kHealthy) {
      vacancies.push_back(position);
    }
  }
  const auto is_full = [&] {
    return vacancies.empty() && std::cmp_greater_equal(state.ring_size(), replica_count);
  };
  if (is_full()) return;
  std::set<uint64_t> ring_incarnations;
  for (const uint32_t node : state.ring())
    ring_incarnations.insert(GetNode(placement, node).incarnation());
  for (const Node& spare : workers.ListHealthyWorkers()) {
    if (is_full() || ring_incarnations.contains(spare.incarnation())) continue;
    const auto is_too_fast = [&](int position) {
      return !IsFastEnoughSpare(spare, GetNode(placement, state.ring(position)), replica_count);
    };
    if (!vacancies.empty() && vacancies.size() <= kMaxSharedVacancyCount &&
        std::cmp_greater_equal(state.ring_size(), vacancies.size() + replica_count) &&
        std::ranges::all_of(vacancies, is_too_fast)) {
      continue;
    }
    const uint32_t node = FindOrAddNode(placement, spare);
    if (vacancies.empty()) {
      state.add_ring(node);
      continue;
    }
    auto vacancy = std::ranges::find(vacancies, spare.name(), [&](int position) {
      return GetNode(placement, state.ring(position)).name();
    });
    if (vacancy == vacancies.end()) vacancy = vacancies.begin();
    state.set_ring(*vacancy, node);
    vacancies.erase(vacancy);
  }
}

}  // namespace dsgd
