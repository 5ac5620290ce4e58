// What recent versions have recorded for each group of --user-groups.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "base/json.h"
#include "scoring/validation_report.h"

namespace dsgd {

// The medians over the versions that validated the group.
struct GroupBaseline {
  double metric = 0;
  double standard_error = 0;
  double user_count = 0;
};

using GroupBaselines = std::map<std::string, GroupBaseline>;  // By name.

// `records` are the groups of all recent versions.
GroupBaselines ComputeGroupBaselines(std::span<const GroupMetrics> records,
                                     const std::string& metric_name);

void to_json(Json& json, const GroupBaseline& baseline);
void from_json(const Json& json, GroupBaseline& baseline);

}  // namespace dsgd
