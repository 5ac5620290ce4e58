#include "worker/visits/visit_protocol.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/validation.h"

namespace dsgd {
namespace {

constexpr std::string_view kSubject = "a message of an item epoch";
// An inventory has the progress of this many columns that have left, in case all their holders are
// lost. So its size does not grow with the visits.
constexpr size_t kRememberedColumnCount = 32;

}  // namespace

VisitProtocol::VisitProtocol(VisitParameters parameters,
                             std::function<void(uint32_t, const ColumnState&)> on_stored)
    : parameters_(std::move(parameters)),
      on_stored_(std::move(on_stored)),
      columns_(parameters_.grid.size) {}

// Generations

void VisitProtocol::SetPlacement(std::shared_ptr<const Placement> placement) {
  planner_.emplace(parameters_, std::move(placement));
  inventory_.reset();
  has_cut_ = false;
  queue_.clear();
  homes_.clear();
  loads_ = {};
  messages_.clear();
}

const proto::visit::ColumnInventory* VisitProtocol::GetInventory() {
  if (inventory_) return &*inventory_;
  if (!running_.empty()) return nullptr;
  inventory_.emplace();
  inventory_->set_pass(parameters_.pass);
  inventory_->set_generation(planner_->GetPlacement().generation());
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    if (column.state.position == 0 && column.started_position == 0) continue;
    proto::visit::ColumnHolders& entry = *inventory_->add_columns();
    entry.set_column(index);
    entry.set_started_position(column.started_position);
    if (column.state.position == 0) continue;
    entry.add_nodes(parameters_.local_node);
    entry.add_positions(column.state.position);
  }
  return &*inventory_;
}

void VisitProtocol::SetCut(const proto::visit::ColumnInventory& cut) {
  has_cut_ = true;
  for (Column& column : columns_) column = {.state = std::move(column.state)};
  for (const proto::visit::ColumnHolders& entry : cut.columns()) MergeHolders(entry);
  repeated_block_count_ = 0;
  for (uint32_t index = 0; index < columns_.size(); ++index) ResumeColumn(index);
  for (const auto& [segment, home] : homes_) AdmitColumns(segment);
}

void VisitProtocol::ResumeColumn(uint32_t index) {
  Column& column = columns_[index];
  const uint32_t local_node = parameters_.local_node;
  RequireValid(GetHolderPosition(column.holders, local_node) == column.state.position, kSubject,
               "cut");
  const uint32_t position = column.holders.empty() ? 0 : column.holders.front().position;
  repeated_block_count_ += std::max(std::exchange(column.started_position, 0), position) - position;
  const uint32_t segment = parameters_.grid.GetSegment(index);
  if (GetOwner(planner_->GetPlacement(), segment) == local_node) {
    Home& home = homes_[segment];
    if (position == 0) home.waiting_columns.push_back(index);
    column.is_active = position > 0 && column.state.position < parameters_.grid.size;
    home.active_count += column.is_active ? 1 : 0;
  }
  if (column.state.position > column.finished_position) {
    unfinished_.push_back({index, column.state.position});
  }
  if (position == 0) return;
  // Every participant selects the same holder, preferably one that can train the column at once.
  const ColumnHolder first = std::ranges::max(column.holders, {}, [&](const ColumnHolder& holder) {
    return std::tuple(holder.position, planner_->GetReach(holder.node, index, position),
                      holder.node);
  });
  if (first.node != local_node) return;
  RouteColumn(index, std::nullopt);
  SendWitnessCopies(index);
}

// Visits

void VisitProtocol::AdmitColumns(uint32_t segment) {
  Home& home = homes_.at(segment);
  while (!home.waiting_columns.empty() &&
         home.active_count < planner_->GetMaxActiveCount(segment, loads_)) {
    const uint32_t index = home.waiting_columns.front();
    home.waiting_columns.pop_front();
    ++home.active_count;
    columns_[index].is_active = true;
    RouteColumn(index, std::nullopt);
  }
}

