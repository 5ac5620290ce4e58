#include "protocol/coordinator_link.h"

#include <algorithm>

#include "base/proto.h"
#include "protocol/link_padding.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Longer than a change of leader, so that training continues through one.
constexpr Duration kLeaseDuration = 3s;
// After this time without a confirmed heartbeat, the node also looks for another leader.
constexpr Duration kDiscoveryDelay = 4 * kHeartbeatInterval;
// A new leader announces itself to the nodes that it knows. So the workers of a cluster that has
// relays look for it only at this interval, and others back off to it, to spare the meta nodes.
constexpr Duration kMaxDiscoveryInterval = 10s;
constexpr int kDiscoveryBackoffDivisor = 4;  // Of the time without a leader.
// Within this time, the other heartbeats of a relay's group usually arrive.
constexpr Duration kMaxHeartbeatRelayDelay = 40ms;

proto::link::Identity EncodeIdentity(const NodeIdentity& identity) {
  proto::link::Identity hello;
  hello.set_name(identity.name);
  hello.set_is_meta(identity.role == NodeRole::kMeta);
  hello.set_failure_domain(identity.failure_domain);
  hello.set_http_address(identity.http_address);
  hello.set_incarnation(identity.incarnation);
  hello.set_pid(identity.pid);
  hello.set_thread_count(identity.thread_count);
  hello.set_processor_model(identity.capacity.processor_model);
  hello.set_cpu_count(identity.capacity.cpu_count);
  hello.set_updates_per_cpu_second(identity.capacity.updates_per_cpu_second);
  hello.set_memory_limit_bytes(identity.memory_limit_bytes);
  hello.set_certificate_expires_at_ms(identity.certificate_expires_at_ms);
  return hello;
}

}  // namespace

CoordinatorLink::CoordinatorLink(NodeIdentity identity, std::vector<Address> meta_addresses,
                                 EventLoop& loop, Network& network, CatalogBinding* catalog,
                                 ElectionTimeout election_timeout)
    : identity_(std::move(identity)),
      meta_addresses_(std::move(meta_addresses)),
      loop_(loop),
      network_(network),
      catalog_(catalog),
      lease_duration_(election_timeout.Scale(kLeaseDuration)),
      router_(loop, network),
      confirmed_at_(loop.GetTime()) {
  router_.Listen(Channel::kHeartbeatReply, std::bind_front(&CoordinatorLink::ReceiveReply, this));
  router_.Listen(Channel::kFromCoordinator,
                 [this](const LinkRoute&, Packet packet) { ReceivePayload(std::move(packet)); });
  if (identity_.role == NodeRole::kWorker) {
    router_.Listen(Channel::kHeartbeat, {});
    router_.Listen(Channel::kToCoordinator, {});
  }
  loop_.Post(scope_.Bind([this] { DiscoverLeader(); }));
}

void CoordinatorLink::SetHandler(Topic topic, Handler handler) {
  handlers_[topic] = std::move(handler);
}

void CoordinatorLink::Send(Topic topic, Packet packet, Urgency urgency) {
  if (stream_) stream_->Send(topic, std::move(packet), urgency);
}

bool CoordinatorLink::HasLease() const {
  return stream_ && loop_.GetTime() - confirmed_at_ < lease_duration_;
}

bool CoordinatorLink::IsCoordinatorAbsent() const {
  const auto is_refused = [this](const Address& address) {
    return network_.IsRefused(address, Channel::kHeartbeat);
  };
  return !stream_ || (!HasLease() && std::ranges::all_of(meta_addresses_, is_refused));
}

void CoordinatorLink::SetFault(std::string reason) { fault_ = std::move(reason); }

void CoordinatorLink::SetJoiningReasonSource(std::function<std::string()> get_reason) {
  get_joining_reason_ = std::move(get_reason);
}

void CoordinatorLink::DiscoverLeader() {
  const Duration age = loop_.GetTime() - confirmed_at_;
  if (!stream_ || is_unrecorded_ || age > (is_relayed_ ? kMaxDiscoveryInterval : kDiscoveryDelay)) {
    const auto stalled = network_.ListStalledPeers(Channel::kHeartbeat, kHeartbeatInterval / 2);
    for (const Address& address : meta_addresses_) {
      if (std::ranges::count(stalled, address) == 0) SendHello({address});
    }
  }
  loop_.PostAfter(
      is_relayed_ && !is_unrecorded_
          ? kMaxDiscoveryInterval
          : std::clamp(age / kDiscoveryBackoffDivisor, kHeartbeatInterval, kMaxDiscoveryInterval),
      scope_.Bind([this] { DiscoverLeader(); }));
}

