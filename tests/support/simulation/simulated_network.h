// A Network over virtual time, with random delays and one-way link failures.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "net/network.h"
#include "support/simulation/simulator.h"

namespace dsgd {

class SimulatedNetwork;

// The links between all simulated nodes.
struct SimulatedLinks {
  // `blocked` holds (sender, receiver). Unlike TCP, the opposite direction keeps delivering.
  bool IsOpen(const Address& sender, const Address& receiver) const {
    return !blocked.contains({sender, receiver});
  }
  // Most delays are below max_delay; one in fifty is up to twenty times as long.
  Duration DrawDelay(Channel channel) const {
    if (max_bulk_delay > max_delay && (channel == Channel::kRepair || channel == Channel::kBlobs)) {
      return simulator.DrawDuration(max_bulk_delay);
    }
    // Compilers evaluate the operands of one expression in different orders.
    const int factor = simulator.DrawBool(0.02) ? 20 : 1;
    return simulator.DrawDuration(max_delay) * factor;
  }

  Simulator& simulator;
  Duration max_delay = std::chrono::milliseconds(1);
  Duration max_bulk_delay{};  // For ratings and blobs, if it exceeds max_delay.
  std::multiset<std::pair<Address, Address>> blocked;
  bool rejects_blocked_connections = false;  // As a firewall that answers with a reset.
  std::map<Address, Duration> send_delays;   // Added to every packet of a sender.
  // By sender, in bytes per second. Its streams of Channel::kBlobs share that rate equally.
  std::map<Address, uint64_t> blob_send_rates;
  // The same by receiver, for the streams of those senders. A stream has the lower of its shares.
  std::map<Address, uint64_t> blob_receive_rates;
  // By (sender, receiver). A larger packet stalls its stream, as with a wrong MTU.
  std::map<std::pair<Address, Address>, uint64_t> max_packet_bytes;
  // The time that a node needs to send or receive a small packet. It handles one at a time, so more
  // packets than that allows wait ever longer.
  std::map<Address, Duration> packet_costs;
  // If it is set, the packets for which it returns true are delayed. On kUnorderedChannels, others
  // overtake them.
  std::function<bool(Channel, const Packet&)> is_packet_held;
  std::map<Address, SimulatedNetwork*> endpoints;
  // Both may be empty, and may change the packet.
  using Observer =
      std::function<void(const Address& sender, const Address& receiver, Channel, Packet&)>;
  Observer on_send;
  Observer on_deliver;
};

// One process's endpoint. Destroying it loses the packets that it has not yet delivered.
class SimulatedNetwork : public Network {
 public:
  SimulatedNetwork(SimulatedLinks& links, SimulatedProcess& process, Address address)
      : links_(links), process_(process), address_(std::move(address)) {
    links_.endpoints[address_] = this;
  }
  ~SimulatedNetwork() override { links_.endpoints.erase(address_); }

  const Address& GetLocalAddress() const override { return address_; }

  void SetReceiver(Channel channel, Receiver receiver) override {
    receivers_[static_cast<size_t>(channel)] = std::move(receiver);
  }

  void Send(const Address& peer, Channel channel, Packet packet,
            std::function<void()> on_delivered = {}) override {
    uint64_t byte_count = packet.header.size();
    for (Buffer& attachment : packet.attachments) {
      attachment = Buffer::CopyFrom(attachment.data(), attachment.size());
      byte_count += attachment.size();
    }
    if (peer != address_) sent_byte_counts_[static_cast<size_t>(channel)] += byte_count;
    if (links_.on_send) links_.on_send(address_, peer, channel, packet);
    const StreamKey key{channel, peer};
    const int64_t cost_count = 1 + static_cast<int64_t>(byte_count / kBytesPerPacketCost) +
                               (streams_.contains(key) ? 0 : kHandshakePacketCount);
    TimePoint handled_at = ReserveTime(cost_count);
    if (const auto receiver = links_.endpoints.find(peer); receiver != links_.endpoints.end()) {
      handled_at = std::max(handled_at, receiver->second->ReserveTime(cost_count));
    }
    Stream& stream = streams_[key];
    stream.queue.push_back({std::move(packet), std::move(on_delivered),
                            handled_at + links_.DrawDelay(channel) + links_.send_delays[address_],
                            byte_count});
    if (stream.queue.size() > 1) return;
    stream.progressed_at = process_.GetTime();
    ScheduleDelivery(key, stream.queue.front().arrives_at);
  }

  void Disconnect(const Address& peer, Channel channel) override {
    streams_.erase({channel, peer});
  }

  std::vector<Address> ListStalledPeers(Channel channel, Duration timeout) const override {
    std::vector<Address> peers;
    for (const auto& [key, stream] : streams_) {
      if (key.first == channel && !stream.queue.empty() &&
          process_.GetTime() - stream.progressed_at > timeout) {
        peers.push_back(key.second);
      }
    }
    return peers;
  }

  bool IsRefused(const Address& peer, Channel channel) const override {
    const bool is_open = links_.IsOpen(address_, peer) && links_.IsOpen(peer, address_);
    return streams_.contains({channel, peer}) &&
           (is_open ? !links_.endpoints.contains(peer) : links_.rejects_blocked_connections);
  }

