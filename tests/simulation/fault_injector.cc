#include "simulation/fault_injector.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kForever = 1000h;
constexpr Duration kDiskProbeTime = 10s;  // Until a node notices that its disk works again.

// By Trigger: the probability that one event fires a fault. Frequent events have a low one.
constexpr std::array kFiringProbabilities = {1.0, 0.05, 0.1, 0.004, 0.03, 0.2, 0.1, 0.15, 0.7, 0.5};

std::vector<std::string> ListOthers(std::vector<std::string> names,
                                    const std::vector<std::string>& excluded) {
  std::erase_if(names, [&](const auto& name) { return std::ranges::count(excluded, name) > 0; });
  return names;
}

std::vector<std::string> Concatenate(std::vector<std::string> left,
                                     const std::vector<std::string>& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, const StoreHistory& history,
                             FailureTracker& failures, Clients& clients, SimulationRecord& record)
    : cluster_(cluster),
      simulator_(cluster.simulator),
      history_(history),
      failures_(failures),
      clients_(clients),
      record_(record) {}

void FaultInjector::StartSlowBurst() {
  for (const std::string& worker : cluster_.worker_names) {
    if (!cluster_.IsRunning(worker)) continue;
    DelayTasks(worker,
               simulator_.DrawBool(0.25) ? kMaxSlowTaskDelay : cluster_.scenario.max_task_delay);
  }
  simulator_.Schedule(simulator_.GetTime() + simulator_.DrawDuration(6s),
                      scope_.Bind([this] { StartSlowBurst(); }));
}

void FaultInjector::Start() {
  if (cluster_.scenario.has_slow_bursts) StartSlowBurst();
  for (const FaultPlan& fault : cluster_.scenario.faults) {
    if (fault.trigger != Trigger::kRandomTime) {
      pending_faults_.push_back(fault);
      continue;
    }
    simulator_.Schedule(simulator_.GetTime() + simulator_.DrawDuration(5s),
                        scope_.Bind([this, fault] { Fire(fault, ""); }));
  }
}

void FaultInjector::Signal(Trigger trigger, const std::string& name, double weight) {
  const auto fault = std::ranges::find(pending_faults_, trigger, &FaultPlan::trigger);
  if (fault == pending_faults_.end()) return;
  // Events at workers are more frequent in a larger cluster.
  const double scale =
      name.starts_with("worker") ? 4.0 / static_cast<double>(cluster_.worker_names.size()) : 1;
  if (!simulator_.DrawBool(kFiringProbabilities[static_cast<size_t>(trigger)] * scale * weight))
    return;
  const Duration max_delay =
      trigger >= Trigger::kLeaderChange
          ? 1500ms
          : DrawElement(simulator_, std::array{Duration::zero(), cluster_.links.max_delay,
                                               3 * cluster_.scenario.max_task_delay,
                                               2 * cluster_.etcd.max_latency});
  simulator_.Schedule(simulator_.GetTime() + simulator_.DrawDuration(max_delay),
                      scope_.Bind([this, plan = *fault, name] { Fire(plan, name); }));
  pending_faults_.erase(fault);
}

void FaultInjector::CrashFor(const std::string& name, Duration duration) {
  has_injected_fault_ = true;
  failures_.Update();
  Crash(name, /*keeps_disk=*/true, duration);
}

void FaultInjector::DestroyWorker(const std::string& worker) {
  has_injected_fault_ = true;
  failures_.Update();
  cluster_.nodes.at(worker).process.reset();
  cluster_.nodes.at(worker).disk.RestoreImage({});
  failures_.AddDiskFailure(worker);
  failures_.AddWorkerFailure(worker, simulator_.GetTime() + kForever);
}

void FaultInjector::PauseFor(const std::string& worker, Duration duration) {
  has_injected_fault_ = true;
  AddWorkerFailures({worker}, simulator_.GetTime() + duration);
  Pause(worker, simulator_.GetTime() + duration);
}

void FaultInjector::DelayTasks(const std::string& worker, Duration max_delay) {
  has_injected_fault_ = true;
  cluster_.FindProcess(worker)->loop.SetMaxTaskDelay(max_delay);
}

void FaultInjector::DelayLinks(const std::string& worker, Duration delay) {
  has_injected_fault_ = true;
  cluster_.links.send_delays[worker] = delay;
}

