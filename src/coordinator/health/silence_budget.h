// A worker whose session has ended keeps its work until its silences in the job add up to a
// timeout. So a stall costs its own duration, and not that of a replacement
// (journal/design/late-repairs.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/membership_view.h"

namespace dsgd {

class SilenceBudget {
 public:
  // Returns false if the earlier silences of `node`, and this one from `silent_since` to `now`,
  // have exhausted `timeout`. `node` outlives this object.
  bool StartSilence(const NodeRecord& node, TimePoint silent_since, Duration timeout,
                    TimePoint now);

  // Ends the silences of nodes that have returned, and returns those that are given up: at their
  // timeout, or if `is_lost` holds. Call it every 100 ms.
  std::vector<const NodeRecord*> UpdateSilences(
      const std::function<bool(const NodeRecord&)>& is_lost, TimePoint now);

  bool IsAwaited(uint64_t incarnation) const { return silences_.contains(incarnation); }
  bool IsAwaitingAny() const { return !silences_.empty(); }

 private:
  struct Silence {
    const NodeRecord* node = nullptr;
    TimePoint counted_until;
    Duration timeout{};
  };

  std::map<uint64_t, Silence> silences_;             // By incarnation.
  std::map<std::string, Duration> total_durations_;  // By name, so a restart does not reset them.
};

}  // namespace dsgd
