// What the gate remembers of a model's recent versions, whether or not retention has kept them.
// Every figure is independent of the number of held-out days (journal/design/quality-gate.md).
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/json.h"
#include "io/row_time.h"
#include "model/metadata.h"

namespace dsgd {

// A week of nightly jobs, so that their median depends little on the weekday.
inline constexpr size_t kMaxHistoryLength = 7;

// The figures of a slice: all users, or one group. A version may lack any of them.
struct SliceRecord {
  std::optional<double> metric;      // GetRecordedMetricName, without trends.
  std::optional<double> user_count;  // The users that `metric` is of.
  // The held-out pairs whose user and item are known: per day, and as a share of all.
  std::optional<double> known_pair_rate;
  std::optional<double> known_pair_share;
  std::optional<double> newest_user_count;
  std::optional<double> trained_user_count;  // Only with groups.
  std::optional<double> repeat_ratio;        // The repeated held-out pairs per known one.
  // See ItemTurnover. A baseline has the maximum of the last three, since releases follow the week,
  // and removed items stay vanished until they leave the window.
  std::optional<double> top_pair_share;
  std::optional<double> new_item_share;
  std::optional<double> surged_item_share;
  std::optional<double> vanished_item_share;
};

// Jobs whose methods are equal record comparable figures.
struct ValidationMethod {
  bool operator==(const ValidationMethod&) const = default;

  Objective objective = Objective::kRatings;
  double fraction = 0;
  bool holds_out_later_rows = false;
};

struct VersionRecord {
  // Needs no metrics in `progress`.
  static VersionRecord Create(const TrainingOptions& options, const TimeWindow& window,
                              const DatasetSummary& dataset, const TrainingProgress& progress);
  static VersionRecord FromMetadata(uint64_t number, const ModelMetadata& metadata);

  uint64_t number = 0;
  bool is_accepted_by_user = false;  // It was promoted, or is a rollback.
  std::optional<RowTime> last_day;   // See FindLastDay.
  ValidationMethod method;
  // With a sampled holdout: the metric of the version before it, as a share of its own.
  std::optional<double> previous_version_share;
  SliceRecord all_users;
  std::map<std::string, SliceRecord> groups;
};

void to_json(Json& json, const VersionRecord& record);
void from_json(const Json& json, VersionRecord& record);

using GateHistory = std::vector<VersionRecord>;  // By ascending number, and one per last day.

// It replaces the records of the same or a later day, and keeps kMaxHistoryLength.
void AppendRecord(VersionRecord record, GateHistory& history);

// Returns the medians of the records, of which only those with `method` give validation figures.
// The user's acceptance of a version sets a new level, if that is worse.
VersionRecord ComputeBaseline(const GateHistory& history, const ValidationMethod& method);

// Returns "rmse" or "recall_at_20". Unlike NDCG, recall does not grow with a user's held-out pairs.
const char* GetRecordedMetricName(Objective objective);

TimeWindow GetVersionWindow(const ModelMetadata& metadata);

// Returns the length of the held-out period, or 1 unless both of its ends are set.
double CountHeldOutDays(const TimeWindow& window);

}  // namespace dsgd
