// The coordinator's side of the node sessions (protocol/coordinator_link.h), and its failure
// detector.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "coordinator/membership/probe_results.h"
#include "coordinator/membership/relay_groups.h"
#include "net/network.h"
#include "protocol/membership_view.h"
#include "protocol/payload_stream.h"

namespace dsgd {

// One instance per leadership term, on the event loop.
class Membership final : public MembershipView {
 public:
  Membership(uint64_t term, EventLoop& loop, Network& network,
             size_t relay_group_count = kDefaultRelayGroupCount);
  ~Membership() override;

  void SetHandler(Topic topic, Handler handler) override;
  const std::map<std::string, NodeRecord>& GetNodes() const override { return nodes_; }
  bool IsSettled() const override { return is_settled_; }
  void Send(const std::string& name, Topic topic, Packet packet) override;

  // Whether most workers of this term have been dead for a while, and more than a job tolerates.
  // Then this leader may be the one that is cut off.
  bool HasLostMostWorkers() const;

  // Returns the known workers that are not draining, with or without a session.
  size_t CountExpectedWorkers() const;
  size_t CountKnownNodes(NodeRole role) const;
  const std::map<std::string, NodeIdentity>& GetKnownNodes() const { return known_nodes_; }
  // The configured workers in excess of the known ones.
  void SetUnregisteredWorkerCount(size_t count) { unregistered_worker_count_ = count; }
  size_t GetUnregisteredWorkerCount() const { return unregistered_worker_count_; }
  // Whether the catalog has ever removed a worker. The unregistered ones may then have left.
  void RecordWorkerRemoval() { has_removed_worker_ = true; }
  bool HasRemovedWorker() const { return has_removed_worker_; }
  // Returns the expected workers that have had no session for `min_age`, and that another meta
  // node reaches. Without sessions with most meta nodes, it assumes that they reach all.
  std::set<std::string> ListSilentWorkers(Duration min_age) const;
  // For how long earlier leaders had not heard a worker. It is 0 once the worker has had a session.
  void SetEarlierSilence(const std::string& name, Duration silence) {
    earlier_silences_[name] = silence;
  }
  Duration GetEarlierSilence(const std::string& name) const;
  // Returns when a worker's session last started or ended, or else the start of the term.
  TimePoint GetLastSessionChange() const { return last_session_change_; }

  // May be called before the node has a session. The caller persists the setting.
  void SetDraining(const std::string& name, bool is_draining);
  bool IsDraining(const std::string& name) const { return draining_names_.contains(name); }

  // A hello is refused unless `is_admitted` returns true for it.
  void SetAdmissionCheck(std::function<bool(const proto::link::Heartbeat&)> is_admitted) {
    is_admitted_ = std::move(is_admitted);
  }
  // Sends `state`, which must be committed, to the nodes: at once, and in every later reply.
  void SetCatalogState(proto::link::CatalogState state);

  void SendToWorkers(Topic topic, const Packet& packet);

  // The term is announced to every known node without a session, and does not settle before each
  // has had the failure timeout to start one. A node that starts a session becomes known.
  void AddKnownNode(const NodeIdentity& identity);
  // An earlier leader found HasDied true for this known worker. Until it starts a session, the term
  // neither waits for it nor prefers it as a relay.
  void SetKnownDead(const std::string& name) { earlier_dead_names_.insert(name); }
  void RemoveKnownNode(const std::string& name);
  // Whether the known node has had no session for a while, and the other meta nodes do not reach it
  // either. It is false until the term has settled.
  bool HasDied(const NodeIdentity& node) const;
  // A node for which `is_recorded` returns false keeps looking for a newer leader.
  void SetRecordCheck(std::function<bool(const NodeIdentity&)> is_recorded) {
    is_recorded_ = std::move(is_recorded);
  }
  // A node that starts is not ready while `is_repairing` returns true for it.
  void SetRepairCheck(std::function<bool(const NodeIdentity&)> is_repairing) {
    is_repairing_ = std::move(is_repairing);
  }
  // A leaving node does not exit while `is_handing_over` returns true for its name, nor before the
  // writes on which that result rests have committed.
  void SetHandoverCheck(std::function<bool(const std::string&)> is_handing_over,
                        ConfirmLeadership confirm_leadership) {
    is_handing_over_ = std::move(is_handing_over);
    confirm_leadership_ = std::move(confirm_leadership);
  }
  // Whether another meta node reaches the worker at `address`, or too few of them can be asked.
  bool MayOthersReach(const Address& address) const {
    return lacks_most_meta_nodes_ || probe_results_.IsResponding(address, loop_.GetTime());
  }
  // Whether the host at `address` refuses the term's announcement, since the node's process has
  // ended. A firewall refuses too, so it is false if another meta node may reach the node.
  bool IsAnnouncementRefused(const Address& address) const;
  // Returns a number that is higher than any that an earlier call returned in this term.
  uint64_t TakeSequenceNumber() { return ++sequence_number_; }

