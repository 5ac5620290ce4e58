#include "base/hash.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <string>

namespace dsgd {
namespace {

TEST(HashTest, ValuesMatchThePortableLibrary) {
  for (const size_t size : {0, 1, 16, 17, 240, 241, 1025, 65535, 65536}) {
    std::string bytes(size, 0);
    for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>(MixBits(index));
    for (const uint64_t seed : {0, 7}) {
      EXPECT_EQ(HashBytes(bytes.data(), size, seed),
                XXH3_64bits_withSeed(bytes.data(), size, seed));
    }
    const XXH128_hash_t expected = XXH3_128bits(bytes.data(), size);
    EXPECT_EQ(Digest::Compute(bytes), (Digest{expected.high64, expected.low64}));
  }
}

}  // namespace
}  // namespace dsgd
