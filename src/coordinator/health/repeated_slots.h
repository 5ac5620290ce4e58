// A slot of ingest that starts on the same worker again and again repeats its work, which the
// workers report as progress. That happens if no worker is more reliable (RejoinBackoff).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

// One instance serves one attempt.
class RepeatedSlots {
 public:
  // `move` is new in `placement`. Returns a stall if the slot has been repeated for
  // kProgressTimeout.
  std::optional<AttemptEnd> RecordMove(const Placement& placement, const proto::job::SlotMove& move,
                                       TimePoint now);
  // Returns an empty string unless an unfinished slot is being repeated.
  std::string GetWaitingReason(const Placement& placement, const WorkerView& workers) const;

 private:
  struct Repetition {
    TimePoint since;  // The second move.
    uint32_t move_count = 0;
  };

  std::map<std::pair<uint32_t, std::string>, Repetition> repetitions_;  // By slot and worker name.
};

}  // namespace dsgd
