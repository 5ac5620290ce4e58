// The argument NAME_OR_DIR of the commands that read a model in this process.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "cli/api_command.h"
#include "io/factor_source.h"

namespace dsgd {

struct OpenedModel {
  std::unique_ptr<ApiClient> client;  // These two are set for a model on a cluster.
  std::optional<uint64_t> version;
  std::unique_ptr<FactorSource> source;
};

struct ModelSourceArguments {
  // Adds the argument, the options that go with it, and --threads.
  void AddOptions(CLI::App& command);
  OpenedModel OpenModel() const;

  std::string model;
  std::optional<uint64_t> version;
  bool allows_unverified = false;
  ClusterArguments cluster;
  size_t thread_count = 0;
};

}  // namespace dsgd
