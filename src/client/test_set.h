// The test rows of an evaluation, grouped by user.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/options.h"

namespace dsgd {

// `user` and `item` are rows of a FactorTable.
struct TestRow {
  uint32_t user = 0;
  uint32_t item = 0;
  float value = 0;
  bool is_rating = false;  // As in RatingBatch.
  bool is_recent = false;  // The row is from PairRules::recent_since on.
  bool is_training_pair = false;
};

class TestSet {
 public:
  // Drops the pairs whose combined value fails IsEvaluatedValue.
  TestSet(std::vector<std::vector<TestRow>> row_groups, size_t user_count, Objective objective);

  // The rows are in ascending order of item.
  std::span<const TestRow> GetRows(size_t user) const {
    return {rows_.data() + offsets_[user], rows_.data() + offsets_[user + 1]};
  }

  // Sets is_training_pair in the rows of the pair, if there are any. Thread-safe.
  void MarkTrainingPair(uint32_t user, uint32_t item);

  // Returns the number of distinct marked pairs.
  uint64_t CountTrainingPairs() const;

 private:
  std::vector<size_t> offsets_;  // By user.
  std::vector<TestRow> rows_;
};

}  // namespace dsgd
