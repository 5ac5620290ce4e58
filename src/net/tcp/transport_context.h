#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <set>
#include <utility>

#include "net/openssl.h"
#include "net/tcp_network.h"

namespace dsgd {

// Measures time during which this process was running. It advances by at most kMaxStep between two
// ticks, so that a local pause or overload is not mistaken for a stall of a peer.
class ActiveClock {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);
  static constexpr Duration kMaxStep = std::chrono::milliseconds(150);

  Duration GetTime() const { return GetTimeAt(std::chrono::steady_clock::now()); }

  void Tick(TimePoint now) {
    time_at_tick_ = GetTimeAt(now);
    last_tick_ = now;
  }

 private:
  Duration GetTimeAt(TimePoint now) const {
    return time_at_tick_ + std::min<Duration>(now - last_tick_, kMaxStep);
  }

  TimePoint last_tick_ = std::chrono::steady_clock::now();
  Duration time_at_tick_{0};
};

// What the streams of one TcpNetwork share.
struct TransportContext {
  // Passes `packet` to the channel's receiver, and logs it as malformed if that throws.
  void Deliver(const Address& sender, Channel channel, Packet packet) const;
  // Returns the time after which an idle stream of `channel` closes its connection.
  Duration GetIdleTimeout(Channel channel) const;

  AsioEventLoop& loop;
  TcpNetworkOptions options;
  OpenSslPointer<SSL_CTX> tls;
  uint64_t incarnation = 0;
  uint64_t last_serial_number = 0;  // Numbers sessions and connection attempts.
  ActiveClock clock;
  // The streams that have logged a failure since their last connection. It outlasts Disconnect.
  std::set<std::pair<Address, Channel>> failed_streams;
  // Shared, because a receiver may replace itself while it runs.
  std::array<std::shared_ptr<Network::Receiver>, kChannelCount> receivers;
  std::array<uint64_t, kChannelCount> sent_byte_counts{};
};

}  // namespace dsgd
