#include "meta/key_digest.h"

#include <fmt/format.h>

#include <utility>

#include "base/hash.h"
#include "meta/chunk_checksum.h"
#include "meta/etcd_meta_store.h"

namespace dsgd {
namespace {

// As in etcd, a missing key has version 0.
uint64_t HashKeyVersion(const std::string& key, uint64_t version) {
  return version == 0 ? 0 : HashCounter(HashBytes(key.data(), key.size()), version);
}

}  // namespace

KeyDigest::KeyDigest(const ClusterKeys& keys)
    : digest_key_(keys.key_digest),
      data_prefix_(keys.data_prefix),
      rollback_key_(keys.data_prefix + kRollbackPendingKey) {}

void KeyDigest::AddEntries(const std::vector<EtcdEntry>& entries) {
  for (const EtcdEntry& entry : entries) {
    if (entry.key == digest_key_) stored_digest_ = entry.value;
    if (!IsCovered(entry.key)) continue;
    SetVersion(entry.key, entry.version);
    has_checksummed_chunk_ |= HasChunkHeader(entry);
  }
}

// Releases before 0.5.0 wrote neither a digest nor checksums.
bool KeyDigest::HasMismatch() const {
  return stored_digest_.empty() ? has_checksummed_chunk_ : stored_digest_ != EncodeDigest();
}

Json KeyDigest::ApplyWrites(const std::vector<Json>& writes) {
  bool has_mismatch = HasMismatch();
  for (const Json& write : writes) {
    const KeyRange range = GetWrittenRange(write);
    if (IsPut(write)) {
      if (IsCovered(range.begin)) SetVersion(range.begin, versions_[range.begin] + 1);
      continue;
    }
    if (range.begin == rollback_key_) has_mismatch = false;
    auto entry = versions_.lower_bound(range.begin);
    for (; entry != versions_.end() && entry->first < range.end; entry = versions_.erase(entry)) {
      hash_sum_ -= HashKeyVersion(entry->first, entry->second);
    }
  }
  stored_digest_ = has_mismatch ? EncodeChunk(digest_key_, "mismatch") : EncodeDigest();
  return MakePut(digest_key_, stored_digest_);
}

bool KeyDigest::IsCovered(const std::string& key) const {
  return key.starts_with(data_prefix_) && key != rollback_key_;
}

void KeyDigest::SetVersion(const std::string& key, uint64_t version) {
  hash_sum_ -= HashKeyVersion(key, std::exchange(versions_[key], version));
  hash_sum_ += HashKeyVersion(key, version);
}

std::string KeyDigest::EncodeDigest() const {
  return EncodeChunk(digest_key_, fmt::format("{:016x}", hash_sum_));
}

}  // namespace dsgd
