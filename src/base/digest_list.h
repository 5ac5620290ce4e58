#pragma once

#include <vector>

#include "base/hash.h"

namespace dsgd {

// Applies Digest::ParseHex to a range of strings.
template <typename Texts>
std::vector<Digest> ParseDigests(const Texts& texts) {
  std::vector<Digest> digests;
  digests.reserve(texts.size());
  for (const auto& text : texts) digests.push_back(Digest::ParseHex(text));
  return digests;
}

}  // namespace dsgd
