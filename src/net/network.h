// Message passing between nodes. Production uses TCP; the simulator has its own implementation.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/event_loop.h"

namespace dsgd {

// "host:port" of a node's peer listener.
using Address = std::string;

// Each (sender, receiver, channel) is an independent stream, so bulk data on one channel does not
// delay another.
enum class Channel : uint8_t {
  kHeartbeat,
  kHeartbeatReply,
  kToCoordinator,
  kFromCoordinator,
  kTraining,  // Item rows and snapshots.
  kProgress,  // The progress of replicas, which must not wait behind rows.
  kRepair,    // Ratings for a new replica.
  kIngest,
  kBlobs,
  kSupervisor,      // Between the etcd supervisors of meta nodes.
  kStoredSegments,  // Copies of the segments of suspended jobs.
  kClock,           // Between meta nodes: see ClusterClock.
  kFirstSubflow,    // This and the following ones carry the chunks of StripedNetwork.
};
inline constexpr size_t kSubflowCount = 6;
inline constexpr size_t kChannelCount = static_cast<size_t>(Channel::kFirstSubflow) + kSubflowCount;

// The packets of these channels may overtake one another. The first channel has priority.
inline constexpr std::array kUnorderedChannels = {Channel::kTraining, Channel::kRepair};

inline bool IsUnordered(Channel channel) {
  return std::ranges::count(kUnorderedChannels, channel) > 0;
}

struct Packet {
  std::string header;               // A serialized protobuf message.
  std::vector<Buffer> attachments;  // Of any size and count; each is received aligned to 64 bytes.
};

// Every method and callback runs on the node's event loop, and no callback runs inside a call.
//
// Packets of one stream arrive intact, exactly once and (but for kUnorderedChannels) in order,
// across broken connections, until either process ends or the sender calls Disconnect. If the
// receiver restarts, packets that its previous process had not acknowledged may be lost or
// delivered to the new process.
class Network {
 public:
  // If it throws Error, the packet is logged as malformed and dropped.
  using Receiver = std::function<void(const Address& sender, Packet packet)>;

  virtual ~Network() = default;

  virtual const Address& GetLocalAddress() const = 0;

  // Packets on a channel whose receiver is empty are acknowledged and dropped.
  virtual void SetReceiver(Channel channel, Receiver receiver) = 0;

  // Never blocks or refuses: the sender bounds its queue with `on_delivered`, which runs once the
  // peer has acknowledged the packet. `peer` may be the local address.
  virtual void Send(const Address& peer, Channel channel, Packet packet,
                    std::function<void()> on_delivered = {}) = 0;

  // Drops the undelivered packets of this stream, without their callbacks, and stops retrying. A
  // prefix of them may still arrive, but never after a packet that is sent later. On an
  // unordered channel any of them may still arrive, and those that `peer` has sent may be lost.
  virtual void Disconnect(const Address& peer, Channel channel) = 0;

  // Returns the peers that have packets outstanding on `channel` and have acknowledged no byte for
  // `timeout`.
  virtual std::vector<Address> ListStalledPeers(Channel channel, Duration timeout) const = 0;

  // Whether the peer's host refused this stream's last connection, so that no process listens at
  // `peer`. A paused or unreachable peer does not refuse.
  virtual bool IsRefused(const Address& /*peer*/, Channel /*channel*/) const { return false; }

  // Returns the bytes that have arrived of the next packet from `peer` on an ordered `channel`.
  virtual uint64_t GetPartialPacketSize(const Address& peer, Channel channel) const = 0;

  // Returns the bytes sent to other nodes on `channel`, including framing.
  virtual uint64_t GetSentByteCount(Channel channel) const = 0;
};

}  // namespace dsgd
