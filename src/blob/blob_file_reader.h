// Reads a blob's file from its start in bounded memory, and verifies it at the end.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "base/digest_builder.h"
#include "storage/disk.h"

namespace dsgd {

inline constexpr uint64_t kFileChunkBytes = 1 << 20;

// Throws kCorruption if they differ.
void RequireBlobDigest(const Digest& actual, const Digest& expected);

// Methods block, and throw the errors of Disk.
class BlobFileReader {
 public:
  BlobFileReader(Disk& disk, const std::string& name, const Digest& digest)
      : read_range_(disk.OpenReader(name)), digest_(digest) {}

  // Returns a reader at the start of the same open file.
  BlobFileReader CloneAtStart() const { return {read_range_, digest_}; }

  // Returns the next bytes, which are not yet verified. They are fewer only at the end of the file.
  Buffer ReadBytes(uint64_t size);

  // Reads the remaining bytes and returns the file's size. Throws as RequireBlobDigest.
  uint64_t VerifyFile();

 private:
  BlobFileReader(FileRangeReader read_range, const Digest& digest)
      : read_range_(std::move(read_range)), digest_(digest) {}

  const FileRangeReader read_range_;
  const Digest digest_;
  DigestBuilder builder_;
  uint64_t offset_ = 0;
  bool is_at_end_ = false;
};

}  // namespace dsgd
