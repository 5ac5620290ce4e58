// A node's session with the leading coordinator: discovery, heartbeats, the lease and messages.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/election_timeout.h"
#include "base/event_loop.h"
#include "net/network.h"
#include "protocol/catalog_binding.h"
#include "protocol/node_identity.h"
#include "protocol/payload_stream.h"

namespace dsgd {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);

// Every node has one, meta nodes too, and a worker's also relays for others. It runs on the event
// loop.
//
// Within a session, messages arrive in order and exactly once. A new session starts with each new
// leader and after the coordinator has declared this node dead; messages of earlier sessions are
// dropped, so each service sends its whole state again.
class CoordinatorLink {
 public:
  struct Handler {
    std::function<void()> on_session_started;
    // May throw Error to reject a malformed packet.
    std::function<void(Packet)> on_packet;
  };

  // With a null `catalog`, the node's data is tied to no catalog.
  CoordinatorLink(NodeIdentity identity, std::vector<Address> meta_addresses, EventLoop& loop,
                  Network& network, CatalogBinding* catalog = nullptr,
                  ElectionTimeout election_timeout = {});

  const NodeIdentity& GetIdentity() const { return identity_; }
  // The peer address of the leader of the newest session; empty before the first.
  const Address& GetLeaderAddress() const { return leader_; }
  void SetHandler(Topic topic, Handler handler);

  // Drops `packet` if there is no session.
  void Send(Topic topic, Packet packet, Urgency urgency = Urgency::kAwaited);

  // Whether the coordinator has answered recently. A worker trains only while it has (P5).
  bool HasLease() const;
  // Whether the cluster has, since this process started, had all the copies and replicas that it
  // can rebuild. It stays true, so the restart of one node does not affect the readiness of others.
  bool HasRepairEnded() const { return has_repair_ended_; }

  // Makes this node NodeRecord::is_leaving for every leader from now on.
  void AnnounceDeparture() { is_leaving_ = true; }
  // Whether a leader has then confirmed the end of the handover.
  bool MayExit() const { return may_exit_; }
  // Whether this process has never had a session, or the processes of all meta nodes have ended.
  bool IsCoordinatorAbsent() const;

  // Whether an order to delete the blob may be applied; see CatalogBinding.
  bool MayDeleteBlob(const Digest& digest, bool is_released = false) const {
    return catalog_ == nullptr || catalog_->MayDeleteBlob(digest, is_released);
  }
  void RetainBlob(const Digest& digest) {
    if (catalog_ != nullptr) catalog_->RetainBlob(digest);
  }
  bool IsAdoptedBlob(const Digest& digest) const {
    return catalog_ != nullptr && catalog_->IsAdoptedBlob(digest);
  }
  bool AcceptFoundBlobs(const std::set<Digest>& digests) {
    return catalog_ == nullptr || catalog_->AcceptFoundBlobs(digests);
  }
  std::string GetBlobOwner() const { return catalog_ == nullptr ? "" : catalog_->GetBlobOwner(); }
  std::string GetCatalogId() const { return catalog_ == nullptr ? "" : catalog_->GetState().id(); }

  // A non-empty `reason` takes this node out of service, and `cluster status` shows it.
  void SetFault(std::string reason);
  const std::string& GetFault() const { return fault_; }

  // For a meta node: `get_reason` returns why its etcd member does not vote, or an empty string.
  void SetJoiningReasonSource(std::function<std::string()> get_reason);
  std::string GetJoiningReason() const { return get_joining_reason_ ? get_joining_reason_() : ""; }

 private:
  void DiscoverLeader();
  void SendHello(const LinkRoute& route);
  void SendHeartbeat(const LinkRoute& route, int64_t leader_time);
  void SendProbe(const Address& peer, bool is_response);
  void ReceiveReply(const LinkRoute& route, const Packet& packet);
  bool AcceptCatalog(const LinkRoute& route, const proto::link::CatalogState& state);
  void StartSession(const LinkRoute& route);
  void DisconnectOtherMetaNodes();
  void ReceivePayload(Packet packet);

  const NodeIdentity identity_;
  const std::vector<Address> meta_addresses_;
  EventLoop& loop_;
  Network& network_;
  CatalogBinding* const catalog_;
  const Duration lease_duration_;
  LinkRouter router_;
  std::map<Topic, Handler> handlers_;
  std::string fault_;
  std::function<std::string()> get_joining_reason_;
  std::set<Address> responding_workers_;  // For the next Heartbeat.
  Address leader_;
  SessionId session_;
  std::optional<PayloadStream> stream_;  // Set from the first session on.
  bool is_relayed_ = false;              // A reply of this session has come through a relay.
  bool is_unrecorded_ = false;           // As in the last HeartbeatReply.
  bool has_repair_ended_ = false;
  bool is_leaving_ = false;
  bool may_exit_ = false;
  TimePoint confirmed_at_;  // When this node sent the newest packet that the leader answered.
  CallbackScope scope_;
};

}  // namespace dsgd