void FaultInjector::CutOffFor(const Names& workers, const Names& others, Duration duration) {
  has_injected_fault_ = true;
  AddWorkerFailures(workers, simulator_.GetTime() + duration);
  Partition(workers, ListOthers(others, workers), simulator_.GetTime() + duration,
            /*may_be_one_way=*/false);
}

void FaultInjector::CutOffMetaNodeFor(const std::string& meta_node, const Names& workers,
                                      Duration duration) {
  has_injected_fault_ = true;
  failures_.AddLinkFailure(meta_node, simulator_.GetTime() + duration);
  Partition({meta_node}, workers, simulator_.GetTime() + duration, /*may_be_one_way=*/false);
}

bool FaultInjector::PreemptFor(const std::string& worker, Duration downtime) {
  has_injected_fault_ = true;
  return preemptions_.Preempt(worker, downtime);
}

void FaultInjector::ReplaceWorker(const std::string& worker) {
  CrashFor(worker, {});
  cluster_.nodes.at(worker).disk.Erase();
}

void FaultInjector::AddWorker() {
  cluster_.StartProcess(cluster_.AddNode(NodeRole::kWorker));
  failures_.AddUnavailability(cluster_.worker_names.back(), simulator_.GetTime());
}

void FaultInjector::Fire(FaultPlan fault, const std::string& name) {
  failures_.Update();
  std::string worker = DrawElement(simulator_, cluster_.worker_names);
  if (name.starts_with("worker") && simulator_.DrawBool(0.5)) {
    worker = name;
  } else if (!last_target_.empty() && simulator_.DrawBool(0.5)) {
    worker = DrawNeighbours(last_target_, 2).back();
  }
  if (!Inject(fault.kind, worker)) return pending_faults_.push_back(fault);
  const char* kind_name = kFaultNames[static_cast<size_t>(fault.kind)];
  const char* trigger_name = kTriggerNames[static_cast<size_t>(fault.trigger)];
  spdlog::info("fault: {} at {} ({})", kind_name, trigger_name, worker);
  record_.CountPath(fmt::format("fault: {}", kind_name));
  record_.CountPath(fmt::format("fault at: {}", trigger_name));
  last_target_ = worker;
  has_injected_fault_ = true;
  Signal(Trigger::kOtherFault, "");
}

bool FaultInjector::Inject(FaultKind kind, const std::string& worker) {
  const TimePoint ends_at = DrawEndTime();
  const std::string node =
      simulator_.DrawBool(0.8) ? worker : DrawElement(simulator_, cluster_.meta_names);
  switch (kind) {
    case FaultKind::kLeaderCrash:
    case FaultKind::kLeaderPause:
    case FaultKind::kStaleLeader:
      return InjectLeaderFault(kind);
    case FaultKind::kCrash:
      return CrashWorkers({worker});
    case FaultKind::kTwoNeighbourCrash:
      return CrashWorkers(DrawNeighbours(worker, 2));
    case FaultKind::kThreeNeighbourCrash:
      return CrashWorkers(DrawNeighbours(worker, 3));
    case FaultKind::kPause:
      if (!cluster_.IsRunning(worker) || !CanFail({worker})) return false;
      AddWorkerFailures({worker}, ends_at);
      Pause(worker, ends_at);
      break;
    case FaultKind::kIsolation:
      return Isolate(worker);
    case FaultKind::kBrokenLink:
      return BreakLink(worker);
    case FaultKind::kMinorityPartition:
      return PartitionMinority(worker);
    case FaultKind::kDrain:
      return Drain(worker);
    case FaultKind::kJoin:
      AddWorker();
      break;
    case FaultKind::kSlowWorker:
      if (!cluster_.IsRunning(worker)) return false;
      cluster_.FindProcess(worker)->loop.SetMaxTaskDelay(kMaxSlowTaskDelay);
      break;
    case FaultKind::kFullDisk:
      failures_.AddUnavailability(node, ends_at + kDiskProbeTime);
      cluster_.nodes.at(node).disk.SetFull(true);
      ScheduleRecovery(ends_at, [this, node] { cluster_.nodes.at(node).disk.SetFull(false); });
      break;
    case FaultKind::kStalledDisk:
      return StallDisk(node);
    case FaultKind::kDiskBitFlip:
      return CorruptDisk(node);
    case FaultKind::kPowerCut:
      for (const auto& [name, entry] : cluster_.nodes) {
        if (entry.process) Crash(name, /*keeps_disk=*/true);
      }
      break;
    case FaultKind::kControlPlanePartition:
      AddWorkerFailures(cluster_.worker_names, ends_at);
      Partition(cluster_.worker_names,
                simulator_.DrawBool(0.5) ? Names{cluster_.GetLeaderName()} : cluster_.meta_names,
                ends_at);
      break;
    case FaultKind::kRowBitFlip:
      ++due_row_flip_count_;
      break;
    case FaultKind::kLeaderIsolation:
      return IsolateLeader(worker);
    case FaultKind::kFailingLinks:
      return BreakLinksInSequence(worker);
    case FaultKind::kPreemption:
      return PreemptWorkers(worker);
  }
  return true;
}

