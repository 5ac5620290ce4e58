// An epoch that solves the users. It only reads the item rows, so a stripe may take a wave of
// consecutive sub-epochs at once. No result depends on where the waves end, or on the threads.
//
// User rows have a form of their own (model/epochs/users/user_rows.h) from Pass::BeginStripe until
// the stripe's last sub-epoch. So every column must be run, even if its block is empty.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/huge_pages.h"
#include "model/dataset.h"
#include "model/epochs/users/item_table.h"
#include "model/kernel/solver.h"

namespace dsgd {

// One sub-epoch of a stripe.
struct WaveColumn {
  uint32_t column = 0;
  // For each item index of the stripe's blocks, its result of UserEpoch::UnpackRows.
  std::span<const uint32_t> item_references;
};

// All methods are thread-safe for distinct users.
class UserEpoch {
 public:
  // With `is_refit`, the blocks are those of MergeRefitBlock.
  UserEpoch(SolverParameters parameters, uint32_t grid_size, bool is_refit);
  virtual ~UserEpoch() = default;

  // Returns a home column's `item_rows`, as Pass::BeginStripe left them, in the form that travels.
  Buffer PackColumn(const Buffer& item_rows) const;
  // Returns the rows of a packed column that have the ascending `item_indices`, in the same form.
  // Throws kCorruption if an index is out of range.
  Buffer SelectRows(const Buffer& packed, std::span<const uint32_t> item_indices) const;

  // Returns the most bytes that UnpackRows appends for one row.
  size_t GetTableRowBytes() const;
  // Appends the rows of `packed` to `table`, and returns how the kernel refers to each. Throws
  // kCorruption unless there are exactly `row_count`.
  std::vector<uint32_t> UnpackRows(const Buffer& packed, size_t row_count, ItemTable& table) const;

  // Runs the stripe's blocks of `columns`, which are its next sub-epochs, and adds to `statistics`
  // as Pass::RunBlock does. Returns the number of ratings that it trained.
  virtual uint64_t RunWave(const StripeData& stripe, std::span<const WaveColumn> columns,
                           const std::byte* table, std::byte* user_rows, std::string& statistics,
                           Executor& executor) const;

  // As Pass::RunBlock, with the result of a wave of one column.
  virtual uint64_t RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                            std::byte* item_rows, std::string& statistics,
                            Executor& executor) const;

 private:
  const SolverParameters parameters_;
  const RowLayout layout_;
  const uint32_t grid_size_;
  const bool is_refit_;
  // Page faults in the memory of each PlayQueue would cost a tenth of a wave.
  const ReleaseHandle page_cache_ = EnableHugePageCache();
};

}  // namespace dsgd
