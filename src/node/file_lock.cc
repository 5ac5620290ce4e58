#include "node/file_lock.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"

namespace dsgd {

FileLock::FileLock(const std::filesystem::path& path, bool should_wait)
    : descriptor_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  if (descriptor_ < 0) throw MakeSystemError("open " + path.string());
  if (lockf(descriptor_, should_wait ? F_LOCK : F_TLOCK, 0) == 0) return;
  const bool is_held = errno == EACCES || errno == EAGAIN;
  const Error error = MakeSystemError("lock " + path.string());
  close(descriptor_);
  if (!is_held) throw Error(error);
  throw Error(ErrorCode::kConflict, "another process is using {}", path.parent_path().string());
}

FileLock::~FileLock() { close(descriptor_); }

}  // namespace dsgd
