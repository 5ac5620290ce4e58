#include "node/port_reservation.h"

#include <netinet/in.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "base/error.h"

namespace dsgd {
namespace {

constexpr size_t kLowestPort = 10000;
constexpr size_t kDefaultEphemeralStart = 32768;
constexpr int kMaxAttemptCount = 1000;

// Returns the start of the ephemeral range, unless that leaves no room for `port_count` ports.
size_t GetEndPort(size_t port_count) {
  size_t start = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> start;
  return start > kLowestPort + 2 * port_count ? start : kDefaultEphemeralStart;
}

void AllowReuse(int descriptor) {
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
}

}  // namespace

PortReservation::PortReservation(size_t port_count, std::optional<size_t> first_port) {
  if (first_port) {
    first_port_ = *first_port;
    if (first_port_ + port_count > UINT16_MAX + 1) {
      throw Error(ErrorCode::kInvalidArgument, "{} ports from {} exceed 65535", port_count,
                  first_port_);
    }
    // Not exclusive, because connections of an earlier cluster may still be in TIME_WAIT.
    if (const std::optional<size_t> port = Reserve(port_count, /*is_exclusive=*/false)) {
      throw Error(ErrorCode::kConflict, "port {} is not available; the nodes need ports {} to {}",
                  *port, first_port_, first_port_ + port_count - 1);
    }
    return;
  }
  std::random_device device;
  std::uniform_int_distribution<size_t> choose(kLowestPort, GetEndPort(port_count) - port_count);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    first_port_ = choose(device);
    if (!Reserve(port_count, /*is_exclusive=*/true)) return;
  }
  throw Error(ErrorCode::kConflict, "found no {} consecutive free ports: use --base-port",
              port_count);
}

std::optional<size_t> PortReservation::Reserve(size_t port_count, bool is_exclusive) {
  for (size_t port = first_port_; port < first_port_ + port_count; ++port) {
    const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) throw MakeSystemError("create a socket");
    sockets_.push_back(descriptor);
    if (!is_exclusive) AllowReuse(descriptor);
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      Release();
      return port;
    }
    AllowReuse(descriptor);
  }
  return std::nullopt;
}

void PortReservation::Release() {
  for (const int descriptor : sockets_) close(descriptor);
  sockets_.clear();
}

}  // namespace dsgd
