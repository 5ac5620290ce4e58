#include "base/hash.h"

#include <xxhash.h>

#include <charconv>

#include "base/error.h"
#include "base/hash_avx2.h"

namespace dsgd {
namespace {

bool ParseHexWord(std::string_view text, uint64_t& word) {
  return std::from_chars(text.begin(), text.end(), word, 16).ptr == text.end();
}

}  // namespace

uint64_t HashBytes(const void* data, size_t size, uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return HashBytesWithAvx2(data, size, seed);
#endif
  return XXH3_64bits_withSeed(data, size, seed);
}

Digest Digest::Compute(std::string_view bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return ComputeDigestWithAvx2(bytes);
#endif
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

Digest Digest::ParseHex(std::string_view text) {
  Digest digest;
  if (text.size() != 32 || !ParseHexWord(text.substr(0, 16), digest.high) ||
      !ParseHexWord(text.substr(16), digest.low)) {
    throw Error(ErrorCode::kCorruption, "a digest must be 32 hexadecimal digits, got {:?}",
                text.substr(0, 64));
  }
  return digest;
}

std::string Digest::ToHex() const { return fmt::format("{:016x}{:016x}", high, low); }

}  // namespace dsgd
