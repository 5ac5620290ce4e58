#include "ingest/shuffle/item_id_exchange.h"

#include <hwy/contrib/sort/vqsort.h>
#include <openssl/sha.h>

#include <algorithm>
#include <utility>

#include "ingest/shuffle/bit_stream.h"
#include "net/openssl.h"

namespace dsgd::shuffle {
namespace {

constexpr size_t kMaxGapBytes = 16;
// A sort key is an offered hash, and below it the index of its offer.
constexpr int kOfferIndexBits = 64 - kOfferedHashBits;
constexpr uint64_t kOfferIndexMask = (uint64_t{1} << kOfferIndexBits) - 1;

std::string ComputeSha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, 0);
  CheckOpenSsl(SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                      reinterpret_cast<unsigned char*>(digest.data())) != nullptr,
               "compute the digest of item ids");
  return digest;
}

// Writes a 32-bit `count` and the gaps of get_number(index), which ascends.
void WriteSequence(size_t count, const auto& get_number, ByteWriter& output) {
  output.AppendUint32(count);
  BitWriter bits(output.Reserve(count * kMaxGapBytes));
  GapCoder gaps;
  uint64_t previous = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint64_t number = get_number(index);
    // The order of cached items comes from a snapshot, which may be malformed.
    RequireValid(number >= previous, kIngestSubject, "order of a sequence");
    gaps.WriteNext(number, bits);
    previous = number;
  }
  output.Commit(bits.GetEnd());
}

void ReadSequence(ByteReader reader, uint64_t limit, const auto& visit) {
  const uint32_t count = reader.ReadUint32();
  BitReader bits(reader.GetRemainingBytes());
  GapCoder gaps;
  for (uint32_t index = 0; index < count; ++index) {
    const uint64_t number = gaps.ReadNext(bits);
    RequireValid(number < limit, kIngestSubject, "number in a sequence");
    visit(number);
  }
  reader.ReadBytes(bits.GetReadByteCount());
  RequireValid(reader.IsAtEnd(), kIngestSubject, "size of a sequence");
}

}  // namespace

OfferWriter::OfferWriter(size_t id_count, uint32_t bucket_count, uint64_t hash_key)
    : bucket_count_(bucket_count), hash_key_(hash_key) {
  constexpr size_t kTypicalIdBytes = 28;
  encoded_ids_.Reserve(id_count * kTypicalIdBytes);
  hashes_.reserve(id_count);
}

bool OfferWriter::SavesBytes() const {
  constexpr size_t kMinTextBytesPerId = 6;
  constexpr size_t kFixedBytes = 128;  // The digest, and the framing of three messages.
  return text_bytes_ > hashes_.size() * kMinTextBytesPerId + kFixedBytes;
}

void OfferWriter::WriteOffer(ByteWriter& offer) const {
  offer.AppendBytes(ComputeSha256(encoded_ids_.GetBytes()));
  WriteSequence(
      hashes_.size(),
      [&](size_t index) {
        return GetHashInBucket(hashes_[index], bucket_count_) >> kOfferIndexBits;
      },
      offer);
}

void WriteIndices(std::span<const uint32_t> indices, ByteWriter& output) {
  WriteSequence(indices.size(), [&](size_t index) { return indices[index]; }, output);
}

std::vector<uint32_t> ReadIndices(std::string_view bytes, size_t limit) {
  std::vector<uint32_t> indices;
  ReadSequence(ByteReader(bytes), limit, [&](uint64_t index) { indices.push_back(index); });
  return indices;
}

OfferedItems::OfferedItems(const std::map<uint32_t, std::string_view>& offers,
                           uint32_t preferred_source) {
  struct Offer {
    uint32_t source;
    uint32_t next_index = 0;
    std::vector<uint64_t> bitmap;
    std::vector<uint32_t> request;
  };
  std::vector<Offer> states;
  std::vector<uint64_t> keys;
  for (const auto [source, offer] : offers) {
    ByteReader reader(offer);
    digests_[source] = reader.ReadBytes(SHA256_DIGEST_LENGTH);
    ReadSequence(reader, uint64_t{1} << kOfferedHashBits,
                 [&](uint64_t hash) { keys.push_back(hash << kOfferIndexBits | states.size()); });
    states.push_back({source});
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  for (size_t first = 0, end = 0; first < keys.size(); first = end) {
    const size_t item = providers_.size();
    if (item % 64 == 0) {
      for (Offer& offer : states) offer.bitmap.push_back(0);
    }
    Offer* provider = nullptr;
    for (; end < keys.size() && (keys[end] ^ keys[first]) <= kOfferIndexMask; ++end) {
      Offer& offer = states[keys[end] & kOfferIndexMask];
      offer.bitmap.back() |= uint64_t{1} << item % 64;
      ++offer.next_index;
      if (offer.source == preferred_source) provider = &offer;
    }
    if (provider == nullptr) {
      const uint64_t key = keys[first + ReduceToRange(MixBits(keys[first]), end - first)];
      provider = &states[key & kOfferIndexMask];
    }
    provider->request.push_back(provider->next_index - 1);
    providers_.push_back(provider->source);
  }
  for (Offer& offer : states) {
    bitmaps_[offer.source] = std::move(offer.bitmap);
    if (!offer.request.empty()) requests_[offer.source] = std::move(offer.request);
  }
}

std::optional<SharedIds> OfferedItems::VerifyIds(
    const std::map<uint32_t, std::string_view>& replies) && {
  std::vector readers(bitmaps_.empty() ? 0 : bitmaps_.rbegin()->first + 1, ByteReader({}));
  for (const auto [source, reply] : replies) {
    RequireValid(bitmaps_.contains(source), kIngestSubject, "source of ids");
    readers[source] = ByteReader(reply);
  }
  SharedIds shared = {.bitmaps = std::move(bitmaps_)};
  shared.ids.reserve(providers_.size());
  for (const uint32_t source : providers_) shared.ids.Append(readers[source].ReadCountedId().id);
  RequireValid(std::ranges::all_of(readers, &ByteReader::IsAtEnd), kIngestSubject, "number of ids");
  ByteWriter encoded_ids;
  for (const auto& [source, bitmap] : shared.bitmaps) {
    encoded_ids.Clear();
    VisitSetBits(bitmap, [&](uint32_t item) { WriteOfferedId(shared.ids[item], encoded_ids); });
    if (ComputeSha256(encoded_ids.GetBytes()) != digests_.at(source)) return std::nullopt;
  }
  return shared;
}

}  // namespace dsgd::shuffle
