#include "worker/visits/visit_protocol.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/validation.h"

namespace dsgd {
namespace {

constexpr std::string_view kSubject = "a message of an item epoch";
// An inventory has the progress of this many parts that have left, in case all their holders are
// lost. So its size does not grow with the visits.
constexpr size_t kRememberedPartCount = 32;

// A smaller change of the backlog is not worth a message.
constexpr uint32_t kBacklogReportStep = 2;

}  // namespace

VisitProtocol::VisitProtocol(VisitParameters parameters,
                             std::function<void(uint32_t, const PartState&)> on_stored)
    : parameters_(std::move(parameters)),
      on_stored_(std::move(on_stored)),
      parts_(size_t{parameters_.grid.size} * parameters_.part_count) {}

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

void VisitProtocol::AddFinalState(const proto::visit::PartState& message, Buffer packed) {
  const uint32_t index = message.holders().part();
  RequireValid(index < parts_.size() && message.position() == parameters_.grid.size, kSubject,
               "final state");
  if (parts_[index].state.position < message.position())
    StoreState(index, DecodeState(index, message, std::move(packed)));
}

const proto::visit::ColumnInventory* VisitProtocol::GetInventory() {
  if (inventory_) return &*inventory_;
  if (!running_.empty()) return nullptr;
  inventory_.emplace();
  inventory_->set_pass(parameters_.pass);
  inventory_->set_generation(planner_->GetPlacement().generation());
  for (uint32_t index = 0; index < parts_.size(); ++index) {
    const Part& part = parts_[index];
    if (part.state.position == 0 && part.started_position == 0) continue;
    proto::visit::PartHolders& entry = *inventory_->add_parts();
    entry.set_part(index);
    entry.set_started_position(part.started_position);
    if (part.state.position == 0) continue;
    entry.add_nodes(parameters_.local_node);
    entry.add_positions(part.state.position);
  }
  return &*inventory_;
}

void VisitProtocol::SetCut(const proto::visit::ColumnInventory& cut) {
  has_cut_ = true;
  for (Part& part : parts_) part = {.state = std::move(part.state)};
  for (const proto::visit::PartHolders& entry : cut.parts()) MergeHolders(entry);
  repeated_block_count_ = 0;
  for (uint32_t index = 0; index < parts_.size(); ++index) ResumePart(index);
  for (const auto& [segment, home] : homes_) AdmitParts(segment);
}

void VisitProtocol::ResumePart(uint32_t index) {
  Part& part = parts_[index];
  const uint32_t local_node = parameters_.local_node;
  RequireValid(GetHolderPosition(part.holders, local_node) == part.state.position, kSubject, "cut");
  const uint32_t position = part.holders.empty() ? 0 : part.holders.front().position;
  repeated_block_count_ += std::max(std::exchange(part.started_position, 0), position) - position;
  const uint32_t segment = parameters_.grid.GetSegment(GetColumn(index));
  if (GetOwner(planner_->GetPlacement(), segment) == local_node) {
    Home& home = homes_[segment];
    if (position == 0) home.waiting_parts.push_back(index);
    part.is_active = position > 0 && part.state.position < parameters_.grid.size;
    home.active_count += part.is_active ? 1 : 0;
  }
  if (part.state.position > part.finished_position) {
    unfinished_.push_back({index, part.state.position});
  }
  if (position == 0) return;
  // Every participant selects the same holder, preferably one that can train the part at once.
  const PartHolder first = std::ranges::max(part.holders, {}, [&](const PartHolder& holder) {
    return std::tuple(holder.position, planner_->GetReach(holder.node, GetColumn(index), position),
                      holder.node);
  });
  if (first.node != local_node) return;
  RoutePart(index, std::nullopt);
  SendWitnessCopies(index);
}

// Visits

void VisitProtocol::AdmitParts(uint32_t segment) {
  Home& home = homes_.at(segment);
  while (!home.waiting_parts.empty() &&
         home.active_count < planner_->GetMaxActiveCount(segment, loads_)) {
    const uint32_t index = home.waiting_parts.front();
    home.waiting_parts.pop_front();
    ++home.active_count;
    parts_[index].is_active = true;
    RoutePart(index, std::nullopt);
  }
}

std::optional<Visit> VisitProtocol::StartVisit() {
  if (queue_.empty() || running_.size() >= planner_->GetMaxRunningCount()) return std::nullopt;
  const QueuedPart queued = queue_.front();
  Part& part = parts_[queued.part];
  Visit visit{.part = ColumnPart::FromId(queued.part, parameters_.part_count),
              .input = part.state,
              .expected = queued.audit};
  planner_->PlanVisit(visit, loads_);
  const uint32_t block_count = visit.end_position - visit.input.position;
  if (uint64_t{unfinished_block_count_} + block_count > planner_->GetWindow()) {
    MakeRoom(block_count);
    return std::nullopt;
  }
  queue_.pop_front();
  running_[queued.part] = static_cast<uint32_t>(planner_->GetPlacement().generation());
  if (block_count > 0) unfinished_.push_back({queued.part, visit.end_position, block_count});
  unfinished_block_count_ += block_count;
  part.started_position = visit.end_position;
  NotifyNode(queued.sender, queued.part);
  return visit;
}

void VisitProtocol::FinishVisit(uint32_t part, VisitOutput output) {
  const uint32_t generation = running_.extract(part).mapped();
  PartState& state = output.state;
  if (state.position > parts_[part].state.position) {
    state.ledger.push_back({state.position, parameters_.local_node, generation});
    StoreState(part, std::move(state));
  }
  if (!has_cut_) return;
  const PartHolders earlier_holders = parts_[part].holders;
  UpdateFinishedPosition(part);
  for (const PartHolder& holder : earlier_holders) {
    if (holder.position < parts_[part].finished_position) NotifyNode(holder.node, part);
  }
  RoutePart(part, output.audit);
  for (const auto& [segment, home] : homes_) AdmitParts(segment);
}

void VisitProtocol::RoutePart(uint32_t index, const std::optional<VisitAudit>& audit) {
  const Part& part = parts_[index];
  const uint32_t position = part.state.position;
  if (position == parameters_.grid.size) {
    for (const uint32_t node :
         ListActiveNodes(planner_->GetPlacement(), parameters_.grid.GetSegment(GetColumn(index)))) {
      if (GetHolderPosition(part.holders, node) < position) SendState(node, index);
    }
    return SendWitnessCopies(index);
  }
  const uint32_t trainer =
      planner_->SelectTrainer(GetColumn(index), position, audit.has_value(), part.holders, loads_);
  if (trainer == parameters_.local_node) return queue_.push_back({index, trainer});
  proto::visit::PartState& message = SendState(trainer, index);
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
    if (has_cut_ && !parts_[visit.part].sent.empty() &&
        (visit.block_count == 0 || visit.end_position == parameters_.grid.size)) {
      SendWitnessCopies(visit.part);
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
    if (visit.block_count == 0 || parts_[visit.part].state.position < visit.end_position) continue;
    SendWitnessCopies(visit.part);
    remaining_count -= visit.block_count;
  }
}

void VisitProtocol::SendWitnessCopies(uint32_t index) {
  const Part& part = parts_[index];
  PartHolders holders = part.holders;
  for (const PartHolder& holder : part.sent) {
    if (!loads_.stalled_nodes.contains(holder.node)) AddHolder(holders, holder);
  }
  std::vector<uint32_t> nodes;
  for (const PartHolder& holder : holders) {
    if (holder.position >= part.state.position) nodes.push_back(holder.node);
  }
  while (const std::optional<uint32_t> witness = planner_->SelectWitness(nodes, loads_)) {
    SendState(*witness, index);
    nodes.push_back(*witness);
  }
}

proto::visit::PartState VisitProtocol::EncodeState(uint32_t index) const {
  const PartState& state = parts_[index].state;
  proto::visit::PartState message;
  message.mutable_holders()->set_part(index);
  message.set_position(state.position);
  message.set_digest(state.digest);
  message.set_rating_count(state.rating_count);
  const std::vector<int32_t> ledger =
      EncodeColumnLedger(parameters_.grid, GetColumn(index), state.ledger);
  message.mutable_ledger()->Assign(ledger.begin(), ledger.end());
  return message;
}

PartState VisitProtocol::DecodeState(uint32_t index, const proto::visit::PartState& message,
                                     Buffer packed) const {
  PartState state{message.position(), std::move(packed), message.digest(), message.rating_count(),
                  DecodeColumnLedger(parameters_.grid, GetColumn(index),
                                     planner_->GetPlacement().nodes_size(), message.ledger())};
  RequireValid(
      state.position == (state.ledger.empty() ? 0 : state.ledger.back().end_position) &&
          std::ranges::count(state.ledger, parameters_.grid.size, &LedgerVisit::end_position) ==
              state.position / parameters_.grid.size,
      kSubject, "position");
  return state;
}

proto::visit::PartState& VisitProtocol::SendState(uint32_t node, uint32_t index) {
  Part& part = parts_[index];
  const PartState& state = part.state;
  VisitBatch& batch = messages_[node];
  proto::visit::PartState& message = *batch.message.add_states();
  message = EncodeState(index);
  DescribeHolders(index, *message.mutable_holders());
  batch.attachments.push_back(GetHolderPosition(part.holders, node) < state.position ? state.packed
                                                                                     : Buffer());
  AddHolder(part.sent, {node, state.position});
  ++loads_.peers[node].undelivered_count;
  return message;
}

void VisitProtocol::Receive(uint32_t sender, VisitBatch batch) {
  const proto::visit::VisitMessage& message = batch.message;
  PeerLoads::Peer& peer = loads_.peers[sender];
  RequireValid(planner_->GetCopyRule().IsParticipant(sender) && sender != parameters_.local_node,
               kSubject, "sender");
  RequireValid(std::cmp_equal(message.states_size(), batch.attachments.size()) &&
                   message.received_state_count() <= peer.undelivered_count,
               kSubject, "count");
  peer.undelivered_count -= message.received_state_count();
  loads_.has_receipt |= message.received_state_count() > 0;
  if (message.has_backlog()) peer.backlog = message.backlog();
  for (const proto::visit::PartHolders& notice : message.notices()) MergeHolders(notice);
  for (auto packed = batch.attachments.begin(); const auto& state : message.states()) {
    ReceiveState(sender, state, std::move(*packed++));
  }
}

void VisitProtocol::ReceiveState(uint32_t sender, const proto::visit::PartState& message,
                                 Buffer packed) {
  const uint32_t index = MergeHolders(message.holders());
  const Part& part = parts_[index];
  PartState state = DecodeState(index, message, std::move(packed));
  if (state.position > part.state.position && state.position >= part.finished_position) {
    RequireValid(!state.packed.empty() && !running_.contains(index), kSubject, "state");
    StoreState(index, std::move(state));
    UpdateFinishedPosition(index);
  }
  if (message.is_for_trainer()) {
    const uint32_t position = message.position();
    const uint32_t end_position =
        message.has_audit() ? message.audit().end_position() : position + 1;
    RequireValid(position == part.state.position && end_position > position &&
                     end_position <=
                         planner_->GetReach(parameters_.local_node, GetColumn(index), position) &&
                     !running_.contains(index) &&
                     std::ranges::count(queue_, index, &QueuedPart::part) == 0,
                 kSubject, "trainer");
    QueuedPart& queued = queue_.emplace_back(QueuedPart{index, sender});
    if (message.has_audit()) queued.audit = {end_position, message.audit().digest()};
  }
  for (const uint32_t node : message.holders().nodes()) NotifyNode(node, index);
  proto::visit::VisitMessage& reply = messages_[sender].message;
  reply.set_received_state_count(reply.received_state_count() + 1);
}

void VisitProtocol::StoreState(uint32_t index, PartState state) {
  Part& part = parts_[index];
  part.state = std::move(state);
  AddHolder(part.holders, {parameters_.local_node, part.state.position});
  on_stored_(index, part.state);
  if (has_cut_ && part.state.position == parameters_.grid.size &&
      std::exchange(part.is_active, false)) {
    const uint32_t segment = parameters_.grid.GetSegment(GetColumn(index));
    --homes_.at(segment).active_count;
    AdmitParts(segment);
  }
}

void VisitProtocol::DropState(uint32_t index) {
  parts_[index].state = {};
  dropped_parts_.push_back(index);
  if (dropped_parts_.size() <= kRememberedPartCount) return;
  Part& oldest = parts_[dropped_parts_.front()];
  dropped_parts_.pop_front();
  if (oldest.state.position == 0) oldest.started_position = 0;
}

uint32_t VisitProtocol::MergeHolders(const proto::visit::PartHolders& message) {
  const uint32_t grid_size = parameters_.grid.size;
  RequireValid(message.part() < parts_.size() && message.started_position() <= grid_size &&
                   message.nodes_size() == message.positions_size(),
               kSubject, "part");
  Part& part = parts_[message.part()];
  part.started_position = std::max(part.started_position, message.started_position());
  for (int index = 0; index < message.nodes_size(); ++index) {
    const PartHolder holder{message.nodes(index), message.positions(index)};
    RequireValid(holder.position <= grid_size && planner_->GetCopyRule().IsParticipant(holder.node),
                 kSubject, "holder");
    AddHolder(part.holders, holder);
  }
  UpdateFinishedPosition(message.part());
  return message.part();
}

void VisitProtocol::UpdateFinishedPosition(uint32_t index) {
  Part& part = parts_[index];
  const uint32_t position = planner_->GetCopyRule().GetFinishedPosition(part.holders);
  part.finished_position = position;
  std::erase_if(part.holders, [&](const PartHolder& holder) { return holder.position < position; });
  std::erase_if(unfinished_, [&](const UnfinishedVisit& visit) {
    if (visit.part != index || visit.end_position > position) return false;
    unfinished_block_count_ -= visit.block_count;
    return true;
  });
  if (part.state.position > 0 && part.state.position < position) DropState(index);
  // The later holders may not know its witnesses, so it tells them when they can drop their copies.
  std::erase_if(part.sent, [&](const PartHolder& holder) {
    if (holder.position >= position) return false;
    if (GetHolderPosition(part.holders, holder.node) == 0) NotifyNode(holder.node, index);
    return true;
  });
}

void VisitProtocol::DescribeHolders(uint32_t index, proto::visit::PartHolders& message) const {
  message.set_part(index);
  message.set_started_position(parts_[index].started_position);
  for (const PartHolder& holder : parts_[index].holders) {
    message.add_nodes(holder.node);
    message.add_positions(holder.position);
  }
}

void VisitProtocol::NotifyNode(uint32_t node, uint32_t index) {
  if (node != parameters_.local_node)
    DescribeHolders(index, *messages_[node].message.add_notices());
}

void VisitProtocol::ReportBacklog() {
  auto backlog = static_cast<uint32_t>(queue_.size() + running_.size());
  for (const auto& [node, peer] : loads_.peers) backlog += peer.undelivered_count;
  uint32_t& reported = loads_.peers[parameters_.local_node].backlog;
  if (std::max(backlog, reported) - std::min(backlog, reported) < kBacklogReportStep) return;
  reported = backlog;
  for (const uint32_t node : planner_->GetPredecessors())
    messages_[node].message.set_backlog(backlog);
}

std::map<uint32_t, VisitBatch> VisitProtocol::TakeMessages() {
  if (has_cut_) ReportBacklog();
  for (auto& [node, batch] : messages_) batch.message.set_pass(parameters_.pass);
  return std::exchange(messages_, {});
}

}  // namespace dsgd
