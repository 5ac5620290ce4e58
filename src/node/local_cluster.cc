#include "node/local_cluster.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>
#include <utility>

#include "meta/etcd_binary.h"
#include "net/address.h"
#include "node/detached_process.h"
#include "node/port_reservation.h"
#include "node/process_setup.h"
#include "storage/disk.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Processes = std::map<std::string, ProcessHandle>;  // By node name.

constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr const char* kDataRoot = "../..";  // From config/NODE, so that the directory can move.
constexpr size_t kDefaultWorkerCount = 3;
constexpr size_t kDefaultMetaCount = 5;
constexpr int kStatusConflict = 409;
constexpr int kStatusUnavailable = 503;
constexpr auto kRestartTimeout = 60s;
// A restarted node may be unable to reach the leader, as in a partition.
constexpr auto kRejoinTimeout = 5s;

fs::path GetLogPath(const ClusterDirectory& directory, const std::string& name) {
  return directory.GetPath() / "logs" / (name + ".log");
}

fs::path GetPidPath(const ClusterDirectory& directory, const std::string& name) {
  return directory.GetPath() / "run" / (name + ".pid");
}

fs::path GetRunningConfigPath(const ClusterDirectory& directory, const std::string& name) {
  return directory.GetPath() / "run" / (name + ".config");
}

// Returns the settings that a node reads only when it starts, by the name of their option.
Json DescribeStartOptions(const NodeConfig& node) {
  return {{"--allowed-root", node.allowed_roots},
          {"--encrypt-loopback", node.encrypt_loopback},
          {"--election-timeout-ms", node.election_timeout_ms},
          {"--threads", node.thread_count},
          {"--memory-limit", node.memory_limit_bytes}};
}

// The comparison is with what each node has read, since node.json may have changed after that.
void CheckRunningNodesHaveSettings(const ClusterDirectory& directory,
                                   const ClusterSettings& settings) {
  for (const NodeConfig& node : directory.GetNodes()) {
    if (!ProcessHandle::Load(GetPidPath(directory, node.name))) continue;
    const fs::path path = GetRunningConfigPath(directory, node.name);
    NodeConfig config = fs::exists(path) ? NodeConfig::Read(path) : node;
    const Json actual = DescribeStartOptions(config);
    ApplySettings(settings, config);
    const Json expected = DescribeStartOptions(config);
    for (const auto& [option, value] : expected.items()) {
      if (actual.at(option) == value) continue;
      throw Error(ErrorCode::kConflict,
                  "{} is running with {} {}, not {}: run `dsgd cluster stop`, and then this "
                  "command again",
                  node.name, option, actual.at(option).dump(), value.dump());
    }
  }
}

void CheckIsLocal(const ClusterDirectory& directory) {
  for (const NodeConfig& node : directory.GetNodes()) {
    if (HostPort::Parse(node.listen_address).host == kLoopbackHost) continue;
    throw Error(
        ErrorCode::kInvalidArgument,
        "{} listens on {}, so it is not local: run `dsgd meta` or `dsgd worker` on its host",
        node.name, node.listen_address);
  }
}

// Hundreds of busy workers would starve the meta nodes, whose leader then changes again and again.
// So if there are more workers than CPUs, they stay off one CPU in eight.
void ReserveCpusForMetaNodes(const NodeConfig& node, pid_t pid) {
  cpu_set_t cpus;
  if (node.role != NodeRole::kWorker || sched_getaffinity(0, sizeof(cpus), &cpus) != 0 ||
      std::cmp_less_equal(node.host_worker_count, CPU_COUNT(&cpus))) {
    return;
  }
  const int kept_count = CPU_COUNT(&cpus) - CPU_COUNT(&cpus) / 8;
  for (int cpu = 0; CPU_COUNT(&cpus) > kept_count; ++cpu) CPU_CLR(cpu, &cpus);
  sched_setaffinity(pid, sizeof(cpus), &cpus);
}

ProcessHandle StartNode(const ClusterDirectory& directory, const NodeConfig& node) {
  for (const char* name : {"logs", "run"}) fs::create_directories(directory.GetPath() / name);
  fs::copy_file(node.GetPath(), GetRunningConfigPath(directory, node.name),
                fs::copy_options::overwrite_existing);
  ProcessHandle process =
      ProcessHandle::Spawn({GetExecutablePath(), node.role == NodeRole::kMeta ? "meta" : "worker",
                            "--config", node.GetPath()},
                           GetLogPath(directory, node.name), GetPidPath(directory, node.name));
  ReserveCpusForMetaNodes(node, process.GetPid());
  return process;
}

