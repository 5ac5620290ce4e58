// Finds test rows that a model has trained on, from their times or their pairs.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "client/test_set.h"
#include "io/row_time.h"
#include "model/metadata.h"
#include "ranking/factor_table.h"

namespace dsgd {

// The rows from which a model or its refresh was computed.
struct TrainedRows {
  const char* subject;  // For messages.
  DatasetSummary dataset;
  bool is_refit = false;
};

// `metadata` is that of a FactorSource.
std::vector<TrainedRows> ListTrainedRows(const Json& metadata);

// The Add methods are thread-safe.
class TestTimes {
 public:
  void AddTestRows(std::span<const RowTime> times);
  void AddTrainingRows(std::span<const RowTime> times);

  // Throws kInvalidInput if the test rows follow all training rows, and `trained` has the
  // rows of one of their times. Times say nothing about a random split.
  void RefuseTrainedRows(const TrainedRows& trained) const;

 private:
  std::mutex mutex_;
  std::map<int64_t, RowTime> first_test_times_;  // By day since 1970.
  RowTime last_training_time_ = INT64_MIN;
};

// Throws kInvalidInput if the sample of the pairs of `trained` shows that it has most of the
// test pairs that are not marked as training pairs.
void RefuseTrainedPairs(const TrainedRows& trained, const TestSet& test_set,
                        const FactorTable& users, const FactorTable& items);

}  // namespace dsgd
