// Measures the metadata layer on five local meta nodes: start-up, failover and rejoin times, and
// how often the leader changes without a fault.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "../tests/unit/meta/local_meta_cluster.h"
#include "meta/etcd_json.h"
#include "meta/etcd_member_process.h"
#include "net/http_client.h"

namespace dsgd {
namespace {

constexpr size_t kNodeCount = 5;
using Samples = std::map<std::string, std::vector<double>>;

double MeasureSeconds(const std::function<void()>& work) {
  const TimePoint start = std::chrono::steady_clock::now();
  work();
  return ToSeconds(std::chrono::steady_clock::now() - start);
}

// Moves raft leadership to the member of node `index`.
void MoveRaftLeader(const LocalMetaCluster& cluster, size_t index) {
  const MetaServiceConfig config = cluster.GetConfig(index);
  HttpClient client({.tls = config.tls.Read()});
  const auto call = [&](const MetaNodeAddress& node, const std::string& method, const Json& body) {
    return client.Send({"POST", GetEtcdClientUrl(node) + "/v3/maintenance/" + method, body.dump()});
  };
  WaitUntil("raft leadership has moved", [&] {
    const Json status = call(config.nodes[index], "status", Json::object()).ParseJson();
    const std::string id = status.at("header").at("member_id");
    if (status.value("leader", "") == id) return true;
    for (const auto& node : config.nodes) call(node, "transfer-leadership", {{"targetID", id}});
    return false;
  });
}

// Each trial has its own cluster, because frequent leader changes lengthen the election timeout.
void RunTrial(bool is_pause, bool is_raft_leader, Samples& samples) {
  LocalMetaCluster cluster(kNodeCount);
  samples["bootstrap"].push_back(MeasureSeconds([&] { cluster.StartAll(); }));
  const size_t leader = cluster.WaitForWrite();
  MoveRaftLeader(cluster, is_raft_leader ? leader : (leader + 1) % kNodeCount);
  std::this_thread::sleep_for(std::chrono::milliseconds(1000 + (std::random_device()() % 500)));
  const std::string fault = fmt::format("{} leader with raft {}", is_pause ? "pause" : "kill",
                                        is_raft_leader ? "leader" : "follower");
  samples[fault].push_back(MeasureSeconds([&] {
    if (is_pause) {
      cluster.SetPaused(leader, true);
    } else {
      cluster.Kill(leader);
    }
    cluster.WaitForWrite();
  }));
  cluster.Kill(leader);
  samples["rejoin one node"].push_back(MeasureSeconds([&] { cluster.StartAll(); }));
  cluster.KillAll();
  samples["restart all nodes"].push_back(MeasureSeconds([&] { cluster.StartAll(); }));
  DSGD_CHECK(cluster.GetLostKeys().empty());
}

void RunWithoutFaults(int seconds, const std::string& etcd_binary) {
  LocalMetaCluster cluster(kNodeCount, etcd_binary);
  cluster.StartAll();
  std::this_thread::sleep_for(std::chrono::seconds(seconds));
  fmt::print("{} s without faults: {} terms, {} writes (10 ms apart)\n", seconds,
             cluster.GetTermCount(), cluster.GetWriteCount());
}

}  // namespace
}  // namespace dsgd

int main(int argc, char** argv) try {
  int trial_count = 10;
  int steady_seconds = 10;
  std::string etcd_binary = DSGD_ETCD_BINARY;
  CLI::App app("Measures coordinator failover");
  app.add_option("--trials", trial_count, "Trials of each fault");
  app.add_option("--steady-seconds", steady_seconds, "Duration of the run without faults");
  app.add_option("--steady-etcd", etcd_binary, "etcd for that run, or a wrapper that slows it");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);

  dsgd::Samples samples;
  for (int trial = 0; trial < 4 * trial_count; ++trial) {
    dsgd::RunTrial(trial % 2 == 1, trial % 4 >= 2, samples);
  }
  for (auto& [name, seconds] : samples) {
    std::ranges::sort(seconds);
    fmt::print("{:34} median {:.2f} s, worst {:.2f} s, {} trials\n", name,
               seconds[seconds.size() / 2], seconds.back(), seconds.size());
  }
  dsgd::RunWithoutFaults(steady_seconds, etcd_binary);
} catch (const std::exception& error) {
  spdlog::error("{}", error.what());
  return 1;
}
