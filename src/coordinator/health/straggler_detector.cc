#include "coordinator/health/straggler_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "coordinator/run/placement_policy.h"

namespace dsgd {
namespace {

constexpr double kMinWindowSeconds = 0.35;  // Two statuses.
// A predicted saving below this fraction of the time is within the error of the prediction.
constexpr double kMinLostFraction = 0.15;
// A replacement stalls the job for a few generations, and in proportion to the size of a segment.
constexpr double kStallSeconds = 0.5;
constexpr double kStallSecondsPerWorker = 0.005;
constexpr double kStallPerIngestSecond = 0.1;
// The straggler sets the pace until its successors are in sync.
constexpr double kCopyPerIngestSecond = 0.5;
// Work reaches a worker in waves, so one window can show twice or half its cost.
constexpr double kHistoryDecay = 0.75;

bool IsUnderRepair(const Placement& placement) {
  return std::ranges::any_of(placement.segments(), [](const auto& segment) {
    return std::ranges::any_of(
        segment.members(), [](const Member& member) { return member.stage() != Member::IN_SYNC; });
  });
}

// Returns the lowest cost at which the ring can advance after a replacement of its slowest hosts.
// The workers of a host share its processors and link, so it has the cost of its slowest worker.
double PredictRingCost(const StragglerDetector::Input& input, std::vector<WorkerCost> costs,
                       size_t spare_count, size_t vacancy_count) {
  std::ranges::stable_sort(costs, std::greater(), &WorkerCost::GetCost);
  std::set<uint32_t> hosts;
  std::erase_if(costs, [&](const WorkerCost& cost) { return !hosts.insert(cost.host).second; });
  // A small cluster gives up only one host, so that an overloaded machine causes no cascade.
  const size_t max_vacancy_count = std::min(kToleratedFailureCount, 1 + costs.size() / 10);
  const size_t max_count =
      spare_count + max_vacancy_count - std::min(max_vacancy_count, vacancy_count);
  double ring_cost = costs.front().GetCost();
  double successor_cost = 0;
  for (size_t count = 1; count <= max_count && 2 * count < costs.size() &&
                         costs.size() + spare_count >= input.replica_count + count;
       ++count) {
    successor_cost = std::max(successor_cost, costs[count - 1].median_cost);
    // A new ingest divides the work evenly. In training, a vacancy or a failure that finds no spare
    // gives its neighbours an additional replica.
    double added_load = static_cast<double>(count) / static_cast<double>(costs.size() - count);
    if (input.estimate.ingest_seconds) {
      added_load = count + kToleratedFailureCount <= spare_count ? 0 : 1.0 / input.replica_count;
    }
    ring_cost =
        std::min(ring_cost, (1 + added_load) * std::max(successor_cost, costs[count].GetCost()));
  }
  return ring_cost;
}

}  // namespace

void StragglerDetector::RestartWindows(bool is_training) {
  window_ = history_ = UsageWindow(is_training);
  lost_seconds_.clear();
}

std::vector<Straggler> StragglerDetector::DetectStragglers(const Input& input) {
  const bool is_training = input.estimate.ingest_seconds.has_value();
  // A repair loads the processors and the links of a few workers, but only for a while. So does a
  // slot that has moved, whose worker repeats its rounds and may receive a whole snapshot.
  const bool is_recovering =
      is_training ? IsUnderRepair(input.placement) : !input.placement.slot_moves().empty();
  if (window_.IsTraining() != is_training || is_recovering) {
    RestartWindows(is_training);
  }
  if (new_status_count_ < input.nodes.size()) return {};
  const double ingest_seconds = input.estimate.ingest_seconds.value_or(0);
  const double stall_seconds =
      std::max(kStallSeconds + kStallSecondsPerWorker * static_cast<double>(input.nodes.size()),
               kStallPerIngestSecond * ingest_seconds);
  std::vector<WorkerCost> costs = window_.ComputeCosts(
      input.placement, input.nodes, std::max(kMinWindowSeconds, stall_seconds / 3));
  if (costs.empty()) return {};
  new_status_count_ = 0;
  const std::vector<WorkerCost> mean_costs = history_.ComputeCosts(input.placement, input.nodes, 0);
  if (mean_costs.empty()) return {};
  // The rounds of ingest end at different times on each worker, so only its totals are comparable.
  if (is_training) {
    window_.ScaleSums(0);
    history_.ScaleSums(kHistoryDecay);
  }
  const size_t spare_count = input.count_spares();
  const double ring_cost = PredictRingCost(input, mean_costs, spare_count, vacancy_count_);

  std::vector<Straggler> stragglers;
  std::set<uint32_t> hosts;
  bool is_worthwhile = false;
  for (size_t index = 0; index < costs.size(); ++index) {
    const WorkerCost& cost = mean_costs[index];
    const double lost_seconds = (cost.GetCost() - ring_cost) * cost.progress;
    const double lost_fraction = lost_seconds / cost.elapsed_seconds;
    if (is_training) {
      const WorkerCost& latest = costs[index];
      TrainingTotals& totals = totals_[GetNode(input.placement, cost.node).name()];
      totals.busy_seconds += latest.processor_cost * latest.progress;
      totals.block_count += latest.stripe_count * latest.progress;
      double& recent_seconds = lost_seconds_[cost.node];
      if (lost_fraction < kMinLostFraction) {
        recent_seconds = 0;
        continue;
      }
      // A slowdown is expected to last once it has cost as much as a replacement. One window cannot
      // show that, so a single pause retires no worker.
      const double counted_seconds =
          std::clamp((latest.GetCost() - ring_cost) * latest.progress, 0.0,
                     std::min(lost_fraction * latest.elapsed_seconds, stall_seconds / 2));
      const bool is_repeated = recent_seconds > 0 && counted_seconds > 0;
      recent_seconds += counted_seconds;
      if (!is_repeated) continue;
      const double remaining_seconds =
          input.estimate.remaining_sub_epochs * cost.elapsed_seconds / cost.progress;
      const double saved_seconds =
          lost_fraction * (remaining_seconds - kCopyPerIngestSecond * ingest_seconds);
      is_worthwhile |= std::min(recent_seconds, saved_seconds) >=
                       std::max(stall_seconds, input.estimate.join_seconds);
    } else {
      // Ingest is expected to last as long again, and a restart repeats the time that was not lost.
      if (lost_seconds < std::max(stall_seconds, cost.elapsed_seconds - lost_seconds)) continue;
      is_worthwhile = true;
    }
    hosts.insert(cost.host);
    stragglers.push_back(
        {cost.node,
         fmt::format(
             "has {} that cost the job {:.0f}% of its time",
             cost.link_cost > cost.processor_cost - cost.median_cost ? "links" : "processors",
             100 * std::min(1.0, lost_fraction))});
  }
  // Simultaneous replacements share one stall.
  if (!is_worthwhile) return {};
  vacancy_count_ += hosts.size() - std::min(hosts.size(), spare_count);
  return stragglers;
}

}  // namespace dsgd
