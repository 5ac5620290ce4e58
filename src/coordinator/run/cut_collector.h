// Unites the workers' inventories into the cut from which an item epoch continues in a generation
// (worker/visits/visit_protocol.h). Inventories do not change, so every leader finds the same cut.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "protocol/placement.h"

namespace dsgd {

class CutCollector {
 public:
  // Sets the empty cut for a pass that no leader has released before.
  void StartPass(const Placement& placement, uint32_t pass);

  // Returns whether the inventory completes a cut. Ignores one of another generation or an earlier
  // pass, and one from a node that is no participant.
  bool AddInventory(const Placement& placement, const std::string& node_name,
                    const proto::visit::ColumnInventory& inventory);

  // Returns the encoded ColumnInventory of the newest cut, or an empty buffer.
  const Buffer& GetCut() const { return cut_; }

 private:
  void EncodeCut();

  std::pair<uint32_t, uint64_t> pass_and_generation_;
  std::set<std::string> awaited_nodes_;
  std::map<uint32_t, proto::visit::PartHolders> parts_;
  Buffer cut_;
};

}  // namespace dsgd
