#include "meta/meta_store.h"

#include "base/error.h"

namespace dsgd {

size_t MetaWrite::GetByteCount() const { return key.size() + (value ? value->size() : 0); }

// etcd would reject such a transaction on every retry, which would block the queue for ever.
void CheckWrites(const std::vector<MetaWrite>& writes) {
  DSGD_CHECK(writes.size() <= kMaxWritesPerTransaction, "{} writes", writes.size());
  size_t byte_count = 0;
  for (const MetaWrite& write : writes) {
    DSGD_CHECK(write.key.size() <= kMaxKeyBytes, "a key of {} bytes", write.key.size());
    byte_count += write.GetByteCount();
    if (!write.value || write.is_prefix) continue;
    for (const MetaWrite& other : writes) {
      const bool overlaps =
          other.is_prefix ? write.key.starts_with(other.key) : write.key == other.key;
      DSGD_CHECK(&write == &other || !overlaps, "two writes cover key {}", write.key);
    }
  }
  if (byte_count > kMaxCommitBytes) {
    throw Error(ErrorCode::kInvalidInput,
                "a transaction of the catalog is too large: it has {} bytes, and the limit is {}",
                byte_count, kMaxCommitBytes);
  }
}

}  // namespace dsgd
