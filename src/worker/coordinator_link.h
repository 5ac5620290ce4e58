// A node's session with the leading coordinator: discovery, heartbeats, the lease and messages.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "net/network.h"
#include "worker/node_identity.h"

namespace dsgd {

// Every node has one, meta nodes too. It runs on the event loop.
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

  CoordinatorLink(NodeIdentity identity, std::vector<Address> meta_addresses, EventLoop& loop,
                  Network& network);
  ~CoordinatorLink();

  const NodeIdentity& GetIdentity() const { return identity_; }
  void SetHandler(Topic topic, Handler handler);

  // Drops `packet` if there is no session.
  void Send(Topic topic, Packet packet);

  // Whether the coordinator has answered recently. A worker trains only while it has (P5).
  bool HasLease() const;

  // A non-empty `reason` takes this node out of service, and `cluster status` shows it.
  void SetFault(std::string reason);

 private:
  NodeIdentity identity_;
};

}  // namespace dsgd
