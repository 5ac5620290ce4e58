#include "simulation/trace_checker.h"

#include <algorithm>

#include "base/hash.h"
#include "base/proto.h"
#include "coordinator/run/run_state.h"
#include "engine/grid.h"
#include "protocol/payload_stream.h"
#include "protocol/relay_tree.h"
#include "worker/replica/peer_batch.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::run::RunState;

constexpr Duration kLeaseDuration = 3s;
// A worker notices the end of its lease at its next tick, and then finishes the running blocks.
constexpr Duration kLeaseTolerance = 200ms + 2 * kMaxSlowTaskDelay;
constexpr Duration kOwnerLease = 500ms;
constexpr size_t kMaxStoredProgressBytes = 8 << 10;

bool IsPeerChannel(Channel channel) { return std::ranges::count(kPeerChannels, channel) > 0; }

bool IsValidationPass(const PassSpec& pass) { return pass.rotates && pass.trained_epoch == 0; }

bool RemovesMember(const Placement& previous, const Placement& next) {
  return std::ranges::any_of(std::views::iota(0, next.segments_size()), [&](int segment) {
    return std::ranges::any_of(previous.segments(segment).members(), [&](const Member& member) {
      const Member* kept = FindMember(next, segment, member.node());
      return kept == nullptr || kept->since_generation() != member.since_generation();
    });
  });
}

}  // namespace

TraceChecker::Position TraceChecker::Position::Read(const proto::job::Progress& progress) {
  return {progress.pass(),
          {progress.finished_sub_epochs().begin(), progress.finished_sub_epochs().end()}};
}

uint32_t TraceChecker::Position::GetSubEpochs(uint32_t other_pass, size_t index) const {
  if (pass < other_pass) return 0;
  return pass == other_pass ? finished_sub_epochs[index] : kMaxGridSize;
}

void TraceChecker::Position::AdvanceTo(const Position& other) {
  if (other.pass > pass) *this = other;
  if (other.pass < pass) return;
  std::ranges::transform(finished_sub_epochs, other.finished_sub_epochs,
                         finished_sub_epochs.begin(), std::ranges::max);
}

TraceChecker::TraceChecker(SimulatedCluster& cluster, const StoreHistory& history,
                           FailureTracker& failures, FaultInjector& faults,
                           SimulationRecord& record)
    : cluster_(cluster), history_(history), failures_(failures), faults_(faults), record_(record) {}

TraceChecker::Worker& TraceChecker::GetWorker(const std::string& name, const RunOrder& run) {
  return runs_[run].workers[cluster_.nodes.at(name).identity.incarnation];
}

uint64_t TraceChecker::GetGeneration(const std::string& name, const RunOrder& run) {
  return GetWorker(name, run).generation;
}

bool TraceChecker::IsFromOwner(const proto::job::PeerMessage& message, uint32_t segment) const {
  const Placement* placement =
      history_.FindPlacement(GetRunOrder(message.run()), message.generation());
  return GetOwner(*placement, segment) == message.sender();
}

std::optional<uint32_t> TraceChecker::FindNode(const Placement& placement,
                                               const std::string& name) const {
  const auto node =
      std::ranges::find(placement.nodes(), cluster_.nodes.at(name).identity.incarnation,
                        &proto::job::Node::incarnation);
  if (node == placement.nodes().end()) return std::nullopt;
  return node - placement.nodes().begin();
}

// A worker may install several generations before it shows any of them.
void TraceChecker::InstallGeneration(const std::string& name, const RunOrder& run,
                                     uint64_t generation) {
  Worker& worker = GetWorker(name, run);
  const bool is_consecutive = generation == worker.generation + 1;
  while (worker.generation < generation) {
    const Placement* previous = history_.FindPlacement(run, worker.generation);
    const Placement* placement = history_.FindPlacement(run, ++worker.generation);
    record_.Require(placement != nullptr, "P3: {} uses the uncommitted generation {}", name,
                    generation);
    const std::optional<uint32_t> node = placement ? FindNode(*placement, name) : std::nullopt;
    for (uint32_t segment = 0; node && std::cmp_less(segment, placement->segments_size());
         ++segment) {
      if (previous && IsInSync(*previous, segment, *node) && GetOwner(*previous, segment) != node) {
        runs_[run].superseded_owners.try_emplace({segment, previous->generation()},
                                                 cluster_.simulator.GetTime() + kOwnerLease);
      }
      const Member* member = FindMember(*placement, segment, *node);
      if (member == nullptr) continue;
      Replica& replica = worker.replicas[segment];
      if (replica.since_generation != member->since_generation())
        replica = {member->since_generation()};
      if (!previous || previous->segments().empty() || GetOwner(*previous, segment) == node ||
          GetOwner(*placement, segment) != node)
        continue;
      const Placement& newest =
          std::prev(history_.placements.upper_bound({run, UINT64_MAX}))->second;
      const Member* newest_member = FindMember(newest, segment, *node);
      const bool is_revoked =
          !newest_member || newest_member->since_generation() != replica.since_generation;
      CheckPromotion(runs_[run], segment, worker.generation, replica, is_revoked,
                     GetNode(*previous, GetOwner(*previous, segment)));
      if (!is_consecutive) continue;
      worker.known_repeated_sub_epochs =
          std::max(worker.known_repeated_sub_epochs,
                   runs_[run].CountLead(replica.known_owner_position, replica.position));
    }
  }
}

