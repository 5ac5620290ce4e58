// The times of input rows, and the window that selects rows by them.
#pragma once

#include <cstdint>
#include <optional>

#include "io/input_options.h"

namespace dsgd {

// Microseconds since 1970-01-01T00:00:00Z.
using RowTime = int64_t;

inline constexpr RowTime kMicrosecondsPerDay = 86'400'000'000;

// Returns options.half_life in microseconds. Throws kInvalidArgument if it is malformed or out
// of range.
std::optional<RowTime> ParseHalfLife(const InputOptions& options);

struct TimeWindow {
  // Throws kInvalidArgument if a bound is malformed or selects no rows.
  static TimeWindow FromOptions(const InputOptions& options);

  bool Contains(RowTime time) const { return time >= since && time < until; }
  bool ContainsDay(RowTime start) const {
    return Contains(start) && Contains(start + kMicrosecondsPerDay - 1);
  }
  bool Overlaps(RowTime first, RowTime last) const { return last >= since && first < until; }
  bool IsValidation(RowTime time) const { return time >= validation_after; }

  RowTime since = INT64_MIN;
  RowTime until = INT64_MAX;
  RowTime validation_after = INT64_MAX;
};

}  // namespace dsgd
