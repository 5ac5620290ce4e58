// Cuts a block into the windows of model/kernel.h, ahead of their use, so that their rows can be
// prefetched.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "model/dataset.h"
#include "model/kernel.h"

namespace dsgd {

// Consecutive ratings. Each of their items has a slot, numbered from 0.
struct Window {
  uint32_t size;
  uint32_t slot_count;
  bool continues_run;  // Slot 0 is the last item of the previous window.
  // The remaining ratings of the last item, if they form large mini-batches.
  std::span<const BlockEntry> long_run;

  // By rating.
  float values[kWindowSize];
  std::byte* user_rows[kWindowSize];
  uint32_t slots[kWindowSize];

  // By slot.
  std::byte* item_rows[kWindowSize];
  uint32_t run_ends[kWindowSize];  // The index after the item's last rating.
};

class WindowReader {
 public:
  static constexpr size_t kLookahead = 2;  // In windows.

  // A run is long once it has `long_run_size` ratings at the end of a window.
  WindowReader(std::span<const BlockEntry> block, std::byte* user_rows, std::byte* item_rows,
               size_t row_bytes, size_t long_run_size)
      : next_(block.data()),
        end_(next_ + block.size()),
        user_rows_(user_rows),
        item_rows_(item_rows),
        row_bytes_(row_bytes),
        long_run_size_(long_run_size) {
    for (size_t index = 0; index <= kLookahead; ++index) Decode(windows_[index]);
  }

  // Returns the window `distance` <= kLookahead after the current one. Its size is 0 past the end.
  Window& GetWindow(size_t distance = 0) { return windows_[(index_ + distance) % kRingSize]; }

  void Advance() {
    ++index_;
    if (end_ - next_ > kPrefetchEntries) {  // A window's entries span two cache lines.
      __builtin_prefetch(next_ + kPrefetchEntries);
      __builtin_prefetch(next_ + kPrefetchEntries - kWindowSize / 2);
    }
    Decode(GetWindow(kLookahead));
  }

 private:
  static constexpr size_t kRingSize = 4;
  static_assert(kLookahead < kRingSize);
  static constexpr ptrdiff_t kPrefetchEntries = 8 * kWindowSize;

  // Whether `entry` is a further rating of the item of the entry before it.
  static bool ContinuesRun(const BlockEntry& entry) {
    return entry.user_and_delta < BlockEntry::kJumpUser;
  }

  // Has no branch on the end of a run, which the CPU could not predict.
  void Decode(Window& window) {
    // Locals, because the compiler must assume that stores to `window` change the fields.
    const BlockEntry* next = next_;
    const BlockEntry* const end = end_;
    std::byte* const user_rows = user_rows_;
    const size_t row_bytes = row_bytes_;
    std::byte* item_row = item_row_;
    uint32_t slot = UINT32_MAX;
    uint32_t starts_slot = 1;
    uint32_t size = 0;
    while (size < kWindowSize && next != end) {
      const BlockEntry entry = *next++;
      if (entry.GetUser() == BlockEntry::kJumpUser) [[unlikely]] {
        item_row = item_rows_ + entry.item * row_bytes;
        starts_slot = 1;
        continue;
      }
      starts_slot |= static_cast<uint32_t>(!ContinuesRun(entry));
      item_row += entry.GetItemDelta() * row_bytes;
      slot += starts_slot;
      window.item_rows[slot] = item_row;
      window.user_rows[size] = user_rows + entry.GetUser() * row_bytes;
      window.values[size] = entry.value;
      window.slots[size] = slot;
      window.run_ends[slot] = ++size;
      starts_slot = 0;
    }
    window.size = size;
    window.slot_count = slot + 1;
    next_ = next;
    item_row_ = item_row;
    TrackRun(window);
  }

  void TrackRun(Window& window) {
    window.continues_run = run_size_ > 0;
    window.long_run = {};
    run_size_ = window.slot_count > 1 ? window.size - window.run_ends[window.slot_count - 2]
                                      : run_size_ + window.size;
    if (run_size_ >= long_run_size_) [[unlikely]] {
      window.long_run = {next_, std::find_if_not(next_, end_, ContinuesRun)};
      next_ += window.long_run.size();
    }
    run_size_ *= static_cast<size_t>(next_ != end_ && ContinuesRun(*next_));
  }

  const BlockEntry* next_;
  const BlockEntry* const end_;
  std::byte* const user_rows_;
  std::byte* const item_rows_;
  const size_t row_bytes_;
  const size_t long_run_size_;
  std::byte* item_row_ = item_rows_;
  size_t run_size_ = 0;  // The decoded ratings of the current item, if more follow.
  size_t index_ = 0;
  Window windows_[kRingSize] = {};
};

}  // namespace dsgd
