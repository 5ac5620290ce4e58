// Cuts a block into runs, the ratings of one item. It reads them in windows, one ahead of their
// use, so that their item rows can be prefetched.
#pragma once

#include <cstddef>
#include <span>

#include "model/dataset.h"
#include "model/kernel/kernel.h"

namespace dsgd {

struct ItemRun {
  std::span<const BlockEntry> ratings;
  std::byte* item_row;
};

struct RunWindow {
  static constexpr size_t kMaxSize = 16;

  // Past `size`, the runs are empty and have the block's first item row.
  ItemRun runs[kMaxSize];
  size_t size;
};

class RunReader {
 public:
  RunReader(std::span<const BlockEntry> block, size_t row_bytes, std::byte* item_rows)
      : next_(block.begin()), end_(block.end()), row_bytes_(row_bytes), item_rows_(item_rows) {
    ReadWindow(windows_[1]);
  }

  // Moves to the next window, and returns false at the block's end. Call it first.
  [[gnu::always_inline]] bool Advance() {
    ReadWindow(windows_[index_]);
    index_ ^= 1;
    return GetWindow().size > 0;
  }

  const RunWindow& GetWindow() const { return windows_[index_]; }
  const RunWindow& GetNextWindow() const { return windows_[index_ ^ 1]; }

 private:
  [[gnu::always_inline]] void ReadWindow(RunWindow& window) {
    size_t size = 0;
    for (ItemRun& run : window.runs) {
      size += next_ != end_ ? 1 : 0;
      run = ReadRun();
      __builtin_prefetch(run.item_row);  // See SolverBlock::PrefetchTranslations.
    }
    window.size = size;
  }

  [[gnu::always_inline]] ItemRun ReadRun() {
    if (next_ == end_) return {{}, item_rows_};
    // A jump is always followed by a rating.
    if (next_->GetUser() == BlockEntry::kJumpUser) [[unlikely]] {
      item_ = next_++->item;
    }
    item_ += next_->GetItemDelta();
    const auto first = next_++;
    while (next_ != end_ && ContinuesRun(*next_)) ++next_;
    return {{first, next_}, item_rows_ + item_ * row_bytes_};
  }

  RunWindow windows_[2];
  size_t index_ = 0;
  std::span<const BlockEntry>::iterator next_;
  const std::span<const BlockEntry>::iterator end_;
  const size_t row_bytes_;
  std::byte* const item_rows_;
  size_t item_ = 0;
};

}  // namespace dsgd
