#include "gate/gate_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "gate/empty_days.h"
#include "gate/metric_checks.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

using Figure = std::optional<double>;

// In their stored order.
constexpr Figure SliceRecord::* kSliceFields[] = {&SliceRecord::metric,
                                                  &SliceRecord::user_count,
                                                  &SliceRecord::known_pair_rate,
                                                  &SliceRecord::known_pair_share,
                                                  &SliceRecord::newest_user_count,
                                                  &SliceRecord::trained_user_count,
                                                  &SliceRecord::repeat_ratio,
                                                  &SliceRecord::top_pair_share,
                                                  &SliceRecord::new_item_share,
                                                  &SliceRecord::surged_item_share,
                                                  &SliceRecord::vanished_item_share};

Figure FindMetric(const Metrics& metrics, const char* name) {
  const auto entry = metrics.find(name);
  return entry != metrics.end() ? Figure(entry->second) : std::nullopt;
}

void SetKnownPairs(const HeldOutCounts& counts, const TimeWindow& window, SliceRecord& slice) {
  const auto known_count = static_cast<double>(counts.known_pair_count);
  const double count = known_count + static_cast<double>(counts.unknown_pair_count);
  slice.known_pair_rate = known_count / CountHeldOutDays(window);
  slice.known_pair_share = count > 0 ? known_count / count : 1;
  const ItemTurnover& items = counts.items;
  const auto compute_share = [&](uint64_t part, uint64_t total) {
    return total > 0 ? Figure(static_cast<double>(part) / static_cast<double>(total)) : Figure();
  };
  if (items.active_count == 0) return;
  slice.repeat_ratio = compute_share(counts.repeated_pair_count, counts.known_pair_count);
  slice.top_pair_share = compute_share(items.top_pair_count, counts.known_pair_count);
  slice.new_item_share = compute_share(items.new_count, items.active_count);
  slice.surged_item_share = compute_share(items.surged_count, items.active_count);
  slice.vanished_item_share = compute_share(items.vanished_count, items.popular_count);
}

// Of two middle values it returns the worse one, so that one unusual night refuses no later one.
Figure ComputeMedian(std::vector<double> values, bool is_lower_worse) {
  if (values.empty()) return std::nullopt;
  std::ranges::sort(values);
  return values[(values.size() - (is_lower_worse ? 1 : 0)) / 2];
}

Figure ComputeLevel(const GateHistory& history, bool is_lower_worse, const auto& get_figure) {
  std::vector<double> values;
  std::vector<double> accepted_values;
  for (const VersionRecord& record : history) {
    const Figure value = get_figure(record);
    // The nights before a launch count as one, since the first day may be the busiest.
    if (!value || (value == 0 && values == std::vector{0.0})) continue;
    if (record.is_accepted_by_user) accepted_values.clear();
    values.push_back(*value);
    accepted_values.push_back(*value);
  }
  const auto [lower, upper] = std::minmax(
      {ComputeMedian(values, is_lower_worse), ComputeMedian(accepted_values, is_lower_worse)});
  return is_lower_worse ? lower : upper;
}

// `name` is null for all users.
SliceRecord ComputeSliceBaseline(const GateHistory& history, const ValidationMethod& method,
                                 const std::string* name) {
  SliceRecord baseline;
  for (const auto field : kSliceFields) {
    const bool is_activity =
        field == &SliceRecord::newest_user_count || field == &SliceRecord::trained_user_count;
    const bool is_error = field == &SliceRecord::metric && !IsValidatedByRanking(method.objective);
    const auto get_figure = [&](const VersionRecord& record) -> Figure {
      if (!is_activity && record.method != method) return std::nullopt;
      if (name == nullptr) return record.all_users.*field;
      if (record.groups.contains(*name)) return record.groups.at(*name).*field;
      return is_activity && record.all_users.*field ? Figure(0) : std::nullopt;
    };
    if (field != &SliceRecord::new_item_share && field != &SliceRecord::surged_item_share &&
        field != &SliceRecord::vanished_item_share) {
      baseline.*field = ComputeLevel(history, !is_error, get_figure);
      continue;
    }
    for (const VersionRecord& record : history)
      baseline.*field = std::max(baseline.*field, get_figure(record));
  }
  return baseline;
}

Figure ReadFigure(const Json& json) { return json.is_null() ? Figure() : json.get<double>(); }

}  // namespace

// Six significant digits keep the history of 256 groups small.
void to_json(Json& json, const SliceRecord& slice) {
  json = Json::array();
  for (const auto field : kSliceFields) {
    const double value = (slice.*field).value_or(NAN);
    json.push_back(std::isfinite(value) ? Json::parse(fmt::format("{:.6g}", value)) : Json());
  }
}

void from_json(const Json& json, SliceRecord& slice) {
  for (size_t index = 0; index < std::min(json.size(), std::size(kSliceFields)); ++index)
    slice.*kSliceFields[index] = ReadFigure(json[index]);
}

void to_json(Json& json, const VersionRecord& record) {
  json = {{"version", record.number},
          {"is_accepted_by_user", record.is_accepted_by_user},
          {"last_day", record.last_day},
          {"objective", record.method.objective},
          {"validation_fraction", record.method.fraction},
          {"holds_out_later_rows", record.method.holds_out_later_rows},
          {"previous_version_share", record.previous_version_share},
          {"all_users", record.all_users},
          {"groups", record.groups}};
}