uint32_t TraceChecker::Run::CountLead(const Position& leader, const Position& follower) const {
  if (!leader.pass || !passes.at(*leader.pass).rotates) return 0;
  uint32_t lead = 0;
  for (size_t index = 0; index < leader.finished_sub_epochs.size(); ++index) {
    const uint32_t sub_epochs = leader.finished_sub_epochs[index];
    lead = std::max(lead,
                    sub_epochs - std::min(sub_epochs, follower.GetSubEpochs(*leader.pass, index)));
  }
  return lead;
}

TraceChecker::Position TraceChecker::Run::GetOwnerPosition(uint32_t segment,
                                                           uint64_t end_generation) {
  Position furthest;
  for (const auto& [generation, position] : owner_positions[segment]) {
    if (generation < end_generation) furthest.AdvanceTo(position);
  }
  return furthest;
}

// A worker may learn of its promotion after a later generation has removed it. Later owners do not
// wait for it, so it is then compared only with the owners that it was meant to succeed.
void TraceChecker::CheckPromotion(Run& run, uint32_t segment, uint64_t generation,
                                  const Replica& replica, bool is_revoked,
                                  const proto::job::Node& previous_owner) {
  const uint32_t repeated_sub_epochs = run.CountLead(
      run.GetOwnerPosition(segment, is_revoked ? generation : UINT64_MAX), replica.position);
  record_.CountPath(repeated_sub_epochs > 0 ? "promotion that repeats a sub-epoch" : "promotion");
  if (!run.passes.empty() && IsValidationPass(run.passes.rbegin()->second))
    record_.CountPath("promotion in a validation pass");
  if (!run.passes.empty() && !run.passes.rbegin()->second.rotates &&
      !run.passes.rbegin()->second.is_final)
    record_.CountPath("promotion in a pass without sub-epochs");
  record_.Require(repeated_sub_epochs <= 1, "P4: the new owner of segment {} repeats {} sub-epochs",
                  segment, repeated_sub_epochs);
  RepeatBounds& bounds = repeat_bounds_[run.job_id];
  const Placement& placement = history_.state.placement();
  const auto is_previous_owner = [&](uint32_t node) {
    return GetNode(placement, node).incarnation() == previous_owner.incarnation();
  };
  if (cluster_.FindProcess(previous_owner.name()) == nullptr && history_.IsTraining() &&
      std::ranges::none_of(ListMemberNodes(placement), is_previous_owner)) {
    bounds.min = std::max<uint64_t>(bounds.min, repeated_sub_epochs);
  }
  const bool was_behind =
      std::ranges::any_of(replica.was_behind, [](const auto& entry) { return entry.second; });
  bounds.max = std::max<uint64_t>({bounds.max, repeated_sub_epochs, was_behind ? 1U : 0U});
}

void TraceChecker::ObserveProgress(const std::string& name, const ProgressEvent& event) {
  const RunOrder order(event.run_term, event.run_sequence);
  InstallGeneration(name, order, event.generation);
  Run& run = runs_[order];
  run.grid = event.grid;
  run.sources.try_emplace(event.segment, event.sources.begin(), event.sources.end());
  Position& position = GetWorker(name, order).replicas[event.segment].position;

  for (size_t index = 0; index < event.computed_sub_epochs.size(); ++index) {
    record_.Require(event.computed_sub_epochs[index] >= position.GetSubEpochs(event.pass, index),
                    "P3: segment {} on {} repeats a block", event.segment, name);
  }
  const bool is_snapshot =
      !event.is_owner && std::ranges::equal(event.previous_sub_epochs, event.computed_sub_epochs);
  if (position.pass && position.pass < event.pass && !is_snapshot) {
    record_.Require(position.pass == event.pass - 1 &&
                        std::ranges::min(position.finished_sub_epochs) == event.grid.size,
                    "P3: segment {} on {} skips blocks before pass {}", event.segment, name,
                    event.pass);
  }
  if (cluster_.scenario.has_slow_bursts && event.pass < run.passes.rbegin()->first)
    faults_.Signal(Trigger::kMidPass, name, 30);
  if (event.is_owner && event.rotates) CheckSupersededOwner(name, run, event, position);
  // A promoted standby also traces the blocks that it computed earlier.
  const bool has_new_blocks =
      position.pass != event.pass ||
      !std::ranges::equal(position.finished_sub_epochs, event.computed_sub_epochs);
  position = {event.pass, {event.computed_sub_epochs.begin(), event.computed_sub_epochs.end()}};
  const PassSpec& pass = run.passes.at(event.pass);
  const auto sent = run.snapshot_generations.extract({event.segment, name});
  if (is_snapshot && sent && sent.mapped() < event.generation)
    record_.CountPath("snapshot installed in a later generation");
  const bool has_waves = pass.solved_side == Side::kUsers;
  if ((!pass.rotates && !has_waves) || is_snapshot) return;
  if (has_waves && std::ranges::any_of(event.computed_sub_epochs, [&](uint32_t count) {
        return count > 0 && count < run.grid.size;
      })) {
    record_.CountPath("user epoch in several waves");
  }
  if (has_waves && std::ranges::min(event.computed_sub_epochs) == run.grid.size)
    record_.CountPath("replica has run its last wave");
  if (pass.trained_epoch > 0) {
    const uint64_t grid_size = history_.jobs.at(run.job_id).request.at("options").at("grid_size");
    run.started_sub_epochs =
        std::max(run.started_sub_epochs, (pass.trained_epoch - 1) * grid_size +
                                             std::ranges::max(event.finished_sub_epochs));
  }
  if (has_new_blocks) CheckLease(name);
  if (const Placement* placement = history_.FindPlacement(order, event.generation);
      placement != nullptr && event.is_owner) {
    CheckOwnerPosition(
        name, order, *placement, event.segment,
        {event.pass, {event.finished_sub_epochs.begin(), event.finished_sub_epochs.end()}});
  }
  if (!cluster_.scenario.targets_item_epochs && !cluster_.scenario.has_slow_bursts)
    faults_.Signal(Trigger::kMidPass, name);
}

