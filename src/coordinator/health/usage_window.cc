#include "coordinator/health/usage_window.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/median.h"

namespace dsgd {
namespace {

constexpr double kMinSubEpochCount = 4;    // A status rounds the progress down to whole sub-epochs.
constexpr double kMinUtilization = 0.005;  // Below it, the CPU share of a worker is unknown.
// Fewer bytes are so few packets that one retransmission decides their time.
constexpr double kMinLinkBytes = 1 << 17;
// Progress messages are not metered, and a bad link delays the ring by them as it does by rows.
constexpr double kTrainingLinkWeight = 2;

}  // namespace

void UsageWindow::RecordStatus(uint64_t incarnation, uint32_t thread_count, const Status& status) {
  WorkerUsage& usage = usages_[incarnation];
  if (usage.first) {
    for (const proto::job::LinkUsage& link : status.links()) {
      usage.links[link.node()].sent_bytes += static_cast<double>(link.sent_bytes());
      usage.links[link.node()].busy_seconds += link.busy_seconds();
    }
  }
  if (is_training_ && !status.has_sub_epoch_index()) return;
  usage.last = {.elapsed_seconds = status.elapsed_seconds(),
                .progress = is_training_ ? static_cast<double>(status.sub_epoch_index())
                                         : status.elapsed_seconds(),
                .task_seconds = status.task_seconds() / thread_count,
                .cpu_seconds = status.cpu_seconds() / thread_count,
                .loop_seconds = status.loop_seconds(),
                .replica_count = status.replicas_size(),
                .stripe_count = status.stripe_count()};
  if (!usage.first) usage.first = usage.last;
}

void UsageWindow::ScaleSums(double factor) {
  for (auto& [incarnation, usage] : usages_) {
    for (auto& [receiver, link] : usage.links) {
      link = {factor * link.sent_bytes, factor * link.busy_seconds};
    }
    if (!usage.first) continue;
    for (const auto counter : {&Sample::elapsed_seconds, &Sample::progress, &Sample::task_seconds,
                               &Sample::cpu_seconds, &Sample::loop_seconds}) {
      (*usage.first).*counter = std::lerp(usage.last.*counter, (*usage.first).*counter, factor);
    }
  }
}

std::vector<WorkerCost> UsageWindow::ComputeCosts(const Placement& placement,
                                                  const std::vector<uint32_t>& nodes,
                                                  double min_seconds) const {
  std::vector<WorkerCost> costs;
  std::vector<double> seconds_per_work;
  const std::vector<uint32_t> hosts = ListHostIndices(placement.nodes());
  for (const uint32_t node : nodes) {
    const auto usage = usages_.find(GetNode(placement, node).incarnation());
    if (usage == usages_.end()) return {};
    const Sample& last = usage->second.last;
    const Sample first = usage->second.first.value_or(last);
    const double elapsed_seconds = last.elapsed_seconds - first.elapsed_seconds;
    const double progress = last.progress - first.progress;
    if (elapsed_seconds < min_seconds || (is_training_ && progress < kMinSubEpochCount)) return {};
    double seconds = last.task_seconds - first.task_seconds;
    if (is_training_) seconds = std::max(seconds, last.loop_seconds - first.loop_seconds);
    // Segments are sized to take equal time. Ingest divides its work unevenly, so only the CPU time
    // shows how much of it a worker had.
    const double work =
        is_training_ ? progress * last.replica_count
                     : std::max(last.cpu_seconds - first.cpu_seconds, kMinUtilization * seconds);
    if (is_training_ || seconds >= kMinUtilization * elapsed_seconds) {
      seconds_per_work.push_back(seconds / work);
    }
    costs.push_back({.node = node,
                     .host = hosts[node],
                     .elapsed_seconds = elapsed_seconds,
                     .progress = progress,
                     .processor_cost = seconds / progress,
                     .median_cost = work / progress,
                     .stripe_count = last.stripe_count});
  }
  if (costs.empty()) return {};
  const double median = seconds_per_work.empty() ? 0 : ComputeMedian(std::move(seconds_per_work));
  for (WorkerCost& cost : costs) cost.median_cost *= median;
  AddLinkCosts(placement, costs);
  return costs;
}

// A link is as slow as its slower end, so the links to a host's busiest peer count only as much
// as those to the second busiest. That also leaves a single broken link to BrokenLinkDetector.
// Ingest uses all links and the processors at the same time. In training, their stalls add up.
void UsageWindow::AddLinkCosts(const Placement& placement, std::vector<WorkerCost>& costs) const {
  struct Endpoint {
    double byte_count = 1;
    std::map<uint32_t, double> idle_fractions;  // By peer, of both directions at once.
  };
  std::map<uint32_t, Endpoint> endpoints;
  std::map<uint32_t, uint32_t> hosts;  // By node.
  for (const WorkerCost& cost : costs) hosts[cost.node] = cost.host;
  // The workers of two hosts share one link, which is as busy as their busiest connection.
  std::map<std::pair<uint32_t, uint32_t>, double> busy_fractions;
  for (const WorkerCost& sender : costs) {
    for (const auto& [receiver, link] :
         usages_.at(GetNode(placement, sender.node).incarnation()).links) {
      const auto host = hosts.find(receiver);
      if (host == hosts.end() || host->second == sender.host) continue;
      for (const uint32_t end : {sender.host, host->second})
        endpoints[end].byte_count += link.sent_bytes;
      double& fraction = busy_fractions[{sender.host, host->second}];
      fraction = std::clamp(link.busy_seconds / sender.elapsed_seconds, fraction, 1.0);
    }
  }
  for (const auto& [link, fraction] : busy_fractions) {
    for (const auto& [host, peer] : {link, std::pair(link.second, link.first)}) {
      endpoints[host].idle_fractions.try_emplace(peer, 1).first->second *= 1 - fraction;
    }
  }
  std::vector<double> byte_counts;
  std::vector<double> idle_fractions;  // Of all links of a worker's host at once.
  for (const WorkerCost& cost : costs) {
    std::vector<double> fractions = {1, 1};
    for (const auto& [peer, fraction] : endpoints[cost.host].idle_fractions)
      fractions.push_back(fraction);
    std::ranges::sort(fractions);
    idle_fractions.push_back(is_training_ ? std::accumulate(fractions.begin() + 1, fractions.end(),
                                                            fractions[1], std::multiplies())
                                          : fractions[1]);
    byte_counts.push_back(endpoints[cost.host].byte_count);
  }
  // A healthy link is busy too, mostly with round trips that nothing waits for.
  const double median_byte_count = ComputeMedian(byte_counts);
  const double median_idle_fraction = ComputeMedian(idle_fractions);
  for (size_t index = 0; index < costs.size(); ++index) {
    if (byte_counts[index] < kMinLinkBytes) continue;
    const double expected_fraction =
        std::pow(median_idle_fraction, std::max(1.0, byte_counts[index] / median_byte_count));
    WorkerCost& cost = costs[index];
    const double elapsed_cost = cost.elapsed_seconds / cost.progress;
    const double excess_fraction = expected_fraction - idle_fractions[index];
    const double waiting_fraction = is_training_ ? kTrainingLinkWeight * excess_fraction
                                                 : excess_fraction - cost.processor_cost;
    cost.link_cost = std::max(
        0.0, std::min(waiting_fraction * elapsed_cost, elapsed_cost - cost.processor_cost));
  }
}

}  // namespace dsgd