bool FaultInjector::InjectLeaderFault(FaultKind kind) {
  const std::string leader = cluster_.GetLeaderName();
  if (leader.empty() || !cluster_.IsRunning(leader)) return false;
  if (kind == FaultKind::kLeaderCrash) {
    Crash(leader, /*keeps_disk=*/false);
  } else if (kind == FaultKind::kLeaderPause) {
    Pause(leader, DrawEndTime());
  } else {
    cluster_.EndTerm(DrawEndTime() - simulator_.GetTime());
  }
  return true;
}

bool FaultInjector::CrashWorkers(const Names& names) {
  const auto is_down = [&](const std::string& name) { return !cluster_.FindProcess(name); };
  if (std::ranges::any_of(names, is_down) || !CanFail(names)) return false;
  for (const std::string& name : names) Crash(name, /*keeps_disk=*/false);
  return true;
}

bool FaultInjector::Isolate(const std::string& worker) {
  if (!CanFail({worker})) return false;
  const TimePoint ends_at = DrawEndTime();
  const Names workers = ListOthers(cluster_.worker_names, {worker});
  const Names peers = DrawElement(
      simulator_,
      std::array{workers, cluster_.meta_names, Concatenate(workers, cluster_.meta_names)});
  AddIsolationFailure(worker, peers, ends_at);
  Partition({worker}, peers, ends_at);
  return true;
}

bool FaultInjector::BreakLink(const std::string& worker) {
  const Names ends = DrawNeighbours(worker, 2);
  const std::string link_name = ends.front() + " to " + ends.back();
  if (ends.size() < 2 || !CanFail({link_name})) return false;
  const TimePoint ends_at = DrawEndTime();
  failures_.AddLinkFailure(link_name, ends_at);
  Partition({ends.front()}, {ends.back()}, ends_at);
  return true;
}

bool FaultInjector::IsolateLeader(const std::string& worker) {
  const std::string leader = cluster_.GetLeaderName();
  if (leader.empty() || !CanFail({leader})) return false;
  const size_t worker_count = cluster_.worker_names.size();
  const Names workers = DrawNeighbours(
      worker, simulator_.DrawBool(0.5) ? worker_count : 1 + simulator_.DrawInteger(worker_count));
  CutOffMetaNodeFor(leader, workers, DrawEndTime() - simulator_.GetTime());
  return true;
}

bool FaultInjector::BreakLinksInSequence(const std::string& worker) {
  if (!CanFail({worker})) return false;
  const Names peers = ListOthers(DrawNeighbours(worker, 4), {worker});
  const Duration interval = simulator_.DrawDuration(4s);
  const TimePoint ends_at = DrawEndTime() + interval * std::ssize(peers);
  AddIsolationFailure(worker, peers, ends_at);
  recovery_time_ = std::max(recovery_time_, ends_at);
  for (TimePoint time = simulator_.GetTime(); const std::string& peer : peers) {
    simulator_.Schedule(time, [=, this] { Partition({worker}, {peer}, ends_at); });
    time += interval;
  }
  return true;
}

bool FaultInjector::PartitionMinority(const std::string& worker) {
  const size_t max_count = cluster_.scenario.limits_failures ? 2 : cluster_.worker_names.size();
  const Names workers = DrawNeighbours(worker, 1 + simulator_.DrawInteger(max_count));
  if (cluster_.GetLeaderName().empty() || !CanFail(workers)) return false;
  Names minority = Concatenate(workers, {cluster_.GetLeaderName()});
  if (cluster_.meta_names.size() == 5)
    minority.push_back(DrawElement(simulator_, cluster_.meta_names));
  const TimePoint ends_at = DrawEndTime();
  AddWorkerFailures(workers, ends_at);
  Partition(minority, ListOthers(Concatenate(cluster_.worker_names, cluster_.meta_names), minority),
            ends_at);
  return true;
}

