#include "simulation/cluster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kElectionTickInterval = 50ms;
constexpr Duration kLeaderLease = 1s;  // A shorter pause does not end the term.

}  // namespace

SimulatedCluster::Leader::Leader(SimulatedEtcd& etcd, SimulatedProcess& loop, Network& network,
                                 size_t relay_group_count)
    : snapshot(etcd.StartTerm()),
      store(etcd, loop),
      coordinator(loop, loop, network, store, snapshot, {}, relay_group_count) {}

SimulatedCluster::Process::Process(SimulatedCluster& cluster, const NodeIdentity& identity,
                                   SimulatedDisk& disk)
    : loop(cluster.simulator),
      disk_executor(cluster.simulator),
      blob_files(disk, ""),
      segment_files(disk, "segments/"),
      network(cluster.links, loop, identity.address),
      link(identity, cluster.meta_names, loop, network),
      blobs(loop, network, link, blob_disk, disk_executor) {
  disk_executor.SetMaxTaskDelay(cluster.scenario.max_disk_delay);
  loop.SetMaxTaskDelay(cluster.scenario.max_task_delay);
  loop.SetMaxPostDelay(cluster.scenario.max_task_delay / 2);
  loop.SetThreadCount(identity.thread_count);
  if (identity.role != NodeRole::kWorker) return;
  segments.emplace(loop, blob_disk, disk_executor,
                   SegmentStoreOptions{cluster.scenario.segment_cache_bytes});
  worker.emplace(WorkerContext{
      .loop = loop,
      .network = network,
      .executor = loop,
      .copy_executor = loop,
      .link = link,
      .blobs = blobs,
      .segments = *segments,
      .on_progress = [&cluster, name = identity.name](
                         const ProgressEvent& event) { cluster.on_progress(name, event); },
      .on_visit =
          [&cluster, name = identity.name](const VisitEvent& event) {
            if (cluster.on_visit) cluster.on_visit(name, event);
          },
      .open_input =
          [&cluster, name = identity.name](const InputOptions& input, Objective,
                                           const AllowedRoots&) {
            const std::shared_ptr<const InputSource>& own_input = cluster.nodes.at(name).input;
            return own_input ? own_input : cluster.scenario.inputs.at(input.inputs[0]);
          },
      .column_part_count = cluster.scenario.column_part_count});
}

SimulatedCluster::SimulatedCluster(Simulator& simulator, const Scenario& scenario)
    : simulator(simulator), scenario(scenario) {
  links.max_delay = scenario.max_link_delay;
  links.max_bulk_delay = scenario.max_bulk_delay;
  etcd.max_latency = scenario.max_etcd_latency;
  while (meta_names.size() < scenario.meta_count) AddNode(NodeRole::kMeta);
  while (worker_names.size() < scenario.worker_count) AddNode(NodeRole::kWorker);
  for (const std::string& name : meta_names) links.packet_costs[name] = scenario.meta_packet_cost;
  for (const auto& [name, node] : nodes) StartProcess(name);
  simulator.Schedule({}, [this] { RunElectionTick(); });
}

std::string SimulatedCluster::AddNode(NodeRole role) {
  const bool is_meta = role == NodeRole::kMeta;
  std::vector<std::string>& names = is_meta ? meta_names : worker_names;
  std::string name = fmt::format("{}-{}", is_meta ? "meta" : "worker", names.size());
  const size_t host = names.size() / scenario.workers_per_host;
  if (!is_meta && scenario.workers_per_host > 1)
    name = fmt::format("host-{}:{}", host, names.size());
  const std::vector<uint32_t>& domains = scenario.host_domains;
  const size_t domain =
      domains.empty() ? host % scenario.domain_count : domains[host % domains.size()];
  NodeIdentity identity{.name = name,
                        .role = role,
                        .failure_domain = is_meta ? name : std::to_string(domain),
                        .address = name,
                        .http_address = name,
                        .thread_count = scenario.thread_count,
                        .memory_limit_bytes = scenario.memory_limit_bytes};
  if (const std::vector<double>& counts = scenario.cpu_counts; !counts.empty()) {
    identity.capacity.cpu_count = counts[names.size() % counts.size()];
  }
  nodes.emplace(name, Node{identity, SimulatedDisk(simulator)});
  names.push_back(name);
  return name;
}

void SimulatedCluster::StartProcess(const std::string& name) {
  Node& node = nodes.at(name);
  DSGD_CHECK(!node.process, "{} is already running", name);
  node.identity.incarnation = simulator.DrawInteger(UINT64_MAX);
  node.process = std::make_unique<Process>(*this, node.identity, node.disk);
}

bool SimulatedCluster::IsRunning(const std::string& name) const {
  const Process* process = FindProcess(name);
  return process != nullptr && !process->loop.IsPaused();
}

bool SimulatedCluster::Node::HasDurableCopy(const Digest& digest) const {
  const std::string file_name = digest.ToHex() + ".blob";
  return disk.HasFile(file_name) &&
         Digest::Compute(disk.ReadDurableContent(file_name).AsText()) == digest;
}

size_t SimulatedCluster::CountDurableCopies(const Digest& digest) const {
  return std::ranges::count_if(
      nodes, [&](const auto& entry) { return entry.second.HasDurableCopy(digest); });
}

void SimulatedCluster::EndTerm(Duration notice_delay) {
  Process* process = FindProcess(std::exchange(leader_name_, {}));
  election_at_ = simulator.GetTime() + simulator.DrawDuration(1s);
  if (process == nullptr || !process->leader) return;
  process->loop.PostAfter(notice_delay,
                          process->leader->scope.Bind([process] { process->leader.reset(); }));
}

bool SimulatedCluster::HasQuorum(const std::string& name) const {
  const size_t peer_count = std::ranges::count_if(meta_names, [&](const std::string& peer) {
    return IsRunning(peer) && links.IsOpen(name, peer) && links.IsOpen(peer, name);
  });
  return IsRunning(name) && 2 * peer_count > meta_names.size();
}

void SimulatedCluster::RunElectionTick() {
  const TimePoint now = simulator.GetTime();
  simulator.Schedule(now + kElectionTickInterval, [this] { RunElectionTick(); });
  if (leader_name_.empty()) return now >= election_at_ ? ElectLeader() : void();
  Process* process = FindProcess(leader_name_);
  if (process == nullptr || !process->leader || process->leader->store.HasResigned())
    return EndTerm({});
  if (HasQuorum(leader_name_)) {
    lease_ends_at_ = now + kLeaderLease;
  } else if (!process->loop.IsPaused() || now > lease_ends_at_) {
    process->leader->store.CutOff();
    EndTerm(simulator.DrawDuration(2 * kLeaderLease));
  }
}

void SimulatedCluster::ElectLeader() {
  const std::string name = DrawElement(simulator, meta_names);
  if (!HasQuorum(name)) return;
  Process& process = *FindProcess(name);
  process.leader.reset();
  process.leader =
      std::make_unique<Leader>(etcd, process.loop, process.network, scenario.relay_group_count);
  spdlog::info("{} leads term {}", name, etcd.term);
  leader_name_ = name;
  lease_ends_at_ = simulator.GetTime() + kLeaderLease;
  on_elected(name);
}

}  // namespace dsgd
