// For LD_PRELOAD: exchanges $SWAP_DIRECTORY with the symbolic link $SWAP_DIRECTORY.link for the
// duration of each open of a path that ends with $SWAP_SUFFIX, so after every check of that path.
#include <dlfcn.h>
#include <linux/fcntl.h>
#include <sys/types.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <string>

extern "C" int open(const char* path, int flags, mode_t mode) {
  const auto open_file = reinterpret_cast<decltype(&open)>(dlsym(RTLD_NEXT, "open"));
  const char* directory = std::getenv("SWAP_DIRECTORY");
  const char* suffix = std::getenv("SWAP_SUFFIX");
  if (directory == nullptr || suffix == nullptr || !std::string_view(path).ends_with(suffix)) {
    return open_file(path, flags, mode);
  }
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const std::string link = std::string(directory) + ".link";
  renameat2(AT_FDCWD, directory, AT_FDCWD, link.c_str(), RENAME_EXCHANGE);
  const int descriptor = open_file(path, flags, mode);
  const int error_number = errno;
  renameat2(AT_FDCWD, directory, AT_FDCWD, link.c_str(), RENAME_EXCHANGE);
  errno = error_number;
  return descriptor;
}

extern "C" int open64(const char* path, int flags, mode_t mode) { return open(path, flags, mode); }
