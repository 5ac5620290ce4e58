#include "coordinator/membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "base/proto.h"
#include "coordinator/membership/failure_timeout.h"
#include "protocol/coordinator_link.h"
#include "protocol/link_padding.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr int kTicksPerRound = 2;
constexpr Duration kTickInterval = kHeartbeatInterval / kTicksPerRound;
constexpr int kRetainedPercentPerTick = 99;  // A half-life of 3.5 s.
constexpr Duration kIsolationDelay = 2s;     // After the sessions have ended.
// The network forgets a refusal whenever the router closes the stalled stream.
constexpr Duration kRefusalLifetime = 5s;
// For nodes that it does not know, a term waits until it is kMinSettleTime old and none has arrived
// for kQuietTime.
constexpr Duration kMinSettleTime = 600ms;
constexpr Duration kQuietTime = 300ms;
// These limit the packets that bypass the relays. Otherwise an overloaded leader, to which all
// workers seem late, would add to its own load.
constexpr size_t kMaxDirectRequestsPerRound = 24;
constexpr size_t kMaxDirectAnnouncementsPerRound = 4;
// The other meta nodes probe this many workers at a time, for this many rounds.
constexpr size_t kMaxProbeTargetCount = 32;
constexpr uint64_t kRoundsPerProbeSelection = 50;
// Workers that have been silent for longer are probed only if there are few others.
constexpr Duration kProbePriorityTime = 1min;
// A worker that returns may answer a probe this long before it has a session.
constexpr Duration kSessionStartTimeout = 1s;

// Returns up to `max_count` of `values`. The next round continues after them.
template <typename Value>
std::vector<Value> SelectRoundRobin(const std::vector<Value>& values, size_t max_count,
                                    uint64_t round) {
  std::vector<Value> selected(std::min(values.size(), max_count));
  for (size_t index = 0; index < selected.size(); ++index) {
    selected[index] = values[(round * max_count + index) % values.size()];
  }
  return selected;
}

NodeIdentity ReadIdentity(const Address& address, const proto::link::Identity& hello) {
  return {.name = hello.name(),
          .role = hello.is_meta() ? NodeRole::kMeta : NodeRole::kWorker,
          .failure_domain = hello.failure_domain(),
          .address = address,
          .http_address = hello.http_address(),
          .incarnation = hello.incarnation(),
          .pid = hello.pid(),
          .thread_count = hello.thread_count(),
          .memory_limit_bytes = hello.memory_limit_bytes(),
          .certificate_expires_at_ms = hello.certificate_expires_at_ms(),
          .capacity = {hello.processor_model(), hello.cpu_count(), hello.updates_per_cpu_second()}};
}

}  // namespace

Membership::Membership(uint64_t term, EventLoop& loop, Network& network, size_t relay_group_count)
    : term_(term),
      loop_(loop),
      network_(network),
      router_(loop, network),
      relay_groups_(relay_group_count),
      started_at_(loop.GetTime()),
      last_tick_(started_at_),
      last_arrival_(started_at_),
      failure_timeout_(ComputeFailureTimeout({})) {
  router_.Listen(Channel::kHeartbeat, std::bind_front(&Membership::ReceiveHeartbeat, this));
  router_.Listen(Channel::kToCoordinator, std::bind_front(&Membership::ReceivePayload, this));
  loop_.Post(scope_.Bind([this] { RunTick(); }));
}

Membership::~Membership() {
  handlers_.clear();
  while (!sessions_.empty()) EndSession(Address(sessions_.begin()->first));
}

void Membership::SetHandler(Topic topic, Handler handler) { handlers_[topic] = std::move(handler); }

bool Membership::HasLostMostWorkers() const {
  const TimePoint ended_before = loop_.GetTime() - kIsolationDelay;
  size_t worker_count = 0;
  size_t lost_count = 0;
  for (const auto& [name, node] : nodes_) {
    if (node.identity.role != NodeRole::kWorker || node.is_draining || !known_nodes_.contains(name))
      continue;
    ++worker_count;
    lost_count += !node.is_live && node.session_ended_at < ended_before ? 1 : 0;
  }
  return 2 * lost_count > worker_count && lost_count >= std::min<size_t>(worker_count, 3);
}

