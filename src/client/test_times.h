// Finds test rows that a model has trained on, from their times.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>

#include "io/row_time.h"
#include "model/metadata.h"

namespace dsgd {

// The Add methods are thread-safe.
class TestTimes {
 public:
  void AddTestRows(std::span<const RowTime> times);
  void AddTrainingRows(std::span<const RowTime> times);

  // Throws kInvalidInput if the test rows follow all training rows, and `model` has trained on the
  // rows of one of their times. Times say nothing about a random split.
  void RefuseTrainedRows(const ModelMetadata& model) const;

 private:
  std::mutex mutex_;
  std::map<int64_t, RowTime> first_test_times_;  // By day since 1970.
  RowTime last_training_time_ = INT64_MIN;
};

}  // namespace dsgd
