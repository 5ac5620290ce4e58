// A process whose session has ended gets no new work until it has kept a session for a backoff
// period, which grows with each repetition.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "protocol/membership_view.h"

namespace dsgd {

class RejoinBackoff {
 public:
  // `node` outlives this object.
  void RecordSessionEnd(const NodeRecord& node, TimePoint now);

  // Returns the nodes whose backoff period has not ended. Call it every 100 ms.
  std::vector<const NodeRecord*> UpdatePeriods(TimePoint now);

 private:
  struct Period {
    const NodeRecord* node = nullptr;
    TimePoint ends_at;
    Duration duration{};
  };

  std::map<uint64_t, Period> periods_;  // By incarnation.
};

}  // namespace dsgd
