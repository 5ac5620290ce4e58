// What one pass computes. Training is a sequence of passes, each of which visits every stripe:
//
//   BeginStripe, then RunBlock once per column (if the pass rotates), then FinishStripe, then
//   RankStripe (if the pass ranks items).
//
// The engine decides when and where these calls run. This module defines their results.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "model/dataset.h"
#include "model/options.h"
#include "model/rows/row.h"

namespace dsgd {

class ItemEpoch;
class UserEpoch;

// The input of one pass, identical on every node. It also carries all state of the training
// schedule, so a pass and the rows at its start are enough to continue training.
struct PassSpec {
  // Encode and Decode use one self-contained buffer. Decode throws kCorruption.
  Buffer Encode() const;
  static PassSpec Decode(const Buffer& encoded);

  uint32_t index = 0;  // Counts all passes from 0.
  // The epoch that this pass trains, from 1, or 0 if it trains nothing.
  uint32_t trained_epoch = 0;
  bool rotates = false;  // Whether RunBlock is called; true if trained_epoch is not 0.
  // Training has ended: this pass is never run, and the rows at its start are the model.
  bool is_final = false;
  std::string parameters;  // Private to this module.
  // The shards at the start of this pass are enough to continue from it, so it can be a checkpoint.
  // They do not hold StripeRows::best_users and best_items.
  bool is_resumable = false;
  std::string comparison;            // Private to model/comparison.h.
  uint32_t initialization_pass = 0;  // From 1 in the passes of a core start, and otherwise 0.
  bool is_refit = false;             // The pass follows the quality gate in a job that refits.
  // Set in an epoch that writes the rows of only this side (Pass::GetUserEpoch, GetItemEpoch).
  std::optional<Side> solved_side;
  bool ranks_items = false;  // Whether RankStripe is called.
  // This pass and all later ones only read the rows. With is_final set, a copy of it encodes the
  // model's shards, so they can be written while it runs.
  bool has_final_rows = false;
};

// Returns the bytes of a row: the factors, the bias and the adaptive step state. Rows hold no
// pointers or uninitialized bytes, and arrays of rows are contiguous and aligned to 64 bytes.
size_t GetRowBytes(const TrainingOptions& options);

// The rows that a stripe holds between passes.
struct StripeRows {
  Buffer users;
  Buffer items;  // The whole home column.
  // With early stopping: read-only copies of both from the end of the best epoch so far.
  Buffer best_users;
  Buffer best_items;
  Buffer validated_users;  // After the last epoch of a sampled holdout (model/held_out_users.h).
  // Not empty from an item epoch until a later pass needs the users, which meanwhile are not rows
  // (model/epochs/items/user_planes.h).
  Buffer user_whitening;
};

// All methods are thread-safe for distinct rows. `executor` lets one call use several threads,
// with the same result as on one.
class Pass {
 public:
  static std::unique_ptr<Pass> Create(const TrainingOptions& options, const DatasetSummary& summary,
                                      const PassSpec& spec);
  virtual ~Pass() = default;

  // Allocates and initializes `rows` in pass 0, and may transform them in place in later passes.
  virtual void BeginStripe(const StripeData& stripe, StripeRows& rows) const = 0;

  // Runs block (stripe.index, column). `item_rows` are the rows of `column` that visit this
  // segment; a pass that trains nothing gets only those with a validation rating there, and must
  // not write them. Adds to `statistics`, which is empty before a stripe's first block of the pass.
  // Returns the number of ratings that it trained.
  virtual uint64_t RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                            std::byte* item_rows, std::string& statistics,
                            Executor& executor) const = 0;

  // One of these is not null in an epoch that solves one side (model/epochs/). It runs many blocks
  // at once, with the result of RunBlock.
  virtual const UserEpoch* GetUserEpoch() const { return nullptr; }
  virtual const ItemEpoch* GetItemEpoch() const { return nullptr; }

  // Returns whether RunBlock writes no item row, and reads only their factors and packed_scalars.
  virtual bool ReadsOnlyItemFactors() const { return false; }

  // Completes the stripe's `statistics`, after the home column has returned. It may replace
  // rows.items.
  virtual void FinishStripe(const StripeData& stripe, StripeRows& rows,
                            std::string& statistics) const = 0;

  // Returns further statistics, from the home column after FinishStripe. It changes no row, so one
  // replica is enough. One result depends on the earlier calls, but the merge of all does not.
  virtual std::string RankStripe(const StripeData& /*stripe*/, const Buffer& /*item_rows*/) const {
    return {};
  }

  // Returns the encoded shard (model/shard.h) of the rows at the start of this pass. If a job
  // resumes at this pass, the shard arrives as StripeData::initial_shard and RestoreStripe turns it
  // back into the same rows.
  virtual Buffer EncodeShard(const StripeData& stripe, const StripeRows& rows) const = 0;
  virtual StripeRows RestoreStripe(const StripeData& stripe) const = 0;

  // May make `rows` views of their encoded `shard`, to free memory. They are read-only afterwards.
  virtual void ShareRowsWithShard(const Buffer& /*shard*/, StripeRows& /*rows*/) const {}
};

// Combines the statistics of stripes, or of groups of stripes. The result is exact: it does not
// depend on the order or the grouping. Its size does not grow with the number of stripes.
std::string MergeStatistics(std::span<const std::string_view> statistics);

}  // namespace dsgd
