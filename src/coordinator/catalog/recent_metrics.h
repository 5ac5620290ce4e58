// Reads QualityGate::recent_metrics from the catalog.
#pragma once

#include <optional>
#include <vector>

#include "coordinator/catalog/version_catalog.h"
#include "coordinator/records/job_request.h"
#include "gate/group_baseline.h"

namespace dsgd {

struct RecentMetrics {
  std::vector<double> overall;
  GroupBaselines groups;
};

// Returns the metrics of those of the model's newest kRecentVersionCount versions that were
// validated as `request` will be. A promotion accepts its metric as the new level, so the versions
// before it do not count. Returns nothing until the catalog has read their manifests.
std::optional<RecentMetrics> ListRecentMetrics(const VersionCatalog& versions,
                                               const JobRequest& request);

}  // namespace dsgd