void TraceChecker::CheckLease(const std::string& name) {
  const Duration heartbeat_age =
      cluster_.simulator.GetTime() -
      std::max(heartbeat_reply_times_[name], faults_.GetResumeTime(name) - kLeaseDuration);
  record_.Require(heartbeat_age < kLeaseDuration + kLeaseTolerance,
                  "P5: {} trains {:.2f} s after it last heard a leader", name,
                  ToSeconds(heartbeat_age));
  if (heartbeat_age > kLeaseDuration * 9 / 10) record_.CountPath("training at the end of a lease");
}

void TraceChecker::ObserveVisit(const std::string& name, const VisitEvent& event) {
  const RunOrder order(event.run_term, event.run_sequence);
  InstallGeneration(name, order, event.generation);
  visits_.ObserveEvent(name, event);
  if (!event.is_visit) return;
  Run& run = runs_[order];
  run.started_sub_epochs = std::max<uint64_t>(
      run.started_sub_epochs,
      (run.passes.at(event.pass).trained_epoch - 1) * event.grid.size + event.end_position);
  CheckLease(name);
  const Placement& placement = *history_.FindPlacement(order, event.generation);
  const proto::job::Node& node = GetNode(placement, FindNode(placement, name).value());
  // The first pass of an attempt restores its rows.
  for (uint32_t position = event.position;
       position < event.audit_end_position && run.passes.contains(event.pass - 1); ++position) {
    const uint32_t segment =
        event.grid.GetSegment((event.part.column + position) % event.grid.size);
    record_.Require(run.workers[node.incarnation()].replicas[segment].position.pass >= event.pass ||
                        GetLagTrace(order).has_finished(node, segment, event.pass - 1),
                    "P3: {} trains segment {} before it has finished pass {}", name, segment,
                    event.pass - 1);
  }
  if (cluster_.scenario.has_slow_bursts && history_.state.uncommitted_passes().empty()) return;
  faults_.Signal(Trigger::kMidPass, name, cluster_.scenario.targets_item_epochs ? 20 : 4);
}

RepeatBounds TraceChecker::GetRepeatBounds(const std::string& job_id) {
  RepeatBounds bounds = repeat_bounds_[job_id];
  const uint64_t lost_count = visits_.CountLostSubEpochs(job_id);
  bounds.min = std::max(bounds.min, std::min<uint64_t>(lost_count, 1));
  bounds.max = std::max(bounds.max, lost_count);
  return bounds;
}

void TraceChecker::CheckSupersededOwner(const std::string& name, Run& run,
                                        const ProgressEvent& event, const Position& previous) {
  const auto entry = run.superseded_owners.find({event.segment, event.generation});
  if (entry == run.superseded_owners.end()) return;
  SupersededOwner& owner = entry->second;
  if (cluster_.simulator.GetTime() <= owner.lease_end) return;
  if (!owner.position) owner.position = previous;
  const uint32_t count = run.CountLead(
      {event.pass, {event.computed_sub_epochs.begin(), event.computed_sub_epochs.end()}},
      *owner.position);
  record_.CountPath("block of a superseded owner");
  record_.Require(count <= 2, "P3: the superseded owner {} trains {} sub-epochs", name, count);
}

// A sub-epoch is finished once an owner traces it, reports it or sends its rows. Any in-sync
// replica may become the owner, so none may then be more than one sub-epoch behind.
void TraceChecker::CheckOwnerPosition(const std::string& name, const RunOrder& order,
                                      const Placement& placement, uint32_t segment,
                                      const Position& position) {
  Run& run = runs_[order];
  run.owner_positions[segment][placement.generation()].AdvanceTo(position);
  if (!run.passes.at(*position.pass).rotates) return;
  for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
    const proto::job::Node& node = GetNode(placement, member.node());
    const Replica& peer = run.workers[node.incarnation()].replicas[segment];
    if (member.stage() == Member::JOINING && peer.position.pass &&
        run.CountLead(position, peer.position) > 2) {
      record_.CountPath("owner far ahead of a joining replica");
    }
    if (member.stage() != Member::IN_SYNC || peer.since_generation > member.since_generation())
      continue;
    record_.Require(run.CountLead(position, peer.position) <= 1,
                    "P4: in segment {}, {} is more than one sub-epoch ahead of {}", segment, name,
                    node.name());
    if (run.CountLead(peer.position, position) > 1) record_.CountPath("standby ahead of its owner");
  }
  CheckColumnOrder(name, run, segment, position);
}

