// Finds the nodes whose sessions keep ending before they have received a copy, as in a crash loop.
// No such session lasts until the timeout of a stalled replication.
#pragma once

#include <cstddef>
#include <map>
#include <string>

#include "base/event_loop.h"
#include "blob/blob_placement.h"

namespace dsgd {

class InterruptedNodes {
 public:
  // Call it after each change of `node`. `has_orders` tells whether it has unfinished replications.
  // Returns whether it has a session now, and its last two were interrupted.
  bool UpdateNode(const NodeRecord& node, bool has_orders, TimePoint now);
  // `node` has finished a replication.
  void RecordCopy(const NodeRecord& node);
  // Forgets the interruptions of nodes with a lasting session. Returns those that had two.
  NodeList TakeRecoveredNodes(TimePoint now);

 private:
  struct Sessions {
    const NodeRecord* node = nullptr;
    bool is_live = false;
    TimePoint started_at;
    size_t interruption_count = 0;
  };

  std::map<std::string, Sessions> sessions_;  // By name.
};

}  // namespace dsgd
