#include "storage/disk.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <numeric>

#include "base/error.h"
#include "base/huge_pages.h"

namespace dsgd {
namespace {

auto ThrowsCode(ErrorCode code) {
  return testing::Throws<Error>(testing::Property(&Error::GetCode, code));
}

class PosixDiskTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root); }

  const std::string root = fmt::format("{}disk_test_{}", testing::TempDir(), getpid());
  const std::string directory = root + "/nested/blobs";
  PosixDisk disk{directory};
};

TEST_F(PosixDiskTest, RenameReplacesTheTarget) {
  disk.WriteFile("b", Buffer::CopyFrom("old and longer"));
  disk.WriteFile("a", Buffer::CopyFrom("new"));
  disk.SyncFile("a");
  disk.RenameFile("a", "b");
  disk.SyncDirectory();
  EXPECT_EQ(disk.ReadFile("b").AsText(), "new");
  EXPECT_THAT(disk.ListFiles(), testing::ElementsAre(testing::FieldsAre("b", 3)));
}

TEST_F(PosixDiskTest, WritesAndReadsLargeBuffersOfAnyAlignmentAndSize) {
  Buffer storage = Buffer::Allocate(3 * kHugePageBytes);
  const auto words = storage.AsMutableSpan<uint32_t>();
  std::iota(words.begin(), words.end(), 0);
  for (const size_t offset : {0, 1, 4096}) {
    for (const size_t size : {2 * kHugePageBytes + 77, kHugePageBytes, kHugePageBytes - 1}) {
      const Buffer expected = storage.Slice(offset, size);
      disk.WriteFile("large", expected);
      EXPECT_TRUE(disk.ReadFile("large").AsText() == expected.AsText()) << offset << " " << size;
      EXPECT_TRUE(disk.ReadFileOnce("large").AsText() == expected.AsText())
          << offset << " " << size;
    }
  }
}

TEST_F(PosixDiskTest, ReportsAMissingFileButRemovesItSilently) {
  EXPECT_THAT([&] { disk.ReadFile("missing"); }, ThrowsCode(ErrorCode::kNotFound));
  EXPECT_NO_THROW(disk.RemoveFile("missing"));
}

TEST_F(PosixDiskTest, RecreatesADeletedDirectory) {
  std::filesystem::remove_all(root);
  disk.WriteFile("empty", {});
  EXPECT_TRUE(disk.ReadFile("empty").empty());
}

}  // namespace
}  // namespace dsgd
