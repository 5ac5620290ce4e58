#include "ingest/spill_space.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "base/error.h"

namespace dsgd {
namespace {

constexpr uint64_t kMinReservedBytes = uint64_t{1} << 30;

// It lasts as long as any of its buffers. One descriptor reports the write errors of them all.
class SpillFile {
 public:
  explicit SpillFile(const std::filesystem::path& directory) {
    std::string path = directory / "spill-XXXXXX";
    descriptor_ = mkostemp(path.data(), O_CLOEXEC);
    if (descriptor_ >= 0) unlink(path.c_str());
  }
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  // Returns the start of a range that no other buffer has had.
  off_t TakeRange(size_t size) { return static_cast<off_t>(end_offset_.fetch_add(size)); }

  // Returns null on failure. The blocks are allocated first, since a full disk would otherwise
  // raise SIGBUS at a later write.
  void* MapRange(off_t offset, size_t size) const {
    if (posix_fallocate(descriptor_, offset, static_cast<off_t>(size)) != 0) return nullptr;
    void* const data = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_, offset);
    return data != MAP_FAILED ? data : nullptr;
  }

  void FreeRange(off_t offset, size_t size) const {
    fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
              static_cast<off_t>(size));
  }

  // The kernel reports each error once, for any range of the file. This call starts no write.
  bool TakeWriteError() const {
    return descriptor_ >= 0 && sync_file_range(descriptor_, 0, 1, SYNC_FILE_RANGE_WAIT_BEFORE) != 0;
  }

 private:
  int descriptor_ = -1;
  std::atomic<uint64_t> end_offset_ = 0;
};

struct SpillSpace {
  std::filesystem::path directory;
  uint64_t max_bytes = 0;
  std::atomic<uint64_t> used_bytes = 0;
  std::mutex mutex;  // For the members below.
  std::weak_ptr<SpillFile> file;
  bool has_write_error = false;
};

// It is never destroyed, so that it outlives every buffer.
SpillSpace& GetSpillSpace() {
  static auto* const space = new SpillSpace();
  return *space;
}

// The job's shards need at most about the memory limit, which is the default of max_bytes.
bool HasRoomOnDisk(const SpillSpace& space, size_t size) {
  struct statfs status = {};
  if (statfs(space.directory.c_str(), &status) != 0) return false;
  const auto block_bytes = static_cast<uint64_t>(status.f_bsize);
  const uint64_t reserved_bytes =
      std::min(status.f_blocks * block_bytes / 10, std::max(space.max_bytes, kMinReservedBytes));
  return status.f_bavail * block_bytes >= size + reserved_bytes;
}

std::shared_ptr<SpillFile> OpenSpillFile(SpillSpace& space) {
  const std::lock_guard lock(space.mutex);
  std::shared_ptr<SpillFile> file = space.file.lock();
  if (!file) space.file = file = std::make_shared<SpillFile>(space.directory);
  return file;
}

}  // namespace

void SetSpillSpace(std::filesystem::path directory, uint64_t max_bytes) {
  struct statfs status = {};
  const bool is_on_disk = statfs(directory.c_str(), &status) == 0 && status.f_type != TMPFS_MAGIC;
  GetSpillSpace().directory = std::move(directory);
  GetSpillSpace().max_bytes = is_on_disk ? max_bytes : 0;
}

bool HasSpillSpace() { return GetSpillSpace().max_bytes > 0; }

Buffer TryAllocateSpilledBuffer(size_t size) {
  SpillSpace& space = GetSpillSpace();
  const uint64_t used_bytes = space.used_bytes.fetch_add(size);
  if (used_bytes + size > space.max_bytes || !HasRoomOnDisk(space, size)) {
    space.used_bytes -= size;
    return {};
  }
  const auto page_size = static_cast<size_t>(getpagesize());
  const size_t range_size = (size + page_size - 1) / page_size * page_size;
  const std::shared_ptr<SpillFile> file = OpenSpillFile(space);
  const off_t offset = file->TakeRange(range_size);
  const auto release = [&space, file, offset, size, range_size](void* start) {
    if (start != nullptr) munmap(start, range_size);
    file->FreeRange(offset, range_size);
    space.used_bytes -= size;
    const std::lock_guard lock(space.mutex);
    space.has_write_error |= file->TakeWriteError();
  };
  const std::shared_ptr<void> data(file->MapRange(offset, range_size), release);
  if (data == nullptr) return {};
  if (used_bytes == 0) {
    spdlog::info("ingest is near the memory limit, and keeps part of its data in {}",
                 space.directory.string());
  }
  return {data, data.get(), size};
}

void CheckSpillWrites() {
  SpillSpace& space = GetSpillSpace();
  const std::lock_guard lock(space.mutex);
  if (const auto file = space.file.lock()) space.has_write_error |= file->TakeWriteError();
  if (!std::exchange(space.has_write_error, false)) return;
  throw Error(ErrorCode::kCorruption, "the disk of {} has failed to write data that ingest spilled",
              space.directory.string());
}

}  // namespace dsgd
