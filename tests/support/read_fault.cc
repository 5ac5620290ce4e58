// A library for LD_PRELOAD. Reads of a file whose name starts with "eio" fail with EIO, and those
// of a file whose name starts with "hang" never return, as on a broken or unreachable mount.
// Their threads wake now and then, as if to retry.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string>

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
