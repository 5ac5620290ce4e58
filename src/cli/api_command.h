// What the commands that call a cluster share.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cli/command.h"
#include "client/api_client.h"

namespace dsgd {

struct ClusterArguments {
  // Adds --cluster and --cluster-timeout. This object must outlive `command`.
  void AddOptions(CLI::App& command);
  // Throws kInvalidArgument if no cluster was named.
  ClusterConfig ReadConfig() const;
  std::unique_ptr<ApiClient> Connect() const { return Connect(ReadConfig()); }
  std::unique_ptr<ApiClient> Connect(const ClusterConfig& config) const;

  std::string config_path;
  std::optional<double> timeout_seconds;
};

// As AddCommand, for a command that always needs a cluster.
CLI::App& AddApiCommand(CLI::App& parent, const std::string& name, const std::string& description,
                        std::function<void(ApiClient&, const Output&)> run);

}  // namespace dsgd
