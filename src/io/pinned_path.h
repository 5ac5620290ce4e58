// Lets a resolved path be used without following a symbolic link that has appeared since the
// allowed roots were checked.
#pragma once

#include <filesystem>
#include <string>

#include "base/release_handle.h"

namespace dsgd {

// Holds the path's parent directory open.
class PinnedPath {
 public:
  // `path` is absolute. A parent that is missing or is a symbolic link sets the error number.
  explicit PinnedPath(const std::filesystem::path& path);

  // Returns 0, or the errno of opening the parent.
  int GetErrorNumber() const { return error_number_; }
  // Returns a path of the entry in the open parent, for a call that does not follow a link in the
  // last component. It is empty after an error.
  const std::string& GetPath() const { return path_; }
  // As open(2) with O_NOFOLLOW and O_CLOEXEC: returns a descriptor, or -1 and sets errno.
  int OpenEntry(int flags) const;

 private:
  ReleaseHandle parent_;
  std::string path_;
  int error_number_ = 0;
};

}  // namespace dsgd