void CheckAreRunning(const ClusterDirectory& directory, const Processes& processes) {
  for (const auto& [name, process] : processes) {
    if (process.IsRunning()) continue;
    std::ifstream log(GetLogPath(directory, name));
    std::string last_line;
    for (std::string line; std::getline(log, line);) last_line = line;
    throw Error(ErrorCode::kIo, "{} has exited. The last line of {} is: {}", name,
                GetLogPath(directory, name).string(), last_line);
  }
}

struct LeaderView {
  std::set<std::string> absent_names;   // They have no session.
  std::set<std::string> joining_names;  // Their etcd members do not vote yet.
  bool is_settled = false;
};

// Asks the nodes of a starting cluster what they see.
class ClusterObserver {
 public:
  explicit ClusterObserver(const ClusterDirectory& directory)
      : config_(ClusterConfig::Read(directory.GetClusterFile())),
        client_(config_.MakeClientOptions()),
        status_client_(config_.MakeDownloadOptions()) {}

  std::optional<HttpResponse> RequestCluster(const std::string& http_address) {
    try {
      return status_client_.Send({.url = "https://" + http_address + "/v1/cluster", .timeout = 1s});
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  // Returns whether the leader has a catalog, if there is a leader. With `should_create`, it asks
  // for one.
  std::optional<bool> FindCatalog(bool should_create) {
    for (const std::string& address : config_.meta_http_addresses) {
      const std::optional<HttpResponse> response = RequestCluster(address);
      if (!response || response->status == kStatusUnavailable) continue;
      if (response->status != kStatusConflict) return true;
      if (!should_create) return false;
      try {
        client_
            .Send({.method = "POST",
                   .url = "https://" + address + "/v1/cluster/create",
                   .timeout = 10s})
            .ThrowIfFailed();
        return true;
      } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kUnavailable) throw;
      }
    }
    return std::nullopt;
  }

  // Returns how the leader sees `processes`, if there is a leader.
  std::optional<LeaderView> GetLeaderView(const Processes& processes) {
    std::vector<std::string>& addresses = config_.meta_http_addresses;
    for (std::string& address : addresses) {
      const std::optional<HttpResponse> response = RequestCluster(address);
      if (!response || response->status != 200) continue;
      std::swap(address, addresses.front());
      const Json cluster = response->ParseJson();
      LeaderView view{.is_settled = cluster.at("is_settled")};
      for (const auto& [name, process] : processes) view.absent_names.insert(name);
      for (const Json& node : cluster.at("nodes")) {
        const auto process = processes.find(node.at("name"));
        if (process == processes.end() || node.at("pid") != process->second.GetPid() ||
            node.at("state") == "dead" || node.at("state") == "unknown") {
          continue;
        }
        view.absent_names.erase(process->first);
        if (node.at("state") == "joining") view.joining_names.insert(process->first);
      }
      return view;
    }
    return std::nullopt;
  }

 private:
  ClusterConfig config_;
  HttpClient client_;
  HttpClient status_client_;  // It may call a worker.
};

