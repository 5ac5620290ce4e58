// Carries the packets between the coordinator and the nodes, directly or through one relay. Packets
// for the same next hop travel as one bundle, which holds an attachment that they share only once.
#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "net/network.h"

namespace dsgd {

struct LinkRoute {
  Address peer;
  Address relay;  // Empty if the route is direct.
};

struct RoutedPacket {
  Address source;        // Empty if it is the sender of the bundle.
  Address destination;   // Empty if it is the receiver of the bundle.
  Duration max_delay{};  // For which a relay may wait for more packets to the same destination.
  Packet packet;
};

Packet EncodeBundle(std::vector<RoutedPacket> packets);
// Throws kCorruption if `bundle` is malformed.
std::vector<RoutedPacket> DecodeBundle(const Packet& bundle);

// It runs on the event loop. A relay keeps no state, so packets may be lost or reordered.
class LinkRouter {
 public:
  // `route` leads back to the packet's source.
  using Receiver = std::function<void(const LinkRoute& route, Packet)>;

  LinkRouter(EventLoop& loop, Network& network);
  ~LinkRouter();

  // Takes over `channel`: relays its packets for other nodes, and passes the rest to `receiver`,
  // which may be empty.
  void Listen(Channel channel, Receiver receiver);

  // The last hop may wait up to `max_delay` for more packets.
  void Send(const LinkRoute& route, Channel channel, Packet packet, Duration max_delay = {});

 private:
  using Hop = std::pair<Address, Channel>;
  struct Bundle {
    std::vector<RoutedPacket> packets;
    TimePoint due_at = TimePoint::max();
    CallbackScope scope;
  };

  void Enqueue(const Hop& hop, RoutedPacket packet, Duration delay);
  void DropStalledStreams();

  EventLoop& loop_;
  Network& network_;
  std::vector<Channel> channels_;
  std::map<Hop, Bundle> bundles_;
  CallbackScope scope_;
};

}  // namespace dsgd