// An owner finishes a column only after the owners of its sources have, whichever replica delivered
// the rows, and also if it computed them as a standby.
void TraceChecker::CheckColumnOrder(const std::string& name, Run& run, uint32_t segment,
                                    const Position& position) {
  const auto sources = run.sources.find(segment);
  if (sources == run.sources.end()) return;  // No replica has finished a block yet.
  for (const uint32_t source : sources->second) {
    const uint32_t source_sub_epochs =
        run.GetOwnerPosition(source, UINT64_MAX)
            .GetSubEpochs(*position.pass, run.grid.GetStripeCount(source) - 1);
    const uint32_t limit = source_sub_epochs + run.grid.GetSubEpochGap(source, segment);
    for (uint32_t index = 0; index < position.finished_sub_epochs.size(); ++index) {
      record_.Require(position.finished_sub_epochs[index] <= limit + index,
                      "P3: the owner {} trains a column that the owner of segment {} still holds",
                      name, source);
    }
  }
}

void TraceChecker::ObserveSend(const Address& sender, const Address& receiver, Channel channel,
                               const Packet& packet) {
  if (IsPeerChannel(channel)) return ObservePeerMessage(sender, receiver, packet);
  if (channel != Channel::kToCoordinator && channel != Channel::kFromCoordinator) return;
  for (const RoutedPacket& routed : DecodeBundle(packet)) {
    const auto payload = ParseProto<proto::link::Payload>(routed.packet.header);
    if (!routed.source.empty() || static_cast<Topic>(payload.topic()) != Topic::kJob) continue;
    const Packet content{payload.header(), routed.packet.attachments};
    channel == Channel::kToCoordinator ? ObserveReport(sender, content) : ObserveCommand(content);
  }
}

void TraceChecker::ObserveCommand(const Packet& packet) {
  const auto command = ParseProto<proto::job::Command>(packet.header);
  if (command.kind() == proto::job::Command::SAVE_AGAIN) record_.CountPath("shards saved again");
  if (command.kind() == proto::job::Command::SET_CUT) {
    visits_.ObserveCut(GetRunOrder(command.run()), ParseProto<proto::visit::ColumnInventory>(
                                                       packet.attachments.at(0).AsText()));
  }
  const bool is_held = command.kind() == proto::job::Command::SAVE_PASS;
  if (is_held) {
    record_.CountPath("pass held for a suspension");
    faults_.Signal(Trigger::kCheckpoint, "");
  }
  if (command.kind() != proto::job::Command::START_PASS && !is_held) return;
  PassSpec pass = PassSpec::Decode(packet.attachments.at(0));
  auto& passes = runs_[GetRunOrder(command.run())].passes;
  const Json& request = history_.jobs.at(runs_[GetRunOrder(command.run())].job_id).request;
  // Generation 1 belongs to the ingest and has no segments, so this reads the run's newest one.
  const auto placements_end =
      history_.placements.upper_bound({GetRunOrder(command.run()), UINT64_MAX});
  const int segment_count = std::prev(placements_end)->second.segments_size();
  const bool has_visits =
      request.value("audit_fraction", segment_count >= 6 && request.at("replicas") > 1 ? 0 : 1.0) <
      1;
  if (pass.solved_side == Side::kUsers || (pass.solved_side && has_visits)) pass.rotates = false;
  const auto entry = passes.try_emplace(pass.index, pass).first;
  if (pass.index < passes.rbegin()->first) record_.CountPath("older pass released again");
  record_.Require(entry->second.parameters == pass.parameters,
                  "P6: pass {} was released with two definitions", pass.index);
}

void TraceChecker::ObserveReport(const std::string& sender, const Packet& packet) {
  const auto report = ParseProto<proto::job::Report>(packet.header);
  const RunOrder order = GetRunOrder(report.run());
  last_report_time_ = cluster_.simulator.GetTime();
  if (report.has_status()) InstallGeneration(sender, order, report.status().generation());
  if (report.has_pass_report()) {
    InstallGeneration(sender, order, report.pass_report().generation());
    faults_.Signal(Trigger::kBarrier, sender);
  }
  if (report.has_column_inventory())
    visits_.ObserveInventory(sender, order, report.column_inventory());
  if (report.has_pass_spec()) record_.CountPath("pass definition fetched from a worker");
  if (report.has_pass_spec() && !history_.state.uncommitted_passes().empty())
    record_.CountPath("new leader with late replicas");
  if (!report.has_saved_shards()) return;
  const bool is_final = runs_[order].passes.at(report.saved_shards().pass()).is_final;
  faults_.Signal(is_final ? Trigger::kCommit : Trigger::kCheckpoint, sender);
}

