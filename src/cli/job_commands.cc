#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/api_command.h"
#include "cli/commands.h"
#include "cli/job_display.h"
#include "cli/model_directory_options.h"
#include "cli/shared_options.h"
#include "cli/text_format.h"
#include "client/cluster_model.h"
#include "client/dry_run.h"
#include "coordinator/records/job_request.h"
#include "io/location.h"
#include "net/http_server.h"

namespace dsgd {
namespace {

struct SubmitArguments {
  InputOptions input;
  TrainingOptions options;
  Json request = Json::object();  // The fields of the job request that were given as options.
  ItemRestrictions restrictions;
  std::string warm_start;
  bool should_wait = false;
  bool is_dry_run = false;
  DryRunAssumptions assumptions;
  ProgressFormat progress_format = ProgressFormat::kAuto;
};

Json FollowJob(ApiClient& client, Json status, ProgressFormat format) {
  ProgressDisplay display(format);
  return WaitForJob(client, std::move(status), kWaitTimeoutFactor * client.GetTimeout(),
                    [&](const Json& update) { display.Update(update); });
}

Json CreateJobRequest(SubmitArguments arguments) {
  ValidateOptions(arguments.options);
  MakeInputPathsAbsolute(arguments.input);
  Json request = std::move(arguments.request);
  request["input"] = arguments.input;
  request["options"] = arguments.options;
  if (request.contains("publish")) request["publish"] = MakeAbsoluteLocation(request["publish"]);
  request.update(FormatRestrictions(arguments.restrictions));
  request.emplace("request_id", GenerateRequestId());
  if (!arguments.warm_start.empty()) {
    const auto reference = ModelReference::Parse(arguments.warm_start);
    request["warm_start"]["model"] = reference.name;
    if (reference.version) request["warm_start"]["version"] = *reference.version;
  }
  return request;
}

std::string FormatEstimate(const Json& estimate) {
  const Json& limit = estimate.at("memory_limit_bytes");
  const Json& seconds = estimate.at("seconds");
  return fmt::format(
      "input    about {} ratings ({} to {}), assuming {} users and {} items\n"
      "plan     {} epochs, grid size {}, {} workers, {} replicas\n"
      "memory   {} per worker (limit: {}){}\n"
      "traffic  {} during training\n"
      "time     {} (ingest {}, train {}, commit {})",
      FormatCount(estimate.at("rating_count")), FormatCount(estimate.at("min_rating_count")),
      FormatCount(estimate.at("max_rating_count")), FormatCount(estimate.at("user_count")),
      FormatCount(estimate.at("item_count")), FormatValue(estimate.at("epochs")),
      FormatValue(estimate.at("grid_size")), FormatValue(estimate.at("worker_count")),
      FormatValue(estimate.at("replicas")), FormatBytes(estimate.at("memory_bytes_per_worker")),
      limit.is_null() ? "none" : FormatBytes(limit),
      estimate.at("fits_in_memory") == true ? "" : ", so the job would fail",
      FormatBytes(estimate.at("training_bytes_sent")), FormatDuration(seconds.at("total")),
      FormatDuration(seconds.at("ingest")), FormatDuration(seconds.at("train")),
      FormatDuration(seconds.at("commit")));
}

void RunSubmit(const SubmitArguments& arguments, ApiClient& client, const Output& output) {
  const Json request = CreateJobRequest(arguments);
  if (arguments.is_dry_run) {
    const Json estimate = EstimateJob(request, client.Get("/v1/cluster"), arguments.assumptions,
                                      FetchDryRunVersions(request, client));
    return output.Print(estimate, FormatEstimate(estimate));
  }
  const size_t size = request.dump(-1, ' ', false, Json::error_handler_t::replace).size();
  if (size > HttpServerOptions().max_request_bytes) {
    throw Error(ErrorCode::kInvalidArgument,
                "the request has {} bytes, and the limit is {}; instead of many INPUTs, give a "
                "directory or a file list (*.files.json)",
                size, HttpServerOptions().max_request_bytes);
  }
  try {
    Json status = client.Post("/v1/jobs", request);
    if (arguments.should_wait) status = FollowJob(client, status, arguments.progress_format);
    if (!PrintJobStatus(status, output)) throw ReportedFailure();
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kUnavailable) throw;
    throw Error(error.GetCode(), "{}; the outcome is unknown, so retry with --request-id {}",
                error.what(), FormatValue(request.at("request_id")));
  }
}

// Adds an option that sets the field at `path` of `request`. The coordinator validates the value
// and knows the default.
template <typename Value>
CLI::Option* AddRequestField(CLI::App& command, const std::string& name, const std::string& path,
                             const std::string& description, Json& request) {
  const auto set_field = [path, &request](const Value& value) {
    if constexpr (std::is_floating_point_v<Value>) {
      if (!std::isfinite(value)) throw CLI::ValidationError(path.substr(1), "must be finite");
    }
    request[Json::json_pointer(path)] = value;
  };
  return command.add_option_function<Value>(name, set_field, description);
}

void AddDryRunOptions(CLI::App& command, SubmitArguments& arguments) {
  CLI::App& group = *command.add_option_group("Estimate");
  CLI::Option* dry_run = group.add_flag("--dry-run", arguments.is_dry_run,
                                        "Estimate memory, traffic and time from up to 20M rows, "
                                        "which this process reads; submit nothing");
  DryRunAssumptions& assumptions = arguments.assumptions;
  group.add_option("--expected-pairs", assumptions.pair_count, "Default: estimated from a sample")
      ->needs(dry_run);
  group.add_option("--expected-users", assumptions.user_count, "Default: estimated from a sample")
      ->needs(dry_run);
  group.add_option("--expected-items", assumptions.item_count, "Default: estimated from a sample")
      ->needs(dry_run);
  group
      .add_option("--link-gbit", assumptions.link_gbit_per_second, "Each worker's link, in Gbit/s")
      ->check(CLI::Range(1e-3, 1e6))
      ->capture_default_str()
      ->needs(dry_run);
}

void AddSubmitCommand(CLI::App& app) {
  auto arguments = std::make_shared<SubmitArguments>();
  CLI::App& command = AddApiCommand(app, "submit", "Train on a cluster and commit a model version",
                                    BindArguments(RunSubmit, arguments));
  Json& request = arguments->request;
  AddRequestField<std::string>(command, "--model", "/model", "Name of the model", request)
      ->required();
  command.add_flag("--wait", arguments->should_wait, "Return when the job is committed or failed");
  AddProgressOption(command, arguments->progress_format);
  AddTrainingOptions(command, arguments->input, arguments->options);

  CLI::App& job = *command.add_option_group("Job");
  AddRequestField<std::string>(
      job, "--request-id", "/request_id",
      "A repeated id returns the first job, and retries its failed publication (default: random)",
      request);
  AddRequestField<uint32_t>(job, "--replicas", "/replicas",
                            "Copies of each segment during training (default: 3)", request)
      ->check(CLI::Range(1, 3));
  AddRequestField<double>(
      job, "--audit-fraction", "/audit_fraction",
      "The share of an item epoch that a second replica repeats, to find faulty "
      "hardware. With 1, every replica trains each block (default: 0.01 on six "
      "workers or more, otherwise 1)",
      request)
      ->check(CLI::Range(0.0, 1.0));
  job.add_option("--warm-start", arguments->warm_start,
                 "Align with NAME or NAME@VERSION; ratings also start from its rows");
  AddRequestField<int32_t>(job, "--priority", "/priority",
                           "Suspend a running job of lower priority at its next epoch; jobs of one "
                           "model keep their order (default: 0)",
                           request)
      ->check(CLI::Range(-kMaxPriority, kMaxPriority));
  AddRequestField<double>(job, "--deadline", "/deadline_seconds",
                          "Fail the job this many seconds after submission (default: 86400)",
                          request);
  AddRequestField<double>(job, "--checkpoint-interval", "/checkpoint_interval_seconds",
                          "Seconds between disk checkpoints, which pause training (default: 300)",
                          request);
  job.add_flag_callback(
      "--force-ingest", [&request] { request["force_ingest"] = true; },
      "Read the whole input, even the partitions or segments that the workers have cached");
  AddRequestField<double>(job, "--quality-threshold", "/quality_gate/threshold",
                          "Fail if the validation RMSE is above, or NDCG@10 below, this", request);
  AddRequestField<double>(job, "--max-regression", "/quality_gate/max_regression",
                          "Fail if that metric is worse than the newest version's, on this job's "
                          "validation rows, by more than this fraction",
                          request);
  AddRequestField<double>(job, "--max-shrinkage", "/quality_gate/max_shrinkage",
                          "Fail if the users or items are fewer than the newest version's by more "
                          "than this fraction; 1 turns it off (default: 0.5)",
                          request)
      ->check(CLI::Range(0.0, 1.0));
  AddRequestField<double>(
      job, "--max-lost-pairs", "/quality_gate/max_lost_pairs",
      "With --max-regression, fail if the input lacks more than this fraction of "
      "the newest version's pairs, on the days that both jobs read; 1 turns it "
      "off (default: 0.05, or 1 with --max-shrinkage 1)",
      request)
      ->check(CLI::Range(0.0, 1.0));
  job.add_flag_callback(
      "--allow-empty-days", [&request] { request["quality_gate"]["allow_empty_days"] = true; },
      "Train although the time window lacks days that the newest version had");
  AddRequestField<uint32_t>(
      job, "--keep-versions", "/keep_versions",
      "After the commit, delete all but this many versions, also from --publish DIR/{version}",
      request);
  AddRequestField<std::string>(
      job, "--publish", "/publish",
      "After the commit, the workers write the version to this shared directory or s3:// prefix; "
      "DIR/{version} gives each version its own",
      request);
  job.add_flag_callback(
      "--overwrite", [&request] { request["overwrite"] = true; }, kOverwritePublicationHelp);
  AddRequestField<uint32_t>(
      job, "--publish-top-k", "/publish_top_k",
      "Also publish this many recommendations per user, without the user's items in the input",
      request);
  AddRestrictionOptions(job, arguments->restrictions);
  AddDryRunOptions(command, *arguments);
}

// Adds a command whose one argument is a job id. `run` receives the job's API path.
CLI::App& AddJobCommand(CLI::App& group, const std::string& name, const std::string& description,
                        std::function<void(const std::string&, ApiClient&, const Output&)> run) {
  auto job_id = std::make_shared<std::string>();
  CLI::App& command =
      AddApiCommand(group, name, description,
                    [job_id, run = std::move(run)](ApiClient& client, const Output& output) {
                      run(GetJobPath(*job_id), client, output);
                    });
  command.add_option("JOB", *job_id, "The job id that submit printed")->required();
  return command;
}

void ListJobs(ApiClient& client, const Output& output) {
  const Json jobs = client.Get("/v1/jobs");
  Json rows = jobs;
  for (Json& row : rows) {
    if (!row.contains("publication")) continue;
    row.update({{"error", row["publication"].at("error")},
                {"publication", row["publication"].at("state")}});
  }
  output.Print(
      jobs, FormatTable(rows, {"job_id", "state", "model", "version", "priority", "queue_position",
                               "epochs_committed", "validation", "publication", "error"}));
}

// The query itself succeeds whatever the job's state.
void ShowJob(const std::string& path, ApiClient& client, const Output& output) {
  PrintJobStatus(client.Get(path), output);
}

void ShowFinalStatus(ProgressFormat format, const std::string& path, ApiClient& client,
                     const Output& output) {
  if (!PrintJobStatus(FollowJob(client, client.Get(path), format), output)) throw ReportedFailure();
}

void CancelJob(const std::string& path, ApiClient& client, const Output& output) {
  const Json status = client.Post(path + "/cancel", Json::object());
  output.Print(status, fmt::format("{}: {}", FormatValue(status.at("state")),
                                   FormatValue(status.at("error"))));
}

void ShowLedger(const std::string& path, ApiClient& client, const Output& output) {
  const Json ledger = client.Get(path + "/ledger");
  std::string text;
  if (ledger.contains("initialization")) {
    text = "initialization\n" +
           FormatTable(ledger.at("initialization"),
                       {"pass", "attempt", "generation", "agreeing_replicas"}) +
           "\n";
  }
  output.Print(ledger, text + FormatTable(ledger.at("epochs"),
                                          {"epoch", "attempt", "generation", "grid_size",
                                           "block_count", "rating_count", "agreeing_replicas"}));
}

}  // namespace

void AddJobCommands(CLI::App& app) {
  AddSubmitCommand(app);
  CLI::App& group = AddCommandGroup(app, "job", "Inspect and control jobs");
  AddApiCommand(group, "list", "List jobs, oldest first", ListJobs);
  AddJobCommand(group, "status", "Show a job", ShowJob);
  auto format = std::make_shared<ProgressFormat>(ProgressFormat::kAuto);
  CLI::App& wait = AddJobCommand(group, "wait", "Wait until a job is committed or failed",
                                 BindArguments(ShowFinalStatus, format));
  AddProgressOption(wait, *format);
  AddJobCommand(group, "cancel", "Fail a queued, suspended or running job", CancelJob);
  AddJobCommand(group, "ledger", "Show what each committed epoch trained", ShowLedger)
      .footer(
          "--json adds each stripe's owners and digest, and the passes of a core start under "
          "`initialization`. In an item epoch with visits, a stripe's counts are those of the "
          "column with its index, and `visits` lists the trainers of its `parts`.");
}

}  // namespace dsgd