bool Membership::IsExpectedWorker(const NodeIdentity& node) const {
  return node.role == NodeRole::kWorker && !IsDraining(node.name);
}

size_t Membership::CountExpectedWorkers() const {
  return std::ranges::count_if(
      known_nodes_, [this](const auto& entry) { return IsExpectedWorker(entry.second); });
}

size_t Membership::CountKnownNodes(NodeRole role) const {
  return std::ranges::count(std::views::values(known_nodes_), role, &NodeIdentity::role);
}

std::set<std::string> Membership::ListSilentWorkers(Duration min_age) const {
  std::set<std::string> names;
  for (const auto& [name, identity] : known_nodes_) {
    const auto node = nodes_.find(name);
    if (!IsExpectedWorker(identity) || (node != nodes_.end() && node->second.is_live)) continue;
    const TimePoint since = node != nodes_.end() ? node->second.session_ended_at : last_arrival_;
    if (loop_.GetTime() - since >= min_age &&
        (lacks_most_meta_nodes_ ||
         probe_results_.IsResponding(identity.address, loop_.GetTime(), kSessionStartTimeout))) {
      names.insert(name);
    }
  }
  return names;
}

bool Membership::LacksMostMetaNodes() const {
  const size_t live_count = std::ranges::count_if(nodes_, [](const auto& entry) {
    return entry.second.is_live && entry.second.identity.role == NodeRole::kMeta;
  });
  return 2 * live_count < CountKnownNodes(NodeRole::kMeta);
}

Duration Membership::GetEarlierSilence(const std::string& name) const {
  return earlier_silences_.contains(name) && !nodes_.contains(name) ? earlier_silences_.at(name)
                                                                    : Duration();
}

bool Membership::IsAnnouncementRefused(const Address& address) const {
  if (MayOthersReach(address)) return false;
  const auto refusal = refusal_times_.find(address);
  return refusal != refusal_times_.end() && loop_.GetTime() - refusal->second < kRefusalLifetime;
}

void Membership::Send(const std::string& name, Topic topic, Packet packet) {
  const auto node = nodes_.find(name);
  if (node == nodes_.end() || !node->second.is_live) return;
  sessions_.at(node->second.identity.address)
      .stream.Send(topic, std::move(packet), Urgency::kAwaited);
}

void Membership::SetCatalogState(proto::link::CatalogState state) {
  catalog_state_ = std::move(state);
  RequestHeartbeats();
}

void Membership::SendToWorkers(Topic topic, const Packet& packet) {
  for (const auto& [name, node] : nodes_) {
    if (node.identity.role == NodeRole::kWorker) Send(name, topic, packet);
  }
}

void Membership::AddKnownNode(const NodeIdentity& identity) {
  known_nodes_[identity.name] = identity;
  are_relay_groups_stale_ = true;
}

void Membership::RemoveKnownNode(const std::string& name) {
  known_nodes_.erase(name);
  are_relay_groups_stale_ = true;
}

bool Membership::IsKnownDead(const std::string& name) const {
  const auto node = nodes_.find(name);
  if (node != nodes_.end()) return !node->second.is_live;
  return is_settled_ || earlier_dead_names_.contains(name);
}

bool Membership::HasDied(const NodeIdentity& node) const {
  const auto record = nodes_.find(node.name);
  const TimePoint since = record != nodes_.end() ? record->second.session_ended_at : started_at_;
  return is_settled_ && IsKnownDead(node.name) && loop_.GetTime() - since > kIsolationDelay &&
         !MayOthersReach(node.address);
}

void Membership::SetDraining(const std::string& name, bool is_draining) {
  if (is_draining) {
    draining_names_.insert(name);
  } else {
    draining_names_.erase(name);
  }
  const auto node = nodes_.find(name);
  if (node == nodes_.end() || node->second.is_leaving || node->second.is_draining == is_draining)
    return;
  node->second.is_draining = is_draining;
  NotifyHandlers(node->second);
}