std::optional<Visit> VisitProtocol::StartVisit() {
  if (queue_.empty() || running_.size() >= planner_->GetMaxRunningCount()) return std::nullopt;
  const QueuedColumn queued = queue_.front();
  Column& column = columns_[queued.column];
  Visit visit{.column = queued.column, .input = column.state, .expected = queued.audit};
  planner_->PlanVisit(visit);
  const uint32_t block_count = visit.end_position - visit.input.position;
  if (uint64_t{unfinished_block_count_} + block_count > planner_->GetWindow()) {
    MakeRoom(block_count);
    return std::nullopt;
  }
  queue_.pop_front();
  running_[queued.column] = {static_cast<uint32_t>(planner_->GetPlacement().generation()),
                             queued.sender};
  if (block_count > 0) unfinished_.push_back({queued.column, visit.end_position, block_count});
  unfinished_block_count_ += block_count;
  column.started_position = visit.end_position;
  NotifyNode(queued.sender, queued.column);
  return visit;
}

void VisitProtocol::FinishVisit(uint32_t column, VisitOutput output) {
  const auto [generation, sender] = running_.extract(column).mapped();
  ColumnState& state = output.state;
  if (state.position > columns_[column].state.position) {
    state.ledger.push_back({state.position, parameters_.local_node, generation});
    StoreState(column, std::move(state));
  }
  if (!has_cut_) return;
  if (sender == parameters_.local_node) {
    --loads_.peers[sender].untrained_count;
  } else {
    proto::visit::VisitMessage& message = messages_[sender].message;
    message.set_trained_column_count(message.trained_column_count() + 1);
  }
  const ColumnHolders earlier_holders = columns_[column].holders;
  UpdateFinishedPosition(column);
  for (const ColumnHolder& holder : earlier_holders) {
    if (holder.position < columns_[column].finished_position) NotifyNode(holder.node, column);
  }
  RouteColumn(column, output.audit);
  for (const auto& [segment, home] : homes_) AdmitColumns(segment);
}

void VisitProtocol::RouteColumn(uint32_t index, const std::optional<VisitAudit>& audit) {
  const Column& column = columns_[index];
  const uint32_t position = column.state.position;
  if (position == parameters_.grid.size) {
    for (const uint32_t node :
         ListActiveNodes(planner_->GetPlacement(), parameters_.grid.GetSegment(index))) {
      if (GetHolderPosition(column.holders, node) < position) SendState(node, index);
    }
    return SendWitnessCopies(index);
  }
  const uint32_t trainer =
      planner_->SelectTrainer(index, position, audit.has_value(), column.holders, loads_);
  ++loads_.peers[trainer].untrained_count;
  if (trainer == parameters_.local_node) return queue_.push_back({index, trainer});
  proto::visit::ColumnState& message = SendState(trainer, index);
  message.set_is_for_trainer(true);
  if (!audit) return;
  message.mutable_audit()->set_end_position(audit->end_position);
  message.mutable_audit()->set_digest(audit->digest);
}

// Copies

bool VisitProtocol::HasUndeliveredStates() const {
  return std::ranges::any_of(loads_.peers,
                             [](const auto& peer) { return peer.second.undelivered_count > 0; });
}

void VisitProtocol::AdvanceTime(TimePoint now) {
  const Duration elapsed = now - std::exchange(time_, now);
  if (!running_.empty()) loads_.compute_time += elapsed;
  if (HasUndeliveredStates()) loads_.link_time += elapsed;
}

void VisitProtocol::SetStalledNodes(std::set<uint32_t> nodes) {
  if (std::exchange(loads_.stalled_nodes, std::move(nodes)) == loads_.stalled_nodes) return;
  // The states of the cut and final ones get their copies without pressure on the window.
  for (const UnfinishedVisit& visit : unfinished_) {
    if (has_cut_ && !columns_[visit.column].sent.empty() &&
        (visit.block_count == 0 || visit.end_position == parameters_.grid.size)) {
      SendWitnessCopies(visit.column);
    }
  }
}

