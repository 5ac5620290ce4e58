// One end of a session between a node and the coordinator. It delivers the packets of the services
// in order and exactly once, over routes that may lose or reorder them.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "protocol/link.pb.h"
#include "protocol/link_router.h"
#include "protocol/node_identity.h"

namespace dsgd {

// Orders sessions: (the leader's term, its session counter). Zero means no session.
using SessionId = std::pair<uint64_t, uint64_t>;

enum class Urgency : uint8_t {
  kAwaited,
  kPeriodic,  // Nothing waits for the packet, so a relay may delay it to form larger bundles.
};

class PayloadStream {
 public:
  using Receiver = std::function<void(Topic, Packet)>;

  // Sends on `channel`, at first over `route`.
  PayloadStream(EventLoop& loop, LinkRouter& router, Channel channel, SessionId session,
                LinkRoute route);

  void Send(Topic topic, Packet packet, Urgency urgency);
  // `payload` belongs to this session. Calls `receiver` for each packet that is now in order.
  void Receive(proto::link::Payload payload, std::vector<Buffer> attachments,
               const Receiver& receiver);

  // Call it when a heartbeat has made a round trip through `relay`, which later packets then take.
  // `received_count` is the other end's GetReceivedCount. Sends overdue packets again.
  void ConfirmRoute(const Address& relay, uint64_t received_count);

  // Whether the oldest unacknowledged packet has been sent again.
  bool HasOverduePacket() const {
    return !unacknowledged_packets_.empty() && unacknowledged_packets_.begin()->second.is_overdue;
  }
  uint64_t GetReceivedCount() const { return received_count_; }
  const Address& GetRelay() const { return route_.relay; }

 private:
  struct SentPacket {
    Packet packet;
    Address relay;
    TimePoint sent_at;
    Duration timeout{};
    bool is_overdue = false;
  };

  void Transmit(SentPacket& sent, Urgency urgency);

  EventLoop& loop_;
  LinkRouter& router_;
  const Channel channel_;
  const SessionId session_;
  LinkRoute route_;
  std::map<Address, TimePoint> confirmation_times_;  // By relay.
  uint64_t sent_count_ = 0;
  uint64_t received_count_ = 0;
  // Both by sequence number.
  std::map<uint64_t, SentPacket> unacknowledged_packets_;
  std::map<uint64_t, std::pair<Topic, Packet>> early_packets_;
};

}  // namespace dsgd
