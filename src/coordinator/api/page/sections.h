// The sections of the status page, as HTML.
#pragma once

#include <cstddef>
#include <string>

#include "coordinator/api/cluster_overview.h"

namespace dsgd {

// node_sections.cc

struct ClusterHealth {
  std::string html;   // The page's first line.
  std::string title;  // A few words for the browser's tab.
};

ClusterHealth RenderHealth(const ClusterOverview& overview);
std::string RenderNodes(const ClusterOverview& overview);

// job_sections.cc

// Returns the time for which a job has run, without its time in the queue.
double GetRunSeconds(const Json& job);

// Both show the selected job, and are empty without one.
std::string RenderJob(const ClusterOverview& overview);
std::string RenderWorkers(const ClusterOverview& overview);
// Lists the jobs of `model`, or of all models if it is empty, newest first. `page` counts from 0.
std::string RenderJobs(const ClusterOverview& overview, const std::string& model, size_t page);

// model_sections.cc

// `entry` is a job or a model. The result is empty if it has no publication.
std::string RenderPublication(const Json& entry);
// Names the models whose last job or newest publication has failed.
std::string RenderModelAlerts(const ClusterOverview& overview);
std::string RenderModels(const ClusterOverview& overview);
std::string RenderModel(const ClusterOverview& overview, const std::string& name);

}  // namespace dsgd
