#include "net/tcp/chunk_hash.h"

#include "base/hash.h"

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
static uint64_t HashWithAvx2(const void* data, size_t size) { return XXH3_64bits(data, size); }
#pragma GCC pop_options
#endif

namespace dsgd {

uint64_t HashChunk(const void* data, size_t size) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return HashWithAvx2(data, size);
#endif
  return HashBytes(data, size);
}

}  // namespace dsgd
