// Cuts a block into the windows of model/kernel/kernel.h, ahead of their use, so that their rows
// can be prefetched. Highway includes this file once per target.
#if defined(DSGD_MODEL_WINDOW_READER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_WINDOW_READER_INL_H_
#undef DSGD_MODEL_WINDOW_READER_INL_H_
#else
#define DSGD_MODEL_WINDOW_READER_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "model/dataset.h"
#include "model/kernel/kernel.h"
#include "model/kernel/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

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
  // In windows. User rows are prefetched to the L2 cache at this distance, and to L1 at 1.
  static constexpr size_t kLookahead = 2;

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

  HWY_INLINE void Advance() {
    ++index_;
    if (end_ - next_ > kPrefetchEntries + static_cast<ptrdiff_t>(kWindowSize)) {
      for (size_t entry = 0; entry < kWindowSize; entry += 64 / sizeof(BlockEntry)) {
        __builtin_prefetch(next_ + kPrefetchEntries + entry);
      }
    }
    Decode(GetWindow(kLookahead));
  }

 private:
  static constexpr size_t kRingSize = 4;
  static_assert(kLookahead < kRingSize);
  static constexpr ptrdiff_t kPrefetchEntries = 128;

  HWY_INLINE void Decode(Window& window) {
    if (end_ - next_ < static_cast<ptrdiff_t>(kWindowSize) || !TryDecodeWhole(window)) {
      DecodeEntries(window);
    }
    TrackRun(window);
  }

  // Decodes kWindowSize entries. Fails if one is a jump.
  HWY_INLINE bool TryDecodeWhole(Window& __restrict window) {
    const hn::RebindToUnsigned<FloatTag> tag;
    const hn::Repartition<uint64_t, FloatTag> address_tag;
    const hn::Repartition<uint8_t, FloatTag> byte_tag;  // Bytes may alias pointers.
    const auto user_mask = hn::Set(tag, BlockEntry::kJumpUser);
    const auto row_bytes = hn::Set(tag, row_bytes_);
    const auto user_rows = hn::Set(address_tag, reinterpret_cast<uint64_t>(user_rows_));
    const auto* const words = reinterpret_cast<const uint32_t*>(next_);
    HWY_ALIGN uint32_t item_steps[kWindowSize];
    uint64_t run_starts = 0;
    DSGD_UNROLL for (size_t first = 0; first < kWindowSize; first += kPartLanes) {
      const auto decode_users = [&](size_t index) HWY_ATTR {
        const auto entries = hn::LoadU(tag, words + 2 * index);
        hn::Store(hn::BitCast(byte_tag, user_rows + hn::MulEven(entries & user_mask, row_bytes)),
                  byte_tag, reinterpret_cast<uint8_t*>(window.user_rows + index));
        return entries;
      };
      const auto lower = decode_users(first);
      const auto upper = decode_users(first + kPartLanes / 2);
      const auto keys = hn::ConcatEven(tag, upper, lower);
      if (!hn::AllFalse(tag, (keys & user_mask) == user_mask)) return false;
      hn::Store(hn::BitCast(FloatTag(), hn::ConcatOdd(tag, upper, lower)), FloatTag(),
                window.values + first);
      const auto deltas = hn::ShiftRight<BlockEntry::kUserBits>(keys);
      hn::Store(deltas * row_bytes, tag, item_steps + first);
      run_starts |= hn::BitsFromMask(tag, deltas != hn::Zero(tag)) << first;
    }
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

  HWY_NOINLINE void DecodeEntries(Window& window) {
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

  HWY_INLINE void TrackRun(Window& window) {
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

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