// Returns false on a timeout, and throws if one of `processes` exits.
bool WaitUntil(const ClusterDirectory& directory, const Processes& processes,
               std::chrono::seconds timeout, const std::function<bool()>& is_done) {
  const auto deadline = Clock::now() + timeout;
  // The leader's reply grows with the node count.
  const auto interval = 20ms + processes.size() * 250us;
  while (!is_done()) {
    CheckAreRunning(directory, processes);
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

// Returns an empty string if the cluster is ready.
std::string DescribeObstacle(const std::optional<LeaderView>& view) {
  if (!view) return "there is no leader";
  if (!view->absent_names.empty()) {
    return fmt::format("{} nodes have not joined, among them {}", view->absent_names.size(),
                       *view->absent_names.begin());
  }
  if (!view->joining_names.empty()) {
    return fmt::format("the etcd member of {} does not vote", *view->joining_names.begin());
  }
  return view->is_settled ? "" : "the leader's term has not settled";
}

// Returns false if the meta nodes have no catalog, and the directory is not new.
bool WaitUntilReady(const ClusterDirectory& directory, const Processes& processes,
                    std::chrono::seconds timeout) {
  ClusterObserver observer(directory);
  std::string obstacle;
  std::optional<bool> has_catalog;
  const auto is_ready = [&] {
    if (!has_catalog)
      has_catalog = observer.FindCatalog(fs::exists(directory.GetNewClusterMarker()));
    if (has_catalog == false) return true;
    if (has_catalog && fs::remove(directory.GetNewClusterMarker())) SyncPath(directory.GetPath());
    obstacle = DescribeObstacle(has_catalog ? observer.GetLeaderView(processes) : std::nullopt);
    return obstacle.empty();
  };
  if (WaitUntil(directory, processes, timeout, is_ready)) return has_catalog.value_or(true);
  throw Error(ErrorCode::kUnavailable, "the cluster is not ready after {} s: {}. See {}/logs",
              timeout.count(), obstacle, directory.GetPath().string());
}

// Returns once the leader sees the node in service, or has not seen it at all for kRejoinTimeout.
bool WaitForRejoin(const ClusterDirectory& directory, const Processes& processes) {
  ClusterObserver observer(directory);
  auto seen_at = Clock::now();
  return WaitUntil(directory, processes, kRestartTimeout, [&] {
    const std::optional<LeaderView> view = observer.GetLeaderView(processes);
    if (!view || !view->absent_names.empty()) return Clock::now() - seen_at > kRejoinTimeout;
    seen_at = Clock::now();
    return view->joining_names.empty();
  });
}

bool IsMetaMajorityRunning(const ClusterDirectory& directory) {
  const size_t running_count =
      std::ranges::count_if(directory.GetNodes(), [&](const NodeConfig& node) {
        return node.role == NodeRole::kMeta &&
               ProcessHandle::Load(GetPidPath(directory, node.name));
      });
  return 2 * running_count > directory.CountNodes(NodeRole::kMeta);
}

// Returns the start of the first `port_count` consecutive ports from `first_port` that no node has.
size_t SkipConfiguredPorts(const ClusterDirectory& directory, size_t first_port,
                           size_t port_count) {
  std::map<size_t, size_t> end_ports;  // By first port.
  for (const NodeConfig& node : directory.GetNodes()) {
    const size_t port = HostPort::Parse(node.address).port;
    end_ports[port] = port + (node.role == NodeRole::kMeta ? kMetaPortCount : kWorkerPortCount);
  }
  for (const auto& [port, end_port] : end_ports) {
    if (port < first_port + port_count) first_port = std::max(first_port, end_port);
  }
  return first_port;
}

// Writes the configuration, and returns the reservation of the new nodes' ports.
std::unique_ptr<PortReservation> Configure(ClusterDirectory& directory,
                                           const LocalClusterOptions& options) {
  const bool is_new = directory.GetNodes().empty();
  const size_t old_metas = directory.CountNodes(NodeRole::kMeta);
  const size_t old_workers = directory.CountNodes(NodeRole::kWorker);
  const size_t metas = options.meta_count.value_or(is_new ? kDefaultMetaCount : old_metas);
  const size_t workers = options.worker_count.value_or(is_new ? kDefaultWorkerCount : old_workers);
  if (!is_new && (metas != old_metas || workers < old_workers)) {
    throw Error(ErrorCode::kInvalidArgument,
                "{} holds {} meta nodes and {} workers with their data; only workers can be added",
                directory.GetPath().string(), old_metas, old_workers);
  }
  std::optional<size_t> first_port = options.base_port;
  if (!is_new && workers == old_workers && first_port &&
      first_port != HostPort::Parse(directory.GetNodes().front().address).port) {
    throw Error(ErrorCode::kInvalidArgument,
                "--base-port {} applies only to new nodes, and the existing ones start at {}",
                *first_port, directory.GetNodes().front().address);
  }
  const size_t port_count =
      (metas - old_metas) * kMetaPortCount + (workers - old_workers) * kWorkerPortCount;
  if (first_port) {
    *first_port += old_metas * kMetaPortCount + old_workers * kWorkerPortCount;
    first_port = SkipConfiguredPorts(directory, *first_port, port_count);
  }
  auto ports = std::make_unique<PortReservation>(port_count, first_port);

  std::vector<NodePlan> plans;
  uint16_t port = ports->GetFirstPort();
  for (size_t index = old_metas + old_workers; index < metas + workers; ++index) {
    const bool is_meta = index < metas;
    plans.push_back({is_meta ? NodeRole::kMeta : NodeRole::kWorker, kLoopbackHost, "", port});
    port += is_meta ? kMetaPortCount : kWorkerPortCount;
  }
  if (is_new) {
    directory.Create({.data_root = kDataRoot}, plans, options.settings);
  } else {
    directory.Update(plans, options.settings);
  }
  return ports;
}

}  // namespace

void StartLocalCluster(ClusterDirectory& directory, const LocalClusterOptions& options) {
  CheckIsLocal(directory);
  const std::string etcd_binary = options.settings.etcd_binary.value_or("");
  if (!etcd_binary.empty()) ReadSupportedEtcdVersion(etcd_binary);
  if (!options.should_only_configure) CheckRunningNodesHaveSettings(directory, options.settings);
  RaiseDescriptorLimit();
  const std::unique_ptr<PortReservation> ports = Configure(directory, options);
  if (options.should_only_configure) return;
  Processes processes;
  std::vector<ProcessHandle> started;
  try {
    for (const NodeConfig& node : directory.GetNodes()) {
      std::optional<ProcessHandle> process = ProcessHandle::Load(GetPidPath(directory, node.name));
      if (!process) process = started.emplace_back(StartNode(directory, node));
      processes.emplace(node.name, *process);
    }
    if (WaitUntilReady(directory, processes, options.timeout)) return;
  } catch (...) {
    StopProcesses(started);
    throw;
  }
  throw Error(ErrorCode::kConflict,
              "the nodes are running, but the meta nodes have no catalog. Stop them and put their "
              "data directories back, or run `dsgd cluster restore FILE` or, to start without "
              "models, `dsgd cluster create`, with --cluster {}",
              directory.GetClusterFile().string());
}

std::vector<ProcessHandle> ListLocalProcesses(const ClusterDirectory& directory) {
  std::vector<ProcessHandle> processes;
  for (const NodeConfig& node : directory.GetNodes()) {
    if (const auto process = ProcessHandle::Load(GetPidPath(directory, node.name))) {
      processes.push_back(*process);
    }
  }
  return processes;
}

size_t StopLocalCluster(const ClusterDirectory& directory) {
  const std::vector<ProcessHandle> processes = ListLocalProcesses(directory);
  if (processes.empty()) CheckIsLocal(directory);
  StopProcesses(processes);
  for (const NodeConfig& node : directory.GetNodes()) {
    fs::remove(GetPidPath(directory, node.name));
    fs::remove(GetRunningConfigPath(directory, node.name));
  }
  std::error_code error;  // Set if the directory also has the user's files.
  fs::remove(directory.GetPath() / "run", error);
  return processes.size();
}

int RestartLocalNode(const ClusterDirectory& directory, const std::string& name) {
  CheckIsLocal(directory);
  const auto node = std::ranges::find(directory.GetNodes(), name, &NodeConfig::name);
  if (node == directory.GetNodes().end()) {
    throw Error(ErrorCode::kNotFound, "{} has no node {:?}", directory.GetPath().string(), name);
  }
  if (const auto process = ProcessHandle::Load(GetPidPath(directory, name))) {
    StopProcesses({*process});
  }
  const Processes processes = {{name, StartNode(directory, *node)}};
  ClusterObserver observer(directory);
  if (!WaitUntil(directory, processes, kRestartTimeout,
                 [&] { return observer.RequestCluster(node->http_address).has_value(); })) {
    throw Error(ErrorCode::kUnavailable, "{} does not answer after {} s. See {}", name,
                kRestartTimeout.count(), GetLogPath(directory, name).string());
  }
  if (IsMetaMajorityRunning(directory) && !WaitForRejoin(directory, processes)) {
    throw Error(ErrorCode::kUnavailable,
                "{} runs, but its etcd member does not vote after {} s. See {}", name,
                kRestartTimeout.count(), GetLogPath(directory, name).string());
  }
  return processes.at(name).GetPid();
}

}  // namespace dsgd
