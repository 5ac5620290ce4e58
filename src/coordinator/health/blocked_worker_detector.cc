#include "coordinator/health/blocked_worker_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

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
    const std::function<NameSet(const NameSet&)>& select_causes, TimePoint now) {
  if (blocked_since_.empty() || now - progressed_at_ <= timeout_) return;
  const NameSet names = select_causes(ListBlockedWorkers());
  const auto is_recent = [&](const auto& entry) {
    return names.contains(entry.first) && now - entry.second <= timeout_;
  };
  if (names.empty() || std::ranges::any_of(blocked_since_, is_recent)) return;
  blocked_since_.clear();
  for (const std::string& name : names) {
    exclusion_ends_[name] = now + 2 * timeout_;
    spdlog::warn("worker {} has blocked the job for {:.0f} s and is excluded for {:.0f} s", name,
                 ToSeconds(timeout_), ToSeconds(2 * timeout_));
  }
  timeout_ *= 2;
}

BlockedWorkerDetector::NameSet BlockedWorkerDetector::ListBlockedWorkers() const {
  const auto names = std::views::keys(blocked_since_);
  return {names.begin(), names.end()};
}

bool BlockedWorkerDetector::IsExcluded(const std::string& name, TimePoint now) const {
  const auto entry = exclusion_ends_.find(name);
  return entry != exclusion_ends_.end() && now < entry->second;
}

}  // namespace dsgd
