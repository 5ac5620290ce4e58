#include "net/tcp/transport_context.h"

#include <spdlog/spdlog.h>

namespace dsgd {

void TransportContext::Deliver(const Address& sender, Channel channel, Packet packet) const {
  const std::shared_ptr<Network::Receiver> receiver = receivers[static_cast<size_t>(channel)];
  if (!receiver || !*receiver) return;
  try {
    (*receiver)(sender, std::move(packet));
  } catch (...) {
    spdlog::warn("dropped a malformed packet from {} on channel {}: {}", sender,
                 static_cast<int>(channel), GetCurrentError().what());
  }
}

Duration TransportContext::GetIdleTimeout(Channel channel) const {
  // Commands are a pass apart, and every worker waits for them.
  constexpr int kCommandIdleTimeoutFactor = 60;
  return options.idle_timeout *
         (channel == Channel::kFromCoordinator ? kCommandIdleTimeoutFactor : 1);
}

}  // namespace dsgd
