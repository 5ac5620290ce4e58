// One directory of files. Production uses PosixDisk; the simulator has its own
// implementation, which loses what was not synced.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace dsgd {

// A small file that is written and removed only to test the device.
inline constexpr const char* kProbeFileName = "probe.tmp";

struct FileEntry {
  std::string name;
  uint64_t size = 0;
};

// Disk::ReadFileRange for one file.
using FileRangeReader = std::function<Buffer(uint64_t offset, uint64_t size)>;

// Methods block and are thread-safe. They throw kNotFound for a missing file, kResourceExhausted
// for a full disk and kIo otherwise.
class Disk {
 public:
  virtual ~Disk() = default;

  // Creates or replaces the file. Its content is durable after SyncFile.
  virtual void WriteFile(const std::string& name, const Buffer& content) = 0;
  // Writes at `offset`, which is at most the file's size. At offset 0 it is WriteFile. The default
  // rewrites the whole file.
  virtual void WriteFileRange(const std::string& name, uint64_t offset, const Buffer& content);
  virtual void SyncFile(const std::string& name) = 0;

  // Atomically replaces `target`, if it exists.
  virtual void RenameFile(const std::string& source, const std::string& target) = 0;
  // Does nothing if the file is missing.
  virtual void RemoveFile(const std::string& name) = 0;
  // Makes all earlier creations, renames and removals durable.
  virtual void SyncDirectory() = 0;

  virtual Buffer ReadFile(const std::string& name) = 0;
  // As ReadFile, for a file that will not be read again soon. It may bypass the page cache.
  virtual Buffer ReadFileOnce(const std::string& name) { return ReadFile(name); }
  // Returns fewer than `size` bytes if the file ends before. The default reads the whole file.
  virtual Buffer ReadFileRange(const std::string& name, uint64_t offset, uint64_t size);
  // The reader keeps the file open, so a later removal or replacement does not affect it. The
  // default reads by name instead.
  virtual FileRangeReader OpenReader(const std::string& name);
  // Makes the next ReadFile read the device instead of the page cache.
  virtual void DropCachedContent(const std::string& /*name*/) {}
  // Returns the files sorted by name.
  virtual std::vector<FileEntry> ListFiles() = 0;
  // Of the device, for this user.
  virtual uint64_t GetFreeBytes() = 0;
};

// These throw as the methods of Disk do. The umask applies to `mode`.
void SyncPath(const std::string& path);
void CreateSyncedDirectories(const std::filesystem::path& path, std::filesystem::perms mode);

// Files are readable by their owner only.
class PosixDisk : public Disk {
 public:
  // Creates `directory` and its parents, durably, if they are missing. Without
  // `keeps_page_cache`, a file leaves the page cache once it is synced or read.
  explicit PosixDisk(std::string directory, bool keeps_page_cache = true);

  void WriteFile(const std::string& name, const Buffer& content) override {
    WriteFileRange(name, 0, content);
  }
  void WriteFileRange(const std::string& name, uint64_t offset, const Buffer& content) override;
  void SyncFile(const std::string& name) override;
  void RenameFile(const std::string& source, const std::string& target) override;
  void RemoveFile(const std::string& name) override;
  void SyncDirectory() override;
  Buffer ReadFile(const std::string& name) override { return ReadFileRange(name, 0, UINT64_MAX); }
  Buffer ReadFileOnce(const std::string& name) override;
  Buffer ReadFileRange(const std::string& name, uint64_t offset, uint64_t size) override;
  FileRangeReader OpenReader(const std::string& name) override;
  void DropCachedContent(const std::string& name) override;
  std::vector<FileEntry> ListFiles() override;
  uint64_t GetFreeBytes() override;

 private:
  std::string GetPath(const std::string& name) const { return directory_ + "/" + name; }

  std::string directory_;
  bool keeps_page_cache_;
};

}  // namespace dsgd
