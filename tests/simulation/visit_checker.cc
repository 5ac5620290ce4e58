#include "simulation/visit_checker.h"

#include <algorithm>
#include <functional>

#include "coordinator/run/ledger.h"

namespace dsgd {
namespace {

bool IsParticipant(const Placement& placement, uint32_t node) {
  return std::ranges::count(ListParticipants(placement), node) > 0;
}

uint64_t CountSubEpochs(uint64_t block_count, uint32_t sub_epoch_size) {
  return block_count == 0 ? 0 : (block_count + sub_epoch_size - 1) / sub_epoch_size;
}

}  // namespace

VisitChecker::VisitChecker(const SimulatedCluster& cluster, const StoreHistory& history,
                           const FailureTracker& failures, SimulationRecord& record)
    : cluster_(cluster), history_(history), failures_(failures), record_(record) {}

uint32_t VisitChecker::GetNodeIndex(const Placement& placement, const std::string& name) const {
  return std::ranges::find(placement.nodes(), cluster_.nodes.at(name).identity.incarnation,
                           &proto::job::Node::incarnation) -
         placement.nodes().begin();
}

size_t VisitChecker::GetReplicaCount(const Epoch& epoch) const {
  return history_.jobs.at(epoch.job_id).request.at("replicas");
}

void VisitChecker::ObserveEvent(const std::string& name, const VisitEvent& event) {
  const Grid& grid = event.grid;
  const RunOrder run(event.run_term, event.run_sequence);
  const Placement& placement = *history_.FindPlacement(run, event.generation);
  const uint32_t node = GetNodeIndex(placement, name);
  Epoch& epoch = epochs_[{run, event.pass}];
  epoch.job_id = event.job_id;
  epoch.grid_size = grid.size;
  epoch.part_count = event.part.count;
  const uint32_t id = event.part.GetId();
  if (!event.is_visit) {
    epoch.stored_states.insert({node, id, event.position});
    return RecordCopy(epoch, placement, node, id, event.position);
  }
  Generation& generation = epoch.generations[event.generation];
  record_.Require(generation.has_cut, "P3: {} trains in generation {} before its cut", name,
                  event.generation);
  const uint32_t frontier = std::exchange(generation.frontiers[id], event.end_position);
  record_.Require(event.position == frontier,
                  "P3: {} trains part {} from sub-epoch {}, but its next one is {}", name, id,
                  event.position, frontier);
  record_.Require(event.position == 0 || epoch.stored_states.contains({node, id, event.position}),
                  "P3: {} trains part {} without its state", name, id);
  for (uint32_t position = event.position; position < event.audit_end_position; ++position) {
    const uint32_t segment = grid.GetSegment((event.part.column + position) % grid.size);
    record_.Require(IsInSync(placement, segment, node), "P3: {} trains segment {} without its rows",
                    name, segment);
  }
  Visit& visit = epoch.visits.emplace_back(
      Visit{node, event.generation, id, event.position, event.end_position});
  if (event.audit_end_position > event.end_position) record_.CountPath("audited visit");
  CheckWindow(run, epoch, placement, node);
  for (auto later = epoch.generations.upper_bound(event.generation);
       later != epoch.generations.end(); ++later) {
    if (!later->second.has_cut) continue;
    record_.CountPath("visit of a superseded trainer");
    return CountLoss(epoch, visit, later->first);
  }
}

// Copies count together only if their workers have them in one generation.
void VisitChecker::RecordCopy(Epoch& epoch, const Placement& placement, uint32_t node,
                              uint32_t part, uint32_t position) {
  auto& holders = epoch.generations[placement.generation()].positions[part];
  holders[node] = std::max(holders[node], position);
  const size_t copy_count = std::min(GetReplicaCount(epoch), ListParticipants(placement).size());
  if (holders.size() < copy_count) return;
  const auto values = std::views::values(holders);
  std::vector<uint32_t> positions(values.begin(), values.end());
  std::ranges::sort(positions, std::greater());
  uint32_t& finished_position = epoch.finished_positions[part];
  finished_position = std::max(finished_position, positions[copy_count - 1]);
}

void VisitChecker::CheckWindow(const RunOrder& run, Epoch& epoch, const Placement& placement,
                               uint32_t node) {
  const size_t replica_count = GetReplicaCount(epoch);
  if (replica_count == 1 || ListParticipants(placement).size() == 1) return;
  // The visits from before a worker was left out have counted as lost.
  uint64_t first_generation = placement.generation();
  while (first_generation > epoch.generations.begin()->first &&
         IsParticipant(*history_.FindPlacement(run, first_generation - 1), node)) {
    --first_generation;
  }
  uint32_t block_count = 0;
  for (const Visit& visit : epoch.visits) {
    if (visit.node == node && !visit.is_lost && visit.generation >= first_generation &&
        visit.end_position > epoch.finished_positions[visit.part]) {
      block_count += visit.end_position - visit.position;
    }
  }
  record_.Require(
      block_count <= std::max<size_t>(1, epoch.grid_size / (replica_count - 1)) * epoch.part_count,
      "P4: {} has {} unfinished blocks, where a sub-epoch has {}", GetNode(placement, node).name(),
      block_count, epoch.GetSubEpochSize());
}

void VisitChecker::ObserveInventory(const std::string& name, const RunOrder& run,
                                    const proto::visit::ColumnInventory& inventory) {
  const Placement& placement = *history_.FindPlacement(run, inventory.generation());
  const uint32_t node = GetNodeIndex(placement, name);
  for (const proto::visit::PartHolders& entry : inventory.parts()) {
    Epoch& epoch = epochs_[{run, inventory.pass()}];
    for (const uint32_t position : entry.positions()) {
      record_.Require(epoch.stored_states.contains({node, entry.part(), position}),
                      "P4: {} reports a state of part {} that it never had", name, entry.part());
      RecordCopy(epoch, placement, node, entry.part(), position);
    }
  }
}

void VisitChecker::ObserveFailures() {
  has_excess_failures_ |=
      history_.IsTraining() && failures_.CountWorkerFailures() + failures_.CountExcludedPeers() >=
                                   failures_.GetExpectedReplicaCount();
}

void VisitChecker::ObserveCut(const RunOrder& run, const proto::visit::ColumnInventory& cut) {
  Epoch& epoch = epochs_[{run, cut.pass()}];
  std::map<uint32_t, uint32_t> positions;
  uint64_t known_lost_block_count = 0;
  for (const proto::visit::PartHolders& entry : cut.parts()) {
    const uint32_t position = entry.positions().empty() ? 0 : std::ranges::max(entry.positions());
    if (position > 0) positions[entry.part()] = position;
    known_lost_block_count += std::max(entry.started_position(), position) - position;
  }
  Generation& generation = epoch.generations[cut.generation()];
  if (std::exchange(generation.has_cut, true)) {
    return record_.Require(positions == generation.cut, "P3: generation {} has two cuts",
                           cut.generation());
  }
  generation.cut = generation.frontiers = positions;
  generation.known_lost_block_count = known_lost_block_count;
  ObserveFailures();
  const bool had_excess_failures = std::exchange(has_excess_failures_, false);
  if (epoch.visits.empty()) return;
  record_.CountPath("cut in the middle of an item epoch");
  // A deposed leader may find a cut after the job has moved on.
  const bool is_current =
      history_.IsTraining() && GetRunOrder(history_.state.run()) == run &&
      epoch.generations.upper_bound(cut.generation()) == epoch.generations.end();
  const size_t failure_count = failures_.CountWorkerFailures() + failures_.CountExcludedPeers();
  generation.is_tolerated = is_current && !had_excess_failures;
  for (auto& [part, finished_position] : epoch.finished_positions) {
    const uint32_t position = positions[part];
    if (!is_current || position >= finished_position) continue;
    record_.CountPath("finished visit lost beyond the tolerated failures");
    record_.Require(!generation.is_tolerated,
                    "P4: {} failures lose the finished sub-epochs {} to {} of part {}",
                    failure_count, position, finished_position - 1, part);
    finished_position = position;
  }
  for (Visit& visit : epoch.visits) {
    if (visit.generation < cut.generation() && !visit.is_lost)
      CountLoss(epoch, visit, cut.generation());
  }
}

void VisitChecker::CountLoss(Epoch& epoch, Visit& visit, uint64_t cut_generation) {
  Generation& generation = epoch.generations.at(cut_generation);
  const auto entry = generation.cut.find(visit.part);
  const uint32_t position =
      std::max(visit.position, entry == generation.cut.end() ? 0 : entry->second);
  if (visit.end_position <= position) return;
  record_.CountPath("lost visit");
  visit.is_lost = true;
  generation.lost_block_count += visit.end_position - position;
  record_.Require(
      !generation.is_tolerated || generation.lost_block_count <= epoch.GetSubEpochSize(),
      "P4: generation {} repeats {} blocks, where a sub-epoch has {}", cut_generation,
      generation.lost_block_count, epoch.GetSubEpochSize());
}

bool VisitChecker::HasEpoch(const RunOrder& run, uint32_t pass) const {
  const auto epoch = epochs_.find({run, pass});
  return epoch != epochs_.end() && !epoch->second.visits.empty();
}

void VisitChecker::CheckLedger(const RunOrder& run, uint32_t pass,
                               const proto::run::EpochRecord& record) {
  const Epoch& epoch = epochs_.at({run, pass});
  std::set<std::tuple<uint32_t, uint32_t, uint32_t, uint32_t, uint64_t>> visits;
  for (const Visit& visit : epoch.visits) {
    visits.insert({visit.part, visit.position, visit.end_position, visit.node, visit.generation});
  }
  for (const proto::job::StripeEntry& entry : record.stripes()) {
    const ColumnLedger ledger = ListVisits(record, entry);
    uint32_t block_count = 0;
    for (const LedgerVisit& visit : ledger) {
      const uint32_t part = entry.stripe() * epoch.part_count + block_count / epoch.grid_size;
      const uint32_t position = block_count % epoch.grid_size;
      record_.Require(
          visits.contains({part, position, visit.end_position, visit.node, visit.generation}),
          "P3: the ledger names a visit of part {} that never ran", part);
      block_count += visit.end_position - position;
    }
    record_.Require(block_count == epoch.GetSubEpochSize(),
                    "P3: the ledger has {} blocks of column {}", block_count, entry.stripe());
    if (block_count > 0 && ledger.front().generation != ledger.back().generation)
      record_.CountPath("column trained in several generations");
  }
  record_.CountPath("item epoch with visits");
}

uint64_t VisitChecker::CountLostSubEpochs(const std::string& job_id) const {
  uint64_t count = 0;
  for (const auto& [key, epoch] : epochs_) {
    if (epoch.job_id != job_id) continue;
    // A cut that no worker installs leaves its losses to the next one.
    uint64_t block_count = 0;
    for (const auto& [number, generation] : epoch.generations) {
      block_count += generation.lost_block_count;
    }
    count = std::max(count, CountSubEpochs(block_count, epoch.GetSubEpochSize()));
  }
  return count;
}

uint64_t VisitChecker::CountKnownLostSubEpochs(const RunOrder& run, uint64_t generation) const {
  uint64_t count = 0;
  for (const auto& [key, epoch] : epochs_) {
    const auto entry = epoch.generations.find(generation);
    if (key.first != run || entry == epoch.generations.end()) continue;
    count = std::max(count,
                     CountSubEpochs(entry->second.known_lost_block_count, epoch.GetSubEpochSize()));
  }
  return count;
}

}  // namespace dsgd