void TraceChecker::ObservePeerMessage(const std::string& sender, const std::string& next_hop,
                                      const Packet& packet) {
  const auto message = ParseProto<proto::job::PeerMessage>(packet.header);
  const RunOrder order = GetRunOrder(message.run());
  if (!message.ingest_header().empty()) {
    const bool has_trained = std::ranges::any_of(
        GetWorker(sender, order).replicas,
        [](const auto& entry) { return entry.second.position.pass.has_value(); });
    record_.Require(!has_trained && (message.generation() == 0 || faults_.HasInjectedFault()),
                    "P7: {} shuffles ratings after ingest", sender);
    return faults_.Signal(Trigger::kIngest, sender);
  }
  InstallGeneration(sender, order, message.generation());
  const Placement* placement = history_.FindPlacement(order, message.generation());
  if (placement == nullptr) return;
  if (GetNode(*placement, message.sender()).name() != sender)
    return record_.CountPath("message forwarded on a detour");
  const std::string& receiver = message.has_final_receiver()
                                    ? GetNode(*placement, message.final_receiver()).name()
                                    : next_hop;
  const bool has_started = !runs_[order].passes.empty();
  if (const std::optional<uint32_t> node = FindNode(*placement, receiver)) {
    waves_.ObserveMessage(message, packet.attachments.size(), *node, *placement, runs_[order].grid,
                          faults_.HasInjectedFault());
  }
  if (message.has_snapshot() && GetRunOrder(history_.state.run()) == order &&
      history_.state.placement().generation() == message.generation()) {
    CheckSnapshotLag(history_.state, message.snapshot(), GetLagTrace(order), record_);
  }
  if (const auto& progress = message.snapshot().progress(); progress.has_pass()) {
    record_.CountPath("snapshot sent");
    CheckSnapshot(sender, message);
    runs_[order].snapshot_generations[{progress.segment(), receiver}] = message.generation();
    if (IsValidationPass(runs_[order].passes.at(progress.pass())) &&
        !message.snapshot().is_pass_finished()) {
      record_.CountPath("snapshot in a validation pass");
    }
  }
  if (message.has_ratings_reply()) {
    if (message.omits_ratings()) record_.CountPath("standby with a stored segment");
    record_.Require(!has_started || faults_.HasInjectedFault(), "P7: ratings move in a clean pass");
    if (has_started && runs_[order].passes.rbegin()->second.is_final)
      record_.CountPath("repair during a commit");
    const auto& members = placement->segments(static_cast<int>(message.ratings_reply())).members();
    record_.Require(std::ranges::any_of(members,
                                        [&](const Member& member) {
                                          return GetNode(*placement, member.node()).name() ==
                                                 receiver;
                                        }),
                    "P7: ratings move to {}, which has no replica of them", receiver);
  }
  if (message.has_ratings_reply() || message.has_snapshot()) {
    faults_.Signal(has_started ? Trigger::kRepair : Trigger::kFirstReplication,
                   cluster_.simulator.DrawBool(0.5) ? sender : receiver);
  }
  for (const auto& progress : message.progress()) {
    if (progress.has_pass() && IsFromOwner(message, progress.segment())) {
      CheckOwnerPosition(sender, order, *placement, progress.segment(), Position::Read(progress));
    }
  }
  for (const auto& parcel : message.parcels()) {
    if (IsFromOwner(message, parcel.source())) {
      Position position = GetWorker(sender, order).replicas[parcel.source()].position;
      std::ranges::fill(position.finished_sub_epochs, 0);
      position.finished_sub_epochs.back() = parcel.sub_epoch() + 1;
      CheckOwnerPosition(sender, order, *placement, parcel.source(), position);
    } else if (GetNode(*placement, GetOwner(*placement, parcel.destination())).name() == receiver) {
      record_.CountPath("rows from a standby to an owner");
    }
  }
}

// A joiner repeats no block that its source had run, so it repeats none that every replica had.
void TraceChecker::CheckSnapshot(const std::string& sender,
                                 const proto::job::PeerMessage& message) {
  const RunOrder order = GetRunOrder(message.run());
  const proto::job::Progress& progress = message.snapshot().progress();
  if (runs_[order].passes.at(progress.pass()).solved_side != Side::kUsers) return;
  const Position& position = GetWorker(sender, order).replicas[progress.segment()].position;
  for (int index = 0; index < progress.finished_sub_epochs_size(); ++index) {
    const uint32_t count = progress.finished_sub_epochs(index);
    record_.Require(count >= position.GetSubEpochs(progress.pass(), index),
                    "P4: the snapshot from {} lacks blocks that it has run", sender);
    if (count > 0 && count < runs_[order].grid.size) record_.CountPath("snapshot between waves");
  }
}

void TraceChecker::ObserveDelivery(const Address& /*sender*/, const Address& receiver,
                                   Channel channel, Packet& packet) {
  if (channel == Channel::kHeartbeatReply &&
      std::ranges::count(DecodeBundle(packet), "", &RoutedPacket::destination) > 0) {
    heartbeat_reply_times_[receiver] = cluster_.simulator.GetTime();
  }
  if (!IsPeerChannel(channel)) return;
  for (Buffer& attachment : packet.attachments) {
    auto owner =
        std::make_shared<std::pair<Buffer, std::shared_ptr<char>>>(attachment, attachment_token_);
    attachment = Buffer(std::move(owner), attachment.mutable_data(), attachment.size());
  }
  if (channel == Channel::kTraining || channel == Channel::kProgress)
    DeliverTraining(receiver, packet);
}

