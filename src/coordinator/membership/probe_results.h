// Which workers have answered the probes of the meta nodes that do not lead (protocol/link.proto).
// It distinguishes a failed worker from one that only the leader cannot reach.
#pragma once

#include <map>

#include "base/event_loop.h"
#include "net/network.h"

namespace dsgd {

class ProbeResults {
 public:
  void RecordResponse(const Address& worker, TimePoint now) {
    if (!IsResponding(worker, now)) intervals_[worker].first = now;
    intervals_[worker].last = now;
  }
  void ForgetWorker(const Address& worker) { intervals_.erase(worker); }

  // Whether `worker` responds, and has done so without a gap for `min_duration`.
  bool IsResponding(const Address& worker, TimePoint now, Duration min_duration = {}) const {
    const auto entry = intervals_.find(worker);
    return entry != intervals_.end() && now - entry->second.last < kResponseLifetime &&
           entry->second.last - entry->second.first >= min_duration;
  }

 private:
  static constexpr Duration kResponseLifetime = std::chrono::seconds(1);

  struct ResponseInterval {
    TimePoint first;
    TimePoint last;
  };

  std::map<Address, ResponseInterval> intervals_;
};

}  // namespace dsgd
