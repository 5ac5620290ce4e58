#include "protocol/link_router.h"

#include "base/proto.h"
#include "protocol/link.pb.h"

namespace dsgd {
namespace {

// It bounds the queue for an unreachable node.
constexpr Duration kStalledStreamTimeout = std::chrono::seconds(5);

}  // namespace

Packet EncodeBundle(std::vector<RoutedPacket> packets) {
  proto::link::Bundle bundle;
  std::vector<Buffer> attachments;
  std::map<std::pair<const std::byte*, size_t>, uint32_t> indices;
  for (RoutedPacket& routed : packets) {
    proto::link::Bundle::Entry& entry = *bundle.add_entries();
    entry.set_source(std::move(routed.source));
    entry.set_destination(std::move(routed.destination));
    entry.set_max_delay(routed.max_delay.count());
    entry.set_header(std::move(routed.packet.header));
    for (Buffer& attachment : routed.packet.attachments) {
      const auto [index, is_new] =
          indices.try_emplace({attachment.data(), attachment.size()}, attachments.size());
      entry.add_attachments(index->second);
      if (is_new) attachments.push_back(std::move(attachment));
    }
  }
  return {bundle.SerializeAsString(), std::move(attachments)};
}

std::vector<RoutedPacket> DecodeBundle(const Packet& bundle) {
  const auto message = ParseProto<proto::link::Bundle>(bundle.header);
  std::vector<RoutedPacket> packets;
  for (const auto& entry : message.entries()) {
    Packet packet{entry.header()};
    for (const uint32_t index : entry.attachments()) {
      if (index >= bundle.attachments.size()) {
        throw Error(ErrorCode::kCorruption, "attachment index {} is not below {}", index,
                    bundle.attachments.size());
      }
      packet.attachments.push_back(bundle.attachments[index]);
    }
    packets.push_back(
        {entry.source(), entry.destination(), Duration(entry.max_delay()), std::move(packet)});
  }
  return packets;
}

LinkRouter::LinkRouter(EventLoop& loop, Network& network) : loop_(loop), network_(network) {
  DropStalledStreams();
}

LinkRouter::~LinkRouter() {
  for (const Channel channel : channels_) network_.SetReceiver(channel, {});
}

void LinkRouter::Listen(Channel channel, Receiver receiver) {
  channels_.push_back(channel);
  network_.SetReceiver(channel, [this, channel, receiver = std::move(receiver)](
                                    const Address& sender, const Packet& bundle) {
    for (auto& [source, destination, max_delay, packet] : DecodeBundle(bundle)) {
      if (!destination.empty()) {
        Enqueue({destination, channel}, {.source = sender, .packet = std::move(packet)}, max_delay);
      } else if (receiver) {
        receiver(source.empty() ? LinkRoute{sender} : LinkRoute{source, sender}, std::move(packet));
      }
    }
  });
}

void LinkRouter::Send(const LinkRoute& route, Channel channel, Packet packet, Duration max_delay) {
  if (route.relay.empty()) {
    return Enqueue({route.peer, channel}, {.packet = std::move(packet)}, max_delay);
  }
  Enqueue({route.relay, channel},
          {.destination = route.peer, .max_delay = max_delay, .packet = std::move(packet)}, {});
}

void LinkRouter::Enqueue(const Hop& hop, RoutedPacket packet, Duration delay) {
  Bundle& bundle = bundles_[hop];
  bundle.packets.push_back(std::move(packet));
  const TimePoint due_at = loop_.GetTime() + delay;
  if (due_at >= bundle.due_at) return;
  bundle.due_at = due_at;
  loop_.PostAfter(delay, bundle.scope.Bind([this, hop] {
    network_.Send(hop.first, hop.second,
                  EncodeBundle(std::move(bundles_.extract(hop).mapped().packets)));
  }));
}

void LinkRouter::DropStalledStreams() {
  for (const Channel channel : {Channel::kHeartbeat, Channel::kHeartbeatReply,
                                Channel::kToCoordinator, Channel::kFromCoordinator}) {
    for (const Address& peer : network_.ListStalledPeers(channel, kStalledStreamTimeout)) {
      network_.Disconnect(peer, channel);
    }
  }
  loop_.PostAfter(kStalledStreamTimeout, scope_.Bind([this] { DropStalledStreams(); }));
}

}  // namespace dsgd