void TraceChecker::DeliverTraining(const std::string& receiver, Packet& packet) {
  const auto message = ParseProto<proto::job::PeerMessage>(packet.header);
  if (message.has_final_receiver()) return;
  const RunOrder order = GetRunOrder(message.run());
  Worker& worker = GetWorker(receiver, order);
  if (message.generation() >= worker.generation) DeliverProgress(receiver, message);
  if (message.generation() < worker.generation && message.has_column_reply()) {
    record_.CountPath("columns of an older generation");
    for (Buffer& rows : packet.attachments) rows = Buffer::CopyFrom(std::string(rows.size(), 0x11));
  }
  if (message.generation() < worker.generation) {
    if (message.snapshot().progress().has_pass())
      record_.CountPath("snapshot of an older generation");
    if (message.parcels().empty() && message.visits().states().empty()) return;
    record_.CountPath("rows of an older generation");
    for (Buffer& rows : packet.attachments)
      std::fill_n(rows.mutable_data(), rows.size(), std::byte{0x11});
    return;
  }
  if (!message.parcels().empty() || (message.has_column_reply() && !packet.attachments.empty()))
    faults_.CorruptRows(packet.attachments.front());
  if (!message.visits().states().empty()) CorruptColumn(message, packet);
  if (message.generation() > worker.generation)
    return record_.CountPath("packet of a newer generation");
  if (const auto& progress = message.snapshot().progress(); progress.has_pass()) {
    record_.CountPath(message.snapshot().is_pass_finished() ? "snapshot at a barrier"
                                                            : "snapshot in mid-pass");
    Position& position = worker.replicas[progress.segment()].position;
    if (!position.pass) position = Position::Read(progress);
  }
}

// An audit must find the change even without the digest that travels with the column.
void TraceChecker::CorruptColumn(proto::job::PeerMessage message, Packet& packet) {
  proto::visit::PartState& state = *message.mutable_visits()->mutable_states(0);
  Buffer& packed = packet.attachments.front();
  if (!state.is_for_trainer() || packed.empty()) return;
  faults_.CorruptRows(packed);
  const uint64_t digest = HashBytes(packed.data(), packed.size());
  if (!state.has_audit() || digest == state.digest()) return;
  record_.CountPath("audited column changed with its digest");
  state.set_digest(digest);
  packet.header = message.SerializeAsString();
}

void TraceChecker::DeliverProgress(const std::string& receiver,
                                   const proto::job::PeerMessage& message) {
  const RunOrder order = GetRunOrder(message.run());
  Worker& worker = GetWorker(receiver, order);
  const Placement& placement = *history_.FindPlacement(order, message.generation());
  const uint32_t node = FindNode(placement, receiver).value_or(UINT32_MAX);
  const bool is_newest = history_.FindPlacement(order, message.generation() + 1) == nullptr;
  for (const auto& progress : message.progress()) {
    if (!progress.has_pass() || !IsFromOwner(message, progress.segment())) continue;
    Replica& replica = worker.replicas[progress.segment()];
    const Position position = Position::Read(progress);
    const bool is_deferred = message.generation() > worker.generation || !replica.position.pass;
    if (is_newest && !is_deferred) replica.known_owner_position = position;
    replica.has_caught_up |= IsInSync(placement, progress.segment(), node) ||
                             std::ranges::count(progress.caught_up_nodes(), node) > 0;
    if (!replica.has_caught_up) continue;
    replica.was_behind[position] |= runs_[order].CountLead(position, replica.position) > 0;
    // The worker may have installed a newer generation without showing it, and then ignores this.
    if (is_deferred || !is_newest) continue;
    std::erase_if(replica.was_behind, [&](const auto& entry) { return entry.first != position; });
  }
}

