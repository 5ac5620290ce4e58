#include "cli/api_command.h"

#include <CLI/CLI.hpp>

namespace dsgd {
namespace {

constexpr std::chrono::seconds kDefaultClusterTimeout(15);

}  // namespace

void ClusterArguments::AddOptions(CLI::App& command) {
  command.add_option("--cluster", config_path, "The cluster's cluster.json")
      ->envname("DSGD_CLUSTER");
  command
      .add_option("--cluster-timeout", timeout_seconds,
                  "Seconds without a leader after which the command exits with code 3 (default: "
                  "15, or 30 election timeouts)")
      ->envname("DSGD_CLUSTER_TIMEOUT")
      ->check(CLI::Range(0.01, 1e6));
}

ClusterConfig ClusterArguments::ReadConfig() const {
  if (config_path.empty()) {
    throw Error(ErrorCode::kInvalidArgument,
                "no cluster was given; pass --cluster FILE or set DSGD_CLUSTER");
  }
  return ClusterConfig::Read(config_path);
}

std::unique_ptr<ApiClient> ClusterArguments::Connect(const ClusterConfig& config) const {
  const double seconds =
      timeout_seconds.value_or(ToSeconds(config.election_timeout.Scale(kDefaultClusterTimeout)));
  return std::make_unique<ApiClient>(config, Milliseconds(static_cast<int64_t>(seconds * 1000)));
}

CLI::App& AddApiCommand(CLI::App& parent, const std::string& name, const std::string& description,
                        std::function<void(ApiClient&, const Output&)> run) {
  auto cluster = std::make_shared<ClusterArguments>();
  CLI::App& command = AddCommand(
      parent, name, description,
      [cluster, run = std::move(run)](const Output& output) { run(*cluster->Connect(), output); });
  cluster->AddOptions(command);
  return command;
}

}  // namespace dsgd
