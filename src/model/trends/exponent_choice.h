// Selects the power of the trend by which a model scales its items (model/trends/item_trend.h).
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/dataset.h"
#include "model/options.h"

namespace dsgd {

// Throws kInvalidArgument if the job sets a positive trend_exponent, but no end of its log.
void CheckTrendExponent(const TrainingOptions& options, bool has_end);

// Returns the ascending exponents at which a model is validated. The first one is 0.
std::vector<double> ListTrendExponents(const TrainingOptions& options,
                                       const DatasetSummary& summary);

// The validation at one exponent.
struct ExponentResult {
  std::vector<float> user_ndcgs;  // By slot.
  double ndcg = 0;
  double new_item_ndcg = 0;
};

// Returns an index in `results`, which are by ascending exponent. They are tried in that order,
// but the lowest positive one last. An exponent replaces the best earlier one if it gains 1% and a
// standard error, unless it evidently costs a group about 10%.
// Recommending new items counts as a gain of 3%. The first `uniform_user_count` slots are the
// uniform sample, and `users` has the groups of the slots.
int ChooseTrendExponent(std::span<const ExponentResult> results, std::span<const RankedUser> users,
                        uint32_t uniform_user_count);

}  // namespace dsgd
