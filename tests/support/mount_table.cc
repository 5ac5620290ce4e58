// A library for LD_PRELOAD. The file MOUNT_TABLE_FILE replaces /etc/fstab.
#include <dlfcn.h>
#include <mntent.h>

#include <cstdlib>
#include <string_view>

extern "C" FILE* setmntent(const char* path, const char* mode) {
  static const auto open_table =
      reinterpret_cast<FILE* (*)(const char*, const char*)>(dlsym(RTLD_NEXT, "setmntent"));
  const char* replacement = std::getenv("MOUNT_TABLE_FILE");
  const bool is_replaced = replacement != nullptr && std::string_view(path) == "/etc/fstab";
  return open_table(is_replaced ? replacement : path, mode);
}
