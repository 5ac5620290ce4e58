#include "storage/reserving_disk.h"

#include <algorithm>

#include "base/error.h"
#include "base/release_handle.h"

namespace dsgd {

void ReservingDisk::WriteFileRange(const std::string& name, uint64_t offset,
                                   const Buffer& content) {
  const uint64_t required_bytes = unwritten_byte_count_ += content.size();
  const ReleaseHandle write = MakeReleaseHandle([&] { unwritten_byte_count_ -= content.size(); });
  const uint64_t reserved_bytes =
      name == kProbeFileName || content.empty() ? 0 : reserve_.get_byte_count();
  if (reserved_bytes > 0 && PosixDisk::GetFreeBytes() < reserved_bytes + required_bytes) {
    throw Error(ErrorCode::kResourceExhausted,
                "cannot write {}: the last {} MiB of the device are reserved for {}", name,
                reserved_bytes >> 20, reserve_.owner);
  }
  PosixDisk::WriteFileRange(name, offset, content);
}

uint64_t ReservingDisk::GetFreeBytes() {
  const uint64_t free_bytes = PosixDisk::GetFreeBytes();
  return free_bytes - std::min(free_bytes, reserve_.get_byte_count());
}

}  // namespace dsgd