void from_json(const Json& json, VersionRecord& record) {
  record = {.number = json.at("version"),
            .is_accepted_by_user = json.at("is_accepted_by_user"),
            .method = {json.at("objective"), json.at("validation_fraction"),
                       json.at("holds_out_later_rows")},
            .previous_version_share = ReadFigure(json.at("previous_version_share")),
            .all_users = json.at("all_users"),
            .groups = json.at("groups")};
  if (!json.at("last_day").is_null()) record.last_day = json.at("last_day").get<RowTime>();
}

VersionRecord VersionRecord::Create(const TrainingOptions& options, const TimeWindow& window,
                                    const DatasetSummary& dataset,
                                    const TrainingProgress& progress) {
  VersionRecord record{.last_day = FindLastDay(dataset.rows_per_day),
                       .method = {options.objective, options.validation_fraction,
                                  window.validation_after != INT64_MAX}};
  const TrainingProgress metrics = progress.RemoveTrends();
  const char* name = GetRecordedMetricName(options.objective);
  const Figure gated_metric = FindMetric(metrics.validation, GetGatedMetricName(options.objective));
  if (metrics.previous_version_ndcg && gated_metric > 0)
    record.previous_version_share = std::min(1.0, *metrics.previous_version_ndcg / *gated_metric);

  const bool has_counts =
      dataset.held_out.known_pair_count + dataset.held_out.unknown_pair_count > 0;
  const uint64_t user_count = IsValidatedByRanking(options.objective) ? dataset.sampled_user_count
                                                                      : dataset.held_out.user_count;
  record.all_users.metric = FindMetric(metrics.validation, name);
  if (user_count > 0) record.all_users.user_count = static_cast<double>(user_count);
  if (has_counts) SetKnownPairs(dataset.held_out, window, record.all_users);
  if (!has_counts && dataset.validation_count > 0 && dataset.holdout_user_fraction == 0) {
    // Up to release 0.6.0, only these were stored.
    SetKnownPairs({dataset.validation_count, dataset.unknown_validation_count}, window,
                  record.all_users);
  }
  if (!dataset.groups.empty())
    record.all_users.trained_user_count = static_cast<double>(dataset.user_count);
  double newest_user_count = 0;
  for (const GroupCounts& group : dataset.groups)
    newest_user_count += static_cast<double>(group.newest_user_count);
  if (newest_user_count > 0) record.all_users.newest_user_count = newest_user_count;
  for (const GroupCounts& group : dataset.groups) {
    SliceRecord& slice = record.groups[group.name];
    slice.trained_user_count = static_cast<double>(group.user_count);
    if (has_counts) SetKnownPairs(group.held_out, window, slice);
    if (newest_user_count > 0)
      slice.newest_user_count = static_cast<double>(group.newest_user_count);
  }
  for (const GroupMetrics& group : metrics.report.groups) {
    record.groups[group.name].metric = FindMetric(group.validation, name);
    record.groups[group.name].user_count = static_cast<double>(group.validation_user_count);
  }
  return record;
}

VersionRecord VersionRecord::FromMetadata(uint64_t number, const ModelMetadata& metadata) {
  VersionRecord record =
      Create(metadata.options, GetVersionWindow(metadata), metadata.dataset, metadata.metrics);
  record.number = number;
  // The model.json of an import may have any number of groups.
  if (record.groups.size() > kMaxGroupCount) record.groups.clear();
  std::erase_if(record.groups,
                [](const auto& group) { return group.first.size() > kMaxGroupNameBytes; });
  return record;
}

void AppendRecord(VersionRecord record, GateHistory& history) {
  std::erase_if(history, [&](const VersionRecord& other) {
    return record.last_day && other.last_day >= record.last_day;
  });
  history.push_back(std::move(record));
  if (history.size() > kMaxHistoryLength) history.erase(history.begin());
}

VersionRecord ComputeBaseline(const GateHistory& history, const ValidationMethod& method) {
  VersionRecord baseline{.method = method,
                         .all_users = ComputeSliceBaseline(history, method, nullptr)};
  baseline.previous_version_share =
      ComputeLevel(history, /*is_lower_worse=*/true, [&](const VersionRecord& record) {
        return record.method == method ? record.previous_version_share : std::nullopt;
      });
  for (const VersionRecord& record : history) {
    for (const std::string& name : std::views::keys(record.groups)) {
      if (!baseline.groups.contains(name))
        baseline.groups[name] = ComputeSliceBaseline(history, method, &name);
    }
  }
  return baseline;
}

const char* GetRecordedMetricName(Objective objective) {
  return IsValidatedByRanking(objective) ? "recall_at_20" : "rmse";
}

TimeWindow GetVersionWindow(const ModelMetadata& metadata) {
  InputOptions input;
  if (metadata.input.contains("until")) input.until = metadata.input.at("until");
  if (metadata.input.contains("validation_after"))
    input.validation_after = metadata.input.at("validation_after");
  try {
    return TimeWindow::FromOptions(input);
  } catch (const Error&) {
    return {};  // The model.json of an import may have any text.
  }
}

double CountHeldOutDays(const TimeWindow& window) {
  if (window.until == INT64_MAX || window.validation_after == INT64_MAX) return 1;
  return static_cast<double>(window.until - window.validation_after) / kMicrosecondsPerDay;
}

}  // namespace dsgd
