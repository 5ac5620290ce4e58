#include "base/buffer_pool.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

TEST(BufferPoolTest, ReusesStorageOnlyAfterItsLastReferenceIsDropped) {
  const ReleaseHandle handle = RetainPooledBuffers();
  Buffer slice = AllocatePooledBuffer(1000000).Slice(0, 10);
  const std::byte* storage = slice.data();
  const Buffer other = AllocatePooledBuffer(1000000);
  EXPECT_NE(other.data(), storage);
  slice = {};
  const Buffer reused = AllocatePooledBuffer(999999);
  EXPECT_EQ(reused.data(), storage);
  EXPECT_EQ(reused.size(), 999999);
}

TEST(BufferPoolTest, ReleasingUnusedBuffersLeavesThoseInUse) {
  const ReleaseHandle handle = RetainPooledBuffers();
  Buffer used = AllocatePooledBuffer(4 << 20);
  used.AsMutableSpan<char>().back() = 'x';
  AllocatePooledBuffer(4 << 20).AsMutableSpan<char>().back() = 'y';
  ReleaseUnusedBuffers();
  EXPECT_EQ(used.AsText().back(), 'x');
  EXPECT_EQ(AllocatePooledBuffer(4 << 20).AsText().back(), '\0');  // A new mapping.
}

TEST(BufferPoolTest, KeepsNoBufferAfterTheLastHandle) {
  ReleaseHandle handle = RetainPooledBuffers();
  Buffer used = AllocatePooledBuffer(4 << 20);
  used.AsMutableSpan<char>().back() = 'x';
  AllocatePooledBuffer(4 << 20).AsMutableSpan<char>().back() = 'y';
  handle.reset();
  EXPECT_EQ(used.AsText().back(), 'x');
  used = {};
  EXPECT_EQ(AllocatePooledBuffer(4 << 20).AsText().back(), '\0');
}

}  // namespace
}  // namespace dsgd
