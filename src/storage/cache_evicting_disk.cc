#include "storage/cache_evicting_disk.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/release_handle.h"

namespace dsgd {
namespace {

constexpr int kEvictionStageCount = 2;

ReleaseHandle CountWrite(std::atomic<uint32_t>& write_count) {
  ++write_count;
  return MakeReleaseHandle([&write_count] { --write_count; });
}

std::string_view GetStem(std::string_view name) { return name.substr(0, name.rfind('.')); }

}  // namespace

void CacheEvictingDisk::WriteFileRange(const std::string& name, uint64_t offset,
                                       const Buffer& content) {
  const ReleaseHandle write = CountWrite(primary_write_count_);
  for (int retry_count = 0;; ++retry_count) {
    const uint64_t eviction_count = eviction_count_;
    try {
      primary_.WriteFileRange(name, offset, content);
      return;
    } catch (const Error& error) {
      if (error.GetCode() != ErrorCode::kResourceExhausted || retry_count == kEvictionStageCount)
        throw;
      EvictCache(eviction_count);
    }
  }
}

void CacheEvictingDisk::SyncFile(const std::string& name) {
  const ReleaseHandle write = CountWrite(primary_write_count_);
  const uint64_t eviction_count = eviction_count_;
  try {
    primary_.SyncFile(name);
  } catch (const Error& error) {
    // A failed sync has lost the content, so the caller must write it again.
    if (error.GetCode() == ErrorCode::kResourceExhausted) EvictCache(eviction_count);
    throw;
  }
}

uint64_t CacheEvictingDisk::GetFreeBytes() {
  uint64_t byte_count = primary_.GetFreeBytes();
  try {
    for (const FileEntry& file : cache_.ListFiles())
      byte_count += std::min(file.size, UINT64_MAX - byte_count);
  } catch (const Error&) {
    return byte_count;  // A cache that cannot be listed cannot be evicted, but is no fault.
  }
  return byte_count;
}

void CacheEvictingDisk::WriteCacheFile(const std::string& name, const Buffer& content,
                                       uint64_t eviction_count) {
  const std::lock_guard lock(cache_write_mutex_);
  if (eviction_count != eviction_count_) {
    throw Error(ErrorCode::kResourceExhausted, "the cache was evicted before {} was written", name);
  }
  cache_.WriteFile(name, content);
  cache_.SyncFile(name);
}

void CacheEvictingDisk::EvictCache(uint64_t eviction_count) {
  const std::lock_guard lock(cache_write_mutex_);
  if (eviction_count != eviction_count_) return;
  const std::vector<FileEntry> files = cache_.ListFiles();
  std::set<std::string_view> kept_stems;
  for (const FileEntry& file : files) {
    if (file.name.ends_with(kSnapshotSuffix)) kept_stems.insert(GetStem(file.name));
  }
  const auto is_kept = [&](const FileEntry& file) {
    return kept_stems.contains(GetStem(file.name));
  };
  if (std::ranges::all_of(files, is_kept)) {
    kept_stems.clear();
    last_snapshot_eviction_ = eviction_count + 1;
  }
  // A writer that sees the new count also finds the space.
  const ReleaseHandle count = MakeReleaseHandle([this] { ++eviction_count_; });
  for (const FileEntry& file : files) {
    if (!is_kept(file)) cache_.RemoveFile(file.name);
  }
}

}  // namespace dsgd
