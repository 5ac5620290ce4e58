#include "blob/blob_file_reader.h"

#include "base/error.h"

namespace dsgd {

void RequireBlobDigest(const Digest& actual, const Digest& expected) {
  if (actual != expected) {
    throw Error(ErrorCode::kCorruption, "blob {} does not match its digest", expected.ToHex());
  }
}

Buffer BlobFileReader::ReadBytes(uint64_t size) {
  if (is_at_end_) return {};
  Buffer bytes = read_range_(offset_, size);
  builder_.AppendBytes(bytes.AsText());
  offset_ += bytes.size();
  is_at_end_ = bytes.size() < size;
  return bytes;
}

uint64_t BlobFileReader::VerifyFile() {
  while (!is_at_end_) ReadBytes(kFileChunkBytes);
  RequireBlobDigest(builder_.ComputeDigest(), digest_);
  return offset_;
}

}  // namespace dsgd
