// The rows of a model that some events touch, gathered in one scan of each side.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/matrix.h"
#include "engine/segment_data.h"
#include "io/factor_source.h"

namespace dsgd {

enum class RowOrigin : uint8_t {
  kNew,
  kModel,
  kDropped,  // It is new, and has too few pairs.
};

// The users of one stripe of the events, or the items of one column.
struct TouchedPart {
  IdColumn ids;
  std::span<const uint64_t> pair_counts;  // In the events.
  std::vector<RowOrigin> origins;
  Buffer rows;  // Ordinary rows. Those that the model lacks are zeros.
};

struct TouchedItems {
  std::vector<TouchedPart> columns;
  Matrix gramian;             // As from ComputeItemGramian.
  float max_trend_scale = 1;  // Of all the model's items.
};

struct TouchedUsers {
  std::vector<TouchedPart> stripes;
  Buffer sample;  // The rows of a uniform sample of the model's users, whatever the events are.
};

// Returns a copy of the rows with `indices`.
Buffer SelectRows(const RowLayout& layout, const Buffer& rows, std::span<const uint32_t> indices);

// A new row with fewer than `min_pair_count` pairs is kDropped. The results borrow from `events`.
TouchedItems GatherItems(const FactorSource& model, const SegmentData& events,
                         uint64_t min_pair_count, Executor& executor);
TouchedUsers GatherUsers(const FactorSource& model, const SegmentData& events,
                         uint64_t min_pair_count, Executor& executor);

}  // namespace dsgd
