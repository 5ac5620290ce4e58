// The history of the meta store, decoded from its transactions, and the checks that need only it.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "base/json.h"
#include "coordinator/run/run_state.pb.h"
#include "meta/meta_store.h"
#include "protocol/placement.h"
#include "simulation/record.h"

namespace dsgd {

using RunOrder = std::pair<uint64_t, uint64_t>;
using VersionId = std::pair<std::string, uint64_t>;

struct StoredVersion {
  std::string job_id;
  std::string digest;
  std::vector<Digest> shards;
  bool is_deleted = false;
};

struct StoredCandidate {
  std::string model;
  StoredVersion content;  // It is deleted once the candidate is promoted or has expired.
  std::optional<uint64_t> promoted_number;
  bool was_deleted_by_request = false;  // Neither a version nor a candidate has replaced it.
};

struct StoredJob {
  Json request;
  uint64_t sequence = 0;
  Json final_status;  // Null until the job has finished.
  std::map<uint32_t, RunOrder> attempts;
};

// What one transaction changed.
struct StoreChange {
  std::optional<proto::run::RunState> previous_state;  // Set if the run's state was written.
  // Set instead if the run was suspended: its last state before that.
  std::optional<proto::run::RunState> state_before_suspension;
  std::vector<proto::run::EpochRecord> epochs;
  const StoredVersion* version = nullptr;  // The version or the candidate of the finished job.
  const StoredVersion* promoted_version = nullptr;
  std::string finished_job_id;
};

struct StoreHistory {
  StoreChange Apply(const std::vector<MetaWrite>& writes, SimulationRecord& record);
  // Returns null if no such placement was committed.
  const Placement* FindPlacement(const RunOrder& run, uint64_t generation) const;
  // Returns the shards of the versions and candidates that are not deleted.
  std::vector<Digest> ListLiveShards() const;
  // Returns those and the blobs of the running and the suspended jobs' checkpoints.
  std::vector<Digest> ListNeededBlobs() const;
  bool IsTraining() const { return state.phase() == proto::run::RunState::TRAINING; }

  std::string running_job_id;
  proto::run::RunState state;  // Of the running job; empty without one.
  std::map<std::string, proto::run::RunState> suspended_states;  // By job id.
  std::map<std::pair<RunOrder, uint64_t>, Placement> placements;
  std::map<std::string, StoredJob> jobs;
  std::map<VersionId, StoredVersion> versions;
  std::map<std::string, StoredCandidate> candidates;  // By job id.
};

}  // namespace dsgd
