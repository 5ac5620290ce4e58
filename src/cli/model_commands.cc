#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/thread_pool.h"
#include "cli/api_command.h"
#include "cli/candidate_commands.h"
#include "cli/commands.h"
#include "cli/job_display.h"
#include "cli/model_directory_options.h"
#include "cli/shared_options.h"
#include "cli/text_format.h"
#include "client/cluster_model.h"
#include "io/location.h"
#include "io/model_writer.h"
#include "protocol/promote_command.h"

namespace dsgd {
namespace {

struct ModelArguments {
  std::string name;
  std::optional<uint64_t> version;
  std::optional<uint64_t> up_to_version;
  std::optional<std::string> job_id;
  bool deletes_all_versions = false;
  std::string request_id = GenerateRequestId();
  std::string location;
  std::optional<uint32_t> top_k;
  ItemRestrictions restrictions;
  std::optional<uint32_t> keep_versions;
  bool overwrites = false;
  bool allows_unverified = false;
  std::string shard = "0/1";
  size_t thread_count = 0;
};

void ListModels(ApiClient& client, const Output& output) {
  const Json models = client.Get("/v1/models");
  output.Print(models, FormatTable(models, {"name", "version", "digest"}));
}

// Leaves in each version's `options` those in which the versions differ.
Json RemoveCommonOptions(Json versions) {
  std::vector<Json*> option_sets;
  for (Json& version : versions) {
    if (version.contains("options")) option_sets.push_back(&version["options"]);
  }
  if (option_sets.empty()) return versions;
  const Json first_options = *option_sets.front();
  for (const auto& option : first_options.items()) {
    const auto has_same_value = [&](const Json* options) {
      return options->value(option.key(), Json()) == option.value();
    };
    if (!std::ranges::all_of(option_sets, has_same_value)) continue;
    for (Json* options : option_sets) options->erase(option.key());
  }
  return versions;
}

void ListVersions(const ModelArguments& arguments, ApiClient& client, const Output& output) {
  const Json versions = client.Get(GetModelPath(arguments.name) + "/versions");
  std::string text = FormatTable(RemoveCommonOptions(versions),
                                 {"version", "digest", "job_id", "committed_at", "availability",
                                  "rolled_back_to", "is_promoted", "validation", "options"});
  if (const auto job_id = FindCandidateJob(client, arguments.name))
    text +=
        "\n\nIt has a candidate; to commit it: " + FormatPromoteCommand(arguments.name, *job_id);
  output.Print(versions, text);
}

void RollBackModel(const ModelArguments& arguments, ApiClient& client, const Output& output) {
  const Json version =
      client.Post(GetModelPath(arguments.name) + "/rollback",
                  {{"version", *arguments.version}, {"request_id", arguments.request_id}});
  output.Print(version, fmt::format("version {} is a copy of version {}",
                                    FormatValue(version.at("version")), *arguments.version));
}

// Each request names what it deletes, so a repeated one spares what was added meanwhile.
Json DeleteModel(const std::string& name, ApiClient& client) {
  const std::string path = GetModelPath(name);
  Json result;
  const std::optional<std::string> job_id = FindCandidateJob(client, name);
  try {
    const Json last_version = client.Get(path + "/versions").back().at("version");
    result = client.Post(path + "/delete", {{"up_to_version", last_version}});
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kNotFound || !job_id) throw;
  }
  if (!job_id) return result;
  Json candidate_result = DeleteCandidate(client, name, *job_id);
  if (!result.is_null()) candidate_result.update(result);
  return candidate_result;
}

void DeleteVersions(const ModelArguments& arguments, ApiClient& client, const Output& output) {
  const auto reference = ModelReference::Parse(arguments.name);
  const std::array selectors = {reference.version.has_value(), arguments.version.has_value(),
                                arguments.up_to_version.has_value(), arguments.job_id.has_value(),
                                arguments.deletes_all_versions};
  if (std::ranges::count(selectors, true) != 1) {
    throw Error(ErrorCode::kInvalidArgument,
                "give exactly one of NAME@VERSION, --version, --up-to-version, --job and --all");
  }
  const Json request = {{"version", reference.version ? reference.version : arguments.version},
                        {"up_to_version", arguments.up_to_version}};
  Json result;
  if (arguments.deletes_all_versions) {
    result = DeleteModel(reference.name, client);
  } else if (arguments.job_id) {
    result = DeleteCandidate(client, reference.name, *arguments.job_id);
  } else {
    result = client.Post(GetModelPath(reference.name) + "/delete", request);
  }
  std::vector<std::string> names;
  if (const std::vector<uint64_t> numbers = result.at("deleted_versions"); !numbers.empty())
    names.push_back(fmt::format("{}@{}", reference.name, fmt::join(numbers, ",")));
  if (result.contains("deleted_candidate"))
    names.push_back("the candidate of " + FormatValue(result.at("deleted_candidate")));
  output.Print(result, names.empty() ? "already deleted"
                                     : fmt::format("deleted {}", fmt::join(names, " and ")));
}

void ExportModel(const ModelArguments& arguments, ApiClient& client, const Output& output) {
  const auto selection = ExportShard::Parse(arguments.shard);
  const auto reference = ModelReference::Parse(arguments.name, arguments.version);
  const ClusterModel model(client, reference);
  const auto model_output = ModelOutput::Open(
      arguments.location,
      {.digest = model.GetInfo().digest, .shard = selection, .overwrites = arguments.overwrites});
  ThreadPool pool(arguments.thread_count);
  const auto fetch_shard = [&](uint32_t stripe) { return model.FetchShard(stripe); };
  WriteModel(model.GetMetadata(), model.GetPartCount(), fetch_shard, selection, pool,
             *model_output);
  output.Print(
      {{"model", reference.name},
       {"version", model.GetVersion()},
       {"digest", model.GetInfo().digest},
       {"output", arguments.location}},
      fmt::format("exported {}@{} to {}", reference.name, model.GetVersion(), arguments.location));
}

// Submits the transfer to the API's `path`, and returns its status once it has succeeded.
Json RunTransfer(const std::string& path, const ModelArguments& arguments, ApiClient& client) {
  Json request = {{"location", MakeAbsoluteLocation(arguments.location)},
                  {"top_k", arguments.top_k},
                  {"keep_versions", arguments.keep_versions},
                  {"overwrite", arguments.overwrites},
                  {"allow_unverified", arguments.allows_unverified},
                  {"request_id", arguments.request_id}};
  request.update(FormatRestrictions(arguments.restrictions));
  Json status =
      WaitForTransfer(client, client.Post(path, request), kWaitTimeoutFactor * client.GetTimeout());
  if (status.at("state") == "failed") {
    throw Error(ErrorCode::kIo, "the {} failed: {}", FormatValue(status.at("kind")),
                FormatValue(status.at("error")));
  }
  PrintWarnings(status);
  return status;
}

void PublishModel(const ModelArguments& arguments, ApiClient& client, const Output& output) {
  const auto reference = ModelReference::Parse(arguments.name, arguments.version);
  const Json status = RunTransfer(reference.GetApiPath() + "/publish", arguments, client);
  output.Print(status,
               fmt::format("published {}@{} to {}", reference.name,
                           FormatValue(status.at("version")), FormatPublishedLocation(status)));
}

void ImportModel(const ModelArguments& arguments, ApiClient& client, const Output& output) {
  const Json status = RunTransfer(GetModelPath(arguments.name) + "/import", arguments, client);
  output.Print(status, fmt::format("imported {} as {}@{}", arguments.location, arguments.name,
                                   FormatValue(status.at("version"))));
}

}  // namespace

