#include "base/huge_pages.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace dsgd {
namespace {

Buffer AllocateFilledBuffer(size_t size, char value) {
  Buffer buffer = Buffer::Allocate(size);
  std::ranges::fill(buffer.AsMutableSpan<char>(), value);
  return buffer;
}

TEST(HugePageCacheTest, JoinsAndSplitsTheReleasedPages) {
  ReleaseHandle cache = EnableHugePageCache();
  const Buffer kept = AllocateFilledBuffer(kHugePageBytes + 1, 'k');
  {
    const Buffer first = AllocateFilledBuffer(kHugePageBytes, 'a');
    const Buffer second = AllocateFilledBuffer(2 * kHugePageBytes + 100, 'a');
  }
  const auto count_reused_bytes = [](size_t size) {
    return std::ranges::count(Buffer::Allocate(size).AsText(), 'a');
  };
  EXPECT_EQ(count_reused_bytes(kHugePageBytes + 7), kHugePageBytes);
  EXPECT_EQ(count_reused_bytes(5 * kHugePageBytes), 3 * kHugePageBytes);
  cache.reset();
  EXPECT_EQ(count_reused_bytes(5 * kHugePageBytes), 0);
  EXPECT_EQ(std::ranges::count(kept.AsText(), 'k'), kept.size());
}

TEST(HugePageCacheTest, ReusesAdjacentPagesAtTheirAddress) {
  EXPECT_FALSE(TryGrowHugePageCache(kHugePageBytes));
  const ReleaseHandle cache = EnableHugePageCache();
  ASSERT_TRUE(TryGrowHugePageCache(6 * kHugePageBytes));
  const std::byte* const start = Buffer::Allocate(kHugePageBytes).data();
  EXPECT_EQ(AllocateScratchBuffer(5 * kHugePageBytes + 1).data(), start);
  EXPECT_EQ(GetHugePageCacheBytes(), 6 * kHugePageBytes);
  EXPECT_EQ(AllocateFilledBuffer(4 * kHugePageBytes + 1, 'b').data(), start);
  EXPECT_EQ(GetHugePageCacheBytes(), 5 * kHugePageBytes);  // Without the partly used page.
  ShrinkHugePageCache(4 * kHugePageBytes);
  EXPECT_EQ(GetHugePageCacheBytes(), kHugePageBytes);
}

}  // namespace
}  // namespace dsgd
