#include "coordinator/health/rejoin_backoff.h"

#include <algorithm>

namespace dsgd {
namespace {

constexpr Duration kFirstBackoff = std::chrono::seconds(3);
constexpr Duration kMaxBackoff = std::chrono::minutes(5);
constexpr int kBackoffFactor = 4;

}  // namespace

void RejoinBackoff::RecordSessionEnd(const NodeRecord& node, TimePoint now) {
  Period& period = periods_[node.identity.incarnation];
  const Duration duration =
      std::clamp(kBackoffFactor * period.duration, kFirstBackoff, kMaxBackoff);
  period = {&node, now + duration, duration};
}

std::vector<const NodeRecord*> RejoinBackoff::UpdatePeriods(TimePoint now) {
  std::vector<const NodeRecord*> nodes;
  for (auto& [incarnation, period] : periods_) {
    if (period.node->identity.incarnation != incarnation) continue;
    if (!period.node->is_live) period.ends_at = now + period.duration;
    if (now < period.ends_at) nodes.push_back(period.node);
  }
  return nodes;
}

}  // namespace dsgd
