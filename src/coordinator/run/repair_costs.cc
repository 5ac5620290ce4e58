#include "coordinator/run/repair_costs.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/median.h"
#include "coordinator/run/slot_planner.h"
#include "model/metadata.h"

namespace dsgd {
namespace {

// The four other holders of a worker's segments send their missing copies at the commit.
constexpr double kCommitSourceCount = 4;
// A worker's cached partitions are read and shuffled again at about this rate.
constexpr double kRereadPairsPerSecond = 6e6;
constexpr Duration kMaxSilenceTimeout = std::chrono::seconds(90);  // Far below kProgressTimeout.

// The worker's part of the attempt is repeated, and its cached pairs are read unless they have a
// copy.
double EstimateIngestLossSeconds(const JobRunSpec& spec, const RunState& state, bool has_cache_copy,
                                 int64_t unix_ms) {
  const uint64_t cached_pair_count = spec.reuses_segments && spec.gate.previous && !has_cache_copy
                                         ? spec.gate.previous->metadata.dataset.rating_count
                                         : 0;
  return static_cast<double>(unix_ms - state.attempt_started_at_ms()) / 1e3 +
         static_cast<double>(cached_pair_count) / state.placement().nodes_size() /
             kRereadPairsPerSecond;
}

}  // namespace

double EstimateJoinSeconds(const JobRunSpec& spec, const RunState& state,
                           const WorkerView& workers) {
  std::vector<double> rates;
  for (const proto::job::Node& node : state.placement().nodes()) {
    const WorkerView::Status* status = workers.FindStatus(node);
    if (status != nullptr && status->send_rate() > 0) rates.push_back(status->send_rate());
  }
  if (rates.empty()) return 0;
  const DatasetSummary summary = ParseSummary(state);
  const double share = std::min(1.0, 1.0 * spec.replica_count / state.placement().segments_size());
  const uint64_t row_bytes = (summary.user_count + summary.item_count) * GetRowBytes(spec.options);
  return share * static_cast<double>(row_bytes) / ComputeMedian(std::move(rates));
}

Duration ComputeSilenceTimeout(const JobRunSpec& spec, const RunState& state,
                               const WorkerView& workers, uint64_t incarnation, int64_t unix_ms) {
  const Placement& placement = state.placement();
  const auto& nodes = placement.nodes();
  const auto node = static_cast<uint32_t>(
      std::ranges::find(nodes, incarnation, &proto::job::Node::incarnation) - nodes.begin());
  if (GetPhase(state) == RunPhase::kWaiting || std::cmp_equal(node, nodes.size())) return {};
  const auto is_only_holder = [&](const proto::job::SegmentPlacement& segment) {
    return std::ranges::all_of(segment.members(), [&](const Member& member) {
      return (member.node() == node) == (member.stage() == Member::IN_SYNC);
    });
  };
  double loss_seconds = 0;
  if (IsBeforeTraining(state) &&
      (placement.segments().empty() || std::ranges::any_of(placement.segments(), is_only_holder))) {
    loss_seconds = EstimateIngestLossSeconds(
        spec, state, SlotPlanner(placement, workers).HasSnapshotCopy(node), unix_ms);
  } else if (std::ranges::binary_search(ListParticipants(placement), node)) {
    loss_seconds = EstimateJoinSeconds(spec, state, workers) / kCommitSourceCount;
  }
  return std::min(kMaxSilenceTimeout, std::chrono::duration_cast<Duration>(
                                          std::chrono::duration<double>(loss_seconds / 2)));
}

}  // namespace dsgd
