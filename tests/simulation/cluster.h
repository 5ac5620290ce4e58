// The real coordinator and workers on simulated processes, and a model of the leader election.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "blob/blob_service.h"
#include "coordinator/coordinator.h"
#include "protocol/coordinator_link.h"
#include "simulation/scenario.h"
#include "support/simulation/simulated_disk.h"
#include "support/simulation/simulated_meta_store.h"
#include "support/simulation/simulated_network.h"
#include "support/simulation/subdirectory_disk.h"
#include "worker/worker.h"

namespace dsgd {

// A node's name is also its address.
class SimulatedCluster {
 public:
  struct Leader {
    Leader(SimulatedEtcd& etcd, SimulatedProcess& loop, Network& network, size_t relay_group_count);

    const KeyValueMap snapshot;
    SimulatedMetaStore store;
    Coordinator coordinator;
    CallbackScope scope;
  };

  struct Process {
    Process(SimulatedCluster& cluster, const NodeIdentity& identity, SimulatedDisk& disk);

    SimulatedProcess loop;
    SimulatedProcess disk_executor;
    SubdirectoryDisk blob_files;
    SubdirectoryDisk segment_files;
    CacheEvictingDisk blob_disk{blob_files, segment_files};
    SimulatedNetwork network;
    CoordinatorLink link;
    BlobService blobs;
    std::optional<SegmentStore> segments;
    std::optional<Worker> worker;
    std::unique_ptr<Leader> leader;  // Set until it learns that its term has ended.
  };

  struct Node {
    // As in CountDurableCopies.
    bool HasDurableCopy(const Digest& digest) const;

    NodeIdentity identity;  // Of the newest process.
    SimulatedDisk disk;
    std::unique_ptr<Process> process;
    std::shared_ptr<const InputSource> input;  // If set, it replaces the scenario's inputs.
  };

  // Starts every node.
  SimulatedCluster(Simulator& simulator, const Scenario& scenario);

  std::string AddNode(NodeRole role);
  void StartProcess(const std::string& name);
  // Returns null if the node is down.
  Process* FindProcess(const std::string& name) const { return nodes.at(name).process.get(); }
  bool IsRunning(const std::string& name) const;
  // Returns the number of nodes that have an intact copy which would survive a loss of power. A
  // removal counts at once, although it is not synced.
  size_t CountDurableCopies(const Digest& digest) const;

  // The node of the newest term; empty during an election.
  const std::string& GetLeaderName() const { return leader_name_; }
  // Starts an election. The old leader learns of it after `notice_delay`.
  void EndTerm(Duration notice_delay);

  Simulator& simulator;
  const Scenario& scenario;
  SimulatedLinks links{simulator};
  SimulatedEtcd etcd{simulator};
  std::function<void(const std::string& name, const ProgressEvent&)> on_progress;
  std::function<void(const std::string& name, const VisitEvent&)> on_visit;  // May be empty.
  std::function<void(const std::string& name)> on_elected;
  std::vector<std::string> meta_names;
  std::vector<std::string> worker_names;
  std::map<std::string, Node> nodes;

 private:
  bool HasQuorum(const std::string& name) const;
  void RunElectionTick();
  void ElectLeader();

  std::string leader_name_;
  TimePoint lease_ends_at_;
  TimePoint election_at_;
};

}  // namespace dsgd
