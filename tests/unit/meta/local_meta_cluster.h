// Meta nodes with real etcd members and TCP connections, each on its own thread of this process.
// Every leader writes continually, and every new leader's snapshot is checked against the writes
// that earlier terms acknowledged. Tests and the failover benchmark share it.
#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

#include "meta/meta_service.h"
#include "net/address.h"
#include "net/tcp_network.h"

namespace dsgd {

inline void WaitUntil(const std::string& description, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(120);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw Error(ErrorCode::kUnavailable, "timed out waiting until {}", description);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

// DSGD_TEST_ETCD selects another etcd than the bundled one; see `make test-etcd`.
inline std::string GetEtcdBinaryUnderTest() {
  const char* path = std::getenv("DSGD_TEST_ETCD");
  return path != nullptr ? path : DSGD_ETCD_BINARY;
}

class LocalMetaCluster {
 public:
  explicit LocalMetaCluster(size_t node_count,
                            const std::string& etcd_binary = GetEtcdBinaryUnderTest())
      : nodes_(node_count) {
    // A loopback address of its own keeps other programs from taking the ports of a stopped node.
    std::random_device random;
    config_.listen_host =
        fmt::format("127.{}.{}.{}", 1 + (random() % 250), random() % 250, 1 + (random() % 250));
    directory_ = std::filesystem::temp_directory_path() / ("dsgd-meta-" + GenerateToken());
    std::filesystem::create_directories(directory_);
    const CertifiedKey authority = GenerateCertificateAuthority();
    config_.tls = TlsFiles::InDirectory(directory_);
    config_.tls.Write(
        {authority.certificate_pem, IssueCertificate(authority, "meta", {config_.listen_host})});
    config_.etcd_binary = etcd_binary;
    const std::vector<uint16_t> ports = FindFreePorts(3 * node_count);
    for (size_t index = 0; index < node_count; ++index) {
      config_.nodes.push_back({fmt::format("meta-{}", index),
                               HostPort{config_.listen_host, ports[3 * index]}.ToString(),
                               ports[(3 * index) + 1], ports[(3 * index) + 2]});
    }
  }

  ~LocalMetaCluster() {
    KillAll();
    std::filesystem::remove_all(directory_);
  }

  // Applies to the nodes that start afterwards.
  void SetEtcdBinary(const std::string& path) { config_.etcd_binary = path; }

  MetaServiceConfig GetConfig(size_t index) const {
    MetaServiceConfig config = config_;
    config.node_name = config.nodes[index].name;
    config.data_directory = directory_ / config.node_name;
    return config;
  }

  void Start(size_t index) { Start(index, GetConfig(index)); }

  void Start(size_t index, const MetaServiceConfig& config) {
    Node& node = *(nodes_[index] = std::make_unique<Node>());
    node.network = std::make_unique<TcpNetwork>(
        node.loop, TcpNetworkOptions{.listen_address = config.nodes[index].peer_address,
                                     .credentials = config.tls.Read()});
    node.service = std::make_unique<MetaService>(
        config, node.loop, *node.network,
        LeadershipCallbacks{[this, &node, index](MetaStore& store, const KeyValueMap& snapshot) {
                              node.is_leader = true;
                              CheckSnapshot(store, snapshot);
                              WriteContinually(node, index, store);
                            },
                            [&node] {
                              node.is_leader = false;
                              node.term_scope.CancelAll();
                            }});
    node.thread = std::thread([&node] { node.loop.Run(); });
  }

  // Starts the nodes that are not running, and waits until all vote and a write succeeds.
  void StartAll() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (!nodes_[index]) Start(index);
    }
    for (size_t index = 0; index < nodes_.size(); ++index) WaitForState(index, "voting");
    WaitForWrite();
  }

  void Kill(size_t index) {
    if (!nodes_[index]) return;
    SignalEtcd(index, SIGKILL);
    nodes_[index]->loop.Stop();
    SetLoopPaused(index, false);
    nodes_[index]->thread.join();
    nodes_[index].reset();
  }

  void KillAll() {
    for (size_t index = 0; index < nodes_.size(); ++index) SignalEtcd(index, SIGKILL);
    for (size_t index = 0; index < nodes_.size(); ++index) Kill(index);
  }

  // Pauses or resumes both the main loop and the loop that renews the term.
  void SetLoopPaused(size_t index, bool is_paused) {
    Node& node = *nodes_[index];
    SetMainLoopPaused(index, is_paused);
    if (is_paused) node.service->GetRenewalLoop().Post([&node] { node.is_paused.wait(true); });
  }

  void SetMainLoopPaused(size_t index, bool is_paused) {
    Node& node = *nodes_[index];
    node.is_paused = is_paused;
    node.is_paused.notify_all();
    if (is_paused) node.loop.Post([&node] { node.is_paused.wait(true); });
  }

  void SetPaused(size_t index, bool is_paused) {
    SignalEtcd(index, is_paused ? SIGSTOP : SIGCONT);
    SetLoopPaused(index, is_paused);
  }