void Membership::RunTick() {
  const TimePoint now = loop_.GetTime();
  // Time for which this process did not run is no evidence against other nodes.
  const Duration own_delay = std::max(Duration::zero(), now - last_tick_ - 2 * kTickInterval);
  last_tick_ = now;
  last_arrival_ = std::min(now, last_arrival_ + own_delay);
  UpdateFailureTimeout(now, own_delay);
  for (const auto& [name, node] : nodes_) {
    if (!node.is_live || now - node.last_heard <= failure_timeout_) continue;
    spdlog::warn("node {} has timed out at a heartbeat age of {:.2f} s", name,
                 ToSeconds(now - node.last_heard));
    EndSession(node.identity.address);
  }
  if (tick_count_++ % kTicksPerRound == 0) StartRound();
  if (!is_settled_) UpdateSettlement(now);
  loop_.PostAfter(kTickInterval, scope_.Bind([this] { RunTick(); }));
}

void Membership::UpdateFailureTimeout(TimePoint now, Duration own_delay) {
  own_delay_ = std::max(own_delay_ * kRetainedPercentPerTick / 100, own_delay);
  HeartbeatAges ages{.leader_delay = own_delay_};
  for (auto& [name, node] : nodes_) {
    if (!node.is_live) continue;
    node.last_heard = std::min(now, node.last_heard + own_delay);
    // Evidence of overload ages only while the node is on time.
    if (now - node.last_heard <= 3 * kHeartbeatInterval) {
      node.peak_heartbeat_age = node.peak_heartbeat_age * kRetainedPercentPerTick / 100;
    }
    if (node.identity.role != NodeRole::kWorker) continue;
    ages.recent_peaks.push_back(node.peak_heartbeat_age);
    ages.current_ages.push_back(now - node.last_heard);
  }
  for (const NodeIdentity* node : ListAwaitedNodes()) {
    if (node->role == NodeRole::kWorker) ages.current_ages.push_back(now - last_arrival_);
  }
  failure_timeout_ = ComputeFailureTimeout(std::move(ages));
}

std::vector<const NodeIdentity*> Membership::ListAwaitedNodes() const {
  if (is_settled_) return {};
  std::vector<const NodeIdentity*> awaited;
  for (const auto& [name, identity] : known_nodes_) {
    if (!nodes_.contains(name) && !IsKnownDead(name)) awaited.push_back(&identity);
  }
  return awaited;
}

// The timeout of an awaited node does not start while other nodes arrive, or while the connections
// to its relays are being established.
void Membership::UpdateSettlement(TimePoint now) {
  const Duration running_time = kTickInterval * static_cast<int64_t>(tick_count_ - 1);
  if (relay_groups_.HasUnreachedGroup() && running_time < kMaxFailureTimeout) last_arrival_ = now;
  const size_t awaited_count = ListAwaitedNodes().size();
  if (running_time < kMinSettleTime ||
      now - last_arrival_ <= (awaited_count > 0 ? failure_timeout_ : kQuietTime)) {
    return;
  }
  spdlog::info("term {} has settled after {:.2f} s, with {} nodes present and {} absent", term_,
               ToSeconds(now - started_at_), nodes_.size(), awaited_count);
  is_settled_ = true;
  are_relay_groups_stale_ = true;
}

void Membership::StartRound() {
  ++round_;
  if (std::exchange(are_relay_groups_stale_, false)) {
    std::vector<RelayGroups::Worker> workers;
    for (const auto& [name, identity] : known_nodes_) {
      if (identity.role == NodeRole::kWorker)
        workers.push_back({identity.address, IsKnownDead(name)});
    }
    relay_groups_.SetWorkers(workers);
  }
  lacks_most_meta_nodes_ = LacksMostMetaNodes();
  SelectProbeTargets();
  if (is_settled_) {
    UpdateReadiness();
    ConfirmHandovers();
  }
  RequestHeartbeats();
  AnnounceTerm();
}

// A node may replace one whose death has yet to be detected. So the repair counts as ended only
// once every other node has been heard, or has timed out, after the start of the node's session.
void Membership::UpdateReadiness() {
  TimePoint all_heard_at = last_tick_;
  for (const auto& [name, node] : nodes_) {
    if (node.is_live) all_heard_at = std::min(all_heard_at, node.last_heard);
  }
  for (auto& [address, session] : sessions_) {
    if (session.is_live && !session.has_repair_ended && session.started_at < all_heard_at)
      session.has_repair_ended = !is_repairing_(session.identity);
  }
}

