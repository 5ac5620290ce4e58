// Runs VisitProtocol on modelled workers and links, in virtual time and without a kernel.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "worker/visits/visit_protocol.h"

namespace dsgd {

struct VisitClusterShape {
  uint32_t worker_count = 40;
  uint32_t grid_size = 2048;
  uint32_t part_count = 1;
  uint32_t replica_count = 3;
  uint32_t domain_count = 0;  // Workers take the domains in turn. With 0, each has its own.
  size_t thread_count = 8;
  size_t visit_thread_count = SIZE_MAX;  // The most that one visit can use.
  double audit_fraction = 0;
  double block_seconds = 1e-5;     // On all threads of a worker.
  double column_seconds = 0.02;    // On a link, which carries one part at a time each way.
  double pair_column_seconds = 0;  // The least between two workers, if the network limits that.
  double delay_seconds = 1e-4;     // One way.
  // Returns by how much a worker's visits are slower at a time.
  std::function<double(uint32_t worker, double seconds)> get_slowdown = [](uint32_t, double) {
    return 1.0;
  };
  // By worker, if not empty: the factor on column_seconds, and a further delay of what it receives.
  std::vector<double> link_slowdowns;
  std::vector<double> receiver_delays;
  // Returns a part's ratings over those of the mean part.
  std::function<double(const ColumnPart&)> get_part_weight = [](const ColumnPart&) { return 1.0; };
};

class VisitCluster {
 public:
  struct Worker {
    std::unique_ptr<VisitProtocol> protocol;
    std::vector<double> cpu_idle_at;                         // By group of threads.
    std::map<uint32_t, std::deque<VisitBatch>> send_queues;  // By receiver. They take turns.
    double sender_idle_at = 0;
    double receiver_idle_at = 0;
    uint64_t block_count = 0;
  };

  // The segments have their replicas as in a ring without failures.
  explicit VisitCluster(VisitClusterShape shape) : shape_(std::move(shape)) {
    placement.set_generation(1);
    for (uint32_t index = 0; index < shape_.worker_count; ++index) {
      placement.add_nodes()->set_domain_id(shape_.domain_count > 0 ? index % shape_.domain_count
                                                                   : index);
      auto& segment = *placement.add_segments();
      for (uint32_t offset = 0; offset < std::min(shape_.replica_count, shape_.worker_count);
           ++offset) {
        Member& member = *segment.add_members();
        member.set_node((index + shape_.worker_count - offset) % shape_.worker_count);
        member.set_stage(Member::IN_SYNC);
      }
      workers.emplace_back().protocol = std::make_unique<VisitProtocol>(
          VisitParameters{.grid = {shape_.grid_size, shape_.worker_count},
                          .part_count = shape_.part_count,
                          .local_node = index,
                          .copy_count = shape_.replica_count,
                          .thread_count = shape_.thread_count,
                          .audit_fraction = shape_.audit_fraction},
          [this, index](uint32_t part, const PartState& state) {
            if (on_stored) on_stored(index, part, state);
          });
    }
  }

  // Runs until nothing is left to do, and returns the seconds.
  double RunEpoch() {
    const auto shared_placement = std::make_shared<const Placement>(placement);
    for (Worker& worker : workers) {
      worker.protocol->SetPlacement(shared_placement);
      worker.protocol->GetInventory();
      worker.protocol->SetStalledNodes(stalled_nodes);
      worker.protocol->SetCut({});
    }
    for (uint32_t index = 0; index < workers.size(); ++index) Poll(index);
    while (!events_.empty()) {
      auto event = events_.extract(events_.begin());
      seconds_ = event.key();
      event.mapped()();
    }
    return seconds_;
  }

  uint32_t CountStates(uint32_t worker) const {
    uint32_t count = 0;
    for (uint32_t part = 0; part < shape_.grid_size * shape_.part_count; ++part) {
      const uint32_t position = workers[worker].protocol->GetState(part).position;
      count += position > 0 && position < shape_.grid_size ? 1 : 0;
    }
    return count;
  }

  Placement placement;
  std::vector<Worker> workers;
  std::set<uint32_t> stalled_nodes;  // As the workers are told. They still answer.
  std::function<void(uint32_t worker, uint32_t part, const PartState&)> on_stored;
  std::function<void(uint32_t worker, const Visit&)> on_visit;
  // The states that crossed a link.
  uint64_t trainer_copy_count = 0;
  uint64_t final_copy_count = 0;
  uint64_t witness_copy_count = 0;

