// A file in $TMPDIR without a name, so that even a killed process leaves nothing behind.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

namespace dsgd {

// Returns $TMPDIR, or /tmp without it.
std::string GetTemporaryDirectory();

// Thread-safe. All methods throw if the file system fails or is full.
class TemporaryFile {
 public:
  TemporaryFile();
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile();

  // Returns the offset of `bytes` in the file.
  uint64_t Append(std::span<const std::byte> bytes);
  void Read(uint64_t offset, std::span<std::byte> bytes) const;

 private:
  std::string description_;
  int descriptor_ = -1;
  std::atomic<uint64_t> size_ = 0;
};

}  // namespace dsgd
