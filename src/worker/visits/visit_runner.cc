#include "worker/visits/visit_runner.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/buffer_concatenation.h"
#include "base/validation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// A peer that acknowledges nothing for this long is bypassed. A mistake costs only a few copies.
constexpr Duration kBypassTimeout = 150ms;

// The ledgers of an epoch must fit into one value of etcd, at up to 2 bytes for most numbers.
constexpr size_t kMaxLedgerValueCount = 3'000'000;

// Joins the `parts` of a column, which have all visited every stripe.
FinalColumn AssembleColumn(const Grid& grid, uint32_t column,
                           std::span<const PartState* const> parts) {
  proto::job::StripeEntry entry;
  ColumnLedger ledger;
  std::vector<Buffer> packed;
  uint32_t block_count = grid.size;
  for (const PartState* state : parts) {
    VerifyState(column, *state);
    // The visits of a part are consecutive, so their stripes are distinct.
    block_count = std::min(block_count, state->ledger.back().end_position);
    entry.set_rating_count(entry.rating_count() + state->rating_count);
    ledger.insert(ledger.end(), state->ledger.begin(), state->ledger.end());
    packed.push_back(state->packed);
  }
  entry.set_block_count(block_count);
  entry.set_distinct_column_count(block_count);
  const std::vector<int32_t> values = EncodeColumnLedger(grid, column, ledger);
  if (values.size() <= kMaxLedgerValueCount / grid.size)
    entry.mutable_visits()->Assign(values.begin(), values.end());
  return {column, ConcatenateBuffers(packed), std::move(entry)};
}

uint32_t GetStripeIndex(const LentSegment& lent, uint32_t column) {
  return column - lent.data->grid.GetFirstStripe(lent.data->segment);
}

bool IsAwaitedColumn(const LentSegment& lent, uint32_t column) {
  const uint32_t index = GetStripeIndex(lent, column);
  return index < lent.stripes.size() && !lent.stripes[index].is_solved;
}

void ReturnColumn(FinalColumn column, Replica& replica) {
  replica.ReturnColumn(GetStripeIndex(*replica.GetLentSegment(), column.column),
                       std::move(column.packed), column.entry);
}

}  // namespace

VisitRunner::VisitRunner(const ReplicaContext& context, const Network& network, Send send)
    : context_(context), network_(network), send_(std::move(send)) {}

void VisitRunner::ReceiveCut(proto::visit::ColumnInventory cut) {
  if (std::pair(cut.pass(), cut.generation()) > std::pair(cut_.pass(), cut_.generation())) {
    cut_ = std::move(cut);
  }
}

void VisitRunner::AppendFinalStates(PeerBatch& snapshot) const {
  proto::job::Snapshot& message = *snapshot.message.mutable_snapshot();
  if (!epoch_ || !message.progress().has_pass() || message.progress().pass() != epoch_->pass)
    return;
  for (const uint32_t column : epoch_->final_columns) {
    if (epoch_->grid.GetSegment(column) != message.progress().segment()) continue;
    for (ColumnPart part{column, 0, epoch_->part_count}; part.index < part.count; ++part.index) {
      *message.add_final_states() = epoch_->protocol->EncodeState(part.GetId());
      snapshot.attachments.push_back(epoch_->protocol->GetState(part.GetId()).packed);
    }
  }
}

void VisitRunner::TakeFinalStates(PeerBatch& snapshot) {
  const proto::job::Snapshot& message = snapshot.message.snapshot();
  RequireValid(std::cmp_less_equal(message.final_states_size(), snapshot.attachments.size()),
               "the snapshot", "number of attachments");
  for (const proto::visit::PartState& state : std::views::reverse(message.final_states())) {
    snapshot_states_.push_back(
        {message.progress().pass(), state, std::move(snapshot.attachments.back())});
    snapshot.attachments.pop_back();
  }
}

