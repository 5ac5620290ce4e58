#include "coordinator/health/blocked_worker_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "coordinator/run/placement_policy.h"

namespace dsgd {

void BlockedWorkerDetector::RecordActivity(const std::string& name, Activity activity,
                                           TimePoint now) {
  if (activity == proto::job::WorkerStatus::PROGRESSING) progressed_at_ = now;
  if (activity == proto::job::WorkerStatus::BLOCKED && !IsExcluded(name, now)) {
    blocked_since_.try_emplace(name, now);
  } else {
    ForgetWorker(name);
  }
}

void BlockedWorkerDetector::StartAttempt(TimePoint now) {
  blocked_since_.clear();
  progressed_at_ = now;
}

void BlockedWorkerDetector::DetectBlockedWorkers(
    const std::function<size_t()>& count_healthy_workers, TimePoint now) {
  // If many workers are blocked, the cause is not theirs.
  const size_t count = blocked_since_.size();
  if (count == 0 || count > kToleratedFailureCount) return;
  const TimePoint blocked_at = std::ranges::max(std::views::values(blocked_since_));
  if (now - std::max(progressed_at_, blocked_at) <= timeout_ || count >= count_healthy_workers())
    return;
  for (const auto& [name, since] : std::exchange(blocked_since_, {})) {
    exclusion_ends_[name] = now + 2 * timeout_;
    spdlog::warn("worker {} has blocked the job for {:.0f} s and is excluded for {:.0f} s", name,
                 ToSeconds(timeout_), ToSeconds(2 * timeout_));
  }
  timeout_ *= 2;
}

bool BlockedWorkerDetector::IsExcluded(const std::string& name, TimePoint now) const {
  const auto entry = exclusion_ends_.find(name);
  return entry != exclusion_ends_.end() && now < entry->second;
}

}  // namespace dsgd