void CoordinatorLink::SendHello(const LinkRoute& route) {
  proto::link::Heartbeat heartbeat;
  heartbeat.set_node_time(loop_.GetTime().time_since_epoch().count());
  *heartbeat.mutable_hello() = EncodeIdentity(identity_);
  heartbeat.set_is_leaving(is_leaving_);
  heartbeat.set_term(session_.first);
  if (catalog_ != nullptr) {
    *heartbeat.mutable_catalog() = catalog_->GetState();
    heartbeat.set_accepts_any_catalog(catalog_->AcceptsAnyCatalog());
  }
  router_.Send(
      route, Channel::kHeartbeat,
      CreateLinkPacket(heartbeat.SerializeAsString(), stream_ && stream_->HasOverduePacket()),
      route.relay.empty() ? Duration() : kMaxHeartbeatRelayDelay);
}

void CoordinatorLink::SendHeartbeat(const LinkRoute& route, int64_t leader_time) {
  proto::link::Heartbeat heartbeat;
  heartbeat.set_term(session_.first);
  heartbeat.set_session(session_.second);
  heartbeat.set_node_time(loop_.GetTime().time_since_epoch().count());
  heartbeat.set_leader_time(leader_time);
  heartbeat.set_fault(fault_);
  heartbeat.set_is_leaving(is_leaving_);
  if (get_joining_reason_) heartbeat.set_joining_reason(get_joining_reason_());
  heartbeat.set_received_payload_count(stream_->GetReceivedCount());
  for (const Address& worker : std::exchange(responding_workers_, {}))
    heartbeat.add_responding_workers(worker);
  router_.Send(route, Channel::kHeartbeat,
               CreateLinkPacket(heartbeat.SerializeAsString(), stream_->HasOverduePacket()),
               is_relayed_ ? kMaxHeartbeatRelayDelay : Duration());
}

void CoordinatorLink::SendProbe(const Address& peer, bool is_response) {
  proto::link::HeartbeatReply probe;
  probe.set_is_probe(!is_response);
  probe.set_is_probe_response(is_response);
  router_.Send({peer}, Channel::kHeartbeatReply,
               CreateLinkPacket(probe.SerializeAsString(), /*is_padded=*/true));
}

void CoordinatorLink::ReceiveReply(const LinkRoute& route, const Packet& packet) {
  const auto reply = ParseProto<proto::link::HeartbeatReply>(packet.header);
  if (reply.is_probe_response()) responding_workers_.insert(route.peer);
  if (std::ranges::count(meta_addresses_, route.peer) == 0) return;
  if (reply.is_probe()) return SendProbe(route.peer, /*is_response=*/true);
  if (reply.has_catalog() && (!AcceptCatalog(route, reply.catalog()) || reply.session() == 0))
    return;
  if (reply.session() == 0 && reply.term() >= session_.first) return SendHello(route);
  const SessionId session{reply.term(), reply.session()};
  if (reply.incarnation() != identity_.incarnation || session < session_) return;
  const bool is_new_session = std::exchange(session_, session) != session;
  const TimePoint node_time{Duration(reply.node_time())};
  if (is_new_session) {
    StartSession(route);
  } else if (node_time > confirmed_at_) {
    stream_->ConfirmRoute(reply.relay(), reply.received_payload_count());
  }
  confirmed_at_ = std::max(confirmed_at_, node_time);
  is_relayed_ |= !route.relay.empty();
  has_repair_ended_ |= reply.has_repair_ended();
  may_exit_ |= reply.may_exit();
  if (std::exchange(is_unrecorded_, reply.is_unrecorded()) && !is_unrecorded_)
    DisconnectOtherMetaNodes();
  SendHeartbeat(route, reply.leader_time());
  for (const Address& worker : reply.probe_targets()) SendProbe(worker, /*is_response=*/false);
  if (!is_new_session) return;
  for (const auto& [topic, handler] : handlers_) {
    if (handler.on_session_started) handler.on_session_started();
  }
}

bool CoordinatorLink::AcceptCatalog(const LinkRoute& route,
                                    const proto::link::CatalogState& state) {
  return catalog_ == nullptr ||
         catalog_->AcceptLeader(state, scope_.Bind([this, route] { SendHello(route); }));
}

void CoordinatorLink::StartSession(const LinkRoute& route) {
  leader_ = route.peer;
  is_relayed_ = false;
  stream_.emplace(loop_, router_, Channel::kToCoordinator, session_, route);
  DisconnectOtherMetaNodes();
}

void CoordinatorLink::DisconnectOtherMetaNodes() {
  for (const Address& address : meta_addresses_) {
    if (address == leader_) continue;
    network_.Disconnect(address, Channel::kHeartbeat);
    network_.Disconnect(address, Channel::kToCoordinator);
  }
}

void CoordinatorLink::ReceivePayload(Packet packet) {
  auto payload = ParseProto<proto::link::Payload>(packet.header);
  if (!stream_ || SessionId{payload.term(), payload.session()} != session_) return;
  stream_->Receive(std::move(payload), std::move(packet.attachments),
                   [this](Topic topic, Packet content) {
                     const Handler& handler = handlers_[topic];
                     if (handler.on_packet) handler.on_packet(std::move(content));
                   });
}

}  // namespace dsgd