void VisitRunner::Poll(const std::shared_ptr<const Placement>& placement, const PassQueue& passes,
                       const SegmentData* data, std::span<Replica* const> replicas,
                       bool has_lease) {
  if (placement != placement_) FollowPlacement(placement);
  const PassOrder* order = passes.GetNewestPass();
  const std::optional<uint32_t> pass = order ? std::optional(order->spec.index) : std::nullopt;
  if (epoch_ && epoch_->pass != pass) EndEpoch(replicas);
  ReturnRetainedColumns(passes.GetLag(), replicas);
  std::erase_if(snapshot_states_, [&](const FinalState& state) { return state.pass != pass; });
  if (!epoch_ && order && order->spec.solved_side == Side::kItems && data != nullptr &&
      GetAuditFraction(context_, data->grid) && !active_segments_.empty()) {
    StartEpoch(*pass, data->grid, GetColumnPartCount(context_, *data));
  }
  if (epoch_) {
    const auto& late_nodes = passes.GetLag().late_nodes();
    epoch_->protocol->SetLateNodes({late_nodes.begin(), late_nodes.end()});
    epoch_->protocol->AdvanceTime(context_.loop.GetTime());
    ExchangeInventory();
  }
  DeliverMessages(pass);
  if (!epoch_) return;

  LentSegments segments;
  for (Replica* replica : replicas) {
    const std::shared_ptr<const LentSegment>& lent = replica->GetLentSegment();
    if (!lent || lent->pass_index != pass) continue;
    segments[lent->data->segment] = lent;
    ReturnColumns(*replica);
  }
  const auto is_lent = [&](uint32_t segment) { return segments.contains(segment); };
  if (has_lease && std::ranges::all_of(in_sync_segments_, is_lent)) {
    while (std::optional<Visit> visit = epoch_->protocol->StartVisit()) {
      StartVisit(*std::move(visit), segments);
    }
  }
  SendMessages();
  WatchStalledPeers();
}

void VisitRunner::FollowPlacement(const std::shared_ptr<const Placement>& placement) {
  placement_ = placement;
  in_sync_segments_.clear();
  active_segments_.clear();
  for (uint32_t segment = 0; std::cmp_less(segment, placement_->segments_size()); ++segment) {
    const Member* member = FindMember(*placement_, segment, context_.local_node);
    if (member == nullptr || member->stage() == Member::COPYING) continue;
    active_segments_.push_back(segment);
    if (member->stage() == Member::IN_SYNC) in_sync_segments_.push_back(segment);
  }
  if (active_segments_.empty()) {
    epoch_.reset();
    snapshot_states_.clear();
  }
  if (epoch_) StartGeneration();
}

void VisitRunner::StartGeneration() {
  epoch_->protocol->SetPlacement(placement_);
  is_inventory_sent_ = false;
  std::erase_if(snapshot_states_, [this](const FinalState& state) {
    if (state.pass != epoch_->pass) return false;
    epoch_->protocol->AddFinalState(state.message, state.packed);
    return true;
  });
}

void VisitRunner::StartEpoch(uint32_t pass, const Grid& grid, uint32_t part_count) {
  epoch_ = std::make_unique<Epoch>();
  Epoch& epoch = *epoch_;
  epoch.pass = pass;
  epoch.grid = grid;
  epoch.part_count = part_count;
  epoch.final_part_counts.resize(grid.size);
  const auto on_stored = [this](uint32_t id, const PartState& state) {
    const ColumnPart part = ColumnPart::FromId(id, epoch_->part_count);
    Trace({.part = part, .position = state.position});
    if (state.position == epoch_->grid.size &&
        ++epoch_->final_part_counts[part.column] == part.count) {
      epoch_->final_columns.push_back(part.column);
    }
  };
  epoch.protocol.emplace(
      VisitParameters{.grid = grid,
                      .part_count = part_count,
                      .pass = pass,
                      .local_node = context_.local_node,
                      .copy_count = context_.replica_count,
                      .thread_count = context_.executor.GetThreadCount(),
                      .audit_fraction = GetAuditFraction(context_, grid).value_or(0),
                      .seed = context_.options.seed},
      on_stored);
  StartGeneration();
}