// A handover also ends if its data has no target. That is valid only if no other leader has one.
bool Membership::IsCutOffFromRecipients() const {
  size_t live_count = 0;
  bool has_cut_off_worker = false;
  for (const auto& [name, identity] : known_nodes_) {
    const auto node = nodes_.find(name);
    const bool has_record = node != nodes_.end();
    if (!IsExpectedWorker(identity) || (has_record && node->second.is_leaving)) continue;
    if (has_record && node->second.is_live) {
      ++live_count;
    } else {
      has_cut_off_worker |= !HasDied(identity);
    }
  }
  return has_cut_off_worker && live_count < kHandoverCopyCount;
}

void Membership::ConfirmHandovers() {
  if (is_confirming_handovers_) return;
  std::vector<std::pair<Address, uint64_t>> finished;  // With the sessions' numbers.
  for (const auto& [name, node] : nodes_) {
    if (!node.is_live || !node.is_leaving) continue;
    const Session& session = sessions_.at(node.identity.address);
    if (!session.may_exit && !is_handing_over_(name))
      finished.emplace_back(node.identity.address, session.number);
  }
  if (finished.empty() || IsCutOffFromRecipients()) return;
  is_confirming_handovers_ = true;
  confirm_leadership_(scope_.Bind([this, finished] {
    is_confirming_handovers_ = false;
    for (const auto& [address, number] : finished) {
      const auto session = sessions_.find(address);
      if (session != sessions_.end() && session->second.number == number)
        session->second.may_exit = true;
    }
  }));
}

// Probes start after half of the failure timeout, so that their results precede a session's end.
void Membership::SelectProbeTargets() {
  std::array<std::vector<Address>, 2> addresses;  // By priority.
  for (const auto& [name, identity] : known_nodes_) {
    const auto node = nodes_.find(name);
    const Duration age =
        last_tick_ - (node != nodes_.end() ? node->second.last_heard : started_at_);
    if (identity.role != NodeRole::kWorker || age <= failure_timeout_ / 2) continue;
    const bool is_long_dead =
        age > kProbePriorityTime || (node == nodes_.end() && earlier_dead_names_.contains(name));
    addresses.at(is_long_dead ? 1 : 0).push_back(identity.address);
  }
  probe_targets_.clear();
  for (const std::vector<Address>& candidates : addresses) {
    std::ranges::move(SelectRoundRobin(candidates, kMaxProbeTargetCount - probe_targets_.size(),
                                       round_ / kRoundsPerProbeSelection),
                      std::back_inserter(probe_targets_));
  }
}

std::optional<LinkRoute> Membership::FindRelayedRoute(const NodeIdentity& node) const {
  const Address* relay = relay_groups_.FindRelay(node.address, round_);
  if (relay == nullptr || node.role != NodeRole::kWorker) return std::nullopt;
  return LinkRoute{node.address, *relay == node.address ? Address() : *relay};
}

// After half of the failure timeout without a relayed heartbeat, a worker is also asked directly,
// unless its relays work and the direct route is not known to.
void Membership::RequestHeartbeats() {
  const uint64_t overdue_round =
      round_ - std::min<uint64_t>(round_, failure_timeout_ / kHeartbeatInterval / 2 - 1);
  std::vector<const Session*> overdue_sessions;
  for (const auto& [address, session] : sessions_) {
    if (!session.is_live) continue;
    const std::optional<LinkRoute> route = FindRelayedRoute(session.identity);
    SendReply(session, route.value_or(LinkRoute{address}));
    if (route && session.relayed_round < overdue_round &&
        (session.stream.GetRelay().empty() ||
         relay_groups_.HasLostRelays(address, overdue_round))) {
      overdue_sessions.push_back(&session);
    }
  }
  for (const Session* session :
       SelectRoundRobin(overdue_sessions, kMaxDirectRequestsPerRound, round_)) {
    SendReply(*session, {session->identity.address});
  }
}