void TraceChecker::ObserveChange(const StoreChange& change) {
  visits_.ObserveFailures();
  if (change.version != nullptr) {
    // A worker that still has a replica has reported the repeats that it knows of.
    const Placement& placement = last_training_state_.placement();
    Run& run = runs_[GetRunOrder(last_training_state_.run())];
    RepeatBounds& bounds = repeat_bounds_[change.version->job_id];
    for (const auto& segment : placement.segments()) {
      const Worker& owner =
          run.workers[GetNode(placement, segment.members(0).node()).incarnation()];
      if (owner.generation != placement.generation() || failures_.CountWorkerFailures() > 0)
        continue;
      bounds.min = std::max<uint64_t>(bounds.min, owner.known_repeated_sub_epochs);
    }
  }
  if (const auto& last = change.state_before_suspension; last && !IsBeforeTraining(*last)) {
    const uint64_t kept_count = uint64_t{last->epochs_committed()} * ParseSummary(*last).grid_size;
    record_.Require(runs_[GetRunOrder(last->run())].started_sub_epochs <= kept_count,
                    "P4: a suspension after epoch {} discards trained blocks",
                    last->epochs_committed());
  }
  if (!change.previous_state) return;
  const RunState& previous = *change.previous_state;
  const RunState& state = history_.state;
  runs_[GetRunOrder(state.run())].job_id = history_.running_job_id;
  record_.Require(state.progress_json().size() <= kMaxStoredProgressBytes,
                  "the stored progress has {} bytes", state.progress_json().size());
  if (history_.IsTraining()) last_training_state_ = state;
  CheckNewStandbys(previous.placement(), state);
  // The status counts a sub-epoch for a failed member, whose last blocks no survivor may know.
  if (!IsBeforeTraining(previous) && faults_.HasInjectedFault() &&
      RemovesMember(previous.placement(), state.placement())) {
    RepeatBounds& bounds = repeat_bounds_[history_.running_job_id];
    bounds.max = std::max<uint64_t>(bounds.max, 1);
  }
  if (IsBeforeTraining(state)) {
    record_.Require(change.epochs.empty(), "P3: a ledger is written outside the training");
  } else {
    CheckCommittedPasses(change);
  }
  if (state.checkpoint().pass() > previous.checkpoint().pass()) record_.CountPath("checkpoint");
  if (state.phase() == RunState::WAITING && previous.phase() != RunState::WAITING)
    CheckRestart(previous);
  if (std::cmp_greater(state.placement().segments_size(), kMaxHopCount))
    record_.CountPath("relays");
  if (history_.IsTraining() &&
      state.placement().segments(0).members_size() > state.placement().segments_size())
    record_.CountPath("more replicas than segments");
  if (state.placement().slot_moves_size() > previous.placement().slot_moves_size())
    record_.CountPath(history_.IsTraining() ? "slot moved during the first replication"
                                            : "slot moved during ingest");
  if (state.attempt() > previous.attempt() && previous.attempt() > 0) {
    record_.CountPath(state.has_resumed_checkpoint() ? "restart from a checkpoint"
                                                     : "restart from the input");
    if (previous.suspension_count() > 0 &&
        state.resumed_checkpoint().pass() < previous.checkpoint().pass()) {
      record_.Require(IsCheckpointUnavailable(previous.checkpoint()),
                      "P4: a suspended job discards its checkpoint after epoch {}",
                      previous.checkpoint().epoch_count());
    }
    const uint64_t grid_size =
        history_.jobs.at(history_.running_job_id).request.at("options").at("grid_size");
    const uint64_t kept_count = state.epochs_committed() * grid_size;
    const uint64_t committed_count = std::max(kept_count, previous.epochs_committed() * grid_size);
    const uint64_t started_count =
        std::max(committed_count, runs_[GetRunOrder(previous.run())].started_sub_epochs);
    RepeatBounds& bounds = repeat_bounds_[history_.running_job_id];
    bounds.min = std::max(bounds.min, committed_count - kept_count);
    bounds.max = std::max(bounds.max, started_count - kept_count);
  }
}

// A replica may be promoted as soon as it is in sync.
void TraceChecker::CheckNewStandbys(const Placement& previous, const RunState& state) {
  Run& run = runs_[GetRunOrder(state.run())];
  const Placement& placement = state.placement();
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    for (const uint32_t node : ListActiveNodes(placement, segment)) {
      if (!IsInSync(placement, segment, node) || IsInSync(previous, segment, node)) continue;
      const Replica& replica =
          run.workers[GetNode(placement, node).incarnation()].replicas[segment];
      const uint32_t lag =
          run.CountLead(run.GetOwnerPosition(segment, UINT64_MAX), replica.position);
      record_.Require(lag <= 1, "P4: {} becomes a standby of segment {} while {} sub-epochs behind",
                      GetNode(placement, node).name(), segment, lag);
    }
  }
}

// Whether a blob is only on unavailable nodes, or was lost with three disks.
bool TraceChecker::IsCheckpointUnavailable(const proto::run::Checkpoint& checkpoint) const {
  const auto is_unavailable = [this](const Digest& blob) {
    if (cluster_.CountDurableCopies(blob) == 0) return failures_.MayHaveLostVersions();
    return std::ranges::none_of(cluster_.nodes, [&](const auto& entry) {
      return failures_.IsAvailable(entry.first) && entry.second.HasDurableCopy(blob);
    });
  };
  return std::ranges::any_of(ListCheckpointBlobs(checkpoint, /*includes_pass=*/true),
                             is_unavailable);
}

