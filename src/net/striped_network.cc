#include "net/striped_network.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <set>

#include "base/buffer_pool.h"
#include "base/proto.h"
#include "base/validation.h"
#include "net/chunk.pb.h"

namespace dsgd {
namespace {

// Enough for 1 GB/s at a round trip of 3 ms. More would only lengthen the queues on the path, in
// which other channels wait too.
constexpr uint64_t kWindowBytes = 3 << 20;
constexpr uint64_t kMinStripedBytes = StripedNetwork::kChunkBytes / 8;
// Training packets up to this size overtake larger ones, and are reassembled in pooled buffers.
constexpr uint64_t kMaxParcelBytes = 8 << 20;
// Further peers get parcels over one connection each. Their number provides the parallel flows, and
// six handshakes with each would occupy the event loop for seconds.
constexpr size_t kMaxStripedPeerCount = 128;
constexpr uint32_t kMaxBufferCount = 1 << 24;

enum class Priority : uint8_t { kParcels, kSnapshots, kRatings };

Priority GetPriority(Channel channel, uint64_t packet_bytes) {
  if (channel != Channel::kTraining) return Priority::kRatings;
  return packet_bytes <= kMaxParcelBytes ? Priority::kParcels : Priority::kSnapshots;
}

Channel GetSubflow(size_t index) {
  return static_cast<Channel>(static_cast<size_t>(Channel::kFirstSubflow) + index);
}

uint64_t CountBytes(const std::vector<Buffer>& buffers) {
  return std::transform_reduce(buffers.begin(), buffers.end(), uint64_t{0}, std::plus(),
                               [](const Buffer& buffer) { return buffer.size(); });
}

constexpr std::string_view kChunkSubject = "a chunk";

}  // namespace

StripedNetwork::StripedNetwork(Network& network, uint64_t incarnation)
    : network_(network), incarnation_(incarnation) {
  for (size_t index = 0; index < kSubflowCount; ++index) {
    network_.SetReceiver(GetSubflow(index), std::bind_front(&StripedNetwork::ReceiveChunk, this));
  }
}

StripedNetwork::~StripedNetwork() {
  for (size_t index = 0; index < kSubflowCount; ++index) {
    network_.SetReceiver(GetSubflow(index), {});
    for (const auto& [address, peer] : peers_) network_.Disconnect(address, GetSubflow(index));
  }
}

void StripedNetwork::SetReceiver(Channel channel, Receiver receiver) {
  receivers_[static_cast<size_t>(channel)] = receiver;
  network_.SetReceiver(channel, std::move(receiver));
}

void StripedNetwork::Send(const Address& peer, Channel channel, Packet packet,
                          std::function<void()> on_delivered) {
  const uint64_t attached_bytes = CountBytes(packet.attachments);
  if (!IsUnordered(channel) || attached_bytes < kMinStripedBytes || peer == GetLocalAddress() ||
      (peers_.size() >= kMaxStripedPeerCount && !peers_.contains(peer) &&
       GetPriority(channel, attached_bytes) == Priority::kParcels)) {
    return network_.Send(peer, channel, std::move(packet), std::move(on_delivered));
  }
  packet.attachments.push_back(Buffer::CopyFrom(packet.header));
  const uint64_t byte_count = CountBytes(packet.attachments);
  peers_[peer].packets[next_packet_id_++] = {.channel = channel,
                                             .buffers = std::move(packet.attachments),
                                             .byte_count = byte_count,
                                             .on_delivered = std::move(on_delivered)};
  SendChunks(peer);
}

// Each chunk takes the subflow with the least undelivered bytes, so a faster one carries more.
void StripedNetwork::SendChunks(const Address& address) {
  Peer& peer = peers_.at(address);
  auto& loads = peer.undelivered_bytes;
  for (const Priority priority : {Priority::kParcels, Priority::kSnapshots, Priority::kRatings}) {
    for (auto& [id, packet] : peer.packets) {
      const Channel channel = packet.channel;
      while (GetPriority(channel, packet.byte_count) == priority &&
             packet.sent_bytes < packet.byte_count) {
        if (std::reduce(loads.begin(), loads.end()) >= kWindowBytes) return;
        proto::net::Chunk header;
        header.set_incarnation(incarnation_);
        header.set_packet_id(id);
        header.set_first_pending_id(peer.packets.begin()->first);
        Packet chunk = TakeChunk(packet, std::move(header));
        const uint64_t byte_count = CountBytes(chunk.attachments);
        const size_t subflow = std::ranges::min_element(loads) - loads.begin();
        loads[subflow] += byte_count;
        sent_byte_counts_[static_cast<size_t>(channel)] += chunk.header.size() + byte_count;
        network_.Send(address, GetSubflow(subflow), std::move(chunk),
                      [=, this] { ConfirmChunk(address, subflow, id, byte_count); });
      }
    }
  }
}

Packet StripedNetwork::TakeChunk(OutgoingPacket& packet, proto::net::Chunk chunk) {
  chunk.set_channel(static_cast<uint32_t>(packet.channel));
  chunk.set_buffer_count(packet.buffers.size());
  chunk.set_packet_bytes(packet.byte_count);
  // The chunks of a packet have equal sizes.
  const uint64_t remaining_bytes = packet.byte_count - packet.sent_bytes;
  const uint64_t end =
      packet.sent_bytes + remaining_bytes / ((remaining_bytes + kChunkBytes - 1) / kChunkBytes);
  std::vector<Buffer> attachments;
  while (packet.sent_bytes < end) {
    Buffer& buffer = packet.buffers[packet.next_buffer];
    const size_t size = std::min(buffer.size() - packet.next_offset, end - packet.sent_bytes);
    if (size > 0) {
      proto::net::Chunk::Range& range = *chunk.add_ranges();
      range.set_buffer(packet.next_buffer);
      range.set_buffer_bytes(buffer.size());
      range.set_offset(packet.next_offset);
      attachments.push_back(buffer.Slice(packet.next_offset, size));
    }
    packet.sent_bytes += size;
    packet.next_offset += size;
    if (packet.next_offset < buffer.size()) continue;
    buffer = {};  // The sender may write to it again once its chunks are delivered.
    ++packet.next_buffer;
    packet.next_offset = 0;
  }
  return {chunk.SerializeAsString(), std::move(attachments)};
}

void StripedNetwork::ConfirmChunk(const Address& address, size_t subflow, uint64_t id,
                                  uint64_t byte_count) {
  Peer& peer = peers_.at(address);
  peer.undelivered_bytes[subflow] -= byte_count;
  std::function<void()> on_delivered;
  if (const auto entry = peer.packets.find(id); entry != peer.packets.end()) {
    OutgoingPacket& packet = entry->second;
    packet.delivered_bytes += byte_count;
    if (packet.delivered_bytes == packet.byte_count) {
      on_delivered = std::move(packet.on_delivered);
      peer.packets.erase(entry);
    }
  }
  SendChunks(address);
  if (on_delivered) on_delivered();
}

void StripedNetwork::CopyRange(const proto::net::Chunk_Range& range, Buffer bytes, Channel channel,
                               Buffer& buffer) {
  if (bytes.size() == range.buffer_bytes()) {
    buffer = std::move(bytes);
    return;
  }
  if (buffer.empty()) {
    const bool is_pooled = channel == Channel::kTraining && range.buffer_bytes() <= kMaxParcelBytes;
    buffer = is_pooled ? AllocatePooledBuffer(range.buffer_bytes())
                       : Buffer::Allocate(range.buffer_bytes());
  }
  std::ranges::copy(bytes.AsSpan<std::byte>(),
                    buffer.Slice(range.offset(), bytes.size()).mutable_data());
}

void StripedNetwork::ReceiveChunk(const Address& sender, Packet packet) {
  const auto chunk = ParseProto<proto::net::Chunk>(packet.header);
  const auto channel = static_cast<Channel>(chunk.channel());
  RequireValid(chunk.channel() < kChannelCount && IsUnordered(channel), kChunkSubject, "channel");
  RequireValid(chunk.buffer_count() > 0 && chunk.buffer_count() <= kMaxBufferCount &&
                   std::cmp_equal(chunk.ranges_size(), packet.attachments.size()),
               kChunkSubject, "buffer count");
  IncomingPackets& packets = incoming_[sender][chunk.incarnation()];
  packets.erase(packets.begin(), packets.lower_bound(chunk.first_pending_id()));
  IncomingPacket& incoming = packets[chunk.packet_id()];
  incoming.channel = channel;
  incoming.buffers.resize(chunk.buffer_count());
  auto bytes = packet.attachments.begin();
  for (const proto::net::Chunk::Range& range : chunk.ranges()) {
    RequireValid(range.buffer() < chunk.buffer_count(), kChunkSubject, "range");
    incoming.received_bytes += bytes->size();
    CopyRange(range, std::move(*bytes++), channel, incoming.buffers[range.buffer()]);
  }
  if (incoming.received_bytes < chunk.packet_bytes()) return;
  Packet complete = {std::string(incoming.buffers.back().AsText()), std::move(incoming.buffers)};
  complete.attachments.pop_back();
  packets.erase(chunk.packet_id());
  // A copy, because a receiver may replace itself.
  if (const Receiver receiver = receivers_[chunk.channel()]) receiver(sender, std::move(complete));
}

void StripedNetwork::Disconnect(const Address& peer, Channel channel) {
  network_.Disconnect(peer, channel);
  const auto is_on_channel = [channel](const auto& entry) {
    return entry.second.channel == channel;
  };
  if (const auto entry = incoming_.find(peer); entry != incoming_.end()) {
    for (auto& [incarnation, packets] : entry->second) std::erase_if(packets, is_on_channel);
  }
  const auto entry = peers_.find(peer);
  if (entry == peers_.end() || !IsUnordered(channel)) return;
  std::erase_if(entry->second.packets, is_on_channel);
  if (!entry->second.packets.empty()) return;
  peers_.erase(entry);
  for (size_t index = 0; index < kSubflowCount; ++index) {
    network_.Disconnect(peer, GetSubflow(index));
  }
}

std::vector<Address> StripedNetwork::ListStalledPeers(Channel channel, Duration timeout) const {
  const std::vector<Address> direct_peers = network_.ListStalledPeers(channel, timeout);
  std::set<Address> addresses(direct_peers.begin(), direct_peers.end());
  for (size_t index = 0; index < kSubflowCount && IsUnordered(channel); ++index) {
    for (const Address& address : network_.ListStalledPeers(GetSubflow(index), timeout)) {
      if (std::ranges::any_of(peers_.at(address).packets,
                              [&](const auto& entry) { return entry.second.channel == channel; })) {
        addresses.insert(address);
      }
    }
  }
  return {addresses.begin(), addresses.end()};
}

uint64_t StripedNetwork::GetSentByteCount(Channel channel) const {
  return network_.GetSentByteCount(channel) + sent_byte_counts_[static_cast<size_t>(channel)];
}

}  // namespace dsgd
