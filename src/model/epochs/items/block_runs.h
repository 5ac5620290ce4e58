// A block as runs: the ratings of one item each.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/buffer.h"
#include "model/blocks/block_entry.h"

namespace dsgd {

class BlockRuns {
 public:
  static constexpr size_t kPaddingRatings = 16;  // They are readable after the last run.

  struct Run {
    uint32_t item;
    uint32_t first;  // The index of its first rating. The next run has the end.
  };

  // `run` is an element of GetRuns, not a copy.
  static size_t GetSize(const Run& run) { return (&run)[1].first - run.first; }

  // Replaces the content with the runs of `items`. Item items.first + i becomes item_indices[i], or
  // i if those are empty.
  void ReadBlock(std::span<const BlockEntry> block, ItemInterval items = {},
                 std::span<const uint32_t> item_indices = {});

  // These are by ascending item. One more run follows the last, with the end of its ratings.
  std::span<const Run> GetRuns() const {
    return runs_.AsSpan<Run>().subspan(first_run_, run_count_);
  }
  std::span<const Run> GetRuns(size_t first_item, size_t end_item) const;
  // Run::first is an index of these.
  const BlockEntry* GetRatings() const { return ratings_.AsSpan<BlockEntry>().data(); }
  size_t GetRatingCount() const { return rating_count_; }

 private:
  Buffer runs_;
  Buffer ratings_;
  size_t first_run_ = 0;
  size_t run_count_ = 0;
  size_t rating_count_ = 0;
};

}  // namespace dsgd
