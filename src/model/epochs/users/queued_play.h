// The form in which a play waits for its user's turn (model/epochs/users/play_queue.h).
#pragma once

#include <bit>
#include <cstdint>
#include <span>

namespace dsgd {

// The plays of this many consecutive users form a bucket, whose rows fit the L2 cache.
inline constexpr uint32_t kBucketUserCount = 1024;

// A user epoch ignores the lowest bits of a value, which leaves it 13 bits of mantissa.
inline float TruncatePlayValue(float value) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(value) & -kBucketUserCount);
}

struct QueuedPlay {
  static QueuedPlay Create(uint32_t item_reference, uint32_t user, float value) {
    return {uint64_t{item_reference} << 32 | std::bit_cast<uint32_t>(TruncatePlayValue(value)) |
            user % kBucketUserCount};
  }

  // Returns a reference to a row of a table, or the code of a sketch.
  uint32_t GetItemReference() const { return bits >> 32; }
  // Returns the index in the bucket.
  uint32_t GetUser() const { return bits % kBucketUserCount; }
  float GetValue() const {
    return TruncatePlayValue(std::bit_cast<float>(static_cast<uint32_t>(bits)));
  }
  // A play of an omitted item changes no factor, and has the residual 1 unless it is a dislike.
  bool NeedsStep() const { return bits >> 31 != 0; }

  uint64_t bits;
};

// The plays of one bucket, in their order.
using PlayPages = std::span<const std::span<QueuedPlay>>;

// Calls visit(play) for each play, and meanwhile fetches the next page into the cache.
inline void VisitPlays(PlayPages pages, const auto& visit) {
  for (size_t index = 0; index < pages.size(); ++index) {
    const std::span<const QueuedPlay> page = pages[index];
    const QueuedPlay* const next_page = pages[index + 1 == pages.size() ? index : index + 1].data();
    constexpr size_t kPlaysPerLine = 64 / sizeof(QueuedPlay);
    size_t offset = 0;
    for (; offset + kPlaysPerLine <= page.size(); offset += kPlaysPerLine) {
      __builtin_prefetch(next_page + offset);
#pragma GCC unroll 8
      for (size_t lane = 0; lane < kPlaysPerLine; ++lane) visit(page[offset + lane]);
    }
    for (; offset < page.size(); ++offset) visit(page[offset]);
  }
}

}  // namespace dsgd
