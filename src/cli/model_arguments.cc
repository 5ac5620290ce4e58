#include "cli/model_arguments.h"

#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/model_directory_options.h"
#include "cli/shared_options.h"
#include "client/cluster_model.h"
#include "io/model_layout.h"

namespace dsgd {
namespace {

bool IsDirectory(const ModelSourceArguments& arguments) {
  if (arguments.version) return false;
  if (arguments.model.find('/') != std::string::npos) return true;
  const std::filesystem::path path = arguments.model;
  if (!arguments.cluster.config_path.empty()) {
    return exists(path / kMetadataFileName) || exists(path / kLatestFileName);
  }
  if (exists(path)) return true;
  throw Error(ErrorCode::kInvalidArgument,
              "{:?} is not a directory; for a model on a cluster, pass --cluster FILE or set "
              "DSGD_CLUSTER",
              arguments.model);
}

}  // namespace

void ModelSourceArguments::AddOptions(CLI::App& command) {
  command
      .add_option("NAME_OR_DIR", model, "A model directory, or NAME or NAME@VERSION on a cluster")
      ->required();
  command.add_option("--version", version, "The version (default: the newest)");
  cluster.AddOptions(command);
  AddThreadsOption(command, thread_count);
  AddAllowUnverifiedFlag(command, allows_unverified);
}

OpenedModel ModelSourceArguments::OpenModel() const {
  if (IsDirectory(*this)) return {.source = OpenVerifiedModelDirectory(model, allows_unverified)};
  const auto reference = ModelReference::Parse(model, version);
  std::unique_ptr<ApiClient> client = cluster.Connect();
  auto source = std::make_unique<ClusterModel>(*client, reference);
  const uint64_t number = source->GetVersion();
  return {std::move(client), number, std::move(source)};
}

}  // namespace dsgd
