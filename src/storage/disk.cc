#include "storage/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <memory>
#include <system_error>
#include <utility>

#include "base/error.h"
#include "base/huge_pages.h"

namespace dsgd {
namespace {

[[noreturn]] void ThrowFileError(const char* operation, const std::string& path,
                                 int error_number = errno) {
  ErrorCode code = ErrorCode::kIo;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::kResourceExhausted;
  throw Error(code, "cannot {} {}: {}", operation, path,
              std::generic_category().message(error_number));
}

class OpenFile {
 public:
  OpenFile(const std::string& path, int flags)
      : descriptor_(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    if (descriptor_ < 0) ThrowFileError("open", path);
  }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  ~OpenFile() { close(descriptor_); }

  int GetDescriptor() const { return descriptor_; }
  bool Seek(uint64_t offset) const {
    return offset == 0 || lseek(descriptor_, static_cast<off_t>(offset), SEEK_SET) >= 0;
  }
  void DropPageCache() const { posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }

 private:
  int descriptor_;
};

void CreateDirectories(const std::filesystem::path& path) {
  CreateSyncedDirectories(path, std::filesystem::perms::owner_all);
}

// Reads or writes the whole huge pages at the start of `content` with transfer(size), without a
// copy in the page cache, whose new pages cost far more than the transfer
// (journal/design/blob-storage.md). Returns the number of bytes transferred, which is 0 after an
// error or on a file system without O_DIRECT.
size_t TransferHugePages(const OpenFile& file, const Buffer& content, const auto& transfer) {
  const size_t size = RoundDownToHugePages(content.size());
  if (size == 0 || reinterpret_cast<uintptr_t>(content.data()) % kHugePageBytes != 0 ||
      fcntl(file.GetDescriptor(), F_SETFL, O_DIRECT) != 0) {
    return 0;
  }
  const ssize_t count = transfer(size);
  fcntl(file.GetDescriptor(), F_SETFL, 0);
  return std::max<ssize_t>(count, 0);
}

enum class PageCacheUse : uint8_t { kKeep, kDrop, kBypass };

Buffer ReadOpenFileRange(const OpenFile& file, const std::string& path, uint64_t offset,
                         uint64_t size, PageCacheUse use) {
  struct stat status{};
  if (fstat(file.GetDescriptor(), &status) != 0) ThrowFileError("stat", path);
  const uint64_t remaining_size = std::max<uint64_t>(status.st_size, offset) - offset;
  Buffer content = Buffer::Allocate(std::min(size, remaining_size));
  const auto read_start = [&](size_t count) {
    return pread(file.GetDescriptor(), content.mutable_data(), count, static_cast<off_t>(offset));
  };
  size_t position = use == PageCacheUse::kBypass ? TransferHugePages(file, content, read_start) : 0;
  while (position < content.size()) {
    const ssize_t count = pread(file.GetDescriptor(), content.mutable_data() + position,
                                content.size() - position, static_cast<off_t>(offset + position));
    if (count == 0) break;
    if (count < 0 && errno != EINTR) ThrowFileError("read", path);
    position += std::max<ssize_t>(count, 0);
  }
  if (use == PageCacheUse::kDrop) file.DropPageCache();
  return content.Slice(0, position);
}

}  // namespace

void Disk::WriteFileRange(const std::string& name, uint64_t offset, const Buffer& content) {
  std::string bytes(offset == 0 ? "" : ReadFileRange(name, 0, offset).AsText());
  WriteFile(name, Buffer::CopyFrom(bytes.append(content.AsText())));
}

Buffer Disk::ReadFileRange(const std::string& name, uint64_t offset, uint64_t size) {
  const Buffer content = ReadFile(name);
  if (offset >= content.size()) return {};
  return content.Slice(offset, std::min<uint64_t>(size, content.size() - offset));
}

FileRangeReader Disk::OpenReader(const std::string& name) {
  return std::bind_front(&Disk::ReadFileRange, this, name);
}

void SyncPath(const std::string& path) {
  if (fsync(OpenFile(path, O_RDONLY).GetDescriptor()) != 0) ThrowFileError("sync", path);
}

void CreateSyncedDirectories(const std::filesystem::path& path, std::filesystem::perms mode) {
  if (access(path.c_str(), F_OK) == 0) return;
  CreateSyncedDirectories(path.parent_path(), mode);
  if (mkdir(path.c_str(), static_cast<mode_t>(mode)) != 0 && errno != EEXIST) {
    ThrowFileError("create", path);
  }
  SyncPath(path.parent_path());
}

PosixDisk::PosixDisk(std::string directory, bool keeps_page_cache)
    : directory_(std::filesystem::absolute(std::move(directory))),
      keeps_page_cache_(keeps_page_cache) {
  CreateDirectories(directory_);
}

void PosixDisk::WriteFileRange(const std::string& name, uint64_t offset, const Buffer& content) {
  CreateDirectories(directory_);  // The disk may have been replaced by an empty one.
  const std::string path = GetPath(name);
  const OpenFile file(path, offset == 0 ? O_WRONLY | O_CREAT | O_TRUNC : O_WRONLY);
  if (!file.Seek(offset)) ThrowFileError("seek in", path);
  const auto write_start = [&](size_t count) {
    return write(file.GetDescriptor(), content.data(), count);
  };
  for (size_t position = TransferHugePages(file, content, write_start);
       position < content.size();) {
    const ssize_t count =
        write(file.GetDescriptor(), content.data() + position, content.size() - position);
    if (count < 0 && errno != EINTR) ThrowFileError("write", path);
    position += std::max<ssize_t>(count, 0);
  }
}

// Since Linux 4.17, fsync reports a write-back error that no other descriptor has reported, even if
// the error preceded the open.
void PosixDisk::SyncFile(const std::string& name) {
  SyncPath(GetPath(name));
  if (!keeps_page_cache_) DropCachedContent(name);
}

void PosixDisk::RenameFile(const std::string& source, const std::string& target) {
  const std::string path = GetPath(source);
  if (rename(path.c_str(), GetPath(target).c_str()) != 0) ThrowFileError("rename", path);
}

void PosixDisk::RemoveFile(const std::string& name) {
  const std::string path = GetPath(name);
  if (unlink(path.c_str()) != 0 && errno != ENOENT) ThrowFileError("remove", path);
}

void PosixDisk::SyncDirectory() { SyncPath(directory_); }

Buffer PosixDisk::ReadFileOnce(const std::string& name) {
  const std::string path = GetPath(name);
  return ReadOpenFileRange(OpenFile(path, O_RDONLY), path, 0, UINT64_MAX, PageCacheUse::kBypass);
}

Buffer PosixDisk::ReadFileRange(const std::string& name, uint64_t offset, uint64_t size) {
  return OpenReader(name)(offset, size);
}

FileRangeReader PosixDisk::OpenReader(const std::string& name) {
  const auto file = std::make_shared<const OpenFile>(GetPath(name), O_RDONLY);
  return [this, file, path = GetPath(name)](uint64_t offset, uint64_t size) {
    return ReadOpenFileRange(*file, path, offset, size,
                             keeps_page_cache_ ? PageCacheUse::kKeep : PageCacheUse::kDrop);
  };
}

void PosixDisk::DropCachedContent(const std::string& name) {
  OpenFile(GetPath(name), O_RDONLY).DropPageCache();
}

std::vector<FileEntry> PosixDisk::ListFiles() {
  CreateDirectories(directory_);
  std::vector<FileEntry> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    std::error_code size_error;  // Set for a subdirectory, or a file that was just removed.
    const uint64_t size = entry.file_size(size_error);
    if (!size_error) files.push_back({entry.path().filename(), size});
  }
  if (error) ThrowFileError("list", directory_, error.value());
  std::ranges::sort(files, {}, &FileEntry::name);
  return files;
}

uint64_t PosixDisk::GetFreeBytes() {
  CreateDirectories(directory_);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory_, error);
  if (error) ThrowFileError("measure", directory_, error.value());
  return space.available;
}

}  // namespace dsgd
