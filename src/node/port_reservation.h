#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace dsgd {

// Holds consecutive loopback ports, so that another PortReservation cannot choose them, while a
// server that sets SO_REUSEADDR can still listen on them.
class PortReservation {
 public:
  // Without `first_port`, it picks free ports below the ephemeral range, which outgoing connections
  // cannot take while a node is down. Throws kConflict if ports are in use.
  PortReservation(size_t port_count, std::optional<size_t> first_port);
  PortReservation(const PortReservation&) = delete;
  PortReservation& operator=(const PortReservation&) = delete;
  ~PortReservation() { Release(); }

  uint16_t GetFirstPort() const { return first_port_; }

 private:
  // Returns the first port that is in use, if any.
  std::optional<size_t> Reserve(size_t port_count, bool is_exclusive);
  void Release();

  size_t first_port_ = 0;
  std::vector<int> sockets_;
};

}  // namespace dsgd
