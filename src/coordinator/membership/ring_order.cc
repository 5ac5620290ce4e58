#include "coordinator/membership/ring_order.h"

#include <algorithm>
#include <list>
#include <utility>

#include "coordinator/membership/membership.h"

namespace dsgd {
namespace {

struct RatedWorker {
  const NodeRecord* record = nullptr;
  uint32_t speed = 0;
};

bool IsInSameDomain(const RatedWorker& left, const RatedWorker& right) {
  return left.record->identity.failure_domain == right.record->identity.failure_domain;
}

// Takes next the fastest worker whose domain differs from those of the last two, or the last one.
std::vector<RatedWorker> OrderBySpeed(std::vector<RatedWorker> workers) {
  std::ranges::stable_sort(workers, std::greater(), &RatedWorker::speed);
  std::list<RatedWorker> remaining(workers.begin(), workers.end());
  std::vector<RatedWorker> ring;
  while (!remaining.empty()) {
    auto next = remaining.end();
    for (auto count = std::min<ptrdiff_t>(2, std::ssize(ring)); next == remaining.end(); --count) {
      next = std::ranges::find_if(remaining, [&](const RatedWorker& worker) {
        return std::none_of(ring.end() - count, ring.end(),
                            std::bind_front(IsInSameDomain, worker));
      });
    }
    ring.push_back(*next);
    remaining.erase(next);
  }
  return ring;
}

size_t CountSingleDomainSegments(const std::vector<RatedWorker>& ring) {
  size_t count = 0;
  for (size_t index = 0; index < ring.size(); ++index) {
    const bool is_single = IsInSameDomain(ring[index], ring[(index + 1) % ring.size()]) &&
                           IsInSameDomain(ring[index], ring[(index + 2) % ring.size()]);
    count += is_single ? 1 : 0;
  }
  return count;
}

}  // namespace

proto::job::Node DescribeNode(const NodeRecord& record) {
  proto::job::Node node;
  node.set_name(record.identity.name);
  node.set_address(record.identity.address);
  node.set_incarnation(record.identity.incarnation);
  return node;
}

std::vector<proto::job::Node> ArrangeWorkers(std::vector<const NodeRecord*> workers,
                                             const WorkerSpeeds& speeds) {
  workers = OrderRing(std::move(workers));
  std::vector<RatedWorker> ring;
  for (const uint32_t speed : speeds.RateWorkers(workers))
    ring.push_back({workers[ring.size()], speed});
  if (std::ranges::adjacent_find(ring, std::not_equal_to(), &RatedWorker::speed) != ring.end()) {
    std::vector<RatedWorker> sorted = OrderBySpeed(ring);
    if (CountSingleDomainSegments(sorted) <= CountSingleDomainSegments(ring)) {
      ring = std::move(sorted);
    }
  }
  std::vector<proto::job::Node> nodes;
  nodes.reserve(ring.size());
  for (const RatedWorker& worker : ring) {
    nodes.emplace_back(DescribeNode(*worker.record)).set_speed(worker.speed);
  }
  return nodes;
}

}  // namespace dsgd
