#include "base/buffer.h"

#include <atomic>
#include <cstring>
#include <new>

#include "base/error.h"
#include "base/huge_pages.h"

namespace dsgd {
namespace {

constexpr std::align_val_t kAlignment{64};

}  // namespace

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  if (size >= kHugePageBytes) return AllocateHugePages(size);
  void* data = ::operator new(size, kAlignment);
  return {std::shared_ptr<void>(data, [](void* start) { ::operator delete(start, kAlignment); }),
          data, size};
}

Buffer Buffer::CopyFrom(const void* data, size_t size) {
  Buffer buffer = Allocate(size);
  if (size > 0) std::memcpy(buffer.mutable_data(), data, size);
  return buffer;
}

Buffer Buffer::Slice(size_t offset, size_t size) const {
  if (offset > size_ || size > size_ - offset) {
    throw Error(ErrorCode::kCorruption, "range of {} bytes at offset {} exceeds the size {}", size,
                offset, size_);
  }
  return {owner_, data_ + offset, size};
}

void Buffer::MakeUnique() {
  if (owner_.use_count() > 1) *this = CopyFrom(data_, size_);
  // Orders this thread's writes after the reads of a thread that has dropped its reference.
#if __has_feature(thread_sanitizer)
  // ThreadSanitizer ignores fences. Dropping a reference is an acquire operation too.
  std::shared_ptr<void>(owner_).reset();
#else
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
}

}  // namespace dsgd
