#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <optional>
#include <ranges>

#include "base/quantity_format.h"
#include "coordinator/api/page/chart.h"
#include "coordinator/api/page/html.h"
#include "coordinator/api/page/sections.h"
#include "io/versioned_location.h"
#include "net/http_message.h"

namespace dsgd {
namespace {

constexpr size_t kJobsPerPage = 20;

double GetQueueSeconds(const JobView& job) {
  return std::max(0.0, job.seconds.total - job.GetRunSeconds());
}

std::string RenderTimeAfterSubmission(const JobView& job, double seconds) {
  return RenderTime(job.submitted_at_ms + static_cast<int64_t>(seconds * 1000));
}

// Returns the committed epochs plus the workers' mean progress through the next one.
double CountTrainedEpochs(const JobView& job) {
  double epoch_count = job.progress.epochs_committed;
  for (const WorkerProgress& worker : job.workers) {
    epoch_count += worker.progress / static_cast<double>(job.workers.size());
  }
  return std::min<double>(epoch_count, job.progress.epochs_planned);
}

// Extrapolates the job's own epochs since it last waited. Before the first one, it expects the
// duration of the model's previous job with the same options.
std::optional<double> EstimateRemainingSeconds(const JobView& job,
                                               const std::vector<JobView>& jobs) {
  if (job.state == JobState::kQueued || job.state == JobState::kSuspended || job.waiting_reason)
    return std::nullopt;
  auto newest_first = jobs | std::views::reverse;
  const auto previous = std::ranges::find_if(newest_first, [&](const JobView& other) {
    return other.model == job.model && other.state == JobState::kCommitted &&
           other.options_digest == job.options_digest;
  });
  const bool has_previous = previous != newest_first.end();
  const double commit_seconds = has_previous ? previous->seconds.commit : 0;
  if (job.state == JobState::kCommitting) {
    return std::max(0.0, commit_seconds - job.seconds.commit);
  }
  if (job.state == JobState::kTraining && job.progress.epochs_committed > 0) {
    const TrainingPoint& start = job.uninterrupted_since;
    if (job.progress.epochs_committed <= start.epochs_committed) return std::nullopt;
    const double epoch_count = CountTrainedEpochs(job);
    const double seconds_per_epoch = (job.retained_train_seconds - start.retained_train_seconds) /
                                     (epoch_count - start.epochs_committed);
    return (job.progress.epochs_planned - epoch_count) * seconds_per_epoch + commit_seconds;
  }
  if (!has_previous || previous->GetRunSeconds() < job.GetRunSeconds()) return std::nullopt;
  return previous->GetRunSeconds() - job.GetRunSeconds();
}

std::string RenderProgress(const JobView& job) {
  const double planned_count = job.progress.epochs_planned;
  if (planned_count == 0) return "";
  double fraction = job.progress.epochs_committed / planned_count;
  if (job.state == JobState::kTraining) fraction = CountTrainedEpochs(job) / planned_count;
  // Early stopping ends a job before its planned epochs.
  if (job.state == JobState::kCommitting || job.state == JobState::kCommitted) fraction = 1;
  const uint32_t planned_passes = job.progress.initialization_passes_planned;
  const uint32_t committed_passes = job.progress.initialization_passes_committed;
  const std::string label =
      committed_passes < planned_passes
          ? fmt::format("initialization, {} of {} passes", committed_passes, planned_passes)
          : fmt::format("{:.0f}%, {} of {} epochs", 100 * fraction, job.progress.epochs_committed,
                        job.progress.epochs_planned);
  return fmt::format(R"(<p id="progress">{}</p>)", RenderBar(fraction, label));
}

std::string RenderCandidate(const JobView& job) {
  if (!job.is_candidate_readable) return "unavailable";
  return job.promoted_version ? fmt::format("promoted to version {}", *job.promoted_version)
                              : EscapeHtml(job.candidate_state);
}

std::string RenderJobFacts(const JobView& job, const std::vector<JobView>& jobs) {
  std::string html;
  const auto add_fact = [&](std::string_view id, std::string_view name, const std::string& value) {
    html += fmt::format(R"(<div id="{}-fact"><dt>{}</dt><dd>{}</dd></div>)", id, name, value);
  };
  const double total_seconds = job.seconds.total;
  add_fact("submitted", "Submitted", RenderTimeAfterSubmission(job, 0));
  if (job.HasEnded()) {
    add_fact("finish", "Finished", RenderTimeAfterSubmission(job, total_seconds));
  } else if (const std::optional<double> seconds = EstimateRemainingSeconds(job, jobs)) {
    add_fact("finish", "Expected finish",
             fmt::format("{}, in {}", RenderTimeAfterSubmission(job, total_seconds + *seconds),
                         FormatDuration(*seconds)));
  } else {
    add_fact("finish", "Expected finish", "not known yet");
  }
  if (job.priority != 0) add_fact("priority", "Priority", std::to_string(job.priority));
  if (job.queue_position > 0) add_fact("position", "Position", EscapeHtml(job.queue_position));
  add_fact("queue", "In queue", FormatDuration(GetQueueSeconds(job)));
  add_fact("ingest", "Ingest", FormatDuration(job.seconds.ingest));
  add_fact("train", "Training", FormatDuration(job.seconds.train));
  add_fact("commit", "Commit", FormatDuration(job.seconds.commit));
  if (job.rating_count > 0)
    add_fact("ratings", "Ratings", FormatCount(static_cast<double>(job.rating_count)));
  if (job.progress.best_epoch)
    add_fact("best-epoch", "Best epoch", EscapeHtml(job.progress.best_epoch));
  if (!job.candidate_state.empty()) add_fact("candidate", "Candidate", RenderCandidate(job));
  if (job.publication) add_fact("publication", "Publication", RenderPublication(job.publication));
  if (job.attempt_number > 1) add_fact("attempt", "Attempt", EscapeHtml(job.attempt_number));
  return fmt::format("<dl>{}</dl>", html);
}

std::string RenderJobMessages(const JobView& job) {
  std::string html;
  for (const auto& message : {job.error, job.waiting_reason}) {
    if (message) html += RenderParagraph("alert", EscapeHtml(message));
  }
  std::vector<std::string> stragglers;
  for (const WorkerProgress& worker : job.workers) {
    if (job.IsStraggler(worker)) stragglers.push_back(EscapeHtml(worker.name));
  }
  if (!stragglers.empty()) {
    html += RenderParagraph("alert", fmt::format("Given no new work after a slowdown: {}.",
                                                 fmt::join(stragglers, ", ")));
  }
  for (const std::string& warning : job.progress.warnings) {
    html += RenderParagraph("warning", EscapeHtml(warning));
  }
  return html;
}

std::string RenderChecks(const JobView& job) {
  if (job.checks.empty()) return "";
  std::vector<HtmlRow> rows;
  rows.reserve(job.checks.size());
  for (const GateCheck& check : job.checks) {
    rows.push_back({std::to_string(rows.size()),
                    {EscapeHtml(check.name), check.value ? fmt::format("{:.4g}", *check.value) : "",
                     fmt::format("{:.4g}", check.threshold), RenderState(Json(check).at("outcome")),
                     EscapeHtml(check.message)}});
  }
  return RenderTable("checks", {"Check", "Value", "Threshold", "Outcome", "Message"}, rows);
}

std::string RenderEpochCharts(const JobView& job) {
  ChartSeries series;
  const uint64_t best_epoch = job.progress.best_epoch.value_or(0);
  for (const EpochMetrics& entry : job.progress.history) {
    const auto add_point = [&](const std::string& name, double value) {
      if (std::isnan(value)) return;
      series[name].push_back({entry.epoch, value, entry.epoch == best_epoch ? "(best epoch)" : ""});
    };
    add_point("training loss", entry.training_loss);
    for (const auto& [name, value] : entry.validation) add_point("validation " + name, value);
  }
  return RenderCharts(series, "epoch", job.progress.best_epoch);
}

std::string RenderJobResult(const JobView& job) {
  if (job.error) return EscapeHtml(job.error);
  if (job.waiting_reason) return EscapeHtml(job.waiting_reason);
  if (job.publication && job.publication->error)
    return "Publication " + RenderPublication(job.publication);
  return RenderMetrics(job.progress.validation);
}

std::string RenderPosition(const JobView& job) {
  if (!job.queue_position) return "";
  const bool is_running =
      job.state != JobState::kQueued && job.state != JobState::kSuspended && !job.waiting_reason;
  const char* first_position = is_running ? "running" : "waiting";
  const std::string position =
      job.queue_position == 0 ? first_position : EscapeHtml(job.queue_position);
  return job.priority == 0 ? position : fmt::format("{}, priority {}", position, job.priority);
}

HtmlRow CreateJobRow(const JobView& job) {
  return {
      EscapeHtml(job.job_id),
      {RenderQueryLink("job", job.job_id), RenderQueryLink("model", job.model),
       RenderState(GetJobStateName(job.state)), RenderPosition(job),
       job.candidate_state.empty() ? EscapeHtml(job.version) : "candidate " + RenderCandidate(job),
       RenderTimeAfterSubmission(job, 0),
       job.HasEnded() ? RenderTimeAfterSubmission(job, job.seconds.total) : "",
       FormatDuration(GetQueueSeconds(job)), FormatDuration(job.GetRunSeconds()),
       RenderJobResult(job)}};
}

}  // namespace

std::string RenderPublication(const std::optional<PublicationView>& publication) {
  if (!publication) return "";
  return fmt::format(
      "{}, version {}{} to {}{}{}", RenderState(publication->state), publication->version,
      publication->top_k > 0 ? fmt::format(" with its top {}", publication->top_k) : "",
      EscapeHtml(ExpandVersion(publication->location, publication->version)),
      publication->error ? ": " : "", EscapeHtml(publication->error));
}

std::string RenderJob(const JobView& job, const std::vector<JobView>& jobs) {
  std::string heading =
      fmt::format("{}, model {}: {}", EscapeHtml(job.job_id), RenderQueryLink("model", job.model),
                  RenderState(GetJobStateName(job.state)));
  if (job.version) heading += " as version " + EscapeHtml(job.version);
  return RenderSection("job", heading,
                       RenderJobMessages(job) + RenderProgress(job) + RenderJobFacts(job, jobs) +
                           RenderChecks(job) + RenderEpochCharts(job) +
                           RenderValidationReport(job));
}

std::string RenderWorkers(const JobView& job) {
  if (job.workers.empty()) return "";
  std::vector<std::string_view> headings = {"Worker", "Segments", "Waiting"};
  if (job.state == JobState::kTraining) headings.emplace_back("Current epoch");
  std::vector<HtmlRow> rows;
  rows.reserve(job.workers.size());
  for (const WorkerProgress& worker : job.workers) {
    const double waiting_fraction =
        worker.waiting_seconds / std::max(worker.measured_seconds, 1e-9);
    rows.push_back(
        {EscapeHtml(worker.name),
         {EscapeHtml(worker.name), EscapeHtml(worker.segments),
          RenderBar(waiting_fraction, fmt::format("{:.0f}% of {}", 100 * waiting_fraction,
                                                  FormatDuration(worker.measured_seconds))),
          RenderBar(worker.progress, fmt::format("{:.0f}%", 100 * worker.progress))},
         job.IsStraggler(worker) ? "straggler" : ""});
  }
  return RenderSection("workers", "Workers of " + EscapeHtml(job.job_id),
                       RenderTable("workers", headings, rows));
}

std::string RenderJobs(const std::vector<JobView>& jobs, const std::string& model, size_t page) {
  std::vector<HtmlRow> rows;
  size_t job_count = 0;
  for (const JobView& job : jobs | std::views::reverse) {
    if (!model.empty() && job.model != model) continue;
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
                                        {"Job", "Model", "State", "Position", "Version",
                                         "Submitted", "Finished", "In queue", "Duration", "Result"},
                                        rows);
  return RenderSection("jobs", fmt::format("Jobs ({})", job_count),
                       table + RenderParagraph("", links));
}

}  // namespace dsgd
