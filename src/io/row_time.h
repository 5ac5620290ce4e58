// The times of input rows, and the window that selects rows by them.
#pragma once

#include <algorithm>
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

// Time windows that select the same rows of a split as the one with which it was read.
struct WindowRange {
  // Adds rows from `first` to `last` that `window` selects, or that are all outside it.
  void AddRows(const TimeWindow& window, RowTime first, RowTime last) {
    if (last < window.since) {
      min_since = window.since;
    } else if (first >= window.until) {
      max_until = window.until;
    } else {
      first_time = std::min(first_time, first);
      last_time = std::max(last_time, last);
    }
  }
  bool Contains(const TimeWindow& window) const {
    return window.since >= min_since && window.since <= first_time && window.until > last_time &&
           window.until <= max_until;
  }

  RowTime min_since = INT64_MIN;
  RowTime max_until = INT64_MAX;
  RowTime first_time = INT64_MAX;  // Of the selected rows, malformed ones included.
  RowTime last_time = INT64_MIN;
};

}  // namespace dsgd
