#include "meta/cluster_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/proto.h"
#include "meta/cluster_clock.pb.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 500ms;
// A reply that took longer is ignored, so this also bounds the error of a sample.
constexpr Duration kMaxRoundTripTime = 2s;

}  // namespace

ClusterClock::ClusterClock(EventLoop& loop, Network& network, std::vector<Address> meta_addresses)
    : loop_(loop), network_(network), peers_(std::move(meta_addresses)) {
  std::erase(peers_, network_.GetLocalAddress());
  network_.SetReceiver(Channel::kClock, std::bind_front(&ClusterClock::ReceiveProbe, this));
  loop_.Post(scope_.Bind([this] { SendProbes(); }));
}

int64_t ClusterClock::GetUnixMilliseconds() const {
  const int64_t local_ms = loop_.GetUnixMilliseconds();
  return local_ms + ComputeCorrection(local_ms);
}

int64_t ClusterClock::ComputeCorrection(int64_t local_ms) const {
  const int64_t local_offset_ms = local_ms - GetTime().time_since_epoch() / 1ms;
  std::vector<int64_t> differences = {0};
  const std::lock_guard lock(mutex_);
  for (const auto& [peer, offset_ms] : offsets_ms_)
    differences.push_back(offset_ms - local_offset_ms);
  std::ranges::sort(differences);
  // An even number of clocks has two medians, and any time between them is as good.
  const int64_t correction_ms = std::clamp<int64_t>(0, differences[(differences.size() - 1) / 2],
                                                    differences[differences.size() / 2]);
  return std::abs(correction_ms) > kMaxRoundTripTime / 1ms ? correction_ms : 0;
}

void ClusterClock::SendProbes() {
  for (const Address& peer : network_.ListStalledPeers(Channel::kClock, kMaxRoundTripTime))
    network_.Disconnect(peer, Channel::kClock);
  proto::meta::ClockProbe probe;
  probe.set_sent_at_ns(GetTime().time_since_epoch() / 1ns);
  for (const Address& peer : peers_)
    network_.Send(peer, Channel::kClock, {probe.SerializeAsString()});
  const int64_t correction_ms = ComputeCorrection(loop_.GetUnixMilliseconds());
  if (!std::exchange(is_corrected_, correction_ms != 0) && is_corrected_) {
    spdlog::warn("this node's clock is {} s {} the median of the meta nodes, which it uses instead",
                 std::abs(correction_ms) / 1000, correction_ms < 0 ? "ahead of" : "behind");
  }
  loop_.PostAfter(kProbeInterval, scope_.Bind([this] { SendProbes(); }));
}

void ClusterClock::ReceiveProbe(const Address& sender, const Packet& packet) {
  if (std::ranges::count(peers_, sender) == 0) return;
  auto probe = ParseProto<proto::meta::ClockProbe>(packet.header);
  if (!probe.has_unix_milliseconds()) {
    probe.set_unix_milliseconds(loop_.GetUnixMilliseconds());
    return network_.Send(sender, Channel::kClock, {probe.SerializeAsString()});
  }
  const Duration now = GetTime().time_since_epoch();
  const Duration sent_at(probe.sent_at_ns());
  if (sent_at > now || sent_at < now - kMaxRoundTripTime) return;
  const std::lock_guard lock(mutex_);
  offsets_ms_[sender] = probe.unix_milliseconds() - (sent_at + (now - sent_at) / 2) / 1ms;
}

}  // namespace dsgd
