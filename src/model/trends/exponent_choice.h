// Selects the power of the trend by which a model scales its items (model/trends/item_trend.h).
#pragma once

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

// Returns the index of the exponent that gains most over the first one, less its standard error.
// `ndcgs` is by exponent and then by user.
int ChooseTrendExponent(std::span<const std::vector<float>> ndcgs);

}  // namespace dsgd
