#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/quantity_format.h"
#include "base/timestamp.h"
#include "coordinator/api/page/chart.h"
#include "coordinator/api/page/html.h"
#include "coordinator/api/page/sections.h"
#include "net/http_message.h"

namespace dsgd {
namespace {

constexpr size_t kJobsPerPage = 20;

double GetSeconds(const Json& job, const char* phase) { return job.at("seconds").at(phase); }

double GetQueueSeconds(const Json& job) {
  return std::max(0.0, GetSeconds(job, "total") - GetRunSeconds(job));
}

std::string RenderTimeAfterSubmission(const Json& job, double seconds) {
  return RenderTime(ParseTimestamp(job.at("submitted_at")) + static_cast<int64_t>(seconds * 1000));
}

// Returns the committed epochs plus the workers' mean progress through the next one.
double CountTrainedEpochs(const Json& job) {
  const Json workers = job.value("workers", Json::array());
  double epoch_count = job.at("epochs_committed");
  for (const Json& worker : workers) {
    epoch_count += worker.at("progress").get<double>() / static_cast<double>(workers.size());
  }
  return std::min(epoch_count, job.at("epochs_planned").get<double>());
}

// Extrapolates the job's own epochs once it has one, and until then expects the duration of the
// model's previous job.
std::optional<double> EstimateRemainingSeconds(const Json& job, const Json& jobs) {
  if (job.at("state") == "queued" || job.contains("waiting_reason")) return std::nullopt;
  auto newest_first = jobs | std::views::reverse;
  const auto previous = std::ranges::find_if(newest_first, [&](const Json& other) {
    return other.at("model") == job.at("model") && other.at("state") == "committed";
  });
  const bool has_previous = previous != newest_first.end();
  const double commit_seconds = has_previous ? GetSeconds(*previous, "commit") : 0;
  if (job.at("state") == "committing") {
    return std::max(0.0, commit_seconds - GetSeconds(job, "commit"));
  }
  if (job.at("state") == "training" && job.at("epochs_committed") > 0) {
    const double remaining_ratio =
        job.at("epochs_planned").get<double>() / CountTrainedEpochs(job) - 1;
    return job.value("retained_train_seconds", GetSeconds(job, "train")) * remaining_ratio +
           commit_seconds;
  }
  if (!has_previous || GetRunSeconds(*previous) < GetRunSeconds(job)) return std::nullopt;
  return GetRunSeconds(*previous) - GetRunSeconds(job);
}

std::string RenderProgress(const Json& job) {
  const double planned_count = job.at("epochs_planned");
  if (planned_count == 0) return "";
  double fraction = job.at("epochs_committed").get<double>() / planned_count;
  if (job.at("state") == "training") fraction = CountTrainedEpochs(job) / planned_count;
  // Early stopping ends a job before its planned epochs.
  if (job.at("state") == "committing" || job.at("state") == "committed") fraction = 1;
  const int planned_passes = job.value("initialization_passes_planned", 0);
  const int committed_passes = job.value("initialization_passes_committed", 0);
  const std::string label =
      committed_passes < planned_passes
          ? fmt::format("initialization, {} of {} passes", committed_passes, planned_passes)
          : fmt::format("{:.0f}%, {} of {} epochs", 100 * fraction,
                        EscapeHtml(job.at("epochs_committed")),
                        EscapeHtml(job.at("epochs_planned")));
  return fmt::format(R"(<p id="progress">{}</p>)", RenderBar(fraction, label));
}

std::string RenderJobFacts(const Json& job, const Json& jobs) {
  std::string html;
  const auto add_fact = [&](std::string_view id, std::string_view name, const std::string& value) {
    html += fmt::format(R"(<div id="{}-fact"><dt>{}</dt><dd>{}</dd></div>)", id, name, value);
  };
  const double total_seconds = GetSeconds(job, "total");
  add_fact("submitted", "Submitted", RenderTimeAfterSubmission(job, 0));
  if (HasJobEnded(job)) {
    add_fact("finish", "Finished", RenderTimeAfterSubmission(job, total_seconds));
  } else if (const std::optional<double> seconds = EstimateRemainingSeconds(job, jobs)) {
    add_fact("finish", "Expected finish",
             fmt::format("{}, in {}", RenderTimeAfterSubmission(job, total_seconds + *seconds),
                         FormatDuration(*seconds)));
  } else {
    add_fact("finish", "Expected finish", "not known yet");
  }
  add_fact("queue", "In queue", FormatDuration(GetQueueSeconds(job)));
  add_fact("ingest", "Ingest", FormatDuration(GetSeconds(job, "ingest")));
  add_fact("train", "Training", FormatDuration(GetSeconds(job, "train")));
  add_fact("commit", "Commit", FormatDuration(GetSeconds(job, "commit")));
  if (job.at("rating_count") > 0)
    add_fact("ratings", "Ratings", FormatCount(job.at("rating_count")));
  if (job.contains("best_epoch"))
    add_fact("best-epoch", "Model of epoch", EscapeHtml(job["best_epoch"]));
  if (job.contains("publication")) add_fact("publication", "Publication", RenderPublication(job));
  if (job.value("attempt", 1) > 1) add_fact("attempt", "Attempt", EscapeHtml(job.at("attempt")));
  return fmt::format("<dl>{}</dl>", html);
}

std::string RenderJobMessages(const Json& job) {
  std::string html;
  for (const char* key : {"error", "waiting_reason"}) {
    const Json message = job.value(key, Json());
    if (!message.is_null()) html += RenderParagraph("alert", EscapeHtml(message));
  }
  std::vector<std::string> stragglers;
  for (const Json& worker : job.value("workers", Json::array())) {
    if (IsStraggler(job, worker)) stragglers.push_back(EscapeHtml(worker.at("name")));
  }
  if (!stragglers.empty()) {
    html += RenderParagraph(
        "alert", fmt::format("Slower than the other workers: {}.", fmt::join(stragglers, ", ")));
  }
  for (const Json& warning : job.value("warnings", Json::array())) {
    html += RenderParagraph("warning", EscapeHtml(warning));
  }
  return html;
}

std::string RenderEpochCharts(const Json& job) {
  ChartSeries series;
  const uint64_t best_epoch = job.value("best_epoch", 0);
  for (const Json& entry : job.value("history", Json::array())) {
    const auto add_point = [&](const std::string& name, const Json& value) {
      if (value.is_number())
        series[name].push_back(
            {entry.at("epoch"), value, entry.at("epoch") == best_epoch ? "(the model)" : ""});
    };
    add_point("training loss", entry.at("training_loss"));
    for (const auto& [name, value] : entry.at("validation").items()) {
      add_point("validation " + name, value);
    }
  }
  return RenderCharts(series, "epoch", best_epoch);
}

std::string RenderJobResult(const Json& job) {
  if (!job.at("error").is_null()) return EscapeHtml(job.at("error"));
  return HasFailedPublication(job) ? "Publication " + RenderPublication(job)
                                   : RenderMetrics(job.at("validation"));
}

HtmlRow CreateJobRow(const Json& job) {
  return {EscapeHtml(job.at("job_id")),
          {RenderQueryLink("job", job.at("job_id")), RenderQueryLink("model", job.at("model")),
           RenderState(job.at("state")), EscapeHtml(job.at("version")),
           RenderTimeAfterSubmission(job, 0),
           HasJobEnded(job) ? RenderTimeAfterSubmission(job, GetSeconds(job, "total")) : "",
           FormatDuration(GetQueueSeconds(job)), FormatDuration(GetRunSeconds(job)),
           RenderJobResult(job)}};
}

}  // namespace

double GetRunSeconds(const Json& job) {
  return GetSeconds(job, "ingest") + GetSeconds(job, "train") + GetSeconds(job, "commit");
}

std::string RenderPublication(const Json& entry) {
  if (!entry.contains("publication")) return "";
  const Json& publication = entry["publication"];
  return fmt::format("{}, version {} to {}{}{}", RenderState(publication.at("state")),
                     EscapeHtml(publication.at("version")), EscapeHtml(publication.at("location")),
                     HasFailedPublication(entry) ? ": " : "", EscapeHtml(publication.at("error")));
}

std::string RenderJob(const ClusterOverview& overview) {
  const Json& job = overview.job;
  if (job.is_null()) return "";
  std::string heading =
      fmt::format("{}, model {}: {}", EscapeHtml(job.at("job_id")),
                  RenderQueryLink("model", job.at("model")), RenderState(job.at("state")));
  if (!job.at("version").is_null()) heading += " as version " + EscapeHtml(job.at("version"));
  return RenderSection("job", heading,
                       RenderJobMessages(job) + RenderProgress(job) +
                           RenderJobFacts(job, overview.jobs) + RenderEpochCharts(job));
}

std::string RenderWorkers(const ClusterOverview& overview) {
  const Json& job = overview.job;
  if (job.is_null() || job.value("workers", Json()).empty()) return "";
  std::vector<std::string_view> headings = {"Worker", "Segments", "Waiting"};
  if (job.at("state") == "training") headings.emplace_back("Current epoch");
  std::vector<HtmlRow> rows;
  for (const Json& worker : job.at("workers")) {
    const double waiting_seconds = worker.at("waiting_seconds");
    const double progress = worker.at("progress");
    rows.push_back({EscapeHtml(worker.at("name")),
                    {EscapeHtml(worker.at("name")), EscapeHtml(worker.at("segments")),
                     RenderBar(waiting_seconds / std::max(GetSeconds(job, "train"), 1e-9),
                               FormatDuration(waiting_seconds)),
                     RenderBar(progress, fmt::format("{:.0f}%", 100 * progress))},
                    IsStraggler(job, worker) ? "straggler" : ""});
  }
  return RenderSection("workers", "Workers of " + EscapeHtml(job.at("job_id")),
                       RenderTable("workers", headings, rows));
}

std::string RenderJobs(const ClusterOverview& overview, const std::string& model, size_t page) {
  std::vector<HtmlRow> rows;
  size_t job_count = 0;
  for (const Json& job : overview.jobs | std::views::reverse) {
    if (!model.empty() && job.at("model") != model) continue;
    if (job_count++ / kJobsPerPage == page) rows.push_back(CreateJobRow(job));
  }
  const auto render_page_link = [&](const char* id, size_t index, const char* text) {
    return fmt::format(R"(<a id="{}" href="/?model={}&amp;page={}#jobs-section">{}</a> )", id,
                       EncodeUrlComponent(model), index, text);
  };
  std::string links;
  if (page > 0) links += render_page_link("newer-jobs", page - 1, "Newer jobs");
  if (page < (std::max<size_t>(job_count, 1) - 1) / kJobsPerPage) {
    links += render_page_link("older-jobs", page + 1, "Older jobs");
  }
  const std::string table = RenderTable("jobs",
                                        {"Job", "Model", "State", "Version", "Submitted",
                                         "Finished", "In queue", "Duration", "Result"},
                                        rows);
  return RenderSection("jobs", fmt::format("Jobs ({})", job_count),
                       table + RenderParagraph("", links));
}

}  // namespace dsgd
