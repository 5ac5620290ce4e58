#include "gate/group_baseline.h"

#include <nlohmann/json.hpp>
#include <vector>

#include "gate/metric_checks.h"

namespace dsgd {

GroupBaselines ComputeGroupBaselines(std::span<const GroupMetrics> records,
                                     const std::string& metric_name) {
  struct Series {
    std::vector<double> metrics;
    std::vector<double> standard_errors;
    std::vector<double> user_counts;
  };
  std::map<std::string, Series> groups;
  for (const GroupMetrics& record : records) {
    if (!record.validation.contains(metric_name)) continue;
    Series& series = groups[record.name];
    series.metrics.push_back(record.validation.at(metric_name));
    series.standard_errors.push_back(record.standard_error);
    series.user_counts.push_back(static_cast<double>(record.validation_user_count));
  }
  GroupBaselines baselines;
  for (const auto& [name, series] : groups) {
    baselines[name] = {ComputeMetricMedian(series.metrics),
                       ComputeMetricMedian(series.standard_errors),
                       ComputeMetricMedian(series.user_counts)};
  }
  return baselines;
}

void to_json(Json& json, const GroupBaseline& baseline) {
  json = {baseline.metric, baseline.standard_error, baseline.user_count};
}

void from_json(const Json& json, GroupBaseline& baseline) {
  baseline = {json.at(0), json.at(1), json.at(2)};
}

}  // namespace dsgd
