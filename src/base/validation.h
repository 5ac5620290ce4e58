// Validation of stored or received data.
#pragma once

#include <string_view>

#include "base/error.h"

namespace dsgd {

// Throws kCorruption, naming `field` of `subject`, unless `is_valid` is true.
inline void RequireValid(bool is_valid, std::string_view subject, std::string_view field) {
  if (!is_valid) [[unlikely]] {
    throw Error(ErrorCode::kCorruption, "{} has an invalid {}", subject, field);
  }
}

}  // namespace dsgd
