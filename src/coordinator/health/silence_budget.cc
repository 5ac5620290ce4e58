#include "coordinator/health/silence_budget.h"

#include <utility>

namespace dsgd {

bool SilenceBudget::StartSilence(const NodeRecord& node, TimePoint silent_since, Duration timeout,
                                 TimePoint now) {
  const uint64_t incarnation = node.identity.incarnation;
  silences_.erase(incarnation);
  Duration& total = total_durations_[node.identity.name];
  total += now - silent_since;
  if (total >= timeout) return false;
  silences_[incarnation] = {&node, now, timeout};
  return true;
}

std::vector<const NodeRecord*> SilenceBudget::UpdateSilences(
    const std::function<bool(const NodeRecord&)>& is_lost, TimePoint now) {
  std::vector<const NodeRecord*> nodes;
  for (auto entry = silences_.begin(); entry != silences_.end();) {
    auto& [incarnation, silence] = *entry;
    const NodeRecord& node = *silence.node;
    const Duration total = total_durations_[node.identity.name] +=
        now - std::exchange(silence.counted_until, now);
    const bool is_silent = !node.is_live && node.identity.incarnation == incarnation;
    const bool is_given_up = is_silent && (total >= silence.timeout || is_lost(node));
    if (is_given_up) nodes.push_back(&node);
    entry = is_silent && !is_given_up ? std::next(entry) : silences_.erase(entry);
  }
  return nodes;
}

}  // namespace dsgd
