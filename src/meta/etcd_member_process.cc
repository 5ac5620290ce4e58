#include "meta/etcd_member_process.h"

#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <numeric>
#include <thread>
#include <utility>

#include "net/address.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxLogBytes = 16 << 20;
// etcd randomizes each election timeout up to twice its value.
constexpr int kSuspensionInRaftElectionTimeouts = 5;

std::string FormatUrl(const std::string& host, uint16_t port) {
  return "https://" + HostPort{host, port}.ToString();
}

}  // namespace

std::string GetEtcdClientUrl(const MetaNodeAddress& node) {
  return FormatUrl(HostPort::Parse(node.peer_address).host, node.etcd_client_port);
}

std::string GetEtcdPeerUrl(const MetaNodeAddress& node) {
  return FormatUrl(HostPort::Parse(node.peer_address).host, node.etcd_peer_port);
}

EtcdMemberProcess::EtcdMemberProcess(MetaServiceConfig config, size_t node_index)
    : config_(std::move(config)),
      node_(config_.nodes[node_index]),
      directory_(config_.data_directory),
      log_path_(config_.data_directory / "etcd.log") {
  CheckBinary();
}

EtcdMemberProcess::~EtcdMemberProcess() { Stop(); }

proto::meta::DiskState EtcdMemberProcess::StopAndInspect() {
  Stop();
  CheckBinary();
  proto::meta::DiskState disk = directory_.RecoverAndInspect();
  const std::string node_name = directory_.ReadNodeName();
  disk.set_is_of_other_node(!node_name.empty() && node_name != node_.name);
  return disk;
}

void EtcdMemberProcess::Bootstrap(uint64_t generation) {
  CheckBinary();
  directory_.BeginEmptyReplacement();
  directory_.CommitReplacement(generation);
  directory_.WriteRestartHistory({});
  // A new member first queries its peers in URL order until one answers, and loses a second on each
  // that is starting too. So the first in that order starts early.
  if (std::ranges::min(config_.nodes, {}, GetEtcdPeerUrl).name != node_.name) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  std::vector<size_t> node_indices(config_.nodes.size());
  std::iota(node_indices.begin(), node_indices.end(), 0);
  Start({"--initial-cluster-state=new", FormatInitialCluster(node_indices),
         fmt::format("--initial-cluster-token={}-{}", config_.cluster_id, generation)});
}

void EtcdMemberProcess::JoinAsLearner(const proto::meta::Admission& admission,
                                      const proto::meta::RestartHistory& history) {
  CheckBinary();
  directory_.BeginEmptyReplacement();
  directory_.WriteRestartHistory(history);
  // Without a log, etcd takes its id from the first peer that answers, whose list may be stale.
  // With one, it waits for the raft leader, whose requests carry the URL to reply to.
  directory_.CreateEmptyLog(admission.etcd_cluster_id(), admission.etcd_member_id());
  Start({"--initial-cluster-state=existing"});
}

// "existing" keeps etcd from bootstrapping if the directory has vanished since it was inspected.
void EtcdMemberProcess::Restart(const proto::meta::RestartHistory& history) {
  CheckBinary();
  directory_.WriteRestartHistory(history);
  Start({"--initial-cluster-state=existing"});
}

void EtcdMemberProcess::ForceNewCluster(LogPosition skipped_position, bool is_database_suspect) {
  CheckBinary();
  directory_.BeginSeedReplacement(skipped_position);
  directory_.WriteRestartHistory({});
  if (is_database_suspect) directory_.DeleteDatabaseIfLogIsComplete();
  Start({"--initial-cluster-state=existing", "--force-new-cluster"});
}

void EtcdMemberProcess::CheckRunning() {
  int status = 0;
  if (pid_ && waitpid(*pid_, &status, WNOHANG) != 0) pid_.reset();
  if (!pid_) {
    throw Error(ErrorCode::kUnavailable, "etcd exited with {} {}; see {}",
                WIFSIGNALED(status) ? "signal" : "status",
                WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status), log_path_.string());
  }
  std::error_code ignored;
  if (fs::file_size(log_path_, ignored) > kMaxLogBytes) fs::resize_file(log_path_, 0, ignored);
}

