// Computes the RefitSummary of a dataset.
#pragma once

#include <cstdint>
#include <span>

#include "ingest/shuffle/shuffle.pb.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

// `stripe` has its blocks and its home column.
proto::ingest::RefitStatistics MeasureRefitPairs(const StripeData& stripe, uint32_t grid_size);

// `stripes` are in index order. `user_count` includes the new users.
RefitSummary SummarizeRefit(std::span<const proto::ingest::StripeStatistics> stripes,
                            uint64_t user_count);

}  // namespace dsgd::shuffle
