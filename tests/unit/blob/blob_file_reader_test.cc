#include "blob/blob_file_reader.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <string>

#include "storage/cache_evicting_disk.h"

namespace dsgd {
namespace {

TEST(BlobFileReaderTest, ReadsAFileThatIsRemovedMeanwhile) {
  const std::string directory = testing::TempDir() + "blob-reader-" + std::to_string(getpid());
  PosixDisk primary(directory + "/blobs");
  PosixDisk cache(directory + "/cache");
  CacheEvictingDisk disk(primary, cache);
  const std::string content(3 * kFileChunkBytes, 'x');
  disk.WriteFile("shard", Buffer::CopyFrom(content));
  BlobFileReader reader(disk, "shard", Digest::Compute(content));
  EXPECT_EQ(reader.ReadBytes(kFileChunkBytes).size(), kFileChunkBytes);
  std::filesystem::remove_all(directory);
  EXPECT_EQ(reader.VerifyFile(), content.size());
}

}  // namespace
}  // namespace dsgd
