// What a service of the leader may know about the nodes, and how it exchanges packets with them.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/event_loop.h"
#include "net/network.h"
#include "protocol/node_identity.h"

namespace dsgd {

// A leaving worker hands over the data that has fewer copies than this on staying nodes.
inline constexpr size_t kHandoverCopyCount = 3;

struct NodeRecord {
  // Whether the node may be given new work or data.
  bool IsEligible() const { return is_live && !is_draining && fault.empty(); }

  NodeIdentity identity;
  bool is_live = false;        // It has a session.
  bool is_draining = false;    // By an operator's order, or since it is leaving.
  bool is_leaving = false;     // Its process has announced that it will exit.
  std::string fault;           // As reported by CoordinatorLink::SetFault.
  std::string joining_reason;  // Why a meta node's etcd member does not vote; empty if it does.
  TimePoint last_heard;
  TimePoint session_ended_at;
  Duration peak_heartbeat_age{};  // The highest age that a heartbeat has ended. It decays.
};

// Calls `on_confirmed` once the catalog's pending writes have committed and this node is known to
// have been the leader after the call; otherwise never.
using ConfirmLeadership = std::function<void(std::function<void()> on_confirmed)>;

// Valid for one leadership term, on the event loop.
class MembershipView {
 public:
  struct Handler {
    // A session started or ended, or a node's fault or draining state changed. When a session is
    // replaced, the node is first reported with is_live false.
    std::function<void(const NodeRecord&)> on_node_changed;
    // May throw Error to reject a malformed packet.
    std::function<void(const NodeRecord&, Packet)> on_packet;
  };

  virtual ~MembershipView() = default;

  virtual void SetHandler(Topic topic, Handler handler) = 0;

  // Every node that has had a session in this term, by name. Pointers to records stay valid.
  virtual const std::map<std::string, NodeRecord>& GetNodes() const = 0;

  // Whether the term is old enough that every running node has had time to start a session.
  virtual bool IsSettled() const = 0;

  // Drops `packet` if the node has no session.
  virtual void Send(const std::string& name, Topic topic, Packet packet) = 0;
};

}  // namespace dsgd
