// An epoch that solves the items. It only reads the user rows, so the columns are independent, and
// a visit trains one column on several consecutive stripes. No result depends on where the visits
// end, or on the threads.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "model/dataset.h"
#include "model/epochs/items/item_plan.h"
#include "model/kernel/solver.h"
#include "model/pass.h"

namespace dsgd {

// One block of a visit.
struct VisitedStripe {
  const StripeData* data = nullptr;
  const std::byte* user_rows = nullptr;  // As Pass::BeginStripe left them.
  ItemInterval items;                    // The block's items that are in the visiting part.
  // For each of those, its index in the part. Empty if they are all items of the part.
  std::span<const uint32_t> item_indices;
};

struct VisitResult {
  Buffer packed;
  uint64_t rating_count = 0;
};

// All methods are thread-safe.
class ItemEpoch {
 public:
  // With `is_refit`, the blocks are those of MergeRefitBlock.
  ItemEpoch(SolverParameters parameters, bool is_refit);
  ~ItemEpoch();

  // Multiplies the rows by `rotation`, which is padded_rank x padded_rank, and gives them the forms
  // of model/epochs/items/user_planes.h and whitened_items.h.
  void BeginStripe(std::span<const float> rotation, StripeRows& rows) const;
  // Turns the items into ordinary rows. The users stay as they are, since visits may still read
  // them.
  void FinishStripe(StripeRows& rows) const;

  // Returns a home column's `item_rows`, as Pass::BeginStripe left them, in the form that travels.
  // That has the whole state of the column, with its sum of errors.
  Buffer PackColumn(const Buffer& item_rows, uint32_t part_count = 1) const;

  // Trains one part of `column` on `stripes`, which are its next ones. `packed` does not change,
  // and the bytes of the result depend only on the part and the last stripe. Throws kCorruption.
  VisitResult RunVisit(uint32_t column, const Buffer& packed,
                       std::span<const VisitedStripe> stripes, Executor& executor) const;

  // Writes a column whose parts have visited every stripe to the `item_rows` that it was packed
  // from, and adds to its home stripe's `statistics`. Throws kCorruption.
  void UnpackColumn(const Buffer& packed, Buffer& item_rows, std::string& statistics) const;

  // As Pass::RunBlock, with the rows and the total error of a visit to one stripe, on one thread.
  uint64_t RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                    std::byte* item_rows, std::string& statistics) const;

 private:
  struct Workspace;
  // Returns a workspace that no other call uses, until the pointer is released.
  std::shared_ptr<Workspace> AcquireWorkspace() const;

  const ItemPlan plan_;
  const bool is_refit_;
  mutable std::mutex mutex_;
  mutable std::vector<std::unique_ptr<Workspace>> free_workspaces_;
  mutable std::atomic<size_t> used_workspace_count_ = 0;
};

}  // namespace dsgd