void VisitRunner::ExchangeInventory() {
  VisitProtocol& protocol = *epoch_->protocol;
  const proto::visit::ColumnInventory* inventory = protocol.GetInventory();
  if (inventory == nullptr) return;
  if (!protocol.HasCut() && cut_.pass() == inventory->pass() &&
      cut_.generation() == inventory->generation()) {
    protocol.SetCut(cut_);
    const uint32_t part_count = epoch_->grid.size * epoch_->part_count;
    repeated_sub_epochs_ = std::max<uint64_t>(
        repeated_sub_epochs_, (protocol.GetRepeatedBlockCount() + part_count - 1) / part_count);
  }
  // A new leader may need it for other workers, although this one has the cut.
  if (std::exchange(is_inventory_sent_, true)) return;
  proto::job::Report report;
  *report.mutable_column_inventory() = *inventory;
  context_.send_report(std::move(report), {});
}

void VisitRunner::DeliverMessages(std::optional<uint32_t> pass) {
  for (PeerBatch& batch : std::exchange(inbox_, {})) {
    proto::job::PeerMessage& message = batch.message;
    if (message.generation() < placement_->generation() || message.visits().pass() < pass) continue;
    if (epoch_ && message.visits().pass() == pass && epoch_->protocol->HasCut()) {
      epoch_->protocol->Receive(
          message.sender(), {std::move(*message.mutable_visits()), std::move(batch.attachments)});
    } else {
      inbox_.push_back(std::move(batch));
    }
  }
}

void VisitRunner::StartVisit(Visit visit, const LentSegments& segments) {
  const uint32_t id = visit.part.GetId();
  Trace({.part = visit.part,
         .is_visit = true,
         .position = visit.input.position,
         .end_position = visit.end_position,
         .audit_end_position = visit.audit_end_position});
  const auto output = std::make_shared<VisitOutput>();
  // The task drops the rows before it ends, since the next pass would otherwise copy them.
  auto run = [output, visit = std::move(visit), segments = segments,
              &executor = context_.executor]() mutable {
    *output = RunVisit(visit, std::exchange(segments, {}), executor);
  };
  const auto finish = [this, id, output](const std::optional<Error>& error) {
    if (error) return context_.on_failed(*error);
    epoch_->protocol->AdvanceTime(context_.loop.GetTime());
    epoch_->protocol->FinishVisit(id, std::move(*output));
    context_.request_poll();
  };
  RunInBackground(context_.executor, context_.loop, std::move(run), epoch_->scope.Bind(finish));
}

void VisitRunner::ReturnColumns(Replica& replica) {
  const std::shared_ptr<const LentSegment>& lent = replica.GetLentSegment();
  const uint32_t segment = lent->data->segment;
  auto& [previous_lent, offered_count] = epoch_->offered_counts[segment];
  if (std::exchange(previous_lent, lent).lock() != lent) offered_count = 0;
  for (; offered_count < epoch_->final_columns.size(); ++offered_count) {
    const uint32_t column = epoch_->final_columns[offered_count];
    if (IsAwaitedColumn(*lent, column)) ReturnColumn(GetFinalColumn(column), replica);
  }
}

FinalColumn VisitRunner::GetFinalColumn(uint32_t column) const {
  std::vector<const PartState*> parts;
  for (ColumnPart part{column, 0, epoch_->part_count}; part.index < part.count; ++part.index)
    parts.push_back(&epoch_->protocol->GetState(part.GetId()));
  return AssembleColumn(epoch_->grid, column, parts);
}

void VisitRunner::EndEpoch(std::span<Replica* const> replicas) {
  retained_pass_ = epoch_->pass;
  retained_columns_.clear();
  for (const uint32_t segment : active_segments_) {
    const auto replica = std::ranges::find(replicas, segment, &Replica::GetSegment);
    if (replica != replicas.end()) {
      const std::shared_ptr<const LentSegment>& lent = (*replica)->GetLentSegment();
      if ((*replica)->GetRing().GetPass() > epoch_->pass) continue;
      if (lent && lent->pass_index == epoch_->pass) {
        ReturnColumns(**replica);
        continue;
      }
    }
    for (const uint32_t column : epoch_->final_columns) {
      if (epoch_->grid.GetSegment(column) == segment)
        retained_columns_[segment].push_back(GetFinalColumn(column));
    }
  }
  epoch_.reset();
}

