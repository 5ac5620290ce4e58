// The ratings of a block, in the form that the kernels read.
#pragma once

#include <cstdint>
#include <span>

namespace dsgd {

// One rating of a block, in 8 bytes. A block's entries are in (item, user) order. The item is an
// index into the rows of the block's column that visit the segment; it starts at 0 in each block.
struct BlockEntry {
  static constexpr int kUserBits = 24;
  // This user index marks an entry that holds no rating and sets the item index to `item`.
  static constexpr uint32_t kJumpUser = (1U << kUserBits) - 1;
  static constexpr uint32_t kMaxItemDelta = 255;

  uint32_t GetUser() const { return user_and_delta & kJumpUser; }
  uint32_t GetItemDelta() const { return user_and_delta >> kUserBits; }

  uint32_t
      user_and_delta;  // The user index in the stripe; above it, the increase of the item index.
  union {
    float value;
    uint32_t item;
  };
};

// The item indices from `first` to below `end`.
struct ItemInterval {
  uint32_t first = 0;
  uint32_t end = UINT32_MAX;
};

// Appends ratings to one block, in (item, user) order.
class BlockWriter {
 public:
  // `output` needs room for two entries per rating in the worst case. `item` is that of the
  // rating before `output`.
  explicit BlockWriter(BlockEntry* output, uint32_t item = 0) : output_(output), item_(item) {}

  void Append(uint32_t item, uint32_t user, float value) {
    uint32_t delta = item - item_;
    if (delta > BlockEntry::kMaxItemDelta) {
      *output_++ = {.user_and_delta = BlockEntry::kJumpUser, .item = item};
      delta = 0;
    }
    *output_++ = {.user_and_delta = delta << BlockEntry::kUserBits | user, .value = value};
    item_ = item;
  }
  BlockEntry* GetEnd() const { return output_; }

 private:
  BlockEntry* output_;
  uint32_t item_;
};

// Calls visit(item, user, value) for each rating of `block`, in order.
template <typename Visitor>
void VisitRatings(std::span<const BlockEntry> block, const Visitor& visit) {
  uint32_t item = 0;
  for (const BlockEntry& entry : block) {
    if (entry.GetUser() == BlockEntry::kJumpUser) {
      item = entry.item;
    } else {
      item += entry.GetItemDelta();
      visit(item, entry.GetUser(), entry.value);
    }
  }
}

}  // namespace dsgd