bool FaultInjector::Drain(const std::string& worker) {
  if (!failures_.StartDrain(worker)) return false;
  const TimePoint ends_at = DrawEndTime();
  recovery_time_ = std::max(recovery_time_, ends_at);
  clients_.SetDraining(worker, true, [=, this] {
    ScheduleRecovery(ends_at, [=, this] {
      clients_.SetDraining(worker, false, [=, this] { failures_.EndDrain(worker); });
    });
  });
  return true;
}

bool FaultInjector::PreemptWorkers(const std::string& worker) {
  if (!CanFail({kHandoverFailure}) || !CanDamageDisk(kHandoverFailure)) return false;
  const size_t worker_count = cluster_.worker_names.size();
  const size_t count =
      simulator_.DrawBool(0.7) ? (worker_count + 1) / 2 : 1 + simulator_.DrawInteger(worker_count);
  bool has_preempted = false;
  for (const std::string& name : DrawNeighbours(worker, count))
    has_preempted |= PreemptFor(name, DrawEndTime() - simulator_.GetTime());
  return has_preempted;
}

bool FaultInjector::StallDisk(const std::string& name) {
  if (!cluster_.IsRunning(name)) return false;
  StallDiskFor(name, DrawEndTime() - simulator_.GetTime());
  return true;
}

void FaultInjector::StallDiskFor(const std::string& name, Duration duration) {
  has_injected_fault_ = true;
  const TimePoint ends_at = simulator_.GetTime() + duration;
  failures_.AddUnavailability(name, ends_at + kDiskProbeTime);
  cluster_.FindProcess(name)->disk_executor.Pause();
  ScheduleRecovery(ends_at, [this, name] {
    if (SimulatedCluster::Process* process = cluster_.FindProcess(name))
      process->disk_executor.Resume();
  });
}

bool FaultInjector::CorruptDisk(const std::string& name) {
  SimulatedDisk& disk = cluster_.nodes.at(name).disk;
  const std::vector<FileEntry> files = disk.ListFiles();
  if (files.empty() || !CanDamageDisk(name)) return false;
  failures_.AddDiskFailure(name);
  for (const FileEntry& file : files) {
    if (simulator_.DrawBool(0.5)) disk.CorruptFile(file.name);
  }
  return true;
}

void FaultInjector::CorruptRows(Buffer& rows) {
  if (due_row_flip_count_ == 0 || !failures_.AreSegmentsReplicated() ||
      failures_.GetExpectedReplicaCount() < 2) {
    return;
  }
  --due_row_flip_count_;
  ++row_corruption_count_;
  if (cluster_.scenario.truncates_rows) {
    rows = rows.Slice(0, rows.size() - 1);
    return record_.CountPath("truncated parcel");
  }
  spdlog::info("a bit of a row flips");
  rows.mutable_data()[simulator_.DrawInteger(rows.size())] ^= std::byte{1}
                                                              << simulator_.DrawInteger(8);
}

bool FaultInjector::TakeRowCorruption() {
  if (row_corruption_count_ == 0) return false;
  --row_corruption_count_;
  return true;
}

bool FaultInjector::CanFail(const Names& workers) const {
  return !cluster_.scenario.limits_failures || failures_.CountWorkerFailures(workers) <= 2;
}

bool FaultInjector::CanDamageDisk(const std::string& name) const {
  return !cluster_.scenario.limits_failures || failures_.CountDiskFailures({name}) <= 2;
}

