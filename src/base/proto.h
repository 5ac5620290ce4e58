#pragma once

#include <string_view>

#include "base/error.h"

namespace dsgd {

// Parses a protobuf message. Throws kCorruption if `bytes` is malformed.
template <typename Message>
Message ParseProto(std::string_view bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) {
    throw Error(ErrorCode::kCorruption, "malformed {} of {} bytes",
                std::string_view(message.GetTypeName()), bytes.size());
  }
  return message;
}

}  // namespace dsgd
