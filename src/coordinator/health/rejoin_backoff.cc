#include "coordinator/health/rejoin_backoff.h"

#include <algorithm>
#include <utility>

namespace dsgd {
namespace {

constexpr Duration kFirstBackoff = std::chrono::seconds(3);
constexpr Duration kMaxBackoff = std::chrono::minutes(5);
constexpr int kBackoffFactor = 4;
// After a single restart a worker takes its work again, since its disk has the cached partitions.
constexpr size_t kMinCrashLoopRestartCount = 2;

}  // namespace

void RejoinBackoff::Period::Start(TimePoint now) {
  duration = std::clamp(kBackoffFactor * duration, kFirstBackoff, kMaxBackoff);
  ends_at = now + duration;
}

void RejoinBackoff::History::UpdateIncarnation(TimePoint now) {
  if (std::exchange(incarnation, node->identity.incarnation) == node->identity.incarnation) return;
  ++restart_count;
  after_loss = {};
  after_restart.Start(now);
}

void RejoinBackoff::RecordSessionEnd(const NodeRecord& node, TimePoint now) {
  histories_.try_emplace(node.identity.name, History{&node, node.identity.incarnation})
      .first->second.UpdateIncarnation(now);
}

void RejoinBackoff::RecordLoss(const NodeRecord& node, TimePoint now) {
  RecordSessionEnd(node, now);
  histories_.at(node.identity.name).after_loss.Start(now);
}

void RejoinBackoff::UpdatePeriods(TimePoint now) {
  for (auto& [name, history] : histories_) {
    history.UpdateIncarnation(now);
    if (!history.node->is_live) history.after_loss.ends_at = now + history.after_loss.duration;
  }
}

bool RejoinBackoff::HasRecentLoss(const NodeRecord& node, TimePoint now) const {
  const auto entry = histories_.find(node.identity.name);
  return entry != histories_.end() && now < entry->second.after_loss.ends_at;
}

std::vector<const NodeRecord*> RejoinBackoff::SelectCrashLoops(
    const std::vector<const NodeRecord*>& workers, TimePoint now) const {
  if (workers.empty()) return {};
  const auto count_restarts = [this](const NodeRecord* worker) -> size_t {
    const auto entry = histories_.find(worker->identity.name);
    return entry == histories_.end() ? 0 : entry->second.restart_count;
  };
  std::vector<size_t> counts(workers.size());
  std::ranges::transform(workers, counts.begin(), count_restarts);
  const auto lower_median = counts.begin() + (std::ssize(counts) - 1) / 2;
  std::ranges::nth_element(counts, lower_median);
  std::vector<const NodeRecord*> selected = workers;
  std::erase_if(selected, [&](const NodeRecord* worker) {
    return count_restarts(worker) < *lower_median + kMinCrashLoopRestartCount ||
           now >= histories_.at(worker->identity.name).after_restart.ends_at;
  });
  return selected;
}

}  // namespace dsgd
