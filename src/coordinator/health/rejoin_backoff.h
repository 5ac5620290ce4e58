// A worker that has lost its session or keeps restarting gets no new work until it has kept a
// session for a backoff period, which grows with each repetition
// (journal/design/faulty-machines.md).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/membership_view.h"

namespace dsgd {

// Each `node` outlives this object.
class RejoinBackoff {
 public:
  // Call it for every session. If another process of `node` follows, that is a restart.
  void RecordSessionEnd(const NodeRecord& node, TimePoint now);
  // Call it if the job has stopped waiting for the current process of `node`.
  void RecordLoss(const NodeRecord& node, TimePoint now);

  // Call it every 100 ms, and before the next two methods.
  void UpdatePeriods(TimePoint now);
  // Whether the current process of `node` is in the backoff period after a loss.
  bool HasRecentLoss(const NodeRecord& node, TimePoint now) const;
  // Returns those of `workers` that are in the backoff period after a restart, and have restarted
  // at least twice more than half of `workers`. Restarts that most share are no worker's fault.
  std::vector<const NodeRecord*> SelectCrashLoops(const std::vector<const NodeRecord*>& workers,
                                                  TimePoint now) const;

  bool IsEmpty() const { return histories_.empty(); }

 private:
  struct Period {
    void Start(TimePoint now);

    TimePoint ends_at;
    Duration duration{};
  };

  struct History {
    // Starts the period after a restart if `node` has a new process.
    void UpdateIncarnation(TimePoint now);

    const NodeRecord* node = nullptr;
    uint64_t incarnation = 0;
    size_t restart_count = 0;
    Period after_loss;  // Of `incarnation`.
    Period after_restart;
  };

  std::map<std::string, History> histories_;  // By name.
};

}  // namespace dsgd
