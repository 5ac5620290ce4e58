#pragma once

#include <memory>
#include <string_view>

#include "base/hash.h"

struct XXH3_state_s;  // NOLINT(readability-identifier-naming): xxHash names it.

namespace dsgd {

// Gives the result of Digest::Compute for bytes that arrive in chunks.
class DigestBuilder {
 public:
  DigestBuilder();

  void AppendBytes(std::string_view bytes);
  Digest ComputeDigest() const;

 private:
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> state_;
};

}  // namespace dsgd
