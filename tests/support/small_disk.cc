// For LD_PRELOAD: reports 64 MiB of free space for every path that contains $SMALL_DISK_PATH.
#include <dlfcn.h>
#include <sys/statvfs.h>

#include <cstdlib>
#include <cstring>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int statvfs(const char* path, struct statvfs* status) noexcept {
  const int result =
      reinterpret_cast<decltype(&statvfs)>(dlsym(RTLD_NEXT, "statvfs"))(path, status);
  const char* small_path = std::getenv("SMALL_DISK_PATH");
  if (result == 0 && small_path != nullptr && std::strstr(path, small_path) != nullptr) {
    status->f_bavail = (64 << 20) / status->f_frsize;
  }
  return result;
}
