#include "coordinator/membership/ring_order.h"

#include <algorithm>
#include <list>
#include <ranges>
#include <utility>

#include "coordinator/run/host_order.h"

namespace dsgd {
namespace {

using Node = proto::job::Node;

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
  std::map<std::string, std::vector<size_t>> domains;
  for (size_t index = 0; index < nodes.size(); ++index) {
    domains[nodes[index]->identity.failure_domain].push_back(index);
  }
  // Each domain's nodes are spread evenly over the ring.
  std::map<std::pair<double, size_t>, const NodeRecord*> ring;
  for (const auto& [domain, indices] : domains) {
    for (double rank = 0.5; const size_t index : indices) {
      ring[{rank++ / static_cast<double>(indices.size()), indices.front()}] = nodes[index];
    }
  }
  std::ranges::copy(std::views::values(ring), nodes.begin());
  return nodes;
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
  std::vector<Node> sorted = OrderBySpeed(ring);
  return CountSingleDomainSegments(sorted) <= CountSingleDomainSegments(ring) ? sorted : ring;
}

}  // namespace dsgd
