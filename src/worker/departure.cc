#include "worker/departure.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace dsgd {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
// Without a leader no node can receive a copy. This outlasts any failover.
constexpr Duration kLeaderTimeout = std::chrono::seconds(25);

void PollDeparture(EventLoop& loop, const CoordinatorLink& link, TimePoint deadline,
                   TimePoint leased_at, std::function<void()> exit_process) {
  if (link.HasLease()) leased_at = loop.GetTime();
  if (link.MayExit()) {
    spdlog::info("exiting: nothing remains that a staying node could receive");
  } else if (link.IsCoordinatorAbsent()) {
    spdlog::warn("exiting without a handover, since there is no coordinator");
  } else if (loop.GetTime() - leased_at > kLeaderTimeout) {
    spdlog::warn("exiting without a handover, since no leader has answered for {:.0f} s",
                 ToSeconds(kLeaderTimeout));
  } else if (loop.GetTime() >= deadline) {
    spdlog::warn("exiting: shutdown_grace_seconds has passed before the handover ended");
  } else {
    return loop.PostAfter(
        kPollInterval, [&loop, &link, deadline, leased_at, exit_process = std::move(exit_process)] {
          PollDeparture(loop, link, deadline, leased_at, exit_process);
        });
  }
  exit_process();
}

}  // namespace

void StartDeparture(EventLoop& loop, CoordinatorLink& link, std::optional<Duration> grace_period,
                    std::function<void()> exit_process) {
  spdlog::info("handing over data {}",
               grace_period ? fmt::format("for up to {:.0f} s", ToSeconds(*grace_period))
                            : "without a timeout; a second signal ends the process");
  link.AnnounceDeparture();
  PollDeparture(loop, link, grace_period ? loop.GetTime() + *grace_period : TimePoint::max(),
                loop.GetTime(), std::move(exit_process));
}

}  // namespace dsgd