  uint64_t GetPartialPacketSize(const Address& peer, Channel channel) const override {
    const auto sender = links_.endpoints.find(peer);
    if (sender == links_.endpoints.end()) return 0;
    const auto stream = sender->second->streams_.find({channel, address_});
    return stream == sender->second->streams_.end() ? 0 : stream->second.partial_packet_size;
  }

  uint64_t GetSentByteCount(Channel channel) const override {
    return sent_byte_counts_[static_cast<size_t>(channel)];
  }

  size_t CountQueuedPackets(Channel channel) const {
    size_t count = 0;
    for (const auto& [key, stream] : streams_)
      count += key.first == channel ? stream.queue.size() : 0;
    return count;
  }

 private:
  static constexpr Duration kRetryInterval = std::chrono::milliseconds(100);
  static constexpr uint64_t kBytesPerPacketCost = 16 << 10;
  static constexpr int64_t kHandshakePacketCount = 4;

  using StreamKey = std::pair<Channel, Address>;
  struct QueuedPacket {
    Packet packet;
    std::function<void()> on_delivered;
    TimePoint arrives_at;
    uint64_t byte_count = 0;
  };
  struct Stream {
    std::deque<QueuedPacket> queue;
    TimePoint progressed_at;
    uint64_t partial_packet_size = 0;
    CallbackScope scope;
  };

  // Returns when this node has handled its earlier packets and `packet_count` more.
  TimePoint ReserveTime(int64_t packet_count) {
    return idle_at_ = std::max(idle_at_, process_.GetTime()) +
                      packet_count * links_.packet_costs[address_];
  }

  void ScheduleDelivery(const StreamKey& key, TimePoint time) {
    links_.simulator.Schedule(time, streams_.at(key).scope.Bind([this, key] { Deliver(key); }));
  }

  uint64_t ComputeBlobBytesPerInterval(const Address& peer) const {
    constexpr uint64_t kIntervalsPerSecond = std::chrono::seconds(1) / kRetryInterval;
    const uint64_t stream_count = std::ranges::count_if(streams_, [](const auto& entry) {
      return entry.first.first == Channel::kBlobs && !entry.second.queue.empty();
    });
    const uint64_t byte_count =
        links_.blob_send_rates.at(address_) / kIntervalsPerSecond / stream_count;
    const auto rate = links_.blob_receive_rates.find(peer);
    if (rate == links_.blob_receive_rates.end()) return byte_count;
    const uint64_t sender_count = std::ranges::count_if(links_.endpoints, [&](const auto& entry) {
      const auto stream = entry.second->streams_.find({Channel::kBlobs, peer});
      return stream != entry.second->streams_.end() && !stream->second.queue.empty();
    });
    return std::min(byte_count, rate->second / kIntervalsPerSecond / sender_count);
  }

  // A malformed packet ends the test with the receiver's exception.
  void Deliver(const StreamKey& key) {
    const auto& [channel, peer] = key;
    const auto endpoint = links_.endpoints.find(peer);
    if (endpoint == links_.endpoints.end() || endpoint->second->process_.IsPaused() ||
        !links_.IsOpen(address_, peer)) {
      return ScheduleDelivery(key, process_.GetTime() + kRetryInterval);
    }
    Stream& stream = streams_.at(key);
    const auto next = IsUnordered(channel)
                          ? std::ranges::min_element(stream.queue, {}, &QueuedPacket::arrives_at)
                          : stream.queue.begin();
    if (links_.is_packet_held && links_.is_packet_held(channel, next->packet)) {
      stream.progressed_at = process_.GetTime();
      next->arrives_at = process_.GetTime() + kRetryInterval;
      return ScheduleDelivery(key, process_.GetTime() + kRetryInterval / 10);
    }
    const auto limit = links_.max_packet_bytes.find({address_, peer});
    if (limit != links_.max_packet_bytes.end() && next->byte_count > limit->second)
      return ScheduleDelivery(key, process_.GetTime() + kRetryInterval);
    if (channel == Channel::kBlobs && links_.blob_send_rates.contains(address_)) {
      stream.partial_packet_size += ComputeBlobBytesPerInterval(peer);
      stream.progressed_at = process_.GetTime();
      if (stream.partial_packet_size < next->byte_count)
        return ScheduleDelivery(key, process_.GetTime() + kRetryInterval);
    }
    stream.partial_packet_size = 0;
    QueuedPacket delivered = std::move(*next);
    stream.queue.erase(next);
    stream.progressed_at = process_.GetTime();
    if (!stream.queue.empty()) ScheduleDelivery(key, stream.queue.front().arrives_at);
    if (delivered.on_delivered) process_.Post(stream.scope.Bind(std::move(delivered.on_delivered)));
    const Receiver receiver = endpoint->second->receivers_[static_cast<size_t>(channel)];
    if (links_.on_deliver) links_.on_deliver(address_, peer, channel, delivered.packet);
    if (receiver) receiver(Address(address_), std::move(delivered.packet));
  }

  SimulatedLinks& links_;
  SimulatedProcess& process_;
  const Address address_;
  std::array<Receiver, kChannelCount> receivers_;
  std::array<uint64_t, kChannelCount> sent_byte_counts_{};
  std::map<StreamKey, Stream> streams_;
  TimePoint idle_at_;
};

}  // namespace dsgd
