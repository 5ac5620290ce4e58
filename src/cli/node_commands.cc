#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/shared_options.h"
#include "node/health_probe.h"
#include "node/host_cluster.h"
#include "node/node_main.h"

namespace dsgd {
namespace {

struct NodeArguments {
  void AddConfigOption(CLI::App& command) {
    command.add_option("--config", config_path, "The node's node.json")->required();
  }

  void AddHostOption(CLI::App& command) {
    command
        .add_option(
            "--host", host,
            "HOST[@RACK] of a worker with the shared configuration (default: the host name)")
        ->envname("DSGD_HOST");
  }

  void AddOptions(CLI::App& command) {
    AddConfigOption(command);
    command.add_option("--data-directory", data_directory, "Overrides data_directory");
  }

  NodeConfig ReadConfig(std::optional<NodeRole> role) const {
    NodeConfig config = NodeConfig::Read(config_path);
    ResolveSharedHost(host, config);
    if (role && config.role != role) {
      throw Error(ErrorCode::kInvalidArgument, "{} has another role: use `dsgd {}`", config.name,
                  config.role == NodeRole::kMeta ? "meta" : "worker");
    }
    if (!data_directory.empty()) config.data_directory = std::filesystem::absolute(data_directory);
    config.etcd_binary = etcd_binary.value_or(config.etcd_binary);
    config.thread_count = thread_count.value_or(config.thread_count);
    config.memory_limit_bytes = memory_limit_bytes.value_or(config.memory_limit_bytes);
    return config;
  }

  std::string config_path;
  std::string host;
  std::string data_directory;
  std::optional<std::string> etcd_binary;
  std::optional<uint32_t> thread_count;
  std::optional<uint64_t> memory_limit_bytes;
  bool force_recovery = false;
  bool requires_readiness = false;
};

}  // namespace

void AddNodeCommands(CLI::App& app) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& meta =
      AddCommand(app, "meta", "Run a meta node in the foreground", [arguments](const Output&) {
        RunMetaNode(arguments->ReadConfig(NodeRole::kMeta), arguments->force_recovery);
      });
  arguments->AddOptions(meta);
  AddEtcdBinaryOption(meta, arguments->etcd_binary);
  meta.add_flag("--force-recovery", arguments->force_recovery,
                "Restart etcd after the loss of too many meta nodes; may lose acknowledged jobs");

  CLI::App& worker = AddCommand(
      app, "worker", "Run a worker in the foreground",
      [arguments](const Output&) { RunWorkerNode(arguments->ReadConfig(NodeRole::kWorker)); });
  arguments->AddOptions(worker);
  AddWorkerResourceOptions(worker, arguments->thread_count, arguments->memory_limit_bytes);
  arguments->AddHostOption(worker);

  CLI::App& health = AddCommand(
      app, "health", "Probe the node that runs on this host", [arguments](const Output& output) {
        const NodeConfig config = arguments->ReadConfig(std::nullopt);
        output.Print(ProbeHealth(config, arguments->requires_readiness),
                     fmt::format("{} is {}.", config.name,
                                 arguments->requires_readiness ? "ready" : "running"));
      });
  arguments->AddConfigOption(health);
  arguments->AddHostOption(health);
  health.add_flag("--ready", arguments->requires_readiness,
                  "Also require that a leader answers the node");
}

}  // namespace dsgd
