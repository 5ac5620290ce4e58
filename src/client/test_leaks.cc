#include "client/test_leaks.h"

#include <absl/time/time.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/error.h"
#include "gate/pair_sample.h"
#include "io/model_layout.h"

namespace dsgd {
namespace {

std::string FormatTime(const char* format, RowTime time) {
  return absl::FormatTime(format, absl::FromUnixMicros(time), absl::UTCTimeZone());
}

bool HasTrainedOnTime(const TrainedRows& trained, RowTime time) {
  const DatasetSummary& dataset = trained.dataset;
  if (time > dataset.last_row_time.value_or(INT64_MIN)) return false;
  // One wrong clock raises last_row_time, and rows_per_day omits the validation inputs.
  return dataset.rows_per_day.contains(FormatTime("%Y-%m-%d", time)) ||
         (trained.is_refit && time >= dataset.first_validation_time.value_or(INT64_MAX));
}

PairSample SampleTestPairs(const TestSet& test_set, const FactorTable& users,
                           const FactorTable& items) {
  constexpr size_t kBatchRowCount = 65536;
  PairSampler sampler;
  RatingBatch batch;
  for (size_t user = 0; user < users.size(); ++user) {
    for (const TestRow& row : test_set.GetRows(user)) {
      if (row.is_training_pair) continue;
      batch.users.Append(users.GetId(row.user));
      batch.items.Append(items.GetId(row.item));
      batch.values.push_back(row.value);
    }
    if (batch.values.size() >= kBatchRowCount) sampler.AddRows(std::exchange(batch, {}));
  }
  sampler.AddRows(batch);
  return sampler.TakeSample();
}

}  // namespace

std::vector<TrainedRows> ListTrainedRows(const Json& metadata) {
  const auto model = metadata.get<ModelMetadata>();
  std::vector<TrainedRows> rows = {{"model", model.dataset, model.options.refit}};
  if (metadata.contains(kRefreshEventsKey))
    rows.push_back({"refresh", metadata.at(kRefreshEventsKey).get<DatasetSummary>()});
  return rows;
}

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

void TestTimes::RefuseTrainedRows(const TrainedRows& trained) const {
  if (last_training_time_ == INT64_MIN) return;
  for (const auto& [day, time] : first_test_times_) {
    if (time <= last_training_time_) return;
    if (!HasTrainedOnTime(trained, time)) continue;
    constexpr const char* kFormat = "%Y-%m-%dT%H:%M:%E*SZ";
    throw Error(ErrorCode::kInvalidInput,
                "the {} has trained on the test rows from {} on, since its rows end at {}{}; "
                "test it on later rows, or read the held-out metrics in its model.json",
                trained.subject, FormatTime(kFormat, time),
                FormatTime(kFormat, *trained.dataset.last_row_time),
                trained.is_refit ? " with --refit" : "");
  }
}

void RefuseTrainedPairs(const TrainedRows& trained, const TestSet& test_set,
                        const FactorTable& users, const FactorTable& items) {
  const DatasetSummary& dataset = trained.dataset;
  const PairSample input_pairs = DecodePairSample(dataset.pair_sample);
  if (input_pairs.empty()) return;
  const PairSample held_out_pairs = DecodePairSample(dataset.held_out_pair_sample);
  const PairSample test_pairs = SampleTestPairs(test_set, users, items);
  // `trained_pairs` are those of `sample` that were trained, if their last day is in `window`.
  const auto check_sample = [&](const PairSample& sample, const PairSample& trained_pairs,
                                const TimeWindow& window = {}) {
    // Users repeat some pairs in later rows, so a few matches prove nothing.
    constexpr size_t kMinTrainedCount = 8;
    const size_t sampled_count = ComparePairSamples(test_pairs, sample, {}).expected_count;
    const PairOverlap overlap = ComparePairSamples(trained_pairs, test_pairs, window);
    const size_t trained_count = overlap.expected_count - overlap.lost_count;
    if (trained_count < kMinTrainedCount || 2 * trained_count <= sampled_count) return;
    throw Error(ErrorCode::kInvalidInput,
                "the {} has trained on {} of {} sampled test pairs; test it on other rows, and "
                "pass all rows that it trained on as --train",
                trained.subject, trained_count, sampled_count);
  };
  if (trained.is_refit) {
    // The validation inputs may be too small a part of all pairs to show in their sample.
    check_sample(held_out_pairs, held_out_pairs);
    const PairSample all_pairs = MergePairSamples(input_pairs, held_out_pairs);
    return check_sample(all_pairs, all_pairs);
  }
  // Release 0.6.0 has only the days to identify the pairs after a time. No test set can consist of
  // the pairs of a fraction, since a private hash selects them.
  TimeWindow window;
  if (dataset.has_validation_time && held_out_pairs.empty())
    window.until = dataset.first_validation_time.value_or(INT64_MIN);
  check_sample(input_pairs, SubtractPairSample(input_pairs, held_out_pairs), window);
}

}  // namespace dsgd
