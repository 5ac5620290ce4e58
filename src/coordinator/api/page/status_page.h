// The read-only status page. It loads nothing but its own script (assets.h).
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "coordinator/records/cluster_overview.h"
#include "protocol/node_identity.h"

namespace dsgd {

inline constexpr const char* kPageScriptPath = "/status.js";

struct PageRequest {
  std::string node_name;                 // The meta node that serves the page.
  std::vector<NodeIdentity> meta_nodes;  // All of them, for links.
  std::string model;                     // Selects one model's versions and jobs, unless empty.
  size_t job_page = 0;
};

std::string RenderStatusPage(const ClusterOverview& overview, const PageRequest& request);

// The page of a meta node that got no overview from a leader.
std::string RenderUnavailablePage(const PageRequest& request);

// The page for a request that is invalid, or names an unknown job or model.
std::string RenderErrorPage(const std::string& message);

}  // namespace dsgd
