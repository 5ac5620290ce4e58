// A library for LD_PRELOAD. Every path seems to be on NFS.
#include <dlfcn.h>
#include <linux/magic.h>
#include <sys/vfs.h>

extern "C" int statfs(const char* path, struct statfs* status) {
  static const auto get_status =
      reinterpret_cast<int (*)(const char*, struct statfs*)>(dlsym(RTLD_NEXT, "statfs"));
  const int result = get_status(path, status);
  status->f_type = NFS_SUPER_MAGIC;
  return result;
}
