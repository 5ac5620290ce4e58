// Finds links that have stalled although both of their workers are alive, and excludes one end of
// such a link from the job for a time.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "base/event_loop.h"
#include "protocol/placement.h"

namespace dsgd {

class BrokenLinkDetector {
 public:
  void RecordStatus(uint64_t incarnation, const proto::job::WorkerStatus& status, TimePoint now);
  void ForgetStatus(uint64_t incarnation) { stalls_.erase(incarnation); }
  void ForgetStatuses() { stalls_.clear(); }

  // Excludes at most one worker, for a link that has stalled for longer than `min_timeout`.
  // `is_reachable` takes an index of placement.nodes. Call it every 100 ms.
  void DetectBrokenLink(const Placement& placement,
                        const std::function<bool(uint32_t)>& is_reachable, Duration min_timeout,
                        TimePoint now);

  // Prolongs the current exclusions by `duration`. If a host has more of them than a job tolerates
  // failures, they then cover its other workers too.
  void ExtendExclusions(Duration duration, TimePoint now);

  bool IsExcluded(const proto::job::Node& node, TimePoint now) const;

 private:
  struct Stalls {
    TimePoint reported_at;                         // They may have ended since.
    std::map<uint32_t, TimePoint> start_times;     // By peer.
    std::map<uint32_t, Duration> ended_durations;  // Since the last DetectBrokenLink.
  };
  struct Exclusion {
    TimePoint ends_at;
    Duration duration{};
    std::string peer;  // If only one link had stalled: its other end, which may be the faulty one.
    uint32_t host_id = 0;  // Of the worker, if all of those links lead to other hosts.
  };

  std::map<uint64_t, Stalls> stalls_;  // By the incarnation that reported them.
  std::map<std::string, Exclusion> exclusions_;
  std::map<uint32_t, TimePoint> host_exclusion_ends_;  // By host id.
  // The longest stall that ended by itself, or that led to an exclusion. It decays.
  Duration recent_stall_{};
};

}  // namespace dsgd
