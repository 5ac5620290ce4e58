#include "coordinator/run/ring_spread.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <tuple>

#include "protocol/copy_spread.h"

namespace dsgd {
namespace {

using Node = proto::job::Node;

constexpr int64_t kSharedHostCost = int64_t{1} << 20;
constexpr int64_t kSingleDomainCost = int64_t{1} << 40;

class RingSpreader {
 public:
  RingSpreader(const std::vector<Node>& workers, size_t ring_size, uint32_t replica_count)
      : workers_(workers),
        ring_size_(ring_size),
        replica_count_(replica_count),
        width_(std::min<size_t>(replica_count, ring_size)),
        order_(workers.size()) {
    std::iota(order_.begin(), order_.end(), 0);
    for (const Node& worker : workers) locations_.push_back({worker.domain_id(), worker.host_id()});
  }

  // The cost of the segment that the positions from `first_position` hold.
  int64_t ComputeSegmentCost(size_t first_position) const {
    const CopySpread spread =
        MeasureCopySpread(std::views::iota(first_position, first_position + width_),
                          [this](size_t position) { return locations_[position % ring_size_]; });
    return (width_ > 1 && spread.domain_count == 1 ? kSingleDomainCost : 0) +
           static_cast<int64_t>(width_ - spread.host_count) * kSharedHostCost +
           static_cast<int64_t>(width_ - spread.domain_count);
  }

  std::vector<size_t> Spread(const std::vector<size_t>& fixed_positions) {
    is_fixed_.resize(order_.size());
    for (const size_t position : fixed_positions) is_fixed_[position] = true;
    for (bool is_changed = true; is_changed;) {
      is_changed = false;
      domains_.clear();
      for (size_t index = 0; index < order_.size(); ++index)
        domains_[locations_[index].domain_id].push_back(index);
      for (size_t position = 0; position < ring_size_; ++position) {
        const std::optional<size_t> partner = FindPartner(position);
        if (!partner) continue;
        std::swap(order_[position], order_[*partner]);
        std::swap(locations_[position], locations_[*partner]);
        is_changed = true;
      }
    }
    return order_;
  }

 private:
  // Sums the costs of the segments that `position` or `partner` holds. `partner` may be a spare.
  int64_t ComputeHeldCost(size_t position, size_t partner) const {
    int64_t cost = 0;
    for (size_t offset = 0; offset < width_; ++offset) {
      cost += ComputeSegmentCost(position + ring_size_ - offset);
      if (partner >= ring_size_) continue;
      const size_t first_position = (partner + ring_size_ - offset) % ring_size_;
      if ((position + ring_size_ - first_position) % ring_size_ >= width_)
        cost += ComputeSegmentCost(first_position);
    }
    return cost;
  }

  int64_t ComputeCostWith(size_t position, CopyLocation location) {
    std::swap(locations_[position], location);
    const int64_t cost = ComputeHeldCost(position, position);
    locations_[position] = location;
    return cost;
  }

  // An exchange gains only if one side gains by itself, or if they are neighbours. So it suffices
  // to list the neighbours, and the domains of which some host would lower the cost at `position`.
  std::vector<size_t> ListPartners(size_t position) {
    const int64_t cost = ComputeHeldCost(position, position);
    if (cost == 0) return {};
    std::vector<size_t> partners;
    for (size_t distance = 1; distance < width_; ++distance) {
      partners.push_back((position + distance) % ring_size_);
      partners.push_back((position + ring_size_ - distance) % ring_size_);
    }
    for (const auto& [domain_id, indices] : domains_) {
      if (ComputeCostWith(position, {domain_id}) < cost)
        partners.insert(partners.end(), indices.begin(), indices.end());
    }
    return partners;
  }

  // Returns the best exchange. Among equal ones it prefers a spare, which moves half as many
  // replicas, and then the nearest position, which has the most similar speed.
  std::optional<size_t> FindPartner(size_t position) {
    if (is_fixed_[position]) return std::nullopt;
    std::optional<std::tuple<int64_t, size_t, size_t>> best;
    for (const size_t partner : ListPartners(position)) {
      if (is_fixed_[partner]) continue;
      int64_t change = -ComputeHeldCost(position, partner);
      std::swap(locations_[position], locations_[partner]);
      change += ComputeHeldCost(position, partner);
      std::swap(locations_[position], locations_[partner]);
      if (change >= 0) continue;
      const bool is_spare = partner >= ring_size_;
      const bool is_allowed =
          is_spare ? IsFastEnough(partner, position) || change < -kSingleDomainCost / 2
                   : IsFastEnough(partner, position) && IsFastEnough(position, partner);
      const size_t distance = std::max(position, partner) - std::min(position, partner);
      const std::tuple rank(change, is_spare ? 0 : distance, partner);
      if (is_allowed && (!best || rank < *best)) best = rank;
    }
    return best ? std::optional(std::get<2>(*best)) : std::nullopt;
  }

  bool IsFastEnough(size_t index, size_t position) const {
    return IsFastEnoughSpare(workers_[order_[index]], workers_[position], replica_count_);
  }

  const std::vector<Node>& workers_;
  const size_t ring_size_;
  const uint32_t replica_count_;
  const size_t width_;                   // The positions that hold one segment.
  std::vector<size_t> order_;            // Indices of `workers_`.
  std::vector<CopyLocation> locations_;  // In that order.
  std::vector<bool> is_fixed_;
  // The indices of `order_` by domain id, as of the start of a pass. The last pass changes nothing.
  std::map<uint32_t, std::vector<size_t>> domains_;
};

}  // namespace

bool IsFastEnoughSpare(const Node& spare, const Node& failed, uint32_t replica_count) {
  return spare.speed() == 0 ||
         uint64_t{spare.speed()} * (replica_count + 1) >= uint64_t{failed.speed()} * replica_count;
}

int64_t ComputeRingCost(const std::vector<Node>& ring, uint32_t replica_count) {
  const RingSpreader spreader(ring, ring.size(), replica_count);
  int64_t cost = 0;
  for (size_t position = 0; position < ring.size(); ++position)
    cost += spreader.ComputeSegmentCost(position);
  return cost;
}

std::vector<size_t> SpreadRing(const std::vector<Node>& workers, size_t ring_size,
                               uint32_t replica_count, const std::vector<size_t>& fixed_positions) {
  return RingSpreader(workers, ring_size, replica_count).Spread(fixed_positions);
}

}  // namespace dsgd
