#pragma once

#include <filesystem>

namespace dsgd {

// An exclusive lock that ends with this object or this process. Child processes do not hold it.
class FileLock {
 public:
  // Creates the file if it is missing. If another process holds the lock, it waits when
  // `should_wait`, and otherwise throws kConflict.
  FileLock(const std::filesystem::path& path, bool should_wait);
  FileLock(const FileLock&) = delete;
  FileLock& operator=(const FileLock&) = delete;
  ~FileLock();

 private:
  int descriptor_;
};

}  // namespace dsgd
