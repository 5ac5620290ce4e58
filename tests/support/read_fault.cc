// A library for LD_PRELOAD. Reads of a file whose name starts with "eio" fail with EIO, and those
// of a file whose name starts with "hang" never return, as on a broken or unreachable mount.
// Their threads wake now and then, as if to retry. A file whose name starts with "unmounted" cannot
// be opened, as if its mount were missing.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <string>

static bool IsUnmounted(const char* path) {
  if (!std::filesystem::path(path).filename().string().starts_with("unmounted")) return false;
  errno = ENOENT;
  return true;
}

// std::ifstream calls it.
extern "C" FILE* fopen(const char* path, const char* mode) {
  static const auto open_file = reinterpret_cast<decltype(&fopen)>(dlsym(RTLD_NEXT, "fopen"));
  return IsUnmounted(path) ? nullptr : open_file(path, mode);
}

extern "C" int open(const char* path, int flags, mode_t mode) {
  if (IsUnmounted(path)) return -1;
  static const auto open_file = reinterpret_cast<decltype(&open)>(dlsym(RTLD_NEXT, "open"));
  return open_file(path, flags, mode);
}

extern "C" int open64(const char* path, int flags, mode_t mode) { return open(path, flags, mode); }

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  std::error_code error;
  const std::string name =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error)
          .filename();
  while (name.starts_with("hang")) usleep(100'000);
  if (name.starts_with("eio")) {
    errno = EIO;
    return -1;
  }
  static const auto read_file = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  return read_file(descriptor, buffer, size, offset);
}

extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}
