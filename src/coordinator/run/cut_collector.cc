#include "coordinator/run/cut_collector.h"

#include <algorithm>

namespace dsgd {

void CutCollector::StartPass(const Placement& placement, uint32_t pass) {
  pass_and_generation_ = {pass, placement.generation()};
  awaited_nodes_.clear();
  columns_.clear();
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
    columns_.clear();
    cut_ = {};
  }
  if (awaited_nodes_.erase(node_name) == 0) return false;
  for (const proto::visit::ColumnHolders& entry : inventory.columns()) {
    proto::visit::ColumnHolders& column = columns_[entry.column()];
    const uint32_t started_position = std::max(column.started_position(), entry.started_position());
    column.MergeFrom(entry);
    column.set_started_position(started_position);
  }
  if (!awaited_nodes_.empty()) return false;
  EncodeCut();
  return true;
}

void CutCollector::EncodeCut() {
  proto::visit::ColumnInventory cut;
  cut.set_pass(pass_and_generation_.first);
  cut.set_generation(pass_and_generation_.second);
  for (auto& [index, column] : std::exchange(columns_, {})) *cut.add_columns() = std::move(column);
  cut_ = Buffer::CopyFrom(cut.SerializeAsString());
}

}  // namespace dsgd
