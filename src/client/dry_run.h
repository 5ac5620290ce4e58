// `submit --dry-run`: what a job would need, from the listing of its input and the cluster's size.
#pragma once

#include <cstdint>
#include <optional>

#include "base/json.h"

namespace dsgd {

// What neither the listing nor the cluster reports.
struct DryRunAssumptions {
  std::optional<uint64_t> user_count;  // By default one per 62 ratings.
  std::optional<uint64_t> item_count;  // By default one per 417 ratings.
  double link_gbit_per_second = 10;
};

// `request` is a job request and `cluster` the cluster's status (docs/http-api.md). It lists the
// input from this process. Throws kConflict if no worker is live.
Json EstimateJob(const Json& request, const Json& cluster, const DryRunAssumptions& assumptions);

}  // namespace dsgd
