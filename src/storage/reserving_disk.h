// Keeps part of a device free for another program.
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "storage/disk.h"

namespace dsgd {

struct SpaceReserve {
  std::string owner;                         // For error messages.
  std::function<uint64_t()> get_byte_count;  // Thread-safe.
};

// A PosixDisk that is full once only the reserve is free.
class ReservingDisk final : public PosixDisk {
 public:
  ReservingDisk(std::string directory, SpaceReserve reserve, bool keeps_page_cache = true)
      : PosixDisk(std::move(directory), keeps_page_cache), reserve_(std::move(reserve)) {}

  void WriteFileRange(const std::string& name, uint64_t offset, const Buffer& content) override;
  uint64_t GetFreeBytes() override;

 private:
  const SpaceReserve reserve_;
  std::atomic<uint64_t> unwritten_byte_count_ = 0;  // Of the writes that are running.
};

}  // namespace dsgd
