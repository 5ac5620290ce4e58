#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace dsgd {

struct HostPort {
  // Parses "host:port" or "[IPv6 address]:port". Throws kInvalidArgument.
  static HostPort Parse(std::string_view address);
  std::string ToString() const;

  std::string host;
  uint16_t port = 0;
};

}  // namespace dsgd
