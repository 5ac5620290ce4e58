#include "coordinator/run/cut_collector.h"

#include <algorithm>

namespace dsgd {

void CutCollector::StartPass(const Placement& placement, uint32_t pass) {
  pass_and_generation_ = {pass, placement.generation()};
  awaited_nodes_.clear();
  parts_.clear();
  EncodeCut();
}

bool CutCollector::AddInventory(const Placement& placement, const std::string& node_name,
                                const proto::visit::ColumnInventory& inventory) {
  const std::pair position(inventory.pass(), inventory.generation());
  if (inventory.generation() != placement.generation() || position < pass_and_generation_) {
    return false;
  }
  if (position > pass_and_generation_) {
    pass_and_generation_ = position;
    awaited_nodes_.clear();
    for (const uint32_t node : ListParticipants(placement)) {
      awaited_nodes_.insert(GetNode(placement, node).name());
    }
    parts_.clear();
    cut_ = {};
  }
  if (awaited_nodes_.erase(node_name) == 0) return false;
  for (const proto::visit::PartHolders& entry : inventory.parts()) {
    proto::visit::PartHolders& part = parts_[entry.part()];
    const uint32_t started_position = std::max(part.started_position(), entry.started_position());
    part.MergeFrom(entry);
    part.set_started_position(started_position);
  }
  if (!awaited_nodes_.empty()) return false;
  EncodeCut();
  return true;
}

void CutCollector::EncodeCut() {
  proto::visit::ColumnInventory cut;
  cut.set_pass(pass_and_generation_.first);
  cut.set_generation(pass_and_generation_.second);
  for (auto& [index, part] : std::exchange(parts_, {})) *cut.add_parts() = std::move(part);
  cut_ = Buffer::CopyFrom(cut.SerializeAsString());
}

}  // namespace dsgd
