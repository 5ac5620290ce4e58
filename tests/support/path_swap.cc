// For LD_PRELOAD: exchanges $SWAP_DIRECTORY with the symbolic link $SWAP_DIRECTORY.link for the
// duration of each open of a path that ends with $SWAP_SUFFIX, so after every check of that path.
// With an empty suffix, it does so while that directory is opened for a listing.
#include <dlfcn.h>
#include <linux/fcntl.h>
#include <sys/types.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <string>

namespace {

bool IsSwappedOpen(const char* path, int flags, const char* directory) {
  const char* suffix = std::getenv("SWAP_SUFFIX");
  if (directory == nullptr || suffix == nullptr) return false;
  if (*suffix != 0) return std::string_view(path).ends_with(suffix);
  std::error_code error;
  return (flags & (O_DIRECTORY | O_PATH)) == O_DIRECTORY &&
         std::filesystem::equivalent(path, directory, error);
}

auto OpenWithSwap(const char* path, int flags, const auto& open_file) {
  const char* directory = std::getenv("SWAP_DIRECTORY");
  if (!IsSwappedOpen(path, flags, directory)) return open_file();
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const std::string link = std::string(directory) + ".link";
  renameat2(AT_FDCWD, directory, AT_FDCWD, link.c_str(), RENAME_EXCHANGE);
  const auto result = open_file();
  const int error_number = errno;
  renameat2(AT_FDCWD, directory, AT_FDCWD, link.c_str(), RENAME_EXCHANGE);
  errno = error_number;
  return result;
}

}  // namespace

extern "C" int open(const char* path, int flags, mode_t mode) {
  const auto open_file = reinterpret_cast<decltype(&open)>(dlsym(RTLD_NEXT, "open"));
  return OpenWithSwap(path, flags, [&] { return open_file(path, flags, mode); });
}

extern "C" int open64(const char* path, int flags, mode_t mode) { return open(path, flags, mode); }

extern "C" int openat(int parent, const char* path, int flags, mode_t mode) {
  const auto open_file = reinterpret_cast<decltype(&openat)>(dlsym(RTLD_NEXT, "openat"));
  return OpenWithSwap(path, flags, [&] { return open_file(parent, path, flags, mode); });
}

// std::ifstream calls it.
extern "C" FILE* fopen(const char* path, const char* mode) {
  const auto open_file = reinterpret_cast<decltype(&fopen)>(dlsym(RTLD_NEXT, "fopen"));
  return OpenWithSwap(path, O_RDONLY, [&] { return open_file(path, mode); });
}