// A node does not look for this leader by itself while a deposed one still answers it.
void Membership::AnnounceTerm() {
  proto::link::HeartbeatReply announcement;
  announcement.set_term(term_);
  const Packet packet{announcement.SerializeAsString()};
  std::vector<const Address*> relayed_addresses;
  for (const auto& [name, identity] : known_nodes_) {
    const auto session = sessions_.find(identity.address);
    if (session != sessions_.end() && session->second.is_live) continue;
    if (network_.IsRefused(identity.address, Channel::kHeartbeatReply))
      refusal_times_[identity.address] = last_tick_;
    const std::optional<LinkRoute> route = FindRelayedRoute(identity);
    router_.Send(route.value_or(LinkRoute{identity.address}), Channel::kHeartbeatReply, packet);
    if (route) relayed_addresses.push_back(&identity.address);
  }
  if (!is_settled_ && last_tick_ - last_arrival_ <= failure_timeout_ / 2) return;
  for (const Address* address :
       SelectRoundRobin(relayed_addresses, kMaxDirectAnnouncementsPerRound, round_)) {
    router_.Send({*address}, Channel::kHeartbeatReply, packet);
  }
}

void Membership::SendReply(const Session& session, const LinkRoute& route) {
  proto::link::HeartbeatReply reply;
  reply.set_term(term_);
  reply.set_session(session.number);
  reply.set_incarnation(session.identity.incarnation);
  reply.set_node_time(session.node_time);
  reply.set_leader_time(loop_.GetTime().time_since_epoch().count());
  reply.set_received_payload_count(session.stream.GetReceivedCount());
  reply.set_relay(session.stream.GetRelay());
  reply.set_is_unrecorded(is_recorded_ && !is_recorded_(session.identity));
  reply.set_has_repair_ended(session.has_repair_ended);
  reply.set_may_exit(session.may_exit);
  *reply.mutable_catalog() = catalog_state_;
  if (session.identity.role == NodeRole::kMeta && route.peer != network_.GetLocalAddress())
    reply.mutable_probe_targets()->Assign(probe_targets_.begin(), probe_targets_.end());
  const bool is_padded =
      session.stream.HasOverduePacket() || overdue_addresses_.contains(route.peer);
  router_.Send(route, Channel::kHeartbeatReply,
               CreateLinkPacket(reply.SerializeAsString(), is_padded));
}

void Membership::ReceiveHeartbeat(const LinkRoute& route, const Packet& packet) {
  const auto heartbeat = ParseProto<proto::link::Heartbeat>(packet.header);
  if (!route.relay.empty()) relay_groups_.RecordRelayedPacket(route.peer, round_);
  if (heartbeat.has_hello() && is_admitted_ && !is_admitted_(heartbeat)) {
    proto::link::HeartbeatReply refusal;
    *refusal.mutable_catalog() = catalog_state_;
    return router_.Send(route, Channel::kHeartbeatReply, {refusal.SerializeAsString()});
  }
  if (heartbeat.has_hello()) {
    Session& session = OfferSession(route, ReadIdentity(route.peer, heartbeat.hello()));
    session.node_time = std::max(session.node_time, heartbeat.node_time());
    session.is_leaving |= heartbeat.is_leaving();
    if (!session.is_live) SendReply(session, route);
    return;
  }
  NodeRecord* node = ConfirmSession(route.peer, heartbeat.term(), heartbeat.session());
  if (node == nullptr) return;
  const TimePoint now = loop_.GetTime();
  node->peak_heartbeat_age = std::max(node->peak_heartbeat_age, now - node->last_heard);
  node->last_heard =
      std::clamp(TimePoint(Duration(heartbeat.leader_time())), node->last_heard, now);
  for (const Address& worker : heartbeat.responding_workers())
    probe_results_.RecordResponse(worker, now);
  Session& session = sessions_.at(route.peer);
  if (!route.relay.empty()) session.relayed_round = round_;
  if (heartbeat.node_time() < session.node_time) return;  // A newer one took a faster route.
  session.node_time = heartbeat.node_time();
  session.stream.ConfirmRoute(route.relay, heartbeat.received_payload_count());
  node->joining_reason = heartbeat.joining_reason();
  const bool starts_leaving = heartbeat.is_leaving() && !node->is_leaving;
  if (starts_leaving) {
    spdlog::info("node {} is leaving", node->identity.name);
    node->is_leaving = node->is_draining = true;
  }
  if (std::exchange(node->fault, heartbeat.fault()) != heartbeat.fault() || starts_leaving)
    NotifyHandlers(*node);
}

