// Workers and blobs for the tests of a run's parts, whose state a test sets directly.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "coordinator/run/run_state.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {

class FakeWorkers final : public WorkerView {
 public:
  struct Worker {
    Node node;
    NodeHealth health = NodeHealth::kHealthy;
    Status status;
    bool is_leaving = false;
    bool is_slow = false;
    bool is_refusing = false;
    bool is_awaited = false;
    uint64_t memory_limit_bytes = UINT64_MAX;
  };

  explicit FakeWorkers(size_t count) {
    while (processes.size() < count) Start("worker-" + std::to_string(processes.size()));
  }

  void Start(const std::string& name) {
    for (Worker& worker : processes) {
      if (worker.node.name() == name) worker.health = NodeHealth::kGone;
    }
    Node& node = processes.emplace_back().node;
    node.set_name(name);
    node.set_incarnation(processes.size() - 1);
  }

  const Status* FindStatus(const Node& node) const override {
    return GetHealth(node) >= NodeHealth::kUnreachable ? nullptr
                                                       : &processes[node.incarnation()].status;
  }
  NodeHealth GetHealth(const Node& node) const override {
    return processes[node.incarnation()].health;
  }
  uint64_t GetMemoryLimit(const Node& node) const override {
    return processes[node.incarnation()].memory_limit_bytes;
  }
  uint64_t GetMinMemoryBytes() const override { return UINT64_MAX; }
  size_t CountExpectedWorkers() const override {
    return processes.size() - std::ranges::count(processes, NodeHealth::kGone, &Worker::health);
  }
  size_t CountAbsentWorkers() const override {
    return ListWorkers(NodeHealth::kUnreachable).size();
  }
  size_t CountExcludedWorkers() const override { return 0; }
  bool MayGainWorkers() const override {
    return ListHealthyWorkers().size() < CountExpectedWorkers();
  }
  TimePoint GetLastSessionChange() const override { return {}; }
  bool IsCutOff(const Node&) const override { return false; }
  std::set<WorkerLink> GetBrokenLinks() const override { return {}; }
  bool IsRefusing(const Node& node) const override {
    return processes[node.incarnation()].is_refusing;
  }
  Duration GetEarlierSilence(const Node& /*node*/) const override { return {}; }
  bool IsAwaited(const Node& node) const override {
    return processes[node.incarnation()].is_awaited;
  }
  bool HasSession(const std::string& name) const override {
    return std::ranges::any_of(processes, [&](const Worker& worker) {
      return worker.node.name() == name && worker.health <= NodeHealth::kRetiring;
    });
  }
  bool IsLeaving(const Node& node) const override {
    return processes[node.incarnation()].is_leaving;
  }
  bool IsSlow(const Node& node) const override { return processes[node.incarnation()].is_slow; }
  size_t CountSlowWorkers() const override {
    return std::ranges::count_if(processes, &Worker::is_slow);
  }

  // Every member has what its stage waits for.
  ReplicaContent GetContent(const Node& /*node*/, uint32_t /*segment*/,
                            const Member& member) const override {
    return member.stage() == Member::COPYING ? ReplicaContent::kRatings : ReplicaContent::kRows;
  }

  std::vector<Node> ListHealthyWorkers() const override {
    return ListWorkers(NodeHealth::kHealthy);
  }
  std::vector<Node> ListRetiringWorkers() const override {
    return ListWorkers(NodeHealth::kRetiring);
  }
  std::vector<Node> ListWorkers(NodeHealth health) const {
    std::vector<Node> nodes;
    for (const Worker& worker : processes) {
      if (worker.health == health) nodes.push_back(worker.node);
    }
    return nodes;
  }

  std::vector<Worker> processes;  // By incarnation.
};

class FakeBlobs final : public BlobView {
 public:
  bool AreReadable(const std::vector<Digest>& /*digests*/) const override { return are_readable; }
  bool HasUrgentHandover() const override { return has_urgent_handover; }
  bool AreDurable(const std::vector<Digest>& /*digests*/) const override { return are_durable; }
  std::map<std::string, size_t> CountCopiesByNode(
      const std::vector<Digest>& /*digests*/) const override {
    return {};
  }

  ReleaseHandle AddWriterReference(std::vector<Digest> digests, size_t /*writer_count*/) override {
    reference_count += digests.size();
    return MakeReleaseHandle([this, count = digests.size()] { reference_count -= count; });
  }
  bool HaveExtraCopies(const std::vector<Digest>& /*digests*/) const override {
    return are_durable;
  }
  ReleaseHandle AddCheckpointReference(std::vector<Digest> digests) override {
    return AddWriterReference(std::move(digests), /*writer_count=*/3);
  }
  ReleaseHandle SuspendDeletion() override {
    ++suspension_count;
    return MakeReleaseHandle([this] { --suspension_count; });
  }

  bool are_readable = true;
  bool has_urgent_handover = false;
  bool are_durable = false;
  size_t reference_count = 0;
  size_t suspension_count = 0;
};

// Returns the state of a job that trains one segment, with a replica on each of `workers`.
inline RunState CreateTrainingState(const FakeWorkers& workers) {
  RunState state;
  state.set_phase(RunState::TRAINING);
  state.set_timer(RunState::TRAIN);
  state.set_attempt(1);
  Placement& placement = *state.mutable_placement();
  placement.set_generation(1);
  auto& segment = *placement.add_segments();
  for (const FakeWorkers::Worker& worker : workers.processes) {
    Member& member = *segment.add_members();
    member.set_node(FindOrAddNode(placement, worker.node));
    member.set_stage(Member::IN_SYNC);
  }
  return state;
}

template <typename Step>
bool IsWaiting(const Step& step) {
  return step.index() == 0;
}

}  // namespace dsgd
