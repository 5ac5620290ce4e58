// Estimates an input's distinct users, items and pairs from a few of its splits.
#pragma once

#include <cstdint>

#include "ingest/memory_estimate.h"
#include "io/input_source.h"

namespace dsgd {

// Of the training rows, except where it says so.
struct CountBounds {
  uint64_t lower = 0;
  uint64_t upper = 0;
};

struct InputEstimate {
  uint64_t row_count = 0;
  uint64_t validation_pair_count = 0;  // Of validation inputs and rows from validation_after on.
  uint64_t pair_count = 0;
  CountBounds pair_bounds;  // The counts of pairs that agree with the sample.
  uint64_t user_count = 0;
  uint64_t item_count = 0;
  RowShape rows;
  uint64_t table_user_count = 0;      // Of InputOptions::user_groups.
  uint64_t input_metadata_bytes = 0;  // As in JobSize.
};

// Reads at most about 30M rows, in bounded memory. The distinct counts are within about 1% if that
// is the whole input. Otherwise they are extrapolated, and the users and items tend to be low for a
// long tail.
// Each of its chunks of 1M rows may come from up to `max_splits_per_chunk` small splits.
InputEstimate SampleInput(const InputSource& source, size_t max_splits_per_chunk = 1);

// Returns the size of a job on this input, with one replica per worker and no warm start.
JobSize GetJobSize(const InputEstimate& input, const TrainingOptions& options,
                   uint32_t worker_count);

}  // namespace dsgd
