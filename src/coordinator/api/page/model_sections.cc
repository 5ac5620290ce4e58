#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "base/quantity_format.h"
#include "coordinator/api/page/chart.h"
#include "coordinator/api/page/html.h"
#include "coordinator/api/page/sections.h"
#include "protocol/promote_command.h"

namespace dsgd {
namespace {

// The main page charts the models with the newest commits. Each model has its own page too.
constexpr size_t kChartedModelCount = 5;

// What the job history and the catalog together know about one version. A deleted version has only
// its job, and a rollback or a version whose job is forgotten has only its catalog entry.
struct VersionRecord {
  std::optional<int64_t> committed_at_ms;  // Only the catalog has the time of a promotion.
  Json job_id;
  Json validation;
  std::optional<double> run_seconds;
  std::string rollback_text;
  bool is_promoted = false;
  bool is_deleted = true;
  std::string availability = "readable";
};

using VersionHistory = std::map<uint64_t, VersionRecord>;

VersionHistory CollectVersions(const ClusterOverview& overview, const std::vector<JobView>& jobs,
                               const std::string& model) {
  VersionHistory history;
  for (const JobView& job : jobs) {
    const std::optional<uint64_t> number = job.version ? job.version : job.promoted_version;
    if (job.model != model || !number) continue;
    history[*number] = {
        .committed_at_ms = job.version ? std::optional(job.GetEndTimeMs()) : std::nullopt,
        .job_id = job.job_id,
        .validation = job.progress.validation,
        .run_seconds = job.GetRunSeconds(),
        .is_promoted = job.promoted_version.has_value()};
  }
  const Json versions = overview.versions.value(model, Json::array());
  // An older version may still exist, so it must not appear as deleted.
  if (versions.size() == kMaxOverviewVersionCount)
    history.erase(history.begin(), history.lower_bound(versions.front().at("version")));
  for (const Json& version : versions) {
    // A new leader may not have read the version's manifest yet.
    if (!version.contains("committed_at_ms")) {
      if (history.contains(version.at("version")))
        history[version.at("version")].is_deleted = false;
      continue;
    }
    VersionRecord& record = history[version.at("version")];
    record.committed_at_ms = version.at("committed_at_ms").get<int64_t>();
    record.validation = version.at("validation");
    record.is_deleted = false;
    record.availability = version.value("availability", record.availability);
    if (version.contains("rolled_back_to")) {
      record.rollback_text = "rollback to version " + EscapeHtml(version["rolled_back_to"]);
    }
  }
  return history;
}

std::string RenderVersionCharts(const VersionHistory& history) {
  ChartSeries series;
  bool has_rollback = false;
  uint64_t newest_number = 0;
  for (const auto& [number, record] : history) {
    if (!record.is_deleted) newest_number = number;
    for (const auto& [name, value] : record.validation.items()) {
      series[name].push_back({number, value, record.rollback_text});
      has_rollback |= !record.rollback_text.empty();
    }
    if (record.run_seconds) series["run time in seconds"].push_back({number, *record.run_seconds});
  }
  return RenderCharts(series, "version", newest_number) +
         (has_rollback ? RenderParagraph("note", "A ring marks a rollback.") : "");
}

std::string RenderOrigin(const VersionRecord& record) {
  if (!record.rollback_text.empty()) {
    return fmt::format(R"(<span class="warning">{}</span>)", record.rollback_text);
  }
  if (record.job_id.is_null()) return "";
  return (record.is_promoted ? "promoted from " : "") + RenderQueryLink("job", record.job_id);
}

// Returns the cells of a version from its number to its metrics.
std::vector<std::string> RenderVersionCells(uint64_t number, const VersionRecord& record) {
  const std::string state = record.is_deleted ? "deleted" : EscapeHtml(record.availability);
  return {state == "readable" ? std::to_string(number) : fmt::format("{} ({})", number, state),
          record.committed_at_ms ? RenderTime(*record.committed_at_ms) : "", RenderOrigin(record),
          record.run_seconds ? FormatDuration(*record.run_seconds) : "",
          RenderMetrics(record.validation)};
}

std::string RenderLastJob(const JobView* job) {
  if (job == nullptr) return "";
  return RenderState(job->promoted_version ? "promoted" : GetJobStateName(job->state));
}

std::string RenderPublications(const Json& model) {
  std::string html;
  uint64_t newest_number = 0;
  for (const PublicationView& publication : ListPublications(model)) {
    html += fmt::format("<div>{}</div>", RenderPublication(publication));
    newest_number = std::max(newest_number, publication.version);
  }
  if (html.empty() || model.at("version") <= newest_number) return html;
  return fmt::format(R"(<div class="warning">version {} is not published</div>{})",
                     EscapeHtml(model.at("version")), html);
}

}  // namespace

std::string RenderModelAlerts(const ClusterOverview& overview, const std::vector<JobView>& jobs) {
  std::string html;
  for (const auto& [model, job] : FindLastEndedJobs(jobs)) {
    if (!job->HasUnresolvedFailure()) continue;
    html += RenderParagraph(
        "alert",
        fmt::format("The last job of model {}, {}, failed: {}", RenderQueryLink("model", model),
                    RenderQueryLink("job", job->job_id), EscapeHtml(job->error)) +
            (overview.versions.contains(model) || !job->candidate_state.empty()
                 ? ""
                 : fmt::format(". If the model is not needed, run <code>dsgd model delete {} --job "
                               "{}</code>",
                               EscapeHtml(model), EscapeHtml(job->job_id))));
  }
  for (const JobView& job : jobs) {
    if (job.candidate_state != "available" || !job.is_candidate_readable) continue;
    html += RenderParagraph(
        "warning",
        fmt::format("Model {} has a candidate from {}. To commit it, run <code>{}</code>",
                    RenderQueryLink("model", job.model), RenderQueryLink("job", job.job_id),
                    EscapeHtml(FormatPromoteCommand(job.model, job.job_id))));
  }
  for (const Json& model : overview.models) {
    for (const PublicationView& publication : ListPublications(model)) {
      if (!publication.error) continue;
      html += RenderParagraph("alert", fmt::format("The publication of model {} {}",
                                                   RenderQueryLink("model", model.at("name")),
                                                   RenderPublication(publication)));
    }
  }
  return fmt::format(R"(<div id="model-alerts">{}</div>)", html);
}

std::string RenderModels(const ClusterOverview& overview, const std::vector<JobView>& jobs) {
  std::vector<Json> models = overview.models;
  std::ranges::stable_sort(models, std::greater(), [](const Json& model) {
    return model.at("committed_at_ms").get<int64_t>();
  });
  std::vector<HtmlRow> rows;
  std::string charts;
  auto last_jobs = FindLastEndedJobs(jobs);
  for (const Json& model : models) {
    const VersionHistory history = CollectVersions(overview, jobs, model.at("name"));
    const std::string link = RenderQueryLink("model", model.at("name"));
    HtmlRow row{EscapeHtml(model.at("name")),
                RenderVersionCells(model.at("version"), history.at(model.at("version")))};
    row.cells.insert(row.cells.begin(), link);
    row.cells.push_back(RenderLastJob(last_jobs[model.at("name")]));
    row.cells.push_back(RenderPublications(model));
    if (rows.size() < kChartedModelCount && history.size() > 1) {
      charts += fmt::format(R"(<div id="charts-{}"><h3>{} by version</h3>{}</div>)", row.id, link,
                            RenderVersionCharts(history));
    }
    rows.push_back(std::move(row));
  }
  const std::string table = RenderTable("models",
                                        {"Model", "Version", "Committed", "Origin", "Duration",
                                         "Validation", "Last job", "Publication"},
                                        rows);
  return RenderSection("models", "Models", table + charts);
}

std::string RenderModel(const ClusterOverview& overview, const std::vector<JobView>& jobs,
                        const std::string& name) {
  const VersionHistory history = CollectVersions(overview, jobs, name);
  std::vector<HtmlRow> rows;
  for (const auto& [number, record] : history | std::views::reverse) {
    rows.push_back({std::to_string(number), RenderVersionCells(number, record),
                    record.is_deleted ? "note" : ""});
  }
  const std::string table =
      RenderTable("versions", {"Version", "Committed", "Origin", "Duration", "Validation"}, rows);
  return RenderSection("model", "Model " + EscapeHtml(name), RenderVersionCharts(history) + table);
}

}  // namespace dsgd
