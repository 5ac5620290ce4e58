#include "coordinator/run/ring_order.h"

#include <algorithm>
#include <list>
#include <map>
#include <ranges>
#include <span>
#include <utility>

#include "coordinator/run/ring_spread.h"

namespace dsgd {
namespace {

using Node = proto::job::Node;
using NodeList = std::vector<const NodeRecord*>;

constexpr uint32_t kNeighbourCount = 3;  // The default number of replicas.

// `domains` are sorted by size, the largest first.
NodeList InterleaveDomains(std::span<const NodeList> domains) {
  if (domains.empty()) return {};
  const NodeList& largest = domains.front();
  NodeList nodes;
  std::ranges::copy(std::views::join(domains), std::back_inserter(nodes));
  std::multimap<double, const NodeRecord*> ring;
  if (kNeighbourCount * largest.size() <= nodes.size()) {
    // A table whose first column is the largest domain is filled by columns and read by rows. Every
    // row has three nodes or more, so no domain is among any three neighbours twice.
    for (size_t index = 0; index < nodes.size(); ++index)
      ring.emplace(static_cast<double>(index % largest.size()), nodes[index]);
  } else {
    // The largest domain and the others are each spread evenly, which keeps its runs shortest.
    for (const NodeList& part : {largest, InterleaveDomains(domains.subspan(1))}) {
      for (double rank = 0.5; const NodeRecord* node : part)
        ring.emplace(rank++ / static_cast<double>(part.size()), node);
    }
  }
  std::ranges::copy(std::views::values(ring), nodes.begin());
  return nodes;
}

// Takes next the fastest worker whose domain differs from those of the last two, or the last one.
std::vector<Node> OrderBySpeed(std::vector<Node> workers) {
  std::ranges::stable_sort(workers, std::greater(), &Node::speed);
  std::list<Node> remaining(workers.begin(), workers.end());
  std::vector<Node> ring;
  while (!remaining.empty()) {
    auto next = remaining.end();
    for (auto count = std::min<ptrdiff_t>(2, std::ssize(ring)); next == remaining.end(); --count) {
      next = std::ranges::find_if(remaining, [&](const Node& worker) {
        return std::ranges::count(ring.end() - count, ring.end(), worker.domain_id(),
                                  &Node::domain_id) == 0;
      });
    }
    ring.push_back(std::move(*next));
    remaining.erase(next);
  }
  return ring;
}

}  // namespace

Node DescribeNode(const NodeRecord& record) {
  Node node;
  node.set_name(record.identity.name);
  node.set_address(record.identity.address);
  node.set_incarnation(record.identity.incarnation);
  node.set_domain_id(record.identity.GetDomainId());
  node.set_host_id(record.identity.GetHostId());
  return node;
}

std::vector<const NodeRecord*> OrderRing(std::vector<const NodeRecord*> nodes) {
  // Shorter names come first, so that "worker-2" precedes "worker-10".
  std::ranges::sort(nodes, {}, [](const NodeRecord* node) {
    return std::pair<size_t, const std::string&>(node->identity.name.size(), node->identity.name);
  });
  std::map<std::string_view, size_t> domain_indices;
  std::vector<NodeList> domains;
  for (const NodeRecord* node : nodes) {
    const auto [entry, is_new] =
        domain_indices.emplace(node->identity.failure_domain, domains.size());
    if (is_new) domains.emplace_back();
    domains[entry->second].push_back(node);
  }
  std::ranges::stable_sort(domains, std::greater(), std::ranges::size);
  return InterleaveDomains(domains);
}

std::vector<Node> ArrangeWorkers(std::vector<const NodeRecord*> workers,
                                 const WorkerSpeeds& speeds) {
  workers = OrderRing(std::move(workers));
  std::vector<Node> ring;
  for (const uint32_t speed : speeds.RateWorkers(workers)) {
    ring.emplace_back(DescribeNode(*workers[ring.size()])).set_speed(speed);
  }
  if (std::ranges::adjacent_find(ring, std::not_equal_to(), &Node::speed) == ring.end())
    return ring;
  const std::vector<Node> sorted = OrderBySpeed(ring);
  std::vector<Node> spread;
  for (const size_t index : SpreadRing(sorted, sorted.size(), kNeighbourCount))
    spread.push_back(sorted[index]);
  return ComputeRingCost(spread, kNeighbourCount) <= ComputeRingCost(ring, kNeighbourCount) ? spread
                                                                                            : ring;
}

}  // namespace dsgd
