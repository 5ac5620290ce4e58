// A link with a wrong MTU delivers heartbeats and loses larger packets. So while a payload is
// overdue, the packets that keep or start its session are padded, and fail if it does.
#pragma once

#include <string>

#include "net/network.h"

namespace dsgd {

inline Packet CreateLinkPacket(std::string header, bool is_padded) {
  constexpr size_t kPaddingBytes = 9216;  // More than a jumbo frame carries.
  static const Buffer padding = Buffer::CopyFrom(std::string(kPaddingBytes, '\0'));
  Packet packet{std::move(header)};
  if (is_padded) packet.attachments.push_back(padding);
  return packet;
}

}  // namespace dsgd