void AddModelCommands(CLI::App& app) {
  CLI::App& group = AddCommandGroup(
      app, "model",
      "Inspect, export, publish, import, promote, roll back and delete model versions");
  AddApiCommand(group, "list", "List each model's newest version", ListModels);

  auto arguments = std::make_shared<ModelArguments>();  // Only one command runs.
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = AddApiCommand(group, name, description, BindArguments(run, arguments));
    command.add_option("NAME", arguments->name, "Name of the model")->required();
    return command;
  };
  add_command("versions",
              "List a model's versions, oldest first, with the options in which they differ",
              ListVersions);

  CLI::App& rollback =
      add_command("rollback", "Commit an earlier version under a new number", RollBackModel);
  rollback.add_option("--version", arguments->version, "The version to restore")->required();

  CLI::App& delete_command =
      add_command("delete", "Delete versions and free their disk space", DeleteVersions);
  delete_command.add_option("--version", arguments->version, "Delete this version");
  delete_command.add_option("--up-to-version", arguments->up_to_version,
                            "Delete this version and all older ones");
  delete_command.add_option("--job", arguments->job_id, "Delete this job's candidate");
  delete_command.add_flag("--all", arguments->deletes_all_versions,
                          "Delete all versions and the candidate");

  CLI::App& export_command = add_command("export", "Write a version as Parquet", ExportModel);
  export_command.add_option("--version", arguments->version, "The version (default: the newest)");
  export_command.add_option("--output", arguments->location, "Directory or s3:// prefix")
      ->required();
  export_command.add_option("--shard", arguments->shard,
                            "I/N writes only the I-th of N disjoint sets of rows, from 0");
  AddOverwriteFlag(export_command, arguments->overwrites);
  AddThreadsOption(export_command, arguments->thread_count);

  CLI::App& publish = add_command(
      "publish", "Write a version as Parquet, from the workers in parallel", PublishModel);
  publish.add_option("--version", arguments->version, "The version (default: the newest)");
  publish.add_option("--top-k", arguments->top_k,
                     "As --publish-top-k, for a version whose job had that option");
  AddRestrictionOptions(publish, arguments->restrictions);
  publish.add_option("--keep-versions", arguments->keep_versions,
                     "Delete all but this many versions from a LOCATION with {version}");
  publish.add_flag("--overwrite", arguments->overwrites, kOverwritePublicationHelp);
  CLI::App& import_command =
      add_command("import", "Commit a model directory as the next version", ImportModel);
  AddAllowUnverifiedFlag(import_command, arguments->allows_unverified);
  for (CLI::App* command : {&publish, &import_command}) {
    command
        ->add_option("LOCATION", arguments->location,
                     "Directory that all workers share, or s3:// prefix")
        ->required();
  }
  for (CLI::App* command : {&rollback, &publish, &import_command}) {
    command->add_option(
        "--request-id", arguments->request_id,
        "A repeated id returns the first result, or retries a failure (default: random)");
  }
}

}  // namespace dsgd
