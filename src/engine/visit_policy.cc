#include "engine/visit_policy.h"

#include <algorithm>

#include "engine/column_part.h"

namespace dsgd {

std::optional<double> ChooseAuditFraction(std::optional<double> requested, uint32_t segment_count,
                                          uint32_t replica_count) {
  constexpr double kDefaultAuditFraction = 0.01;
  // On fewer workers, a window holds too few visits for their threads.
  constexpr uint32_t kMinSegmentCount = 6;
  if (requested) return *requested < 1 ? requested : std::nullopt;
  // Without replicas the ring repeats nothing, and it skips the rows that a worker does not need.
  if (segment_count < kMinSegmentCount || replica_count == 1) return std::nullopt;
  return kDefaultAuditFraction;
}

// A window has room for a sixth of a visit per segment and part. It should hold the running visits
// of two workers, and those in transit. But each part adds a fixed cost to a block.
uint32_t CountColumnParts(const Grid& grid, uint64_t rating_count) {
  constexpr uint32_t kTargetWindowVisitCount = 48;
  constexpr uint64_t kMinPartRatingCount = 512;  // Of a mean block.
  const uint32_t useful_count = (6 * kTargetWindowVisitCount - 1) / grid.segment_count + 1;
  return std::clamp<uint64_t>(rating_count / grid.size / grid.size / kMinPartRatingCount, 1,
                              std::min(kMaxColumnPartCount, useful_count));
}

}  // namespace dsgd