  // Signals the child of this process that has the node's data directory, if there is one.
  // After SIGSTOP, it waits until all of the child's threads have stopped.
  void SignalEtcd(size_t index, int signal_number) const {
    const std::string argument = "--data-dir=" + GetConfig(index).data_directory.string();
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::ifstream children(task.path() / "children");
      for (pid_t pid = 0; children >> pid;) {
        std::string command_line;
        std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), command_line);
        if (command_line.find(argument) == std::string::npos) continue;
        kill(pid, signal_number);
        if (siginfo_t state{}; signal_number == SIGSTOP) {
          TEMP_FAILURE_RETRY(waitid(P_PID, pid, &state, WSTOPPED | WEXITED | WNOWAIT));
        }
      }
    }
  }

  void WipeDisk(size_t index) const {
    std::filesystem::remove_all(GetConfig(index).data_directory);
  }

  // Copies the directory of a node, which keeps running as the same member.
  void BackUpDisk(size_t index) const {
    SignalEtcd(index, SIGSTOP);
    std::filesystem::copy(GetConfig(index).data_directory, GetBackupPath(index),
                          std::filesystem::copy_options::recursive);
    SignalEtcd(index, SIGCONT);
  }

  void RestoreDisk(size_t index) const {
    WipeDisk(index);
    std::filesystem::rename(GetBackupPath(index), GetConfig(index).data_directory);
  }

  std::string GetState(size_t index) {
    std::string state;
    RunOnLoop(nodes_[index]->loop, [&] { state = nodes_[index]->service->DescribeMemberState(); });
    return state;
  }

  void WaitForState(size_t index, const std::string& prefix) {
    WaitUntil(fmt::format("node {} is '{}'", index, prefix),
              [&] { return GetState(index).starts_with(prefix); });
  }

  bool IsLeader(size_t index) const { return nodes_[index]->is_leader; }
  uint64_t GetWriteCount() const { return write_count_; }
  uint64_t GetTermCount() const { return term_count_; }

  // Waits for a write that was issued after this call, and returns the index of its leader.
  size_t WaitForWrite() const {
    const uint64_t expected_count = write_count_ + 2;
    WaitUntil("a write is acknowledged", [&] { return write_count_ >= expected_count; });
    return leader_index_;
  }

  // Returns the acknowledged keys that a later term's snapshot lacked.
  std::vector<std::string> GetLostKeys() const {
    const std::scoped_lock lock(mutex_);
    return lost_keys_;
  }

 private:
  struct Node {
    AsioEventLoop loop;
    std::unique_ptr<TcpNetwork> network;
    std::unique_ptr<MetaService> service;
    CallbackScope term_scope;
    std::atomic<bool> is_leader = false;
    std::atomic<bool> is_paused = false;
    std::thread thread;
  };

  std::vector<uint16_t> FindFreePorts(size_t count) const {
    std::vector<int> sockets;
    std::vector<uint16_t> ports;
    while (ports.size() < count) {
      sockaddr_in address{.sin_family = AF_INET,
                          .sin_addr = {inet_addr(config_.listen_host.c_str())}};
      socklen_t size = sizeof(address);
      auto* generic_address = reinterpret_cast<sockaddr*>(&address);
      sockets.push_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
      DSGD_CHECK(bind(sockets.back(), generic_address, size) == 0);
      DSGD_CHECK(getsockname(sockets.back(), generic_address, &size) == 0);
      ports.push_back(ntohs(address.sin_port));
    }
    for (const int descriptor : sockets) close(descriptor);
    return ports;
  }

  std::filesystem::path GetBackupPath(size_t index) const {
    return directory_ / fmt::format("backup-{}", index);
  }

  void WriteContinually(Node& node, size_t index, MetaStore& store) {
    const std::string key = GenerateToken().substr(0, 16);
    store.Commit({{key, "value"}}, [=, this, &node, &store] {
      {
        const std::scoped_lock lock(mutex_);
        acknowledged_keys_.push_back(key);
      }
      leader_index_ = index;
      ++write_count_;
      node.loop.PostAfter(
          std::chrono::milliseconds(10),
          node.term_scope.Bind([=, this, &node, &store] { WriteContinually(node, index, store); }));
    });
  }

  // A stale leader may read an old snapshot, but then cannot commit. So the keys that a snapshot
  // lacks count as lost once its term has committed.
  void CheckSnapshot(MetaStore& store, const KeyValueMap& snapshot) {
    const std::scoped_lock lock(mutex_);
    ++term_count_;
    std::vector<std::string> missing_keys = acknowledged_keys_;
    std::erase_if(missing_keys, [&](const std::string& key) { return snapshot.contains(key); });
    store.Commit({}, [this, missing_keys] {
      const std::scoped_lock commit_lock(mutex_);
      lost_keys_.insert(lost_keys_.end(), missing_keys.begin(), missing_keys.end());
    });
  }

  std::filesystem::path directory_;
  MetaServiceConfig config_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::atomic<uint64_t> write_count_ = 0;
  std::atomic<uint64_t> term_count_ = 0;
  std::atomic<size_t> leader_index_ = 0;
  mutable std::mutex mutex_;
  std::vector<std::string> acknowledged_keys_;
  std::vector<std::string> lost_keys_;
};

}  // namespace dsgd
