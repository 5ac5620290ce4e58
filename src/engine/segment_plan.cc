#include "engine/segment_plan.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace dsgd {
namespace {

constexpr double kMinUnequalGain = 1.05;
constexpr double kMaxSpareCost = 1.02;
constexpr uint32_t kWorkersPerRequiredSpare = 100;
constexpr uint32_t kWorkersPerOptionalSpare = 20;
constexpr int kBisectionCount = 24;
// From this many stripes per worker on, rounding a segment's ends changes its load by little.
constexpr uint32_t kMinScaledStripeCount = 8;
constexpr uint32_t kReferenceStripeCount = 64;  // Per worker.

// The stripe counts of a ring of segments, in which no worker exceeds `peak_load`.
class BoundedRing {
 public:
  BoundedRing(std::span<const uint32_t> speeds, uint32_t replica_count, double peak_load)
      : replica_count_(replica_count), stripe_counts_(speeds.size()) {
    for (const uint32_t speed : speeds) {
      free_counts_.push_back(static_cast<int64_t>(speed * peak_load));
    }
  }

  // Returns whether `stripe_count` stripes fit, with at least one in each segment.
  bool Fill(size_t stripe_count) {
    const size_t size = stripe_counts_.size();
    for (size_t segment = 0; segment < size; ++segment) {
      if (!TryAddStripe(segment)) return false;
    }
    // Rounds over all segments keep them as equal as the speeds allow.
    size_t remaining_count = stripe_count - size;
    for (const auto add : {&BoundedRing::TryAddStripe, &BoundedRing::TryTradeStripe}) {
      for (size_t segment = 0, failure_count = 0; remaining_count > 0 && failure_count < size;
           segment = (segment + 1) % size) {
        const bool is_added = (this->*add)(segment);
        failure_count = is_added ? 0 : failure_count + 1;
        remaining_count -= is_added ? 1 : 0;
      }
    }
    return remaining_count == 0;
  }

  const std::vector<int64_t>& GetStripeCounts() const { return stripe_counts_; }

 private:
  // Returns whether every holder of `segment` is within its bound afterwards.
  bool ChangeCount(size_t segment, int64_t change) {
    const size_t size = stripe_counts_.size();
    stripe_counts_[segment] += change;
    bool is_within_bound = true;
    for (size_t distance = 0; distance < replica_count_; ++distance) {
      is_within_bound &= (free_counts_[(segment + size - distance) % size] -= change) >= 0;
    }
    return is_within_bound;
  }

  bool TryAddStripe(size_t segment) {
    if (ChangeCount(segment, 1)) return true;
    ChangeCount(segment, -1);
    return false;
  }

  // A segment that two slow workers hold can give up one stripe for one on each side of it.
  bool TryTradeStripe(size_t segment) {
    if (stripe_counts_[segment] == 1) return false;
    const size_t size = stripe_counts_.size();
    ChangeCount(segment, -1);
    for (size_t left_distance = 1; left_distance < replica_count_; ++left_distance) {
      const size_t left = (segment + size - left_distance) % size;
      if (!TryAddStripe(left)) continue;
      for (size_t right_distance = 1; right_distance < replica_count_; ++right_distance) {
        if (TryAddStripe((segment + right_distance) % size)) return true;
      }
      ChangeCount(left, -1);
    }
    ChangeCount(segment, 1);
    return false;
  }

