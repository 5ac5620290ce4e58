// Cuts a block into the windows of model/kernel/kernel.h, ahead of their use, so that their rows
// can be prefetched.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "model/dataset.h"
#include "model/kernel/kernel.h"
#include "model/kernel/translation_prefetch.h"

namespace dsgd {

// Consecutive ratings. Past `size`, the arrays repeat an earlier rating.
struct Window {
  alignas(64) float values[kWindowSize];
  std::byte* user_rows[kWindowSize];
  std::byte* item_rows[kWindowSize];
  uint32_t size;
  uint64_t run_ends;  // Bit i is set if rating i is the last one of its item in this window.
  // The remaining ratings of the last item, if they form large mini-batches.
  std::span<const BlockEntry> long_run;
};

class WindowReader {
 public:
  static constexpr size_t kLookahead = 1;  // In windows.

  // A run is long once it has `long_run_size` ratings at the end of a window.
  WindowReader(std::span<const BlockEntry> block, std::byte* user_rows, std::byte* item_rows,
               uint32_t row_bytes, size_t long_run_size)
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

  [[gnu::always_inline]] void Advance() {
    if (index_++ % (kTranslationBurstSize / kWindowSize) == 0) {
      const size_t count = std::min<size_t>(end_ - next_, kTranslationBurstSize);
      PrefetchUserTranslations</*kIsForWriting=*/true>({next_, count}, user_rows_, row_bytes_);
    }
    if (end_ - next_ > kPrefetchEntries + static_cast<ptrdiff_t>(kWindowSize)) {
      for (size_t entry = 0; entry < kWindowSize; entry += 64 / sizeof(BlockEntry)) {
        __builtin_prefetch(next_ + kPrefetchEntries + entry);
      }
    }
    Decode(GetWindow(kLookahead));
  }

 private:
  static constexpr size_t kRingSize = 2;
  static_assert(kLookahead < kRingSize);
  static constexpr ptrdiff_t kPrefetchEntries = 128;

  [[gnu::always_inline]] void Decode(Window& window) {
    if (end_ - next_ < static_cast<ptrdiff_t>(kWindowSize) || !TryDecodeWhole(window)) {
      DecodeEntries(window);
    }
    TrackRun(window);
  }

  // Decodes kWindowSize entries in loops that the compiler vectorizes. Fails if one is a jump.
  [[gnu::always_inline]] bool TryDecodeWhole(Window& __restrict window) {
    const BlockEntry* __restrict const entries = next_;
    std::byte* const user_rows = user_rows_;
    const uint32_t row_bytes = row_bytes_;
    uint32_t item_steps[kWindowSize];
    uint32_t run_starts = 0;
    uint32_t jumps = 0;
    for (uint32_t index = 0; index < kWindowSize; ++index) {
      const uint32_t user = entries[index].GetUser();
      const uint32_t delta = entries[index].GetItemDelta();
      window.values[index] = entries[index].value;
      window.user_rows[index] = user_rows + uint64_t{user} * row_bytes;
      item_steps[index] = delta * row_bytes;
      run_starts |= static_cast<uint32_t>(delta != 0) << index;
      jumps |= static_cast<uint32_t>(user == BlockEntry::kJumpUser);
    }
    if (jumps != 0) return false;
    std::byte* item_row = item_row_;
#pragma GCC unroll 32
    for (size_t index = 0; index < kWindowSize; ++index) {
      window.item_rows[index] = item_row += item_steps[index];
    }
    window.size = kWindowSize;
    window.run_ends = run_starts >> 1 | uint64_t{1} << (kWindowSize - 1);
    next_ += kWindowSize;
    item_row_ = item_row;
    return true;
  }

  [[gnu::noinline]] void DecodeEntries(Window& window) {
    uint32_t size = 0;
    uint64_t run_starts = 0;
    for (; size < kWindowSize && next_ != end_; ++next_) {
      run_starts |= static_cast<uint64_t>(!ContinuesRun(*next_)) << size;
      if (next_->GetUser() == BlockEntry::kJumpUser) {
        item_row_ = item_rows_ + size_t{next_->item} * row_bytes_;
        continue;
      }
      item_row_ += size_t{next_->GetItemDelta()} * row_bytes_;
      window.values[size] = next_->value;
      window.user_rows[size] = user_rows_ + size_t{next_->GetUser()} * row_bytes_;
      window.item_rows[size++] = item_row_;
    }
    window.size = size;
    window.run_ends = (run_starts | uint64_t{1} << size) >> 1;
    for (size_t index = size; index < kWindowSize; ++index) {
      window.values[index] = size > 0 ? window.values[0] : 0;
      window.user_rows[index] = size > 0 ? window.user_rows[0] : user_rows_;
      window.item_rows[index] = size > 0 ? window.item_rows[0] : item_rows_;
    }
  }

  [[gnu::always_inline]] void TrackRun(Window& window) {
    window.long_run = {};
    const uint64_t inner_ends = window.run_ends & ~(uint64_t{1} << window.size >> 1);
    run_size_ = (inner_ends == 0 ? run_size_ : 0) + window.size - std::bit_width(inner_ends);
    if (run_size_ >= long_run_size_) [[unlikely]] {
      window.long_run = {next_, std::find_if_not(next_, end_, ContinuesRun)};
      next_ += window.long_run.size();
    }
    run_size_ *= static_cast<size_t>(next_ != end_ && ContinuesRun(*next_));
  }

  Window windows_[kRingSize];
  const BlockEntry* next_;
  const BlockEntry* const end_;
  std::byte* const user_rows_;
  std::byte* const item_rows_;
  const uint32_t row_bytes_;
  const size_t long_run_size_;
  std::byte* item_row_ = item_rows_;
  size_t run_size_ = 0;  // The decoded ratings of the current item, if more follow.
  size_t index_ = 0;
};

}  // namespace dsgd
