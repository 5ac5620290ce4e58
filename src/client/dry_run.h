// `submit --dry-run`: what a job would need, from a sample of its input and the cluster's size.
#pragma once

#include <cstdint>
#include <optional>

#include "base/json.h"
#include "client/api_client.h"
#include "model/metadata.h"

namespace dsgd {

struct DryRunAssumptions {
  std::optional<uint64_t> pair_count;  // These three replace the estimates from the sample.
  std::optional<uint64_t> user_count;
  std::optional<uint64_t> item_count;
  double link_gbit_per_second = 10;
};

// The stored versions that a job reads.
struct DryRunVersions {
  std::optional<ModelMetadata> warm_start;
  std::optional<ModelMetadata> baseline;
};

// It omits a version that does not exist yet.
DryRunVersions FetchDryRunVersions(const Json& request, ApiClient& client);

// `request` is a job request and `cluster` the cluster's status (docs/http-api.md). It samples the
// input from this process. Throws kConflict if no worker is live.
Json EstimateJob(const Json& request, const Json& cluster, const DryRunAssumptions& assumptions,
                 const DryRunVersions& versions = {});

}  // namespace dsgd