  const size_t replica_count_;
  std::vector<int64_t> stripe_counts_;  // By segment.
  std::vector<int64_t> free_counts_;    // By worker.
};

// Gives a segment to each of `speeds`.
Grid DivideStripes(uint32_t grid_size, std::span<const uint32_t> speeds, uint32_t replica_count) {
  Grid grid{grid_size, static_cast<uint32_t>(speeds.size())};
  if (speeds.size() <= replica_count) return grid;
  const double max_load = ComputePeakLoad(grid, speeds, replica_count) / kMinUnequalGain;
  std::vector<int64_t> counts;
  double low = 0;
  double high = max_load;
  for (int index = 0; index < kBisectionCount; ++index) {
    const double load = index == 0 ? high : (low + high) / 2;
    BoundedRing ring(speeds, replica_count, load);
    const bool is_feasible = ring.Fill(grid_size);
    if (is_feasible) counts = ring.GetStripeCounts();
    if (counts.empty()) return grid;
    (is_feasible ? high : low) = load;
  }
  std::vector<uint32_t> first_stripes = {0};
  for (const int64_t count : counts) {
    first_stripes.push_back(first_stripes.back() + static_cast<uint32_t>(count));
  }
  grid.first_stripes = std::make_shared<const std::vector<uint32_t>>(std::move(first_stripes));
  return grid;
}

// Returns a division whose proportions do not depend on `grid_size`, unless it is unusable.
Grid ScaleDivision(uint32_t grid_size, std::span<const uint32_t> speeds, uint32_t replica_count) {
  const Grid reference =
      DivideStripes(kReferenceStripeCount * speeds.size(), speeds, replica_count);
  Grid equal{grid_size, reference.segment_count};
  if (!reference.first_stripes) return equal;
  std::vector<uint32_t> first_stripes = *reference.first_stripes;
  for (uint32_t& stripe : first_stripes) stripe = uint64_t{stripe} * grid_size / reference.size;
  const bool has_empty_segment = std::ranges::adjacent_find(first_stripes) != first_stripes.end();
  Grid grid = equal;
  grid.first_stripes = std::make_shared<const std::vector<uint32_t>>(std::move(first_stripes));
  if (has_empty_segment || ComputePeakLoad(grid, speeds, replica_count) >
                               ComputePeakLoad(equal, speeds, replica_count)) {
    return DivideStripes(grid_size, speeds, replica_count);
  }
  return grid;
}

}  // namespace

uint32_t GetMinSpareCount(size_t worker_count) {
  const auto count = static_cast<uint32_t>(worker_count / kWorkersPerRequiredSpare);
  return count == 0 ? 0 : std::max(2U, count);
}

uint32_t CountSegmentWorkers(std::span<const uint32_t> speeds) {
  const auto spare = std::ranges::find(speeds, 0U);
  if (spare == speeds.begin()) return speeds.size();
  return spare - speeds.begin() - (spare == speeds.end() ? GetMinSpareCount(speeds.size()) : 0);
}

Grid PlanSegments(uint32_t grid_size, std::span<const uint32_t> speeds, uint32_t replica_count) {
  const auto worker_count = static_cast<uint32_t>(speeds.size());
  if (worker_count == 0 || speeds.front() == 0 ||
      std::cmp_greater_equal(std::ranges::find(speeds, 0U) - speeds.begin(), grid_size)) {
    return {grid_size, std::min(grid_size, worker_count)};
  }
  const bool is_scaled = grid_size >= kMinScaledStripeCount * worker_count;
  const auto plan_grid = [&](uint32_t spare_count) {
    return (is_scaled ? ScaleDivision : DivideStripes)(
        grid_size, speeds.first(worker_count - spare_count), replica_count);
  };
  const uint32_t min_spare_count = worker_count - CountSegmentWorkers(speeds);
  Grid grid = plan_grid(min_spare_count);
  if (min_spare_count == 0 || is_scaled || std::ranges::count(speeds, 0U) > 0) return grid;
  // Stripes are whole, so further spares are often free.
  const double max_load = kMaxSpareCost * ComputePeakLoad(grid, speeds, replica_count);
  for (uint32_t spare_count = worker_count / kWorkersPerOptionalSpare;
       spare_count > min_spare_count; --spare_count) {
    Grid smaller = plan_grid(spare_count);
    if (ComputePeakLoad(smaller, speeds, replica_count) <= max_load) return smaller;
  }
  return grid;
}

double ComputePeakLoad(const Grid& grid, std::span<const uint32_t> speeds, uint32_t replica_count) {
  double peak_load = 0;
  for (uint32_t worker = 0; worker < grid.segment_count; ++worker) {
    double stripe_count = 0;
    for (uint32_t offset = 0; offset < std::min(replica_count, grid.segment_count); ++offset) {
      stripe_count += grid.GetStripeCount((worker + offset) % grid.segment_count);
    }
    peak_load = std::max(peak_load, stripe_count / speeds[worker]);
  }
  return peak_load;
}

}  // namespace dsgd