void FaultInjector::Crash(const std::string& name, bool keeps_disk,
                          std::optional<Duration> duration) {
  SimulatedCluster::Node& node = cluster_.nodes.at(name);
  const bool is_worker = node.identity.role == NodeRole::kWorker;
  node.process.reset();
  if (keeps_disk || simulator_.DrawBool(0.7)) node.disk.LosePower();
  const SimulatedDisk::Image old_disk =
      std::exchange(old_disks_[name], node.disk.GetDurableImage());
  bool is_permanent = false;
  if (!keeps_disk && CanDamageDisk(name) && simulator_.DrawBool(0.6)) {
    failures_.AddDiskFailure(name);
    is_permanent = is_worker && permanent_loss_count_ + 1 < cluster_.worker_names.size() &&
                   simulator_.DrawBool(0.4);
    const bool is_old = !is_permanent && !old_disk.empty();
    node.disk.RestoreImage(is_old ? old_disk : SimulatedDisk::Image());
    record_.CountPath(is_old ? "crash with an old disk" : "crash with a lost disk");
  }
  if (is_permanent) duration = kForever;
  const TimePoint restart_time = duration ? simulator_.GetTime() + *duration : DrawEndTime();
  spdlog::info("{} is down for {:.3f} s", name, ToSeconds(restart_time - simulator_.GetTime()));
  if (is_worker) failures_.AddWorkerFailure(name, restart_time);
  if (is_permanent) {
    ++permanent_loss_count_;
  } else {
    ScheduleRecovery(restart_time, [this, name] { cluster_.StartProcess(name); });
  }
}

void FaultInjector::Pause(const std::string& name, TimePoint ends_at) {
  spdlog::info("{} pauses for {:.3f} s", name, ToSeconds(ends_at - simulator_.GetTime()));
  cluster_.FindProcess(name)->loop.Pause();
  resume_times_[name] = ends_at;
  ScheduleRecovery(ends_at, [this, name, ends_at] {
    SimulatedCluster::Process* process = cluster_.FindProcess(name);
    if (process != nullptr && resume_times_[name] == ends_at) process->loop.Resume();
  });
}

void FaultInjector::Partition(const Names& left, const Names& right, TimePoint ends_at,
                              bool may_be_one_way) {
  const uint64_t direction = may_be_one_way ? simulator_.DrawInteger(4) : 2;
  spdlog::info("{} {} {} for {:.3f} s", fmt::join(left, ","),
               std::array{"-/>", "</-", "</>", "</>"}[direction], fmt::join(right, ","),
               ToSeconds(ends_at - simulator_.GetTime()));
  std::vector<decltype(SimulatedLinks::blocked)::iterator> links;
  for (const std::string& left_name : left) {
    for (const std::string& right_name : right) {
      if (direction != 1) links.push_back(cluster_.links.blocked.emplace(left_name, right_name));
      if (direction != 0) links.push_back(cluster_.links.blocked.emplace(right_name, left_name));
    }
  }
  ScheduleRecovery(ends_at, [this, links] {
    for (const auto link : links) cluster_.links.blocked.erase(link);
  });
}

void FaultInjector::AddWorkerFailures(const Names& workers, TimePoint ends_at) {
  for (const std::string& name : workers) failures_.AddWorkerFailure(name, ends_at);
}

// Nothing shows which end of a single link between two workers is the faulty one.
void FaultInjector::AddIsolationFailure(const std::string& worker, const Names& peers,
                                        TimePoint ends_at) {
  if (peers.size() == 1 && cluster_.nodes.at(peers[0]).identity.role == NodeRole::kWorker) {
    failures_.AddOnlyLinkFailure(worker, peers[0], ends_at);
  }
  failures_.AddWorkerFailure(worker, ends_at);
}

// The limits are around the timeouts of failure detection, the lease and recovery.
TimePoint FaultInjector::DrawEndTime() {
  return simulator_.GetTime() +
         simulator_.DrawDuration(
             DrawElement(simulator_, std::array<Duration, 5>{50ms, 1500ms, 2s, 6s, 25s}));
}

void FaultInjector::ScheduleRecovery(TimePoint time, std::function<void()> recover) {
  recovery_time_ = std::max(recovery_time_, time);
  simulator_.Schedule(time, std::move(recover));
}

FaultInjector::Names FaultInjector::DrawNeighbours(const std::string& worker, size_t count) {
  const Placement& placement = history_.state.placement();
  Names candidates;
  for (const auto& segment : placement.segments()) {
    Names members;
    for (const Member& member : segment.members())
      members.push_back(GetNode(placement, member.node()).name());
    if (std::ranges::count(members, worker) > 0 &&
        (candidates.empty() || simulator_.DrawBool(0.5))) {
      candidates = members;
    }
  }
  Names names = {worker};
  while (names.size() < std::min(count, cluster_.worker_names.size())) {
    candidates = ListOthers(candidates, names);
    if (candidates.empty()) candidates = ListOthers(cluster_.worker_names, names);
    names.push_back(DrawElement(simulator_, candidates));
  }
  return names;
}

}  // namespace dsgd
