#include "io/pinned_path.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>

namespace dsgd {

// openat2 would do this in one call, but needs Linux 5.6.
PinnedPath::PinnedPath(const std::filesystem::path& path) {
  int directory = AT_FDCWD;
  for (const std::filesystem::path& name : path.parent_path()) {
    directory = openat(directory, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
    if (directory < 0) {
      error_number_ = errno;
      return;
    }
    parent_ = MakeReleaseHandle([directory] { close(directory); });
  }
  path_ = fmt::format("/proc/self/fd/{}/{}", directory, path.filename().string());
}

int PinnedPath::OpenEntry(int flags) const {
  errno = error_number_;
  return error_number_ == 0 ? open(path_.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, 0666) : -1;
}

}  // namespace dsgd
