#include "blob/interrupted_nodes.h"

#include <utility>

namespace dsgd {
namespace {

constexpr size_t kMinInterruptionCount = 2;
// A shorter session may end before the delay of a replication has elapsed.
constexpr Duration kMinUsefulSessionTime = std::chrono::seconds(1);
constexpr Duration kRecoveryTime = std::chrono::seconds(30);

}  // namespace

bool InterruptedNodes::UpdateNode(const NodeRecord& node, bool has_orders, TimePoint now) {
  Sessions& sessions = sessions_[node.identity.name];
  sessions.node = &node;
  if (std::exchange(sessions.is_live, node.is_live) == node.is_live) return false;
  if (node.is_live) {
    sessions.started_at = now;
  } else if (!node.is_leaving &&
             (has_orders || now - sessions.started_at < kMinUsefulSessionTime)) {
    ++sessions.interruption_count;
  }
  return node.is_live && sessions.interruption_count >= kMinInterruptionCount;
}

void InterruptedNodes::RecordCopy(const NodeRecord& node) {
  sessions_[node.identity.name].interruption_count = 0;
}

NodeList InterruptedNodes::TakeRecoveredNodes(TimePoint now) {
  NodeList nodes;
  for (auto& [name, sessions] : sessions_) {
    if (sessions.is_live && now - sessions.started_at > kRecoveryTime &&
        std::exchange(sessions.interruption_count, 0) >= kMinInterruptionCount) {
      nodes.push_back(sessions.node);
    }
  }
  return nodes;
}

}  // namespace dsgd
