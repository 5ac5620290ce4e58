#include "coordinator/run/host_order.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <ranges>
#include <utility>

#include "coordinator/run/ring_spread.h"

namespace dsgd {
namespace {

using Node = proto::job::Node;
using HostWorkers = std::vector<Node>;

// Returns every index below `size` once, in steps of `stride` around the ring. The step is one
// longer where it would return to a visited index.
std::vector<size_t> ListStridedIndices(size_t size, size_t stride) {
  const size_t cycle_length = size / std::gcd(size, stride);
  std::vector<size_t> indices(size);
  for (size_t step = 0; step < size; ++step) {
    indices[step] = (step * stride + step / cycle_length) % size;
  }
  return indices;
}

// The hosts are in the order of their first workers.
std::vector<HostWorkers> GroupByHost(const std::vector<Node>& workers) {
  std::vector<HostWorkers> hosts(workers.size());
  auto worker = workers.begin();
  for (const uint32_t host : ListHostIndices(workers)) hosts[host].push_back(*worker++);
  std::erase_if(hosts, std::ranges::empty);
  return hosts;
}

// Reorders `workers` so that in each prefix a host's workers are in proportion to its total speed.
void InterleaveHosts(std::vector<Node>& workers) {
  std::multimap<double, Node> workers_by_fraction;
  for (const HostWorkers& host : GroupByHost(workers)) {
    double speed = 0;
    for (const Node& worker : host) speed += std::max(1U, worker.speed());
    for (size_t index = 0; index < host.size(); ++index) {
      workers_by_fraction.emplace(static_cast<double>(index) / speed, host[index]);
    }
  }
  std::ranges::move(std::views::values(workers_by_fraction), workers.begin());
}

std::vector<Node> PlaceHosts(std::vector<HostWorkers> hosts, size_t size, uint32_t replica_count) {
  // A host that goes around the whole ring must not include the longer step.
  std::ranges::stable_partition(
      hosts, [&](const HostWorkers& host) { return host.size() * replica_count >= size; });
  std::vector<Node> ring(size);
  const std::vector<size_t> positions = ListStridedIndices(size, replica_count);
  auto position = positions.begin();
  for (Node& worker : std::views::join(hosts)) ring[*position++] = std::move(worker);
  return ring;
}

}  // namespace

uint32_t GetMaxWorkersPerHost(const std::vector<Node>& workers) {
  size_t worker_count = 1;
  for (const HostWorkers& host : GroupByHost(workers))
    worker_count = std::max(worker_count, host.size());
  return static_cast<uint32_t>(worker_count);
}

std::vector<Node> OrderByHost(std::vector<Node> workers, size_t segment_count,
                              uint32_t replica_count) {
  InterleaveHosts(workers);
  std::vector<HostWorkers> host_ring =
      GroupByHost({workers.begin(), workers.begin() + static_cast<ptrdiff_t>(segment_count)});
  std::vector<HostWorkers> hosts;
  for (const size_t index : ListStridedIndices(host_ring.size(), replica_count)) {
    hosts.push_back(std::move(host_ring[index]));
  }
  std::vector<Node> ring = PlaceHosts(hosts, segment_count, replica_count);
  // Unequal hosts can bring those of one domain side by side. Consecutive ones hold a single run.
  std::ranges::stable_sort(hosts, {}, [](const HostWorkers& host) { return host[0].domain_id(); });
  std::vector<Node> grouped_ring = PlaceHosts(std::move(hosts), segment_count, replica_count);
  if (ComputeRingCost(grouped_ring, replica_count) < ComputeRingCost(ring, replica_count)) {
    ring = std::move(grouped_ring);
  }
  std::ranges::move(ring, workers.begin());
  return workers;
}

}  // namespace dsgd