void EtcdMemberProcess::SuspendForRaftElection() {
  if (!pid_) return;
  kill(*pid_, SIGSTOP);
  std::this_thread::sleep_for(kSuspensionInRaftElectionTimeouts *
                              std::chrono::milliseconds(config_.election_timeout.milliseconds));
  kill(*pid_, SIGCONT);
}

// A package upgrade may replace the binary while the node runs.
void EtcdMemberProcess::CheckBinary() {
  std::error_code error;
  const fs::file_time_type modification_time = fs::last_write_time(config_.etcd_binary, error);
  if (error || modification_time != binary_modification_time_) {
    version_ = ReadSupportedEtcdVersion(config_.etcd_binary);
    binary_modification_time_ = modification_time;
  }
  const auto stored_version = directory_.ReadVersion();
  if (stored_version > version_) {
    throw Error(ErrorCode::kInvalidArgument,
                "etcd {} wrote {}, but etcd_binary {} is version {}, and etcd cannot be downgraded",
                stored_version->ToString(), directory_.GetPath().string(),
                config_.etcd_binary.string(), version_.ToString());
  }
}

void EtcdMemberProcess::Start(const std::vector<std::string>& extra_arguments) {
  std::vector<std::string> arguments = GetCommonArguments();
  arguments.insert(arguments.end(), extra_arguments.begin(), extra_arguments.end());
  directory_.WriteVersion(version_);
  directory_.WriteNodeName(node_.name);
  pid_ = SpawnEtcd(std::move(arguments), log_path_);
}

// etcd syncs what it acknowledges, and its orderly shutdown can take seconds without a quorum.
void EtcdMemberProcess::Stop() {
  if (!pid_) return;
  kill(*pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(*pid_, nullptr, 0));
  pid_.reset();
}

std::string EtcdMemberProcess::FormatInitialCluster(const std::vector<size_t>& node_indices) const {
  std::vector<std::string> members;
  members.reserve(node_indices.size());
  for (const size_t index : node_indices) {
    members.push_back(config_.nodes.at(index).name + "=" + GetEtcdPeerUrl(config_.nodes[index]));
  }
  return fmt::format("--initial-cluster={}", fmt::join(members, ","));
}

std::vector<std::string> EtcdMemberProcess::GetCommonArguments() const {
  std::vector<std::string> arguments = {
      config_.etcd_binary,
      "--name=" + node_.name,
      "--data-dir=" + directory_.GetPath().string(),
      "--listen-client-urls=" + FormatUrl(config_.listen_host, node_.etcd_client_port),
      "--listen-peer-urls=" + FormatUrl(config_.listen_host, node_.etcd_peer_port),
      "--advertise-client-urls=" + GetEtcdClientUrl(node_),
      "--initial-advertise-peer-urls=" + GetEtcdPeerUrl(node_),
      // A peer's source address need not be the address in its certificate.
      "--experimental-peer-skip-client-san-verification",
      "--heartbeat-interval=50",
      fmt::format("--election-timeout={}", config_.election_timeout.milliseconds),
      "--pre-vote",
      // The check refuses to add a member while any other is down. PlanMembershipChange keeps the
      // quorum instead.
      "--strict-reconfig-check=false",
      // Above MetaStore's limit, and below the 10 MiB that etcd can read back from its log.
      "--max-request-bytes=9437184",
      "--max-txn-ops=1024",
      // At a quota etcd refuses every put, so no leader could be elected to delete anything.
      "--quota-backend-bytes=-1",
      "--auto-compaction-mode=revision",
      "--auto-compaction-retention=1000",
      "--snapshot-count=5000",
      "--max-wals=2",
      "--logger=zap",
      "--log-level=error",  // At "warn", etcd logs a line for every gateway request.
  };
  std::filesystem::path ca_path = config_.tls.ca_path;
  if (exists(ca_path.parent_path() / kMetaAuthorityFileName))
    ca_path.replace_filename(kMetaAuthorityFileName);
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + ca_path.string());
    arguments.push_back(prefix + "cert-file=" + config_.tls.certificate_path);
    arguments.push_back(prefix + "key-file=" + config_.tls.private_key_path);
  }
  return arguments;
}

}  // namespace dsgd
