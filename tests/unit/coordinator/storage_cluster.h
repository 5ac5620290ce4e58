// Simulated nodes with real links and blob services, and the leader's part of blob storage.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "blob/blob_directory.h"
#include "blob/blob_service.h"
#include "coordinator/catalog/version_catalog.h"
#include "coordinator/membership/membership.h"
#include "support/simulation/simulated_disk.h"
#include "support/simulation/simulated_meta_store.h"
#include "support/simulation/simulated_network.h"

namespace dsgd {

// Nodes named "meta-N" are meta nodes. The first of them leads at the start.
struct StorageCluster {
  // Runs tasks in any order or, with a `task_duration`, one after another.
  struct DiskExecutor : Executor {
    explicit DiskExecutor(SimulatedProcess& process) : loop(process) {}

    void Submit(std::function<void()> task) override {
      if (task_duration == Duration::zero()) return loop.Submit(std::move(task));
      idle_at = std::max(idle_at, loop.GetTime()) + task_duration;
      loop.PostAfter(idle_at - loop.GetTime(), std::move(task));
    }
    size_t GetThreadCount() const override { return 1; }

    SimulatedProcess& loop;
    Duration task_duration{};
    TimePoint idle_at;
  };

  struct Process {
    Process(StorageCluster& cluster, const NodeIdentity& identity, Disk& disk)
        : loop(cluster.simulator),
          network(cluster.links, loop, identity.address),
          link(identity, {"meta-0", "meta-1", "meta-2"}, loop, network),
          blobs(loop, network, link, disk, disk_executor) {}

    SimulatedProcess loop;
    DiskExecutor disk_executor{loop};
    SimulatedNetwork network;
    CoordinatorLink link;
    BlobService blobs;
  };

  struct Leader {
    Leader(SimulatedEtcd& etcd, Process& process)
        : snapshot(etcd.StartTerm()),
          store(etcd, process.loop),
          membership(etcd.term, process.loop, process.network),
          blobs(process.loop, membership,
                [this](auto on_confirmed) { store.Commit({}, std::move(on_confirmed)); }),
          versions(process.loop, store, blobs, snapshot) {}

    KeyValueMap snapshot;
    SimulatedMetaStore store;
    Membership membership;
    BlobDirectory blobs;
    VersionCatalog versions;
  };

  // Worker N is in the failure domain N % domain_count.
  StorageCluster(size_t worker_count, size_t domain_count, uint64_t seed = 0) : simulator(seed) {
    for (size_t index = 0; index < 3; ++index) AddNode(fmt::format("meta-{}", index), index + 100);
    for (size_t index = 0; index < worker_count; ++index) {
      AddNode(fmt::format("worker-{}", index), index % domain_count);
    }
    ElectLeader("meta-0");
    simulator.RunFor(std::chrono::seconds(2));
  }

  void AddNode(const std::string& name, size_t domain) {
    domains[name] = std::to_string(domain);
    disks.try_emplace(name, simulator);
    StartNode(name);
  }

  void StartNode(const std::string& name) {
    processes.erase(name);
    const NodeIdentity identity{
        .name = name,
        .role = name.starts_with("meta") ? NodeRole::kMeta : NodeRole::kWorker,
        .failure_domain = domains.at(name),
        .address = name,
        .http_address = name,
        .incarnation = simulator.DrawInteger(UINT64_MAX),
        .memory_limit_bytes = memory_limit_bytes};
    processes.try_emplace(name, *this, identity, disks.at(name));
  }

  void ElectLeader(const std::string& name) {
    leader.reset();
    leader = std::make_unique<Leader>(etcd, processes.at(name));
    if (etcd.term == 1) return;
    for (const auto& [node_name, process] : processes) {
      leader->membership.AddKnownNode(process.link.GetIdentity());
    }
  }

  Digest Store(const std::string& text, const std::vector<std::string>& node_names) {
    const Digest digest = Digest::Compute(text);
    for (const std::string& name : node_names) {
      processes.at(name).blobs.Store(digest, Buffer::CopyFrom(text));
    }
    return digest;
  }

  // Returns the nodes, dead ones too, whose disks hold an intact copy.
  std::vector<std::string> ListIntactCopies(const Digest& digest) {
    std::vector<std::string> names;
    const std::string file = digest.ToHex() + ".blob";
    for (auto& [name, disk] : disks) {
      if (std::ranges::count(disk.ListFiles(), file, &FileEntry::name) > 0 &&
          Digest::Compute(disk.ReadFile(file).AsText()) == digest) {
        names.push_back(name);
      }
    }
    return names;
  }

  Simulator simulator;
  SimulatedLinks links{simulator};
  SimulatedEtcd etcd{simulator};
  uint64_t memory_limit_bytes = UINT64_MAX;  // Of the nodes that start from now on.
  std::map<std::string, std::string> domains;
  std::map<std::string, SimulatedDisk> disks;
  std::map<std::string, Process> processes;
  std::unique_ptr<Leader> leader;
};

}  // namespace dsgd
