#include "base/bit_fields.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace dsgd {
namespace {

TEST(BitFieldsTest, EveryImplementationMovesTheSelectedBits) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const uint64_t word = HashCounter(seed, 0);
    const uint64_t mask = seed < 2 ? 0 - seed : HashCounter(seed, 1) | HashCounter(seed, seed % 3);
    uint64_t expected = 0;
    for (int bit = 64; bit-- > 0;) {
      if ((mask >> bit & 1) != 0) expected = expected << 1 | (word >> bit & 1);
    }
    for (const bool is_fast : {false, HasFastBitGather()}) {
      EXPECT_EQ(GatherBits(word, mask, is_fast), expected);
      EXPECT_EQ(GatherBits(ScatterBits(word, mask, is_fast), ~mask, is_fast), 0);
      EXPECT_EQ(ScatterBits(expected, mask, is_fast), word & mask);
    }
  }
}

}  // namespace
}  // namespace dsgd