void VisitRunner::ReturnRetainedColumns(const PassLag& lag, std::span<Replica* const> replicas) {
  if (retained_pass_ < lag.first_uncommitted_pass()) retained_columns_.clear();
  for (Replica* replica : replicas) {
    const std::shared_ptr<const LentSegment>& lent = replica->GetLentSegment();
    if (!lent || lent->pass_index != retained_pass_) continue;
    const auto columns = retained_columns_.extract(replica->GetSegment());
    if (!columns) continue;
    for (FinalColumn& column : columns.mapped()) {
      if (IsAwaitedColumn(*lent, column.column)) ReturnColumn(std::move(column), *replica);
    }
  }
}

void VisitRunner::SendMessages() {
  for (auto& [node, batch] : epoch_->protocol->TakeMessages()) {
    // Windows wait for notices, so those do not queue behind columns.
    PeerBatch states{.attachments = std::move(batch.attachments)};
    states.message.mutable_visits()->set_pass(epoch_->pass);
    states.message.mutable_visits()->mutable_states()->Swap(batch.message.mutable_states());
    if (!batch.message.notices().empty() || batch.message.received_state_count() > 0 ||
        batch.message.has_backlog()) {
      PeerBatch notices;
      *notices.message.mutable_visits() = std::move(batch.message);
      send_(node, Channel::kProgress, std::move(notices));
    }
    if (!states.attachments.empty()) send_(node, Channel::kTraining, std::move(states));
  }
}

void VisitRunner::WatchStalledPeers() {
  if (!epoch_->protocol->MayHaveStalledNodes() || std::exchange(is_watching_peers_, true)) return;
  context_.loop.PostAfter(kBypassTimeout / 3, scope_.Bind([this] {
    is_watching_peers_ = false;
    if (!epoch_) return;
    std::set<uint32_t> nodes;
    for (const Address& address : network_.ListStalledPeers(Channel::kTraining, kBypassTimeout)) {
      for (uint32_t node = 0; std::cmp_less(node, placement_->nodes_size()); ++node) {
        if (GetNode(*placement_, node).address() == address) nodes.insert(node);
      }
    }
    epoch_->protocol->SetStalledNodes(std::move(nodes));
    context_.request_poll();
  }));
}

void VisitRunner::Trace(VisitEvent event) const {
  if (!context_.on_visit) return;
  event.generation = placement_->generation();
  event.pass = epoch_->pass;
  event.grid = epoch_->grid;
  context_.on_visit(event);
}

void VisitRunner::DescribeStatus(proto::job::WorkerStatus& status) const {
  status.set_repeated_sub_epochs(std::max(status.repeated_sub_epochs(), repeated_sub_epochs_));
  if (!epoch_) return;
  status.set_has_unfinished_visits(status.generation() != placement_->generation() ||
                                   epoch_->protocol->HasUnfinishedWork());
  // Parts finish one after another, so their share stands for the finished sub-epochs.
  const Grid& grid = epoch_->grid;
  uint64_t part_count = 0;
  uint64_t final_count = 0;
  for (const uint32_t segment : active_segments_) {
    for (uint32_t column = grid.GetFirstStripe(segment); column < grid.GetFirstStripe(segment + 1);
         ++column) {
      part_count += epoch_->part_count;
      final_count += epoch_->final_part_counts[column];
    }
  }
  if (status.pass() == epoch_->pass) {
    status.set_finished_sub_epochs(final_count * grid.size / part_count);
    status.set_has_final_columns(final_count == part_count &&
                                 status.generation() == placement_->generation());
  }
}

}  // namespace dsgd
