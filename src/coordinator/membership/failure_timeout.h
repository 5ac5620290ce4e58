// The heartbeat age at which a node counts as dead (journal/design/failure-detection.md).
#pragma once

#include <vector>

#include "base/event_loop.h"

namespace dsgd {

inline constexpr Duration kMaxFailureTimeout = std::chrono::milliseconds(6200);

struct HeartbeatAges {
  // One element per worker.
  std::vector<Duration> current_ages;
  std::vector<Duration> recent_peaks;  // The highest ages that a heartbeat ended.
  Duration leader_delay{};             // The longest recent time for which the leader did not run.
};

// The timeout grows while many workers are late, as on an overloaded host.
Duration ComputeFailureTimeout(HeartbeatAges ages);

}  // namespace dsgd
