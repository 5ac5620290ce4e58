#include "protocol/payload_stream.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxAwaitedRelayDelay = 10ms;
constexpr Duration kMaxPeriodicRelayDelay = 100ms;
// It exceeds the interval at which heartbeats take one relay, and doubles with each retransmission.
constexpr Duration kRetransmissionTimeout = 600ms;
// A relay sends a broadcast to its whole group, so each copy has a small part of its bandwidth.
constexpr Duration kRetransmissionTimeoutPerByte = 1us;
// A route that still carries heartbeats is more likely to be slow than to have lost a packet.
constexpr int kWorkingRouteTimeoutFactor = 4;

}  // namespace

PayloadStream::PayloadStream(EventLoop& loop, LinkRouter& router, Channel channel,
                             SessionId session, LinkRoute route)
    : loop_(loop),
      router_(router),
      channel_(channel),
      session_(std::move(session)),
      route_(std::move(route)) {}

void PayloadStream::Send(Topic topic, Packet packet, Urgency urgency) {
  proto::link::Payload payload;
  payload.set_term(session_.first);
  payload.set_session(session_.second);
  payload.set_sequence_number(sent_count_);
  payload.set_topic(static_cast<uint32_t>(topic));
  payload.set_header(std::move(packet.header));
  SentPacket& sent = unacknowledged_packets_[sent_count_++];
  sent.packet = {payload.SerializeAsString(), std::move(packet.attachments)};
  size_t byte_count = sent.packet.header.size();
  for (const Buffer& attachment : sent.packet.attachments) byte_count += attachment.size();
  sent.timeout =
      kRetransmissionTimeout + kRetransmissionTimeoutPerByte * static_cast<int64_t>(byte_count);
  Transmit(sent, urgency);
}

void PayloadStream::Transmit(SentPacket& sent, Urgency urgency) {
  sent.relay = route_.relay;
  sent.sent_at = loop_.GetTime();
  const Duration max_delay =
      urgency == Urgency::kAwaited ? kMaxAwaitedRelayDelay : kMaxPeriodicRelayDelay;
  const bool is_bundled_by_relay = channel_ == Channel::kToCoordinator && !route_.relay.empty();
  router_.Send(route_, channel_, sent.packet, is_bundled_by_relay ? max_delay : Duration());
}

void PayloadStream::Receive(proto::link::Payload payload, std::vector<Buffer> attachments,
                            const Receiver& receiver) {
  if (payload.sequence_number() < received_count_) return;
  early_packets_[payload.sequence_number()] = {
      static_cast<Topic>(payload.topic()),
      {std::move(*payload.mutable_header()), std::move(attachments)}};
  while (const auto next = early_packets_.extract(received_count_)) {
    ++received_count_;
    receiver(next.mapped().first, std::move(next.mapped().second));
  }
}

void PayloadStream::ConfirmRoute(const Address& relay, uint64_t received_count) {
  const TimePoint now = loop_.GetTime();
  route_.relay = relay;
  confirmation_times_[relay] = now;
  unacknowledged_packets_.erase(unacknowledged_packets_.begin(),
                                unacknowledged_packets_.lower_bound(received_count));
  for (auto& [sequence_number, sent] : unacknowledged_packets_) {
    const bool is_route_working = now < confirmation_times_[sent.relay] + kRetransmissionTimeout;
    if (now - sent.sent_at < sent.timeout * (is_route_working ? kWorkingRouteTimeoutFactor : 1)) {
      continue;
    }
    sent.timeout *= 2;
    sent.is_overdue = true;
    Transmit(sent, Urgency::kAwaited);
  }
}

}  // namespace dsgd
