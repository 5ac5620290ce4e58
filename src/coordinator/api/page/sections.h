// The sections of the status page, as HTML.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "coordinator/records/cluster_overview.h"

namespace dsgd {

// node_sections.cc

struct ClusterHealth {
  std::string html;   // The page's first line.
  std::string title;  // A few words for the browser's tab.
};

ClusterHealth RenderHealth(const ClusterOverview& overview, const std::vector<JobView>& jobs);
std::string RenderNodes(const ClusterOverview& overview);

// job_sections.cc

std::string RenderJob(const JobView& job, const std::vector<JobView>& jobs);
// The result is empty without a publication.
std::string RenderPublication(const std::optional<PublicationView>& publication);
std::string RenderWorkers(const JobView& job);
// Lists the jobs of `model`, or of all models if it is empty, newest first. `page` counts from 0.
std::string RenderJobs(const std::vector<JobView>& jobs, const std::string& model, size_t page);

// report_section.cc

std::string RenderValidationReport(const JobView& job);

// model_sections.cc

// Names the models whose last job or newest publication has failed, or that have a candidate.
std::string RenderModelAlerts(const ClusterOverview& overview, const std::vector<JobView>& jobs);
std::string RenderModels(const ClusterOverview& overview, const std::vector<JobView>& jobs);
std::string RenderModel(const ClusterOverview& overview, const std::vector<JobView>& jobs,
                        const std::string& name);

}  // namespace dsgd