void Membership::ReceivePayload(const LinkRoute& route, Packet packet) {
  auto payload = ParseProto<proto::link::Payload>(packet.header);
  const NodeRecord* node = ConfirmSession(route.peer, payload.term(), payload.session());
  if (node == nullptr) return;
  const auto deliver = [&](Topic topic, Packet content) {
    // A copy, because the call may replace the handler.
    const auto on_packet = handlers_[topic].on_packet;
    if (on_packet) on_packet(*node, std::move(content));
  };
  sessions_.at(route.peer)
      .stream.Receive(std::move(payload), std::move(packet.attachments), deliver);
}

Membership::Session& Membership::OfferSession(const LinkRoute& route, NodeIdentity identity) {
  if (const auto session = sessions_.find(route.peer); session != sessions_.end()) {
    if (session->second.identity.incarnation == identity.incarnation) return session->second;
    EndSession(route.peer);
  }
  if (!nodes_.contains(identity.name)) last_arrival_ = loop_.GetTime();
  const uint64_t number = TakeSequenceNumber();
  Session session{std::move(identity),
                  number,
                  {loop_, router_, Channel::kFromCoordinator, {term_, number}, route}};
  return sessions_.emplace(route.peer, std::move(session)).first->second;
}

NodeRecord* Membership::ConfirmSession(const Address& sender, uint64_t term, uint64_t number) {
  const auto entry = sessions_.find(sender);
  if (term != term_ || entry == sessions_.end() || entry->second.number != number) return nullptr;
  Session& session = entry->second;
  const auto [record, is_first] = nodes_.try_emplace(session.identity.name);
  NodeRecord& node = record->second;
  if (session.is_live) return &node;
  if (node.is_live) EndSession(node.identity.address);  // The node has moved to a new address.
  session.is_live = true;
  refusal_times_.erase(sender);
  overdue_addresses_.erase(sender);
  probe_results_.ForgetWorker(sender);
  const TimePoint now = session.started_at = loop_.GetTime();
  if (is_first) {
    node.last_heard = started_at_;
    last_arrival_ = now;
  }
  // A known process that arrives late, or returns soon after it timed out, is evidence of overload.
  const Duration age = now - node.last_heard;
  const bool was_late =
      known_nodes_[session.identity.name].incarnation == session.identity.incarnation &&
      age < kMaxFailureTimeout;
  AddKnownNode(session.identity);
  const bool is_meta = session.identity.role == NodeRole::kMeta;
  if (!is_meta) last_session_change_ = now;
  node = {.identity = session.identity,
          .is_live = true,
          .is_draining = session.is_leaving || IsDraining(session.identity.name),
          .is_leaving = session.is_leaving,
          .joining_reason = is_meta ? "awaiting its first heartbeat" : "",
          .last_heard = now,
          .peak_heartbeat_age = was_late ? age : Duration::zero()};
  NotifyHandlers(node);
  return &node;
}

void Membership::EndSession(const Address& address) {
  const Session session = std::move(sessions_.extract(address).mapped());
  network_.Disconnect(address, Channel::kHeartbeatReply);
  network_.Disconnect(address, Channel::kFromCoordinator);
  if (!session.is_live) return;
  if (session.stream.HasOverduePacket()) overdue_addresses_.insert(address);
  NodeRecord& node = nodes_.at(session.identity.name);
  node.is_live = false;
  are_relay_groups_stale_ = true;
  node.session_ended_at = loop_.GetTime();
  if (node.identity.role == NodeRole::kWorker) last_session_change_ = node.session_ended_at;
  NotifyHandlers(node);
}

void Membership::NotifyHandlers(const NodeRecord& node) {
  // A copy, because a call may replace a handler.
  for (const auto& [topic, handler] : std::map(handlers_)) {
    if (handler.on_node_changed) handler.on_node_changed(node);
  }
}

}  // namespace dsgd
