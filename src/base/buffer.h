// Reference-counted byte arrays, passed between threads and to the network without copying.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace dsgd {

// A view of bytes that shares ownership of its storage. Copying a Buffer copies no bytes. By
// convention only the creator writes, and only before it shares the buffer.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<void> owner, void* data, size_t size)
      : owner_(std::move(owner)), data_(static_cast<std::byte*>(data)), size_(size) {}

  // Returns `size` uninitialized bytes, aligned to 64. Large buffers use huge pages.
  static Buffer Allocate(size_t size);
  static Buffer CopyFrom(const void* data, size_t size);
  static Buffer CopyFrom(std::string_view text) { return CopyFrom(text.data(), text.size()); }

  // Takes over the storage of `values`.
  template <typename T>
  static Buffer FromVector(std::vector<T> values) {
    auto owner = std::make_shared<std::vector<T>>(std::move(values));
    return {owner, owner->data(), owner->size() * sizeof(T)};
  }

  const std::byte* data() const { return data_; }
  std::byte* mutable_data() { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  template <typename T>
  std::span<const T> AsSpan() const {
    return {reinterpret_cast<const T*>(data_), size_ / sizeof(T)};
  }
  template <typename T>
  std::span<T> AsMutableSpan() {
    return {reinterpret_cast<T*>(data_), size_ / sizeof(T)};
  }
  std::string_view AsText() const { return {reinterpret_cast<const char*>(data_), size_}; }

  // Throws kCorruption if the range exceeds the buffer, so decoders may pass untrusted values.
  Buffer Slice(size_t offset, size_t size) const;

  // Copy on write: replaces the storage by a copy if another Buffer refers to it.
  void MakeUnique();

 private:
  std::shared_ptr<void> owner_;
  std::byte* data_ = nullptr;
  size_t size_ = 0;
};

}  // namespace dsgd
