#include "ingest/spill_space.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <memory>
#include <string>
#include <utility>

namespace dsgd {
namespace {

struct SpillSpace {
  std::filesystem::path directory;
  uint64_t max_bytes = 0;
  std::atomic<uint64_t> used_bytes = 0;
};

// It is never destroyed, so that it outlives every buffer.
SpillSpace& GetSpillSpace() {
  static auto* const space = new SpillSpace();
  return *space;
}

// Returns null on failure. The blocks are allocated first, since a full disk would otherwise raise
// SIGBUS at a later write.
void* MapUnnamedFile(const std::filesystem::path& directory, size_t size) {
  struct statfs status = {};
  if (statfs(directory.c_str(), &status) != 0 ||
      status.f_bavail < size / status.f_bsize + status.f_blocks / 10) {
    return nullptr;
  }
  std::string path = directory / "spill-XXXXXX";
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return nullptr;
  unlink(path.c_str());
  void* const data = posix_fallocate(descriptor, 0, static_cast<off_t>(size)) == 0
                         ? mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0)
                         : MAP_FAILED;
  close(descriptor);
  return data != MAP_FAILED ? data : nullptr;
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
  void* const data =
      used_bytes + size <= space.max_bytes ? MapUnnamedFile(space.directory, size) : nullptr;
  if (data == nullptr) {
    space.used_bytes -= size;
    return {};
  }
  if (used_bytes == 0) {
    spdlog::info("ingest is near the memory limit, and keeps part of its data in {}",
                 space.directory.string());
  }
  const auto release = [&space, size](void* start) {
    munmap(start, size);
    space.used_bytes -= size;
  };
  return {std::shared_ptr<void>(data, release), data, size};
}

}  // namespace dsgd
