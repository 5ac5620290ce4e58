// The second pass of a core start: every stripe fits its users to the trained head. The pass
// carries the head's rows, so it needs no rotation.
#pragma once

#include "model/pass.h"
#include "model/schedule/hyperparameters.h"

namespace dsgd {

class HeadFitter {
 public:
  // `options` and `summary` are those of the job. Throws kCorruption.
  HeadFitter(const TrainingOptions& options, const DatasetSummary& summary,
             const proto::model::Head& head);

  // Turns the random `rows` of a stripe into those that precede its first step.
  void PrepareRows(const StripeData& stripe, StripeRows& rows) const;

  // Steps the users on their ratings of head items, in the order of an epoch. Thread-safe.
  void FitUsers(const StripeData& stripe, StripeRows& rows) const;

  const EpochPlan& GetPlan() const { return plan_; }

 private:
  const uint32_t grid_size_;
  const RowLayout layout_;
  const Buffer item_rows_;
  const EpochParameters core_epoch_;
  EpochPlan plan_;     // Its kernel points into core_epoch_.
  Buffer item_table_;  // For plays: item_rows_ as in model/epochs/users/item_table.h.
  std::vector<uint32_t> item_references_;
};

}  // namespace dsgd
