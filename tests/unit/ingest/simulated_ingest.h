// Runs Ingest on simulated workers, with random task order and packet delays.
#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "ingest/cache/snapshot.h"
#include "ingest/ingest.h"
#include "support/simulation/simulated_network.h"

namespace dsgd {

class SimulatedIngest {
 public:
  SimulatedIngest(IngestSpec spec, uint64_t seed, std::vector<Buffer> initial_shards = {})
      : simulator(seed), results(spec.worker_count), initial_shards_(std::move(initial_shards)) {
    spec.initial_shard_count = initial_shards_.size();
    spec.max_direct_worker_count = 80;  // So that small clusters exercise the relays.
    spec_ = spec;
    for (spec.worker_index = 0; spec.worker_index < spec.worker_count; ++spec.worker_index) {
      Worker& worker = *workers.emplace_back(std::make_unique<Worker>(links, spec.worker_index));
      worker.network.SetReceiver(Channel::kIngest, [&worker](const Address& sender, Packet packet) {
        if (worker.ingest) worker.ingest->Receive(std::stoul(sender), std::move(packet));
      });
      worker.ingest.emplace(spec, worker.process, worker.process,
                            CreateCallbacks(worker, spec.worker_index));
    }
  }

  // Gives the worker's index to a new Ingest. Packets of the old one may still arrive, and those
  // for it may reach the new one. Returns whether every other worker can serve it.
  bool Replace(uint32_t index) {
    spec_.replacements.push_back(index);
    spec_.worker_index = index;
    Worker& worker = *workers[index];
    if (results[index].summary.grid_size > 0) --finished_count;
    results[index] = {};
    worker.ingest.emplace(spec_, worker.process, worker.process, CreateCallbacks(worker, index));
    return std::ranges::all_of(workers, [&](const auto& other) {
      return other->ingest->SetReplacements(spec_.replacements);
    });
  }

  // Returns the result of each worker, or throws the first failure.
  std::vector<IngestResult> Run() {
    EXPECT_TRUE(simulator.RunUntil([&] { return failure || finished_count == workers.size(); },
                                   std::chrono::minutes(10)));
    if (failure) throw *failure;
    return results;
  }

  struct Worker {
    Worker(SimulatedLinks& links, uint32_t index)
        : process(links.simulator), network(links, process, std::to_string(index)) {}

    SimulatedProcess process;
    SimulatedNetwork network;
    std::optional<Ingest> ingest;
    std::set<uint32_t> peers;
  };

  Simulator simulator;
  SimulatedLinks links{simulator};
  std::vector<std::unique_ptr<Worker>> workers;
  std::vector<IngestResult> results;
  size_t finished_count = 0;
  std::optional<Error> failure;
  // With IngestSpec::cache, worker i offers those whose index is i modulo the number of workers.
  std::vector<std::vector<Buffer>> snapshots;
  std::vector<std::vector<Buffer>> snapshot_copies;
  size_t load_count = 0;
  // May change a packet before it is sent.
  std::function<void(Packet&)> on_send = [](Packet&) {};

 private:
  std::vector<StoredSnapshot> ListSnapshots(uint32_t worker) {
    std::vector<StoredSnapshot> listed;
    for (const auto* stored : {&snapshots, &snapshot_copies}) {
      for (size_t index = worker; index < stored->size(); index += workers.size()) {
        const std::vector<Buffer>& buffers = (*stored)[index];
        if (buffers.empty()) continue;
        listed.push_back({buffers[0], shuffle::CountBytes(buffers), stored == &snapshot_copies,
                          [=, this](const auto& on_loaded) {
                            ++load_count;
                            workers[worker]->process.Submit([=] { on_loaded(buffers); });
                          }});
      }
    }
    return listed;
  }

  IngestCallbacks CreateCallbacks(Worker& worker, uint32_t index) {
    return {.send =
                [this, &worker](uint32_t peer, Packet packet, std::function<void()> on_delivered) {
                  worker.peers.insert(peer);
                  on_send(packet);
                  worker.network.Send(std::to_string(peer), Channel::kIngest, std::move(packet),
                                      std::move(on_delivered));
                },
            .fetch_initial_shard =
                [this, &worker](uint32_t shard, const std::function<void(Buffer)>& on_fetched) {
                  worker.process.Submit([=, this] { on_fetched(initial_shards_[shard]); });
                },
            .list_snapshots =
                [this, &worker, index](const auto& on_listed) {
                  worker.process.Submit([=, this] { on_listed(ListSnapshots(index)); });
                },
            .on_finished =
                [this, index](IngestResult result) {
                  results[index] = std::move(result);
                  ++finished_count;
                },
            .on_failed = [this](const Error& error) { failure = error; }};
  }

  IngestSpec spec_;
  std::vector<Buffer> initial_shards_;
};

}  // namespace dsgd
