// Makes the text ids of each bucket known to the bucket's worker, so that item lists can omit them
// (journal/design/item-id-exchange.md). Most items are on most workers, but only one sends the id:
//   1. Each worker offers short hashes of its ids, and the SHA-256 digest of the ids themselves.
//   2. The bucket's worker requests the id of each hash from one of the workers that offered it.
//   3. They reply with those ids.
//   4. It rebuilds the ids of each offer and compares their digest. Distinct ids with equal hashes
//      fail that check, and the bucket's lists then carry their ids.
// Each message starts with the 32-bit index of its sender.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/shuffle/item_lists.h"

namespace dsgd::shuffle {

// The bits of GetHashInBucket that an offer holds. Two of 30,000 ids share them in one bucket of
// 2,400.
inline constexpr int kOfferedHashBits = 40;

inline void WriteOfferedId(const IdView& id, ByteWriter& reply) { reply.AppendCountedId(id, 0); }

// Encodes the offer of one bucket.
class OfferWriter {
 public:
  OfferWriter(size_t id_count, uint32_t bucket_count, uint64_t hash_key);

  // Call it for each of the `id_count` ids, in (hash, id) order.
  void AppendId(const IdView& id) {
    WriteOfferedId(id, encoded_ids_);
    hashes_.push_back(id.ComputeHash(hash_key_));
    text_bytes_ += id.text.size();
  }
  // Returns whether the offer saves bytes.
  bool SavesBytes() const;
  void WriteOffer(ByteWriter& offer) const;

 private:
  const uint32_t bucket_count_;
  const uint64_t hash_key_;
  ByteWriter encoded_ids_;
  std::vector<uint64_t> hashes_;
  size_t text_bytes_ = 0;
};

// Both handle an ascending sequence of indices. The second throws kCorruption unless they are below
// `limit`.
void WriteIndices(std::span<const uint32_t> indices, ByteWriter& output);
std::vector<uint32_t> ReadIndices(std::string_view bytes, size_t limit);

// The offers of one bucket, on its worker. Its methods throw kCorruption.
class OfferedItems {
 public:
  OfferedItems() = default;
  // `offers` are by source. Requests go to `preferred_source` where it has the id.
  OfferedItems(const std::map<uint32_t, std::string_view>& offers, uint32_t preferred_source);

  // By source: the indices in its offer of the ids that it must send.
  std::map<uint32_t, std::vector<uint32_t>> TakeRequests() { return std::move(requests_); }

  // `replies` are by source. Returns nothing if the digest of an offer differs.
  std::optional<SharedIds> VerifyIds(const std::map<uint32_t, std::string_view>& replies) &&;

 private:
  std::map<uint32_t, std::string> digests_;
  std::map<uint32_t, std::vector<uint64_t>> bitmaps_;  // As in SharedIds.
  std::map<uint32_t, std::vector<uint32_t>> requests_;
  std::vector<uint32_t> providers_;  // For each distinct hash, the source that sends its id.
};

}  // namespace dsgd::shuffle
