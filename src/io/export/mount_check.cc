#include "io/export/mount_check.h"

#include <mntent.h>

#include <algorithm>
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

// Machine images often list local disks that an instance lacks, so those do not count.
bool IsNetworkMount(const mntent& entry) {
  constexpr auto kTypePrefixes = std::to_array<std::string_view>(
      {"nfs", "cifs", "smb", "efs", "ceph", "glusterfs", "lustre", "beegfs", "gpfs", "fuse",
       "gcsfuse", "blobfuse", "s3fs", "davfs", "virtiofs", "9p"});
  const std::string_view type = entry.mnt_type;
  return hasmntopt(&entry, "_netdev") != nullptr ||
         std::ranges::any_of(kTypePrefixes, [&](std::string_view prefix) {
           return type.starts_with(prefix) && type != "fuseblk";
         });
}

// A missing table has no mount points.
std::set<std::string> ListMountPoints(const char* table_path, bool has_only_network_mounts) {
  std::set<std::string> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(table_path, "re"), endmntent);
  mntent entry{};
  std::array<char, 16384> line{};
  while (table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr) {
    if (!has_only_network_mounts || IsNetworkMount(entry)) paths.emplace(entry.mnt_dir);
  }
  return paths;
}

}  // namespace

void RequireMountedFileSystem(const std::string& directory) {
  const std::set<std::string> mounted_paths = ListMountPoints("/proc/self/mounts", false);
  if (!mounted_paths.contains("/")) return;  // A chroot may not show its mounts.
  std::set<std::filesystem::path> unmounted_paths;
  for (std::string path : ListMountPoints(kConfiguredMountsPath, true)) {
    if (path.ends_with('/')) path.pop_back();
    std::error_code ignored;
    // Resolving a mounted path could block on the server of an unrelated file system.
    if (!mounted_paths.contains(path))
      unmounted_paths.insert(std::filesystem::weakly_canonical(path, ignored));
  }
  for (std::filesystem::path path = ResolveLocation(directory, {}); !mounted_paths.contains(path);
       path = path.parent_path()) {
    if (!unmounted_paths.contains(path)) continue;
    throw Error(ErrorCode::kIo, "cannot write to {}: {} is in {}, but is not mounted", directory,
                path.string(), kConfiguredMountsPath);
  }
}

}  // namespace dsgd
