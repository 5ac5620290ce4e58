// The fast path for most of a user's plays: pairs that have one exact sum in one training series.
#pragma once

#include <cstdint>
#include <span>

#include "ingest/shuffle/pair_index.h"
#include "ingest/shuffle/rating_log.h"

namespace dsgd::shuffle {

// It is not held out.
struct PlainPair {
  double sum = 0;
  uint32_t item = 0;          // As in a log.
  uint16_t inverted_age = 0;  // The complement of its Term, so that a new pair is all zeros.
  uint16_t is_excluded = 0;
};

struct PlainPairs {
  ValueKind series = kTrainingSeries;
  std::span<const PlainPair> pairs;
};

// For an objective that sums. The results are valid until the next call.
class PlainPairSummer {
 public:
  struct Result {
    PlainPairs plain;
    // The rows of all other pairs. They include the plain pair with the largest magnitude, so they
    // have the same scale (row_decay.h) as all rows, and overflow if any pair does.
    std::span<const LoggedRow> other_rows;
  };

  Result SumRows(std::span<const LoggedRow> rows);

 private:
  PairIndex index_;
  GuardedVector<PlainPair> pairs_;
  GuardedVector<uint32_t> row_pairs_;
  GuardedVector<LoggedRow> other_rows_;
};

}  // namespace dsgd::shuffle