// While states are in transit the link may be the limit, and witness copies would only add to its
// load. Otherwise the window waits for other workers' visits, which may wait for it in turn.
void VisitProtocol::MakeRoom(uint32_t block_count) {
  for (const auto& [node, peer] : loads_.peers) {
    if (peer.undelivered_count > 0 && !loads_.stalled_nodes.contains(node)) return;
  }
  uint32_t remaining_count = unfinished_block_count_;
  for (const UnfinishedVisit& visit : unfinished_) {
    if (remaining_count + block_count <= planner_->GetWindow()) return;
    if (visit.block_count == 0 || columns_[visit.column].state.position < visit.end_position)
      continue;
    SendWitnessCopies(visit.column);
    remaining_count -= visit.block_count;
  }
}

void VisitProtocol::SendWitnessCopies(uint32_t index) {
  const Column& column = columns_[index];
  ColumnHolders holders = column.holders;
  for (const ColumnHolder& holder : column.sent) {
    if (!loads_.stalled_nodes.contains(holder.node)) AddHolder(holders, holder);
  }
  std::vector<uint32_t> nodes;
  for (const ColumnHolder& holder : holders) {
    if (holder.position >= column.state.position) nodes.push_back(holder.node);
  }
  while (const std::optional<uint32_t> witness = planner_->SelectWitness(nodes, loads_)) {
    SendState(*witness, index);
    nodes.push_back(*witness);
  }
}

proto::visit::ColumnState& VisitProtocol::SendState(uint32_t node, uint32_t index) {
  Column& column = columns_[index];
  const ColumnState& state = column.state;
  VisitBatch& batch = messages_[node];
  proto::visit::ColumnState& message = *batch.message.add_states();
  DescribeHolders(index, *message.mutable_holders());
  message.set_position(state.position);
  message.set_digest(state.digest);
  message.set_rating_count(state.rating_count);
  const std::vector<int32_t> ledger = EncodeColumnLedger(parameters_.grid, index, state.ledger);
  message.mutable_ledger()->Assign(ledger.begin(), ledger.end());
  batch.attachments.push_back(
      GetHolderPosition(column.holders, node) < state.position ? state.packed : Buffer());
  AddHolder(column.sent, {node, state.position});
  ++loads_.peers[node].undelivered_count;
  return message;
}

void VisitProtocol::Receive(uint32_t sender, VisitBatch batch) {
  const proto::visit::VisitMessage& message = batch.message;
  PeerLoads::Peer& peer = loads_.peers[sender];
  RequireValid(planner_->GetCopyRule().IsParticipant(sender) && sender != parameters_.local_node,
               kSubject, "sender");
  RequireValid(std::cmp_equal(message.states_size(), batch.attachments.size()) &&
                   message.received_state_count() <= peer.undelivered_count &&
                   message.trained_column_count() <= peer.untrained_count,
               kSubject, "count");
  peer.undelivered_count -= message.received_state_count();
  loads_.has_receipt |= message.received_state_count() > 0;
  peer.untrained_count -= message.trained_column_count();
  for (const proto::visit::ColumnHolders& notice : message.notices()) MergeHolders(notice);
  for (auto packed = batch.attachments.begin(); const auto& state : message.states()) {
    ReceiveState(sender, state, std::move(*packed++));
  }
}

void VisitProtocol::ReceiveState(uint32_t sender, const proto::visit::ColumnState& message,
                                 Buffer packed) {
  const uint32_t index = MergeHolders(message.holders());
  const Column& column = columns_[index];
  ColumnState state{message.position(), std::move(packed), message.digest(), message.rating_count(),
                    DecodeColumnLedger(parameters_.grid, index,
                                       planner_->GetPlacement().nodes_size(), message.ledger())};
  RequireValid(state.position == (state.ledger.empty() ? 0 : state.ledger.back().end_position),
               kSubject, "position");
  if (state.position > column.state.position && state.position >= column.finished_position) {
    RequireValid(!state.packed.empty() && !running_.contains(index), kSubject, "state");
    StoreState(index, std::move(state));
    UpdateFinishedPosition(index);
  }
  if (message.is_for_trainer()) {
    const uint32_t position = message.position();
    const uint32_t end_position =
        message.has_audit() ? message.audit().end_position() : position + 1;
    RequireValid(position == column.state.position && end_position > position &&
                     end_position <= planner_->GetReach(parameters_.local_node, index, position) &&
                     !running_.contains(index) &&
                     std::ranges::count(queue_, index, &QueuedColumn::column) == 0,
                 kSubject, "trainer");
    QueuedColumn& queued = queue_.emplace_back(QueuedColumn{index, sender});
    if (message.has_audit()) queued.audit = {end_position, message.audit().digest()};
  }
  for (const uint32_t node : message.holders().nodes()) NotifyNode(node, index);
  proto::visit::VisitMessage& reply = messages_[sender].message;
  reply.set_received_state_count(reply.received_state_count() + 1);
}

