#include "net/address.h"

#include "base/error.h"
#include "base/number_parser.h"

namespace dsgd {

HostPort HostPort::Parse(std::string_view address) {
  const size_t colon = address.rfind(':');
  if (colon != std::string_view::npos) {
    std::string_view host = address.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    uint16_t port = 0;
    const bool is_host_valid = !host.empty() && host.find_first_of("[]") == std::string_view::npos;
    if (is_host_valid && ParseWholeText(address.substr(colon + 1), port))
      return {std::string(host), port};
  }
  throw Error(ErrorCode::kInvalidArgument, "an address must be HOST:PORT, got {:?}", address);
}

std::string HostPort::ToString() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

}  // namespace dsgd
