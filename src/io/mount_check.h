// Keeps an output off the local disk below the mount point of a file system that failed to mount.
#pragma once

#include <string>

namespace dsgd {

// Throws kIo if /etc/fstab has a file system, other than a local disk, that would hold `location`,
// but is not mounted.
void RequireMountedFileSystem(const std::string& location);

}  // namespace dsgd
