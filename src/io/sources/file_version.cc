#include "io/sources/file_version.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/key_value_metadata.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "base/hash.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

// Values of statfs::f_type that <linux/magic.h> lacks.
constexpr uint32_t kZfsMagic = 0x2fc12fc1;
constexpr uint32_t kBcachefsMagic = 0xca451a4e;
constexpr auto kDiskFileSystems =
    std::to_array<uint32_t>({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                             kZfsMagic, kBcachefsMagic});
// Their pages may never become clean. An overlay can have tmpfs above it, or ignore every sync.
constexpr auto kHashedFileSystems =
    std::to_array<uint32_t>({TMPFS_MAGIC, RAMFS_MAGIC, OVERLAYFS_SUPER_MAGIC});

// A write sets the file's times at its start, and holds the inode's lock until its end. SEEK_DATA
// waits for that lock, as a read does on XFS.
bool CompletePendingWrites(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) return false;
  char byte = 0;
  const bool is_written = lseek(descriptor, 0, SEEK_DATA) >= 0 && read(descriptor, &byte, 1) >= 0 &&
                          fdatasync(descriptor) == 0;
  close(descriptor);
  return is_written;
}

uint64_t HashFileContent(const std::string& path, const AllowedRoots& roots) {
  constexpr int64_t kChunkBytes = int64_t{1} << 20;
  const auto file = GetValueOrThrow(OpenFileSystem(path, roots).OpenFile(), path);
  // A new aligned buffer for each chunk would fragment the heaps of all threads of a listing.
  const auto chunk = std::make_unique_for_overwrite<char[]>(kChunkBytes);
  for (uint64_t hash = 0;;) {
    const int64_t size = GetValueOrThrow(file->Read(kChunkBytes, chunk.get()), path);
    if (size == 0) return hash;
    hash = HashBytes(chunk.get(), size, hash);
  }
}

// A user can restore a file's modification time, but not its status change time. A further write
// within the resolution of that time would leave it equal, so such a recent file has no version.
//
// A store through a shared mapping sets that time only if its page is clean, so the pages are
// written back first. Where that may not clean them, the content is hashed. On a
// network mount, one worker would need longer for that than all workers need for the ingest.
std::optional<std::string> FindLocalFileVersion(const std::string& path,
                                                const AllowedRoots& roots) {
  using std::chrono::milliseconds;
  struct statfs file_system{};
  if (statfs(path.c_str(), &file_system) != 0) return std::nullopt;
  const auto type = static_cast<uint32_t>(file_system.f_type);
  const bool is_hashed = std::ranges::count(kHashedFileSystems, type) > 0;
  if (!is_hashed && std::ranges::count(kDiskFileSystems, type) == 0) return std::nullopt;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  struct stat status{};
  if (!CompletePendingWrites(path) || stat(path.c_str(), &status) != 0) return std::nullopt;
  const auto changed_at = std::chrono::seconds(status.st_ctim.tv_sec) +
                          std::chrono::nanoseconds(status.st_ctim.tv_nsec);
  if (now - changed_at <= (status.st_ctim.tv_nsec == 0 ? milliseconds(3000) : milliseconds(20))) {
    return std::nullopt;
  }
  return fmt::format("inode {}, changed at {}, hash {}", status.st_ino, changed_at.count(),
                     is_hashed ? HashFileContent(path, roots) : 0);
}

// Returns the size and the entity tag, which some servers omit.
std::pair<int64_t, std::string> GetObjectVersion(arrow::io::RandomAccessFile& object,
                                                 const std::string& location) {
  return {GetValueOrThrow(object.GetSize(), location),
          GetValueOrThrow(object.ReadMetadata(), location)->Get("ETag").ValueOr("")};
}

}  // namespace

std::optional<std::string> FindFileVersion(const std::string& location,
                                           const std::string& listed_entity_tag,
                                           const AllowedRoots& roots) {
  if (!IsS3Location(location)) return FindLocalFileVersion(location, roots);
  std::string tag = listed_entity_tag.empty() ? FetchEntityTag(location, roots) : listed_entity_tag;
  std::erase(tag, '"');  // Some servers quote it only in a header.
  return tag.empty() ? std::nullopt : std::optional("ETag " + tag);
}

std::string FetchEntityTag(const std::string& location, const AllowedRoots& roots) {
  const auto file = GetValueOrThrow(OpenFileSystem(location, roots).OpenFile(), location, kInvalid);
  return GetObjectVersion(*file, location).second;
}

ContentReader OpenObject(const std::string& location, const AllowedRoots& roots) {
  static constexpr int64_t kBlockBytes = int64_t{16} << 20;
  const FileSystemPath path = OpenFileSystem(location, roots);
  const auto object = GetValueOrThrow(path.OpenFile(), location);
  const auto version = GetObjectVersion(*object, location);
  if (version.first <= kBlockBytes)
    return [content = path.ReadContent()](const BlockVisitor& visit) { visit(content); };
  return [=](const BlockVisitor& visit) {
    const auto block = std::make_unique_for_overwrite<char[]>(kBlockBytes);
    for (int64_t offset = 0; offset < version.first; offset += kBlockBytes) {
      const int64_t size = std::min(kBlockBytes, version.first - offset);
      const int64_t read_size =
          GetValueOrThrow(object->ReadAt(offset, size, block.get()), location);
      if (read_size != size ||
          GetObjectVersion(*GetValueOrThrow(path.OpenFile(), location), location) != version)
        throw Error(ErrorCode::kIo, "{} has changed while it was read", location);
      visit({block.get(), static_cast<size_t>(size)});
    }
  };
}

}  // namespace dsgd
