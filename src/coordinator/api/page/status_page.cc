#include "coordinator/api/page/status_page.h"

#include <fmt/format.h>

#include "coordinator/api/page/assets.h"
#include "coordinator/api/page/html.h"
#include "coordinator/api/page/sections.h"

namespace dsgd {
namespace {

std::string RenderMetaNodeLinks(const PageRequest& request) {
  std::string links;
  for (const NodeIdentity& node : request.meta_nodes) {
    if (node.name == request.node_name) continue;
    links += fmt::format(R"( <a href="https://{}/">{}</a>)", EscapeHtml(node.http_address),
                         EscapeHtml(node.name));
  }
  return fmt::format(R"(<span id="meta-nodes">Served by {}{}{}.</span>)",
                     EscapeHtml(request.node_name), links.empty() ? "" : ", and also by", links);
}

// The script fills the element "connection" while it cannot refresh the page.
std::string RenderDocument(const std::string& title, const std::string& body) {
  return fmt::format(
      R"(<!doctype html><html lang="en"><head><meta charset="utf-8"><title>dsgd: {}</title>)"
      R"(<meta name="viewport" content="width=device-width, initial-scale=1">)"
      R"(<link rel="icon" href="data:,"><style>{}</style><script defer src="{}"></script></head>)"
      R"(<body><p id="connection" class="alert" role="alert"></p>{}</body></html>)",
      title, kPageStyle, kPageScriptPath, body);
}

}  // namespace

std::string RenderStatusPage(const ClusterOverview& overview, const PageRequest& request) {
  const std::vector<JobView> jobs = overview.jobs;
  const ClusterHealth health = RenderHealth(overview, jobs);
  std::string body = fmt::format(
      R"({}<p id="source" class="note"><a href="/">dsgd status</a> at <span id="data-time">{}</span>)"
      R"(. All times are UTC. {}</p>)",
      health.html + RenderModelAlerts(overview, jobs), RenderTime(overview.time_ms),
      RenderMetaNodeLinks(request));
  const std::string job_table = RenderJobs(jobs, request.model, request.job_page);
  if (request.model.empty()) {
    std::optional<JobView> job;
    if (!overview.job.is_null()) job = overview.job.get<JobView>();
    if (job && !job->HasEnded() && !overview.cluster.value("is_settled", true)) {
      job->waiting_reason = job->waiting_reason.value_or("a new leader is waiting for the workers");
    }
    if (job) body += RenderJob(*job, jobs);
    body += RenderModels(overview, jobs) + job_table;
    if (job) body += RenderWorkers(*job);
  } else {
    body += RenderModel(overview, jobs, request.model) + job_table;
  }
  return RenderDocument(health.title, body + RenderNodes(overview));
}

std::string RenderErrorPage(const std::string& message) {
  return RenderDocument("error", fmt::format(R"(<p id="health" class="alert">{}</p>)"
                                             R"(<p class="note"><a href="/">dsgd status</a></p>)",
                                             EscapeHtml(message)));
}

std::string RenderUnavailablePage(const PageRequest& request) {
  return RenderDocument("no leader",
                        fmt::format(R"(<p id="health" class="alert">{} cannot reach a leader.</p>)"
                                    R"(<p id="source" class="note">{}</p>)",
                                    EscapeHtml(request.node_name), RenderMetaNodeLinks(request)));
}

}  // namespace dsgd
