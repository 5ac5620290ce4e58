#include "client/test_times.h"

#include <absl/time/time.h>

#include <algorithm>

#include "base/error.h"

namespace dsgd {
namespace {

std::string FormatTime(const char* format, RowTime time) {
  return absl::FormatTime(format, absl::FromUnixMicros(time), absl::UTCTimeZone());
}

bool HasTrainedOnTime(const ModelMetadata& model, RowTime time) {
  const DatasetSummary& dataset = model.dataset;
  if (time > dataset.last_row_time.value_or(INT64_MIN)) return false;
  // One wrong clock raises last_row_time, and rows_per_day omits the validation inputs.
  return dataset.rows_per_day.contains(FormatTime("%Y-%m-%d", time)) ||
         (model.options.refit && time >= dataset.first_validation_time.value_or(INT64_MAX));
}

}  // namespace

void TestTimes::AddTestRows(std::span<const RowTime> times) {
  const std::lock_guard lock(mutex_);
  for (const RowTime time : times) {
    RowTime& first = first_test_times_.try_emplace(time / kMicrosecondsPerDay, time).first->second;
    first = std::min(first, time);
  }
}

void TestTimes::AddTrainingRows(std::span<const RowTime> times) {
  if (times.empty()) return;
  const RowTime last = std::ranges::max(times);
  const std::lock_guard lock(mutex_);
  last_training_time_ = std::max(last_training_time_, last);
}

void TestTimes::RefuseTrainedRows(const ModelMetadata& model) const {
  if (last_training_time_ == INT64_MIN) return;
  for (const auto& [day, time] : first_test_times_) {
    if (time <= last_training_time_) return;
    if (!HasTrainedOnTime(model, time)) continue;
    constexpr const char* kFormat = "%Y-%m-%dT%H:%M:%E*SZ";
    throw Error(ErrorCode::kInvalidInput,
                "the model has trained on the test rows from {} on, since its rows end at {}{}; "
                "test it on later rows, or read the held-out metrics in its model.json",
                FormatTime(kFormat, time), FormatTime(kFormat, *model.dataset.last_row_time),
                model.options.refit ? " with --refit" : "");
  }
}

}  // namespace dsgd
