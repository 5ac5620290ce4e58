// Finds links that have stalled although both of their workers are alive. Such a link gets a
// detour, since either end may be the faulty one. A worker is excluded from the job for a time once
// its links show that it is faulty, or if no detour is possible.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/run/detours.h"
#include "protocol/placement.h"

namespace dsgd {

class BrokenLinkDetector {
 public:
  void RecordStatus(uint64_t incarnation, const proto::job::WorkerStatus& status, TimePoint now);
  void ForgetStatus(uint64_t incarnation) { stalls_.erase(incarnation); }
  // Call it when an attempt starts.
  void ForgetStatuses() {
    stalls_.clear();
    broken_links_.clear();
  }

  // If a link has stalled for longer than `min_timeout`, adds the stalled links to GetBrokenLinks
  // or excludes one worker. Call it every 100 ms. The packets of ingest take no detours.
  void DetectBrokenLink(const Placement& placement, const NodePredicate& is_reachable,
                        bool is_ingesting, Duration min_timeout, TimePoint now);
  // Ends each exclusion for a single link that can now have a detour, since the excluded end may be
  // the healthy one. Do not call it during ingest.
  void ReplaceExclusionsWithDetours(const Placement& placement, const NodePredicate& is_reachable,
                                    TimePoint now);
  const std::set<WorkerLink>& GetBrokenLinks() const { return broken_links_; }

  // Prolongs the current exclusions by `duration`. If a host has more of them than a job tolerates
  // failures, they then cover its other workers too.
  void ExtendExclusions(Duration duration, TimePoint now);

  bool IsExcluded(const proto::job::Node& node, TimePoint now) const;

 private:
  struct Stalls {
    TimePoint reported_at;                         // They may have ended since.
    std::map<uint32_t, TimePoint> start_times;     // By peer.
    std::map<uint32_t, Duration> ended_durations;  // Since the last DetectBrokenLink.
    bool is_training = false;                      // Until then, a new broken link excludes an end.
  };
  // From the node that reports the stall to its peer.
  using StalledLinks = std::vector<std::pair<uint32_t, uint32_t>>;
  struct Exclusion {
    TimePoint ends_at;
    Duration duration{};
    std::string peer;  // If only one link had stalled: its other end, which may be the faulty one.
    uint32_t host_id = 0;  // Of the worker, if all of those links lead to other hosts.
  };

  void ExcludeWorker(const Placement& placement, const NodePredicate& is_reachable,
                     const StalledLinks& links, TimePoint now);

  std::set<WorkerLink> broken_links_;
  std::map<uint64_t, Stalls> stalls_;  // By the incarnation that reported them.
  std::map<std::string, Exclusion> exclusions_;
  std::map<uint32_t, TimePoint> host_exclusion_ends_;  // By host id.
  // The longest stall that ended by itself, or that led to an exclusion. It decays.
  Duration recent_stall_{};
};

}  // namespace dsgd
