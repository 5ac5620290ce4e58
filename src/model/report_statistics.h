// Computes a job's ValidationReport: each stripe's terms in an evaluating pass, and their summary.
#pragma once

#include <cstddef>
#include <span>

#include "model/dataset.h"
#include "model/kernel/kernel.h"
#include "model/training.pb.h"
#include "scoring/validation_report.h"

namespace dsgd {

// A stripe's running sums of the errors of one group, in normalized units.
struct ErrorPowers {
  double second = 0;
  double fourth = 0;
};

// Adds the errors of the validation `block` to `groups`, which are by group index.
void AddGroupErrors(const KernelParameters& parameters, const StripeData& stripe,
                    std::span<const BlockEntry> block, const std::byte* user_rows,
                    const std::byte* item_rows, std::span<ErrorPowers> groups);

// Sets statistics.group_errors from the sums of all of the stripe's blocks.
void WriteGroupErrors(const StripeData& stripe, std::span<const ErrorPowers> groups,
                      proto::model::Statistics& statistics);

void MergeRankedUsers(const proto::model::Statistics& addend, proto::model::Statistics& sum);

// `sums` are the merged Statistics::group_errors.
ValidationReport SummarizeGroupErrors(const DatasetSummary& summary, std::span<const int64_t> sums,
                                      double value_scale);

// `statistics` are the merged ones of the second pass of the ranking of `sample`, with ranked
// users.
ValidationReport SummarizeRankedUsers(const DatasetSummary& summary,
                                      const proto::model::SampledUsers& sample,
                                      const proto::model::Statistics& statistics,
                                      int exponent_index);

}  // namespace dsgd
