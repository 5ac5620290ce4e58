#include "coordinator/catalog/recent_metrics.h"

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>

#include "gate/metric_checks.h"

namespace dsgd {

std::optional<RecentMetrics> ListRecentMetrics(const VersionCatalog& versions,
                                               const JobRequest& request) {
  RecentMetrics metrics;
  if (!request.quality_gate.max_regression || versions.FindNewest(request.model) == nullptr)
    return metrics;
  const auto method =
      ValidationMethod::FromOptions(request.options, DescribeTimeOptions(request.input));
  const char* name = GetGatedMetricName(method.objective);
  std::vector<GroupMetrics> groups;
  for (const Json& entry : versions.ListKnownVersions(request.model, kRecentVersionCount)) {
    const uint64_t number = entry.at("version");
    if (entry.value("is_promoted", false)) {
      metrics.overall.clear();
      groups.clear();
    }
    if (!versions.RequestManifest(request.model, number)) return std::nullopt;
    try {
      const ModelMetadata metadata = versions.GetVersion(request.model, number).ParseMetadata();
      if (metadata.metrics.validation.contains(name) &&
          ValidationMethod::FromOptions(metadata.options, metadata.input) == method) {
        const TrainingProgress progress = metadata.metrics.RemoveTrends();
        metrics.overall.push_back(progress.validation.at(name));
        std::ranges::copy(progress.report.groups, std::back_inserter(groups));
      }
    } catch (const Error&) {
      continue;  // A damaged manifest has no metric, and must not block the queue.
    }
  }
  metrics.groups = ComputeGroupBaselines(groups, name);
  return metrics;
}

}  // namespace dsgd
