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

}  // namespace
}  // namespace dsgd