void VisitProtocol::StoreState(uint32_t index, ColumnState state) {
  Column& column = columns_[index];
  column.state = std::move(state);
  AddHolder(column.holders, {parameters_.local_node, column.state.position});
  on_stored_(index, column.state);
  if (has_cut_ && column.state.position == parameters_.grid.size &&
      std::exchange(column.is_active, false)) {
    const uint32_t segment = parameters_.grid.GetSegment(index);
    --homes_.at(segment).active_count;
    AdmitColumns(segment);
  }
}

void VisitProtocol::DropState(uint32_t index) {
  columns_[index].state = {};
  dropped_columns_.push_back(index);
  if (dropped_columns_.size() <= kRememberedColumnCount) return;
  Column& oldest = columns_[dropped_columns_.front()];
  dropped_columns_.pop_front();
  if (oldest.state.position == 0) oldest.started_position = 0;
}

uint32_t VisitProtocol::MergeHolders(const proto::visit::ColumnHolders& message) {
  const uint32_t grid_size = parameters_.grid.size;
  RequireValid(message.column() < grid_size && message.started_position() <= grid_size &&
                   message.nodes_size() == message.positions_size(),
               kSubject, "column");
  Column& column = columns_[message.column()];
  column.started_position = std::max(column.started_position, message.started_position());
  for (int index = 0; index < message.nodes_size(); ++index) {
    const ColumnHolder holder{message.nodes(index), message.positions(index)};
    RequireValid(holder.position <= grid_size && planner_->GetCopyRule().IsParticipant(holder.node),
                 kSubject, "holder");
    AddHolder(column.holders, holder);
  }
  UpdateFinishedPosition(message.column());
  return message.column();
}

void VisitProtocol::UpdateFinishedPosition(uint32_t index) {
  Column& column = columns_[index];
  const uint32_t position = planner_->GetCopyRule().GetFinishedPosition(column.holders);
  column.finished_position = position;
  std::erase_if(column.holders,
                [&](const ColumnHolder& holder) { return holder.position < position; });
  std::erase_if(unfinished_, [&](const UnfinishedVisit& visit) {
    if (visit.column != index || visit.end_position > position) return false;
    unfinished_block_count_ -= visit.block_count;
    return true;
  });
  if (column.state.position > 0 && column.state.position < position) DropState(index);
  // The later holders may not know its witnesses, so it tells them when they can drop their copies.
  std::erase_if(column.sent, [&](const ColumnHolder& holder) {
    if (holder.position >= position) return false;
    if (GetHolderPosition(column.holders, holder.node) == 0) NotifyNode(holder.node, index);
    return true;
  });
}

void VisitProtocol::DescribeHolders(uint32_t index, proto::visit::ColumnHolders& message) const {
  message.set_column(index);
  message.set_started_position(columns_[index].started_position);
  for (const ColumnHolder& holder : columns_[index].holders) {
    message.add_nodes(holder.node);
    message.add_positions(holder.position);
  }
}

void VisitProtocol::NotifyNode(uint32_t node, uint32_t index) {
  if (node != parameters_.local_node)
    DescribeHolders(index, *messages_[node].message.add_notices());
}

std::map<uint32_t, VisitBatch> VisitProtocol::TakeMessages() {
  for (auto& [node, batch] : messages_) batch.message.set_pass(parameters_.pass);
  return std::exchange(messages_, {});
}

}  // namespace dsgd
