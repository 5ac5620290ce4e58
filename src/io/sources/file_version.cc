#include "io/sources/file_version.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <chrono>

#include "base/hash.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

bool WriteBackDirtyPages(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return false;
  const bool is_written = fdatasync(descriptor) == 0;
  close(descriptor);
  return is_written;
}

uint64_t HashFileContent(const std::string& path, const AllowedRoots& roots) {
  constexpr int64_t kChunkBytes = int64_t{1} << 20;
  const auto file = GetValueOrThrow(OpenFileSystem(path, roots).OpenFile(), path);
  for (uint64_t hash = 0;;) {
    const auto chunk = GetValueOrThrow(file->Read(kChunkBytes), path);
    if (chunk->size() == 0) return hash;
    hash = HashBytes(chunk->data(), chunk->size(), hash);
  }
}

}  // namespace

// A user can restore a file's modification time, but not its status change time. A further write
// within the resolution of that time would leave it equal, so such a recent file gets a version
// that matches no other.
//
// A store through a shared mapping sets that time only if its page is clean, so the pages are
// written back first. Those of tmpfs never become clean, so there the content is hashed.
std::string GetLocalFileVersion(const std::string& path, const AllowedRoots& roots) {
  using std::chrono::milliseconds;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  struct stat status{};
  struct statfs file_system{};
  if (WriteBackDirtyPages(path) && stat(path.c_str(), &status) == 0 &&
      statfs(path.c_str(), &file_system) == 0) {
    const auto changed_at = std::chrono::seconds(status.st_ctim.tv_sec) +
                            std::chrono::nanoseconds(status.st_ctim.tv_nsec);
    if (now - changed_at > (status.st_ctim.tv_nsec == 0 ? milliseconds(3000) : milliseconds(20))) {
      const bool is_in_memory =
          file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC;
      return fmt::format("inode {}, changed at {}, hash {}", status.st_ino, changed_at.count(),
                         is_in_memory ? HashFileContent(path, roots) : 0);
    }
  }
  return fmt::format("listed at {}", now.count());
}

}  // namespace dsgd
