#include "storage/cache_evicting_disk.h"

#include "base/error.h"
#include "base/release_handle.h"

namespace dsgd {
namespace {

ReleaseHandle CountWrite(std::atomic<uint32_t>& write_count) {
  ++write_count;
  return MakeReleaseHandle([&write_count] { --write_count; });
}

}  // namespace

void CacheEvictingDisk::WriteFileRange(const std::string& name, uint64_t offset,
                                       const Buffer& content) {
  const ReleaseHandle write = CountWrite(primary_write_count_);
  try {
    primary_.WriteFileRange(name, offset, content);
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kResourceExhausted) throw;
    EvictCache();
    primary_.WriteFileRange(name, offset, content);
  }
}

void CacheEvictingDisk::SyncFile(const std::string& name) {
  const ReleaseHandle write = CountWrite(primary_write_count_);
  try {
    primary_.SyncFile(name);
  } catch (const Error& error) {
    // A failed sync has lost the content, so the caller must write it again.
    if (error.GetCode() == ErrorCode::kResourceExhausted) EvictCache();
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

void CacheEvictingDisk::EvictCache() {
  const std::lock_guard lock(cache_write_mutex_);
  ++eviction_count_;
  for (const FileEntry& file : cache_.ListFiles()) cache_.RemoveFile(file.name);
}

}  // namespace dsgd
