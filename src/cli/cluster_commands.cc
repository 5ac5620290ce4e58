#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/timestamp.h"
#include "cli/api_command.h"
#include "cli/catalog_commands.h"
#include "cli/commands.h"
#include "cli/job_display.h"
#include "cli/shared_options.h"
#include "cli/text_format.h"
#include "io/location.h"
#include "node/host_cluster.h"
#include "node/local_cluster.h"

namespace dsgd {
namespace {

constexpr int kMaxWorkersPerHost = 1000;

// Adds a subcommand of `cluster` whose `run` gets the directory named by --directory.
CLI::App& AddDirectoryCommand(CLI::App& group, const std::string& name,
                              const std::string& description, bool may_create,
                              std::function<void(ClusterDirectory&, const Output&)> run) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = AddCommand(group, name, description,
                                 [path, may_create, run = std::move(run)](const Output& output) {
                                   ClusterDirectory directory(*path, may_create);
                                   run(directory, output);
                                 });
  command.add_option("--directory", *path, "The cluster's directory")->required();
  return command;
}

void AddSettingsOptions(CLI::App& command, ClusterSettings& settings) {
  const auto make_absolute = [](const std::string& root) {
    try {
      return MakeAbsoluteLocation(root);
    } catch (const Error& error) {
      throw CLI::ValidationError(error.what());
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--allowed-root", [&settings](const auto& roots) { settings.allowed_roots = roots; },
          "Directories and s3:// prefixes that jobs may read")
      ->transform(make_absolute);
  AddWorkerResourceOptions(command, settings.worker_thread_count,
                           settings.worker_memory_limit_bytes);
  command.add_flag("--encrypt-loopback", settings.encrypt_loopback,
                   "Encrypt traffic between nodes on one host too");
  command
      .add_option("--election-timeout-ms", settings.election_timeout_ms,
                  "At least three syncs of the meta nodes' disks; failovers slow down in "
                  "proportion (default: as before, or 500)")
      ->check(CLI::Range(ElectionTimeout::kDefaultMilliseconds, ElectionTimeout::kMaxMilliseconds));
  AddEtcdBinaryOption(command, settings.etcd_binary);
}

Json DescribeCluster(const ClusterDirectory& directory) {
  Json nodes = Json::array();
  for (const NodeConfig& node : directory.GetNodes()) {
    nodes.push_back({{"name", node.name},
                     {"role", node.role == NodeRole::kMeta ? "meta" : "worker"},
                     {"address", node.address},
                     {"http_address", node.http_address},
                     {"failure_domain", node.failure_domain},
                     {"config", node.GetPath()}});
  }
  return {{"cluster", directory.GetClusterFile()}, {"nodes", nodes}};
}

// Each of `nodes` has a "role" and an "http_address", and is left out if its "state" is "dead".
std::string FormatStatusPageAddresses(const Json& nodes) {
  std::string text = "Status page (any user name; the password is read_token in cluster.json):";
  for (const Json& node : nodes) {
    if (node.at("role") == "meta" && node.value("state", "") != "dead" &&
        node.at("http_address") != "") {
      text += "\n  https://" + FormatValue(node.at("http_address")) + "/";
    }
  }
  return text;
}

void AddStartCommand(CLI::App& group) {
  const auto options = std::make_shared<LocalClusterOptions>();
  const auto run = [options](ClusterDirectory& directory, const Output& output) {
    StartLocalCluster(directory, *options);
    const Json cluster = DescribeCluster(directory);
    output.Print(
        cluster,
        fmt::format("{} meta nodes and {} workers are {}.\n{}\nexport DSGD_CLUSTER={}",
                    directory.CountNodes(NodeRole::kMeta), directory.CountNodes(NodeRole::kWorker),
                    options->should_only_configure ? "configured" : "ready",
                    FormatStatusPageAddresses(cluster.at("nodes")),
                    directory.GetClusterFile().string()));
  };
  CLI::App& command = AddDirectoryCommand(
      group, "start", "Start a cluster of local processes, and wait until it is ready", true, run);
  command.add_option("--workers", options->worker_count, "Workers (default: as before, or 3)")
      ->check(CLI::Range(1, kMaxWorkersPerHost));
  command
      .add_option("--meta-nodes", options->meta_count, "Meta nodes of a new cluster (default: 5)")
      ->check(CLI::IsMember({1, 3, 5, 7}));
  command
      .add_option("--base-port", options->base_port,
                  "The first port; a meta node takes 4 and a worker 2 (default: free ports)")
      ->check(CLI::Range(1, 65535));
  command.add_option("--timeout", options->timeout, "Seconds to wait (default: 300)")
      ->check(CLI::Range(1, 86400));
  command.add_flag("--configure-only", options->should_only_configure,
                   "Write the configuration, but start nothing");
  AddSettingsOptions(command, options->settings);
}

void AddStopCommand(CLI::App& group) {
  AddDirectoryCommand(group, "stop", "Stop a local cluster, keeping its data", false,
                      [](const ClusterDirectory& directory, const Output& output) {
                        const size_t count = StopLocalCluster(directory);
                        output.Print({{"stopped", count}}, fmt::format("Stopped {} nodes.", count));
                      });
}

void AddRestartCommand(CLI::App& group) {
  const auto name = std::make_shared<std::string>();
  const auto run = [name](const ClusterDirectory& directory, const Output& output) {
    const int pid = RestartLocalNode(directory, *name);
    output.Print({{"name", *name}, {"pid", pid}}, fmt::format("{} runs as pid {}.", *name, pid));
  };
  AddDirectoryCommand(group, "restart-node", "Restart one node of a local cluster", false, run)
      .add_option("NODE", *name, "The node's name, such as worker-0")
      ->required();
}

void AddRenewCommand(CLI::App& group) {
  const auto run = [](const ClusterDirectory& directory, const Output& output) {
    const std::string expires_at = FormatTimestamp(directory.RenewCertificates());
    const size_t node_count = directory.GetNodes().size();
    output.Print(
        {{"renewed", node_count}, {"expires_at", expires_at}},
        fmt::format("Renewed {} certificates until {}.\nCopy each config/NODE/certificate.pem "
                    "to its host, and restart the nodes one at a time.",
                    node_count, expires_at));
  };
  AddDirectoryCommand(group, "renew-certificates", "Renew the certificate of every node", false,
                      run);
}

std::string FormatCopyInstructions(const ClusterDirectory& directory) {
  std::string text =
      "Copy each directory to its host, as /etc/dsgd/NODE. A node reads it when it starts:\n";
  for (const NodeConfig& node : directory.GetNodes()) {
    text += fmt::format("  {}  {}\n", node.directory.string(), node.address);
  }
  return text + "Clients need only " + directory.GetClusterFile().string();
}

void AddReplaceCredentialsCommand(CLI::App& group) {
  const auto run = [](ClusterDirectory& directory, const Output& output) {
    if (!ListLocalProcesses(directory).empty()) {
      throw Error(ErrorCode::kConflict,
                  "the nodes of {} are running: run `dsgd cluster stop` first",
                  directory.GetPath().string());
    }
    directory.ReplaceCredentials();
    // Releases before 0.7.0 wrote no marker, and one may be named after the old authority.
    WriteCatalogMarker(directory.GetClusterFile(), ClusterConfig::Read(directory.GetClusterFile()));
    output.Print(DescribeCluster(directory), FormatCopyInstructions(directory));
  };
  AddDirectoryCommand(group, "replace-credentials", "Replace the authority, the token and all keys",
                      false, run);
}

void AddInitCommand(CLI::App& group) {
  const auto options = std::make_shared<HostClusterOptions>();
  const auto etcd_files = std::make_shared<TlsFiles>();
  const auto run = [options, etcd_files](ClusterDirectory& directory, const Output& output) {
    if (!etcd_files->ca_path.empty()) options->foundation.etcd_credentials = etcd_files->Read();
    const bool is_new = directory.GetNodes().empty();
    InitializeHostCluster(directory, *options);
    output.Print(
        DescribeCluster(directory),
        FormatCopyInstructions(directory) +
            (is_new ? "\nOnce the meta nodes run, run `dsgd cluster create` with that file." : ""));
  };
  CLI::App& command = AddDirectoryCommand(
      group, "init", "Write configuration and credentials for real hosts, or add workers", true,
      run);
  command.add_option("--meta", options->meta_hosts, "HOST[@RACK] of each meta node; use five")
      ->delimiter(',');
  command.add_option("--worker", options->worker_hosts, "HOST[@RACK] of each worker host")
      ->delimiter(',');
  command
      .add_option("--workers-per-host", options->workers_per_host, "Workers on each worker host")
      ->check(CLI::Range(1, kMaxWorkersPerHost))
      ->capture_default_str();
  command.add_flag("--shared-worker", options->has_shared_worker,
                   "Also write config/worker-shared, from which any host can run a worker");
  command.add_option("--base-port", options->base_port, "The first port on each host")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  command.add_option("--data-directory", options->data_root,
                     "The parent of the new nodes' data directories (default: as before, or " +
                         options->foundation.data_root + ")");
  AddSettingsOptions(command, options->settings);
  CLI::Option* endpoints = command.add_option("--etcd-endpoint", options->foundation.etcd_endpoints,
                                              "URLs of your own etcd cluster");
  CLI::Option* ca = command.add_option("--etcd-ca", etcd_files->ca_path, "Its authority (PEM)");
  CLI::Option* certificate = command.add_option("--etcd-certificate", etcd_files->certificate_path,
                                                "A client certificate for it (PEM)");
  CLI::Option* key = command.add_option("--etcd-key", etcd_files->private_key_path,
                                        "That certificate's key (PEM)");
  endpoints->delimiter(',');
  endpoints->excludes("--etcd-binary");
  ca->needs(endpoints, certificate, key);
  certificate->needs(ca);
  key->needs(ca);
}

void ShowCluster(ApiClient& client, const Output& output) {
  const Json cluster = client.Get("/v1/cluster");
  const Json& nodes = cluster.at("nodes");
  const std::string table = FormatTable(nodes, {"name", "role", "state", "pid", "is_leader"});
  output.Print(cluster, fmt::format("{}\n\nunder-replicated shards: {}\ntolerated failures: {}\n{}",
                                    table, FormatValue(cluster.at("under_replicated")),
                                    FormatValue(cluster.at("tolerated_failure_count")),
                                    FormatStatusPageAddresses(nodes)));
  PrintWarnings(cluster);
}

struct MemberArguments {
  std::string node;
  bool should_undo = false;
};

void DrainNode(const MemberArguments& arguments, ApiClient& client, const Output& output) {
  const Json node = client.Post("/v1/nodes/" + EncodeUrlComponent(arguments.node) + "/drain",
                                {{"draining", !arguments.should_undo}});
  output.Print(node, fmt::format("{} is {}.", arguments.node, FormatValue(node.at("state"))));
}

void RemoveNode(const MemberArguments& arguments, ApiClient& client, const Output& output) {
  const std::string path = "/v1/nodes/" + EncodeUrlComponent(arguments.node) + "/remove";
  output.Print(client.Post(path, Json::object()), fmt::format("Removed {}.", arguments.node));
}

}  // namespace

void AddClusterCommands(CLI::App& app) {
  CLI::App& group = AddCommandGroup(app, "cluster", "Manage a cluster");
  AddStartCommand(group);
  AddStopCommand(group);
  AddRestartCommand(group);
  AddInitCommand(group);
  AddCatalogCommands(group);
  AddRenewCommand(group);
  AddReplaceCredentialsCommand(group);
  AddApiCommand(group, "status", "List the nodes, with workers in ring order", ShowCluster);
  const auto arguments = std::make_shared<MemberArguments>();
  CLI::App& drain = AddApiCommand(group, "drain", "Move work and shards off a node",
                                  BindArguments(DrainNode, arguments));
  drain.add_option("NODE", arguments->node, "Name of the node")->required();
  drain.add_flag("--undo", arguments->should_undo, "Return the node to service");
  CLI::App& remove = AddApiCommand(group, "remove", "Remove a dead worker from the list of nodes",
                                   BindArguments(RemoveNode, arguments));
  remove.add_option("NODE", arguments->node, "Name of the worker")->required();
}

}  // namespace dsgd
