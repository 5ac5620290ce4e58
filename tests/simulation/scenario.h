// Everything that a seed decides before the simulation starts: cluster, jobs and faults.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/membership/relay_groups.h"
#include "coordinator/records/job_request.h"
#include "io/input_source.h"
#include "support/simulation/simulator.h"

namespace dsgd {

// The event that a fault is aimed at.
enum class Trigger : uint8_t {
  kRandomTime,
  kIngest,
  kFirstReplication,
  kMidPass,
  kBarrier,
  kRepair,
  kCheckpoint,
  kCommit,
  kLeaderChange,
  kOtherFault,
};
inline constexpr std::array kTriggerNames = {
    "random time", "ingest", "first replication", "mid-pass",     "barrier", "repair",
    "checkpoint",  "commit", "leader change",     "another fault"};

enum class FaultKind : uint8_t {
  // These three leave every replica alone.
  kLeaderCrash,
  kLeaderPause,
  kStaleLeader,  // A new leader is elected while the old one keeps running.
  kCrash,
  kTwoNeighbourCrash,
  kPause,
  kIsolation,  // One worker loses all its links, or those to one role, in one or both directions.
  kBrokenLink,
  kMinorityPartition,
  kDrain,
  kJoin,
  kSlowWorker,
  kFullDisk,
  kStalledDisk,
  kDiskBitFlip,
  // These three exceed two failures.
  kThreeNeighbourCrash,
  kPowerCut,
  kControlPlanePartition,  // No worker reaches the leader, or any meta node.
  kRowBitFlip,
  // Only seeds from kFirstLinkFaultSeed on select these two. Each is one failure.
  kLeaderIsolation,  // The leader loses its links to some or all workers.
  kFailingLinks,     // One worker loses its links to the other workers, one after another.
  // Only seeds from kFirstPreemptionSeed on select it. Up to all workers get a notice.
  kPreemption,
};
inline constexpr std::array kFaultNames = {"leader crash",
                                           "leader pause",
                                           "stale leader",
                                           "crash",
                                           "two neighbours crash",
                                           "pause",
                                           "isolation",
                                           "broken link",
                                           "minority partition",
                                           "drain",
                                           "join",
                                           "slow worker",
                                           "full disk",
                                           "stalled disk",
                                           "disk bit flip",
                                           "three neighbours crash",
                                           "power cut",
                                           "control plane partition",
                                           "row bit flip",
                                           "leader isolation",
                                           "failing links",
                                           "preemption"};

inline constexpr uint64_t kFirstLinkFaultSeed = 100'000;
inline constexpr uint64_t kFirstPreemptionSeed = 200'000;
// From this seed on, every job trains plays, and some clusters are larger.
inline constexpr uint64_t kFirstPlaysSeed = 300'000;
// From this seed to the next range, every job has visits, a changing quarter of the workers is
// slow, and faults are aimed at the times with late replicas.
inline constexpr uint64_t kFirstSlowBurstSeed = 500'000;
// From this seed on, the coordinator also expects repairs to be as slow as in a large job.
inline constexpr uint64_t kFirstSlowRepairSeed = 600'000;
// From this seed on, there are more jobs, with priorities. The ranges above repeat after it.
inline constexpr uint64_t kFirstPrioritySeed = 1'000'000;

struct FaultPlan {
  FaultKind kind;
  Trigger trigger;
};

struct JobPlan {
  JobRequest request;
  Duration submit_delay{};
  uint32_t submitter_count = 1;          // They share the request id.
  std::optional<Duration> cancel_delay;  // From the first acknowledgement.
  // Both count from the report that the job has a candidate. Each submitter promotes it twice.
  std::optional<Duration> promotion_delay;
  std::optional<Duration> candidate_deletion_delay;
};

struct Scenario {
  static Scenario Draw(Simulator& simulator, uint64_t seed);
  std::string Describe() const;

  uint32_t meta_count = 3;
  uint32_t worker_count = 1;
  uint32_t domain_count = 1;
  std::vector<uint32_t> host_domains;  // By host, repeated as needed. It overrides `domain_count`.
  uint32_t workers_per_host = 1;       // With more, the workers are named "host-H:INDEX".
  uint32_t thread_count = 1;
  uint32_t column_part_count = 1;
  uint64_t memory_limit_bytes = UINT64_MAX;
  std::optional<std::string> expected_job_error;  // A part of the error of a job that may fail.
  bool needs_memory_of_all_workers = false;  // An ingest on fewer may restart without a failure.
  uint64_t segment_cache_bytes = UINT64_MAX;
  // By worker, repeated as needed. If empty, the speeds are unknown.
  std::vector<double> cpu_counts;
  size_t relay_group_count = kDefaultRelayGroupCount;  // With fewer, small clusters have relays.
  Duration meta_packet_cost{};                         // See SimulatedLinks::packet_costs.
  Duration max_link_delay{};
  Duration max_bulk_delay{};
  float reported_send_rate = 0;  // If it is not 0, it replaces WorkerStatus.send_rate.
  Duration max_task_delay{};
  Duration max_disk_delay{};
  Duration max_etcd_latency{};
  std::vector<JobPlan> jobs;
  std::map<std::string, std::shared_ptr<const InputSource>> inputs;  // By path.
  std::vector<FaultPlan> faults;
  bool targets_item_epochs = false;  // Only visits signal Trigger::kMidPass.
  bool has_slow_bursts = false;      // Trigger::kMidPass is signalled only while a replica is late.
  bool truncates_rows = false;       // kRowBitFlip removes a byte from the parcel instead.
  bool limits_failures = true;       // A fault waits while it would be a third overlapping failure.
};

template <typename Values>
auto DrawElement(Simulator& simulator, const Values& values) {
  return *std::next(std::begin(values), simulator.DrawInteger(std::size(values)));
}

}  // namespace dsgd
