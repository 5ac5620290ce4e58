// Lets a cache share a device with files that have priority, for both space and bandwidth.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "storage/disk.h"

namespace dsgd {

// As a Disk it is `primary`, except that a write that finds the device full deletes files of
// `cache` and is tried again: first all but the snapshots, and then those too. Thread-safe.
class CacheEvictingDisk final : public Disk {
 public:
  // The cache's files NAME.* are a snapshot if one of them has this extension.
  static constexpr std::string_view kSnapshotSuffix = ".snapshot";

  CacheEvictingDisk(Disk& primary, Disk& cache) : primary_(primary), cache_(cache) {}

  void WriteFile(const std::string& name, const Buffer& content) override {
    WriteFileRange(name, 0, content);
  }
  void WriteFileRange(const std::string& name, uint64_t offset, const Buffer& content) override;
  void SyncFile(const std::string& name) override;
  void RenameFile(const std::string& source, const std::string& target) override {
    primary_.RenameFile(source, target);
  }
  void RemoveFile(const std::string& name) override { primary_.RemoveFile(name); }
  void SyncDirectory() override { primary_.SyncDirectory(); }
  Buffer ReadFile(const std::string& name) override { return primary_.ReadFile(name); }
  Buffer ReadFileOnce(const std::string& name) override { return primary_.ReadFileOnce(name); }
  Buffer ReadFileRange(const std::string& name, uint64_t offset, uint64_t size) override {
    return primary_.ReadFileRange(name, offset, size);
  }
  FileRangeReader OpenReader(const std::string& name) override { return primary_.OpenReader(name); }
  void DropCachedContent(const std::string& name) override { primary_.DropCachedContent(name); }
  std::vector<FileEntry> ListFiles() override { return primary_.ListFiles(); }
  uint64_t GetFreeBytes() override;  // It includes the cache's files.

  // The cache writes with WriteCacheFile, and not while IsPrimaryWriting.
  Disk& GetCache() { return cache_; }
  // Writes and syncs the file. Throws kResourceExhausted unless GetEvictionCount() is still
  // `eviction_count`, so that the cache does not refill the space that an eviction has freed.
  void WriteCacheFile(const std::string& name, const Buffer& content, uint64_t eviction_count);
  bool IsPrimaryWriting() const { return primary_write_count_ > 0; }
  // Returns how often the cache's files have been deleted.
  uint64_t GetEvictionCount() const { return eviction_count_; }
  // Returns GetEvictionCount() after the last eviction that deleted the snapshots, or 0.
  uint64_t GetLastSnapshotEviction() const { return last_snapshot_eviction_; }

 private:
  // Does nothing if another thread has evicted files since GetEvictionCount() was `eviction_count`.
  void EvictCache(uint64_t eviction_count);

  Disk& primary_;
  Disk& cache_;
  std::mutex cache_write_mutex_;
  std::atomic<uint32_t> primary_write_count_ = 0;
  std::atomic<uint64_t> eviction_count_ = 0;
  std::atomic<uint64_t> last_snapshot_eviction_ = 0;
};

}  // namespace dsgd