void TraceChecker::CheckRestart(const RunState& previous) {
  if (!previous.uncommitted_passes().empty()) record_.CountPath("restart with late replicas");
  if (faults_.TakeRowCorruption()) return record_.CountPath("restart after a digest mismatch");
  const size_t failure_count = failures_.CountWorkerFailures();
  if (runs_[GetRunOrder(previous.run())].passes.empty()) {
    // Before the first pass nothing is repeated, and a checkpoint may turn out to be damaged.
    const bool has_faulty_worker =
        std::ranges::any_of(previous.placement().nodes(),
                            [&](const auto& node) { return !failures_.IsAvailable(node.name()); });
    // Each number of workers below all may be found insufficient once.
    const size_t worker_count = previous.placement().nodes_size();
    if (cluster_.scenario.needs_memory_of_all_workers &&
        worker_count < cluster_.worker_names.size() &&
        insufficient_worker_counts_.insert(worker_count).second) {
      return;
    }
    // The holders of a suspended job's checkpoint may have failed while it had no workers.
    if (previous.suspension_count() > 0 && previous.has_resumed_checkpoint() &&
        IsCheckpointUnavailable(previous.resumed_checkpoint())) {
      return;
    }
    return record_.Require(has_faulty_worker || failure_count + failures_.CountDiskFailures() > 0,
                           "P4: ingest restarts without a failure");
  }
  record_.CountPath("restart beyond the tolerated failures");
  record_.Require(
      failure_count + failures_.CountExcludedPeers() >= failures_.GetExpectedReplicaCount(),
      "P4: training restarts after {} failures, with {} replicas expected", failure_count,
      failures_.GetExpectedReplicaCount());
}

LagTrace TraceChecker::GetLagTrace(const RunOrder& order) {
  Run& run = runs_[order];
  return {run.passes, [&run](const proto::job::Node& node, uint32_t segment, uint32_t pass) {
            const Position& position = run.workers[node.incarnation()].replicas[segment].position;
            return position.pass > pass ||
                   (position.pass == pass &&
                    std::ranges::min(position.finished_sub_epochs) == run.grid.size);
          }};
}

void TraceChecker::CheckCommittedPasses(const StoreChange& change) {
  const RunState& state = history_.state;
  const LagTrace trace = GetLagTrace(GetRunOrder(state.run()));
  CheckEndedPasses(*change.previous_state, state, trace, record_);
  std::vector<uint32_t> passes;
  for (uint32_t pass = GetFirstUncommittedPass(*change.previous_state);
       pass < GetFirstUncommittedPass(state); ++pass) {
    const PassSpec& spec = trace.passes.at(pass);
    if (spec.trained_epoch > 0 || spec.initialization_pass > 0) passes.push_back(pass);
  }
  record_.Require(passes.size() == change.epochs.size(), "P3: {} epochs commit with {} ledgers",
                  passes.size(), change.epochs.size());
  for (size_t index = 0; index < std::min(passes.size(), change.epochs.size()); ++index)
    CheckEpoch(change.epochs[index], passes[index]);
}

void TraceChecker::CheckEpoch(const proto::run::EpochRecord& epoch, uint32_t pass) {
  const RunOrder order = GetRunOrder(history_.state.run());
  const Placement& placement = history_.state.placement();
  const Grid& grid = runs_[order].grid;
  if (grid.first_stripes) record_.CountPath("epoch on unequal segments");
  record_.Require(runs_[order].passes.at(pass).trained_epoch == epoch.epoch(),
                  "P3: epoch {} is not that of pass {}", epoch.epoch(), pass);
  record_.Require(runs_[order].passes.at(pass).initialization_pass == epoch.initialization_pass(),
                  "P3: initialization pass {} is not pass {}", epoch.initialization_pass(), pass);
  if (visits_.HasEpoch(order, pass)) {
    visits_.CheckLedger(order, pass, epoch);
    for (const uint32_t node : ListParticipants(placement)) {
      uint32_t& count =
          runs_[order].workers[GetNode(placement, node).incarnation()].known_repeated_sub_epochs;
      count =
          std::max<uint64_t>(count, visits_.CountKnownLostSubEpochs(order, placement.generation()));
    }
  }
  for (const proto::job::StripeEntry& entry : epoch.stripes()) {
    const uint32_t segment = grid.GetSegment(entry.stripe());
    const size_t index = entry.stripe() - grid.GetFirstStripe(segment);
    for (const uint32_t node : ListActiveNodes(placement, segment)) {
      const Replica& replica =
          runs_[order].workers[GetNode(placement, node).incarnation()].replicas[segment];
      record_.Require(replica.position.GetSubEpochs(pass, index) >= grid.size,
                      "P3: epoch {} commits before {} has finished it", epoch.epoch(),
                      GetNode(placement, node).name());
    }
    if (entry.owners_size() > 1) record_.CountPath("ledger entry with several owners");
    uint64_t generation = 0;
    for (const proto::job::OwnerSpan& span : entry.owners()) {
      const Placement* owner_placement = history_.FindPlacement(order, span.generation());
      record_.Require(span.generation() > std::exchange(generation, span.generation()) &&
                          owner_placement != nullptr &&
                          GetOwner(*owner_placement, segment) == span.node(),
                      "P3: the ledger names a wrong owner of stripe {}", entry.stripe());
    }
  }
}

std::string TraceChecker::DescribeRetainedState() const {
  if (cluster_.simulator.GetTime() - last_report_time_ < 500ms)
    return "a worker still reports a run";
  for (const std::string& name : cluster_.worker_names) {
    const SimulatedCluster::Process* process = cluster_.FindProcess(name);
    for (const Channel channel : kPeerChannels) {
      if (process != nullptr && process->network.CountQueuedPackets(channel) > 0)
        return name + " still queues packets";
    }
  }
  return attachment_token_.use_count() > 1 ? "workers still hold rows or ratings" : "";
}

}  // namespace dsgd
