#include "io/mount_check.h"

#include <mntent.h>

#include <array>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <set>
#include <string_view>

#include "base/error.h"
#include "io/location.h"

namespace dsgd {
namespace {

constexpr const char* kConfiguredMountsPath = "/etc/fstab";

// Machine images often list disks that an instance lacks, and an output on another disk of the same
// host is not lost. The source of a disk is a device or a tag, such as UUID=1234.
bool IsLocalDisk(const mntent& entry) {
  const std::string_view source = entry.mnt_fsname;
  const size_t index = source.find_first_of("=:/");
  const bool is_tag = index != std::string_view::npos && source[index] == '=';
  return (source.starts_with("/dev/") || is_tag) && hasmntopt(&entry, "_netdev") == nullptr;
}

// A missing table has no mount points.
std::set<std::string> ListMountPoints(const char* table_path, bool omits_local_disks) {
  std::set<std::string> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(table_path, "re"), endmntent);
  mntent entry{};
  std::array<char, 16384> line{};
  while (table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr) {
    if (!omits_local_disks || !IsLocalDisk(entry)) paths.emplace(entry.mnt_dir);
  }
  return paths;
}

}  // namespace

void RequireMountedFileSystem(const std::string& location) {
  const std::set<std::string> mounted_paths = ListMountPoints("/proc/self/mounts", false);
  if (!mounted_paths.contains("/")) return;  // A chroot may not show its mounts.
  std::set<std::filesystem::path> unmounted_paths;
  for (std::string path : ListMountPoints(kConfiguredMountsPath, true)) {
    if (path == "/" || !path.starts_with('/')) continue;  // Swap has no mount point.
    if (path.ends_with('/')) path.pop_back();
    std::error_code ignored;
    // Resolving a mounted path could block on the server of an unrelated file system.
    if (!mounted_paths.contains(path))
      unmounted_paths.insert(std::filesystem::weakly_canonical(path, ignored));
  }
  for (std::filesystem::path path = ResolveLocation(location, {}); !mounted_paths.contains(path);
       path = path.parent_path()) {
    if (!unmounted_paths.contains(path)) continue;
    throw Error(ErrorCode::kIo, "cannot write to {}: {} is in {}, but is not mounted", location,
                path.string(), kConfiguredMountsPath);
  }
}

}  // namespace dsgd
