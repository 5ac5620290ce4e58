#include "cli/candidate_commands.h"

#include <CLI/CLI.hpp>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/api_command.h"
#include "cli/job_display.h"
#include "cli/text_format.h"
#include "client/cluster_model.h"
#include "net/http_message.h"

namespace dsgd {
namespace {

struct PromotionArguments {
  std::string model;
  std::string job_id;
};

std::string GetCandidatePath(const std::string& model, const std::string& job_id) {
  return fmt::format("{}/candidates/{}", GetModelPath(model), EncodeUrlComponent(job_id));
}

void ListCandidates(ApiClient& client, const Output& output) {
  const Json candidates = client.Get("/v1/candidates");
  output.Print(candidates,
               FormatTable(candidates, {"model", "job_id", "digest", "created_at", "validation"}));
}

void PromoteCandidate(const PromotionArguments& arguments, ApiClient& client,
                      const Output& output) {
  Json result =
      client.Post(GetCandidatePath(arguments.model, arguments.job_id) + "/promote", Json::object());
  std::string text;
  for (const char* key : {"model", "version", "digest"})
    text += fmt::format("{:12}{}\n", key, FormatValue(result.at(key)));
  if (!result.contains("publication")) return output.Print(result, text);
  Json& publication = result["publication"];
  publication = WaitForTransfer(client, publication, kWaitTimeoutFactor * client.GetTimeout());
  output.Print(result,
               fmt::format("{}publication {}, to {}", text, FormatValue(publication.at("state")),
                           FormatPublishedLocation(publication)));
  PrintWarnings(publication);
  if (publication.at("state") != "failed") return;
  fmt::print(
      stderr,
      "error: {}@{} is committed, but publishing it failed: {}; repeat this command to retry\n",
      arguments.model, FormatValue(result.at("version")), FormatValue(publication.at("error")));
  throw ReportedFailure();
}

}  // namespace

void AddCandidateCommands(CLI::App& model_group) {
  AddApiCommand(model_group, "candidates",
                "List the models that the quality gate has refused and that can be promoted",
                ListCandidates);
  auto arguments = std::make_shared<PromotionArguments>();
  CLI::App& promote = AddApiCommand(
      model_group, "promote",
      "Commit and publish the candidate of a job that the quality gate has failed; repeating it "
      "returns the same version, and retries a failed publication",
      BindArguments(PromoteCandidate, arguments));
  promote.add_option("NAME", arguments->model, "Name of the model")->required();
  promote.add_option("--job", arguments->job_id, "The job id that submit printed")->required();
}

Json DeleteCandidate(ApiClient& client, const std::string& model, const std::string& job_id) {
  return client.Post(GetCandidatePath(model, job_id) + "/delete", Json::object());
}

std::optional<std::string> FindCandidateJob(ApiClient& client, const std::string& model) {
  for (const Json& candidate : client.Get("/v1/candidates")) {
    if (candidate.at("model") == model) return candidate.at("job_id").get<std::string>();
  }
  return std::nullopt;
}

}  // namespace dsgd
