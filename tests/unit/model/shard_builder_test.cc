#include <gtest/gtest.h>

#include <algorithm>

#include "base/huge_pages.h"
#include "model/shard_stream.h"

namespace dsgd {
namespace {

TEST(ShardBuilderTest, CopiedBlocksDoNotStayInTheHugePageCache) {
  const ReleaseHandle cache = EnableHugePageCache();
  Buffer rows = Buffer::Allocate(32 << 20);
  std::ranges::fill(rows.AsMutableSpan<char>(), 0);
  ShardBuilder builder({}, /*has_half_precision_rows=*/false);
  builder.AppendRows(Side::kUsers, rows);
  const Buffer encoded = std::move(builder).Encode();
  EXPECT_GT(encoded.size(), rows.size());
  EXPECT_LE(GetHugePageCacheBytes(), 4 << 20);  // The last block is partly filled.
}

}  // namespace
}  // namespace dsgd
