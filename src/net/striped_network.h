// Divides large packets among several connections to a peer, because networks limit the rate of a
// single flow (journal/measurements/cluster-scaling.md).
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "net/network.h"

namespace dsgd {

namespace proto::net {
class Chunk;
class Chunk_Range;  // NOLINT(readability-identifier-naming): protoc names it.
}  // namespace proto::net

// Stripes the packets of kUnorderedChannels, and passes all others to the underlying network.
class StripedNetwork : public Network {
 public:
  static constexpr size_t kChunkBytes = 256 << 10;

  // `incarnation` differs from that of any other process that had this address.
  StripedNetwork(Network& network, uint64_t incarnation);
  ~StripedNetwork() override;

  const Address& GetLocalAddress() const override { return network_.GetLocalAddress(); }
  void SetReceiver(Channel channel, Receiver receiver) override;
  void Send(const Address& peer, Channel channel, Packet packet,
            std::function<void()> on_delivered = {}) override;
  void Disconnect(const Address& peer, Channel channel) override;
  std::vector<Address> ListStalledPeers(Channel channel, Duration timeout) const override;
  bool IsRefused(const Address& peer, Channel channel) const override {
    return network_.IsRefused(peer, channel);
  }
  uint64_t GetPartialPacketSize(const Address& peer, Channel channel) const override {
    return network_.GetPartialPacketSize(peer, channel);
  }
  uint64_t GetSentByteCount(Channel channel) const override;

 private:
  struct OutgoingPacket {
    Channel channel{};
    std::vector<Buffer> buffers;
    uint64_t byte_count = 0;
    uint64_t sent_bytes = 0;
    uint64_t delivered_bytes = 0;
    size_t next_buffer = 0;
    size_t next_offset = 0;
    std::function<void()> on_delivered;
  };
  struct Peer {
    std::map<uint64_t, OutgoingPacket> packets;  // By id, until they are delivered.
    std::array<uint64_t, kSubflowCount> undelivered_bytes{};
  };
  struct IncomingPacket {
    Channel channel{};
    std::vector<Buffer> buffers;
    uint64_t received_bytes = 0;
  };
  using IncomingPackets = std::map<uint64_t, IncomingPacket>;  // By id.

  void SendChunks(const Address& address);
  static Packet TakeChunk(OutgoingPacket& packet, proto::net::Chunk chunk);
  void ConfirmChunk(const Address& address, size_t subflow, uint64_t id, uint64_t byte_count);
  static void CopyRange(const proto::net::Chunk_Range& range, Buffer bytes, Channel channel,
                        Buffer& buffer);
  void ReceiveChunk(const Address& sender, Packet packet);

  Network& network_;
  const uint64_t incarnation_;
  uint64_t next_packet_id_ = 0;
  std::map<Address, Peer> peers_;
  std::map<Address, std::map<uint64_t, IncomingPackets>> incoming_;  // By sender and incarnation.
  std::array<Receiver, kChannelCount> receivers_;
  std::array<uint64_t, kChannelCount> sent_byte_counts_{};
};

}  // namespace dsgd
