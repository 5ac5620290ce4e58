// A worker's side of the handover (journal/design/handover.md).
#pragma once

#include <functional>
#include <optional>

#include "base/event_loop.h"
#include "protocol/coordinator_link.h"

namespace dsgd {

// Tells the coordinator that this worker is leaving. Calls `exit_process` from the loop once the
// worker is no longer needed, no coordinator answers, or `grace_period`, if set, has passed.
// `link` must outlive the callbacks of `loop`.
void StartDeparture(EventLoop& loop, CoordinatorLink& link, std::optional<Duration> grace_period,
                    std::function<void()> exit_process);

}  // namespace dsgd