  // Returns the heartbeat age at which a node counts as dead.
  Duration GetFailureTimeout() const { return failure_timeout_; }

 private:
  // A session is offered in reply to a hello, and is live from the node's first packet in it.
  struct Session {
    NodeIdentity identity;
    uint64_t number = 0;
    PayloadStream stream;
    bool is_live = false;
    int64_t node_time = 0;                  // Of the newest heartbeat.
    std::optional<uint64_t> relayed_round;  // When a heartbeat last came through a relay.
    TimePoint started_at;
    bool is_leaving = false;  // As of its hello.
    // These two are as in HeartbeatReply.
    bool has_repair_ended = false;
    bool may_exit = false;
  };

  void RunTick();
  void UpdateFailureTimeout(TimePoint now, Duration own_delay);
  void UpdateSettlement(TimePoint now);
  std::vector<const NodeIdentity*> ListAwaitedNodes() const;
  bool IsExpectedWorker(const NodeIdentity& node) const;
  bool LacksMostMetaNodes() const;
  bool IsKnownDead(const std::string& name) const;
  void StartRound();
  void SelectProbeTargets();
  // Returns no route if the node has no relays.
  std::optional<LinkRoute> FindRelayedRoute(const NodeIdentity& node) const;
  void UpdateReadiness();
  bool IsCutOffFromRecipients() const;
  void ConfirmHandovers();
  void RequestHeartbeats();
  void AnnounceTerm();
  void SendReply(const Session& session, const LinkRoute& route);
  void ReceiveHeartbeat(const LinkRoute& route, const Packet& packet);
  void ReceivePayload(const LinkRoute& route, Packet packet);
  Session& OfferSession(const LinkRoute& route, NodeIdentity identity);
  NodeRecord* ConfirmSession(const Address& sender, uint64_t term, uint64_t number);
  void EndSession(const Address& address);
  void NotifyHandlers(const NodeRecord& node);

  const uint64_t term_;
  EventLoop& loop_;
  Network& network_;
  LinkRouter router_;
  std::function<bool(const proto::link::Heartbeat&)> is_admitted_;
  proto::link::CatalogState catalog_state_;
  RelayGroups relay_groups_;
  bool are_relay_groups_stale_ = false;
  std::map<Topic, Handler> handlers_;
  std::map<std::string, NodeIdentity> known_nodes_;
  std::map<std::string, NodeRecord> nodes_;
  std::map<Address, Session> sessions_;
  std::set<std::string> draining_names_;
  std::set<std::string> earlier_dead_names_;
  std::map<std::string, Duration> earlier_silences_;
  std::map<Address, TimePoint> refusal_times_;  // Of the last refused announcement.
  std::set<Address> overdue_addresses_;  // Their last sessions ended with an overdue payload.
  std::vector<Address> probe_targets_;
  ProbeResults probe_results_;
  bool lacks_most_meta_nodes_ = false;  // As of the start of the round.
  size_t unregistered_worker_count_ = 0;
  bool has_removed_worker_ = false;
  uint64_t sequence_number_ = 0;
  uint64_t tick_count_ = 0;
  uint64_t round_ = 0;
  const TimePoint started_at_;
  TimePoint last_tick_;
  TimePoint last_arrival_;  // Of a node that had no session in this term.
  TimePoint last_session_change_ = started_at_;
  std::function<bool(const NodeIdentity&)> is_recorded_;
  std::function<bool(const NodeIdentity&)> is_repairing_ = [](const auto&) { return false; };
  std::function<bool(const std::string&)> is_handing_over_ = [](const auto&) { return true; };
  ConfirmLeadership confirm_leadership_;
  bool is_confirming_handovers_ = false;
  bool is_settled_ = false;
  Duration own_delay_{};  // The longest time for which this process did not run, decaying.
  Duration failure_timeout_;
  CallbackScope scope_;
};

}  // namespace dsgd