 private:
  VisitProtocol& AdvanceTime(uint32_t index) {
    workers[index].protocol->AdvanceTime(
        TimePoint(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds_))));
    return *workers[index].protocol;
  }

  void Poll(uint32_t index) {
    Worker& worker = workers[index];
    while (const std::optional<Visit> visit = worker.protocol->StartVisit())
      RunVisit(index, *visit);
    for (auto& [receiver, batch] : worker.protocol->TakeMessages()) {
      for (int state = 0; state < batch.message.states_size(); ++state) {
        VisitBatch part{.attachments = {batch.attachments[state]}};
        *part.message.add_states() = batch.message.states(state);
        Send(index, receiver, std::move(part));
      }
      batch.message.clear_states();
      Send(index, receiver, {batch.message});
    }
  }

  void RunVisit(uint32_t index, const Visit& visit) {
    if (on_visit) on_visit(index, visit);
    Worker& worker = workers[index];
    worker.block_count += visit.end_position - visit.input.position;
    worker.cpu_idle_at.resize(std::max<size_t>(1, shape_.thread_count / shape_.visit_thread_count));
    double& idle_at = *std::ranges::min_element(worker.cpu_idle_at);
    idle_at = std::max(idle_at, seconds_);
    idle_at += (visit.audit_end_position - visit.input.position) * shape_.block_seconds *
               static_cast<double>(worker.cpu_idle_at.size()) / shape_.part_count *
               shape_.get_part_weight(visit.part) * shape_.get_slowdown(index, idle_at) *
               (0.8 + 0.4 * static_cast<double>(random_()) / std::mt19937::max());
    VisitOutput output{visit.input};
    output.state.position = visit.end_position;
    if (visit.end_position > 0) output.state.packed = packed_;
    if (visit.audit_end_position > visit.end_position) output.audit = {visit.audit_end_position};
    events_.emplace(idle_at, [this, index, part = visit.part.GetId(), output] {
      AdvanceTime(index).FinishVisit(part, output);
      Poll(index);
    });
  }

  double GetPartSeconds(uint32_t worker) const {
    return shape_.column_seconds / shape_.part_count *
           (shape_.link_slowdowns.empty() ? 1 : shape_.link_slowdowns[worker]);
  }

  void Send(uint32_t sender, uint32_t receiver, VisitBatch batch) {
    if (!batch.attachments.empty() && !batch.attachments[0].empty()) {
      const proto::visit::PartState& state = batch.message.states(0);
      ++(state.is_for_trainer()                 ? trainer_copy_count
         : state.position() == shape_.grid_size ? final_copy_count
                                                : witness_copy_count);
      std::deque<VisitBatch>& queue = workers[sender].send_queues[receiver];
      queue.push_back(std::move(batch));
      if (queue.size() == 1) TransferState(sender, receiver);
      return;
    }
    Deliver(sender, receiver, std::move(batch), seconds_);
  }

  void TransferState(uint32_t sender, uint32_t receiver) {
    const double start = std::max(workers[sender].sender_idle_at, seconds_);
    workers[sender].sender_idle_at = start + GetPartSeconds(sender);
    const double end = std::max(workers[sender].sender_idle_at,
                                seconds_ + shape_.pair_column_seconds / shape_.part_count);
    // The receiver's link takes the packet in the order in which the transfers start.
    events_.emplace(start, [this, sender, receiver, end] {
      double& idle_at = workers[receiver].receiver_idle_at;
      idle_at = std::max(idle_at, seconds_) + GetPartSeconds(receiver);
      Deliver(sender, receiver, workers[sender].send_queues[receiver].front(),
              std::max(idle_at, end));
    });
    events_.emplace(end, [this, sender, receiver] {
      std::deque<VisitBatch>& queue = workers[sender].send_queues[receiver];
      queue.pop_front();
      if (!queue.empty()) TransferState(sender, receiver);
    });
  }

  void Deliver(uint32_t sender, uint32_t receiver, VisitBatch batch, double sent_at) {
    if (!shape_.receiver_delays.empty()) sent_at += shape_.receiver_delays[receiver];
    events_.emplace(sent_at + shape_.delay_seconds,
                    [this, sender, receiver, batch = std::move(batch)] {
                      AdvanceTime(receiver).Receive(sender, batch);
                      Poll(receiver);
                    });
  }

  const VisitClusterShape shape_;
  const Buffer packed_ = Buffer::CopyFrom("rows");
  std::mt19937 random_{1};
  std::multimap<double, std::function<void()>> events_;
  double seconds_ = 0;
};

}  // namespace dsgd
