#include "coordinator/membership/failure_timeout.h"

#include <algorithm>
#include <utility>

#include "protocol/coordinator_link.h"

namespace dsgd {
namespace {

constexpr Duration kMinFailureTimeout = std::chrono::seconds(1);
// Many workers that are late at once may be overloaded or dead, so that extends the timeout only
// this far. Late heartbeats that have arrived prove overload, and extend it to kMaxFailureTimeout.
constexpr Duration kMaxUnprovenFailureTimeout = std::chrono::milliseconds(1500);
// One interval until the next heartbeat is requested, and one for its round trip.
constexpr Duration kMaxHealthyHeartbeatAge = 2 * kHeartbeatInterval;
constexpr int kLatenessMargin = 4;

// Returns the highest age after leaving out as many workers as may really have failed.
Duration GetCommonAge(std::vector<Duration> ages) {
  const size_t outlier_count = std::max<size_t>(2, ages.size() / 20);
  if (ages.size() <= outlier_count) return {};
  std::ranges::nth_element(ages, ages.begin() + static_cast<ptrdiff_t>(outlier_count),
                           std::greater());
  return ages[outlier_count];
}

Duration AddLatenessMargin(Duration age, Duration max_timeout) {
  return std::clamp(kMaxHealthyHeartbeatAge + kLatenessMargin * (age - kMaxHealthyHeartbeatAge),
                    kMinFailureTimeout, max_timeout);
}

}  // namespace

Duration ComputeFailureTimeout(HeartbeatAges ages) {
  const Duration peak = std::max(GetCommonAge(std::move(ages.recent_peaks)), ages.leader_delay);
  return std::max(
      AddLatenessMargin(peak, kMaxFailureTimeout),
      AddLatenessMargin(GetCommonAge(std::move(ages.current_ages)), kMaxUnprovenFailureTimeout));
}

}  // namespace dsgd
