#include "base/hash_avx2.h"

#ifdef __x86_64__
#include <immintrin.h>

#pragma GCC push_options
#pragma GCC target("avx2")
#define XXH_INLINE_ALL
// Clang ignores the pragma, and then compiles the portable code.
#ifndef __clang__
#define XXH_VECTOR XXH_AVX2
#endif
#include <xxhash.h>

namespace dsgd {

uint64_t HashBytesWithAvx2(const void* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

Digest ComputeDigestWithAvx2(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

}  // namespace dsgd
#pragma GCC pop_options
#endif
