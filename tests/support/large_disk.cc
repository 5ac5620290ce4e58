// For LD_PRELOAD: every file system appears so large that only 5% of it is free.
#include <dlfcn.h>
#include <sys/vfs.h>

extern "C" int statfs(const char* path, struct statfs* status) noexcept {
  static const auto next = reinterpret_cast<decltype(&statfs)>(dlsym(RTLD_NEXT, "statfs"));
  const int result = next(path, status);
  if (result == 0) status->f_blocks = status->f_bavail * 20;
  return result;
}
