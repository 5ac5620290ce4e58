// The etcd child process of a meta node, and its data directory.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "meta/etcd_binary.h"
#include "meta/etcd_directory.h"
#include "meta/meta_service.h"
#include "meta/supervisor.pb.h"

namespace dsgd {

std::string GetEtcdClientUrl(const MetaNodeAddress& node);
std::string GetEtcdPeerUrl(const MetaNodeAddress& node);

// Methods block and throw Error. Call them on one thread: etcd is killed when that thread exits.
// The constructor and each method that inspects or starts the member first check the version of
// `config.etcd_binary`, and throw kInvalidArgument with the directory unchanged if it is
// unsuitable.
class EtcdMemberProcess {
 public:
  EtcdMemberProcess(MetaServiceConfig config, size_t node_index);
  ~EtcdMemberProcess();

  // Kills etcd, if it runs, and returns what its disk holds.
  proto::meta::DiskState StopAndInspect();

  // These two start from an empty directory.
  void Bootstrap(uint64_t generation);
  void JoinAsLearner(const proto::meta::Admission& admission,
                     const proto::meta::RestartHistory& history = {});
  // These two start from the existing directory.
  void Restart(const proto::meta::RestartHistory& history = {});
  void ForceNewCluster(LogPosition skipped_position = {}, bool is_database_suspect = false);

  // Until this call, StopAndInspect undoes JoinAsLearner and ForceNewCluster. See EtcdDirectory.
  void CommitReplacement(uint64_t generation) { directory_.CommitReplacement(generation); }
  void MarkDamaged() { directory_.MarkDamaged(); }

  // Throws if etcd has exited. Also bounds the size of its log file.
  void CheckRunning();

  // Suspends etcd for long enough that the other members elect a raft leader.
  void SuspendForRaftElection();

 private:
  void CheckBinary();
  void Start(const std::vector<std::string>& extra_arguments);
  void Stop();
  std::string FormatInitialCluster(const std::vector<size_t>& node_indices) const;
  std::vector<std::string> GetCommonArguments() const;

  const MetaServiceConfig config_;
  const MetaNodeAddress node_;
  EtcdDirectory directory_;
  const std::filesystem::path log_path_;
  EtcdVersion version_;
  std::optional<std::filesystem::file_time_type> binary_modification_time_;
  std::optional<pid_t> pid_;
};

}  // namespace dsgd
