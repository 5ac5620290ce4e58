#include "simulation/store_history.h"

#include <set>

#include "base/proto.h"
#include "coordinator/jobs/job_run.h"

namespace dsgd {
namespace {

void CountRestorePaths(const proto::run::RunState& previous, const proto::run::RunState& state,
                       SimulationRecord& record) {
  using proto::job::RestoreOrder;
  using proto::run::RunState;
  if (previous.phase() != RunState::INGESTING || state.phase() == RunState::WAITING) return;
  const bool is_restart = !previous.summary_json().empty();
  if (previous.restore().step() != RestoreOrder::LOAD) {
    if (is_restart && state.phase() == RunState::TRAINING)
      record.CountPath("restart with another ingest");
    if (!is_restart && state.reused_partition_count() > 0)
      record.CountPath("further job with cached partitions");
  } else if (state.phase() == RunState::INGESTING) {
    record.CountPath("stored segment fails to load");
  } else {
    record.CountPath(is_restart ? "restart with stored segments"
                                : "further job with stored segments");
    if (state.has_resumed_checkpoint()) record.CountPath("stored segments and a checkpoint");
    const auto& loaders = state.restore().loaders();
    if (std::ssize(std::set(loaders.begin(), loaders.end())) < loaders.size()) {
      record.CountPath("one worker loads two stored segments");
    }
  }
}

void ApplySuspension(StoreHistory& history, const std::string& job_id, StoreChange& change,
                     SimulationRecord& record) {
  const proto::run::RunState& state = history.suspended_states[job_id] =
      std::exchange(history.state, {});
  const proto::run::RunState& previous =
      change.state_before_suspension.emplace(std::exchange(change.previous_state, {}).value());
  history.running_job_id.clear();
  record.Require(GetPhase(previous) != RunPhase::kCommitting, "{} is suspended in its commit",
                 job_id);
  record.Require(
      state.checkpoint().SerializeAsString() == previous.checkpoint().SerializeAsString() &&
          (IsBeforeTraining(previous) || state.checkpoint().pass() == previous.next_pass()),
      "P4: {} is suspended after epoch {} with the checkpoint of epoch {}", job_id,
      previous.epochs_committed(), state.checkpoint().epoch_count());
  if (!IsBeforeTraining(previous)) {
    record.CountPath("suspension between epochs");
  } else {
    record.CountPath(HasTrained(previous) ? "suspension while resuming"
                                          : "suspension before training");
  }
}

// Priorities do not change the order of a model's versions.
void CheckJobOrder(const StoreHistory& history, const StoredJob& job, SimulationRecord& record) {
  for (const auto& [other_id, other] : history.jobs) {
    record.Require(other.sequence >= job.sequence || !other.final_status.is_null() ||
                       other.request.at("model") != job.request.at("model"),
                   "P2: a later job of its model runs before the end of {}", other_id);
  }
}

void ApplyRunState(StoreHistory& history, const MetaWrite& write, StoreChange& change,
                   SimulationRecord& record) {
  const std::string job_id = write.key.substr(GetRunKey("").size());
  const auto suspended = history.suspended_states.extract(job_id);
  if (!write.value) {
    if (job_id != history.running_job_id) return;
    history.running_job_id.clear();
    return history.state.Clear();
  }
  record.Require(history.jobs[job_id].final_status.is_null(), "P1: {} runs after its end", job_id);
  record.Require(history.running_job_id.empty() || history.running_job_id == job_id,
                 "P3: {} runs beside {}", job_id, history.running_job_id);
  CheckJobOrder(history, history.jobs[job_id], record);
  history.running_job_id = job_id;
  if (suspended) history.state = suspended.mapped();
  change.previous_state =
      std::exchange(history.state, ParseProto<proto::run::RunState>(*write.value));
  if (history.state.suspension_count() > change.previous_state->suspension_count())
    return ApplySuspension(history, job_id, change, record);
  CountRestorePaths(*change.previous_state, history.state, record);
  if (history.state.phase() == proto::run::RunState::WAITING ||
      history.state.placement().generation() == 0)
    return;
  const RunOrder run = GetRunOrder(history.state.run());
  const Placement& placement = history.state.placement();
  history.jobs[job_id].attempts[history.state.attempt()] = run;
  const auto entry = history.placements.try_emplace({run, placement.generation()}, placement).first;
  record.Require(entry->second.SerializeAsString() == placement.SerializeAsString() &&
                     history.FindPlacement(run, placement.generation() + 1) == nullptr,
                 "P3: generation {} was committed twice", placement.generation());
}

// What one transaction did to the versions and candidates. It changes at most one model.
struct ModelWrites {
  std::optional<VersionId> added_version;
  StoredCandidate* added_candidate = nullptr;
  StoredCandidate* removed_candidate = nullptr;
  Json updated_status;  // Of a job that had finished before.
};

StoredVersion DecodeManifest(const Json& manifest) {
  StoredVersion version{manifest.at("job_id"), manifest.at("digest")};
  for (const Json& shard : manifest.at("shards")) {
    version.shards.push_back(Digest::ParseHex(shard.get<std::string>()));
  }
  return version;
}

StoredCandidate* FindLiveCandidate(StoreHistory& history, const std::string& model) {
  for (auto& [job_id, candidate] : history.candidates) {
    if (candidate.model == model && !candidate.content.is_deleted) return &candidate;
  }
  return nullptr;
}

// Returns the warm start of the job that runs, if it has one.
std::optional<VersionId> FindWarmStart(const StoreHistory& history) {
  if (history.running_job_id.empty()) return std::nullopt;
  const Json source = history.jobs.at(history.running_job_id).request.value("warm_start", Json());
  if (source.is_null()) return std::nullopt;
  return VersionId(source.at("model").get<std::string>(), source.at("version").get<uint64_t>());
}

void ApplyCandidate(StoreHistory& history, const MetaWrite& write, ModelWrites& models) {
  const std::string model = write.key.substr(write.key.rfind('/') + 1);
  models.removed_candidate = FindLiveCandidate(history, model);
  if (models.removed_candidate != nullptr) models.removed_candidate->content.is_deleted = true;
  if (!write.value) return;
  const StoredVersion content = DecodeManifest(Json::parse(*write.value).at("manifest"));
  models.added_candidate = &(history.candidates[content.job_id] = {model, content});
}

void CheckPromotion(StoreHistory& history, const ModelWrites& models, SimulationRecord& record) {
  const VersionId& id = models.added_version.value();
  const StoredVersion& version = history.versions.at(id);
  StoredCandidate* candidate = models.removed_candidate;
  record.Require(candidate != nullptr && candidate->content.job_id == version.job_id &&
                     candidate->content.digest == version.digest &&
                     candidate->content.shards == version.shards,
                 "P2: version {} of {} is neither a job's result nor the model's candidate",
                 id.second, id.first);
  if (candidate != nullptr) candidate->promoted_number = id.second;
  Json expected_status = history.jobs.at(version.job_id).final_status;
  expected_status["candidate"] = {
      {"state", "promoted"}, {"digest", version.digest}, {"version", id.second}};
  record.Require(models.updated_status == expected_status,
                 "P1: the promotion of {} does not change just the candidate in its status",
                 version.job_id);
  record.CountPath("candidate promoted");
  const std::optional<VersionId> warm_start = FindWarmStart(history);
  if (warm_start && warm_start->first == id.first &&
      !history.jobs.at(version.job_id).request.at("keep_versions").is_null())
    record.CountPath("candidate retires the warm start of a running job");
}

void CheckModelWrites(StoreHistory& history, const ModelWrites& models, StoreChange& change,
                      SimulationRecord& record) {
  const StoredVersion* version =
      models.added_version ? &history.versions.at(*models.added_version) : nullptr;
  if (version != nullptr) {
    record.Require(FindLiveCandidate(history, models.added_version->first) == nullptr,
                   "P2: a candidate outlives a later version of its model");
  } else if (models.removed_candidate != nullptr && models.added_candidate == nullptr) {
    models.removed_candidate->was_deleted_by_request = true;
  }
  if (version != nullptr && change.finished_job_id.empty()) {
    change.promoted_version = version;
    return CheckPromotion(history, models, record);
  }
  record.Require(models.updated_status.is_null(), "P1: a job has two final states");
  const Json status = change.finished_job_id.empty()
                          ? Json::object()
                          : history.jobs.at(change.finished_job_id).final_status;
  const bool is_refused = status.value("state", "") == "failed" &&
                          status.at("error").get<std::string>().starts_with("quality gate failed");
  record.Require((status.value("state", "") == "committed") == (version != nullptr) &&
                     is_refused == (models.added_candidate != nullptr),
                 "P2: a model and the end of its job are in different transactions");
  change.version = models.added_candidate != nullptr ? &models.added_candidate->content : version;
  if (change.version != nullptr && models.removed_candidate != nullptr)
    record.CountPath(is_refused ? "candidate replaced" : "candidate outdated by a version");
}

void ApplyVersion(StoreHistory& history, const MetaWrite& write, ModelWrites& models,
                  SimulationRecord& record) {
  const size_t number_start = write.key.rfind('/') + 1;
  const size_t model_start = write.key.rfind('/', number_start - 2) + 1;
  const VersionId id(write.key.substr(model_start, number_start - 1 - model_start),
                     std::stoull(write.key.substr(number_start)));
  const auto later = history.versions.upper_bound(id);
  const bool has_later = later != history.versions.end() && later->first.first == id.first;
  if (!write.value) {
    record.Require(has_later, "P2: the newest version of {} was deleted", id.first);
    record.Require(FindWarmStart(history) != id, "P2: the warm start of a running job was deleted");
    record.CountPath("version retired");
    history.versions.at(id).is_deleted = true;
    return;
  }
  record.Require(!has_later && !history.versions.contains(id),
                 "P2: version {} of {} is not higher than all earlier ones", id.second, id.first);
  history.versions[id] = DecodeManifest(Json::parse(*write.value));
  models.added_version = id;
}

}  // namespace

StoreChange StoreHistory::Apply(const std::vector<MetaWrite>& writes, SimulationRecord& record) {
  StoreChange change;
  ModelWrites models;
  for (const MetaWrite& write : writes) {
    if (write.key.starts_with(GetRunKey(""))) {
      ApplyRunState(*this, write, change, record);
    } else if (write.key.starts_with("catalog/versions/")) {
      ApplyVersion(*this, write, models, record);
    } else if (write.key.starts_with("catalog/candidates/")) {
      ApplyCandidate(*this, write, models);
    } else if (write.value && write.key.starts_with("archive/ledgers/")) {
      change.epochs.push_back(ParseProto<proto::run::EpochRecord>(*write.value));
    } else if (write.value && write.key.starts_with("catalog/queue/")) {
      const Json json = Json::parse(*write.value);
      jobs[json.at("job_id")].request = json.at("request");
      jobs[json.at("job_id")].sequence = json.at("sequence");
    } else if (write.value && write.key.starts_with("catalog/finished/")) {
      const Json status = Json::parse(*write.value).at("status");
      Json& final_status = jobs[status.at("job_id")].final_status;
      if (final_status.is_null()) {
        change.finished_job_id = status.at("job_id");
        final_status = status;
      } else {
        models.updated_status = status;
      }
    }
  }
  CheckModelWrites(*this, models, change, record);
  return change;
}

std::vector<Digest> StoreHistory::ListNeededBlobs() const {
  std::vector<Digest> blobs;
  if (state.has_checkpoint())
    blobs = ListCheckpointBlobs(state.checkpoint(), /*includes_pass=*/true);
  for (const auto& [job_id, suspended] : suspended_states) {
    if (!suspended.has_checkpoint()) continue;
    std::ranges::copy(ListCheckpointBlobs(suspended.checkpoint(), /*includes_pass=*/true),
                      std::back_inserter(blobs));
  }
  std::ranges::copy(ListLiveShards(), std::back_inserter(blobs));
  return blobs;
}

std::vector<Digest> StoreHistory::ListLiveShards() const {
  std::vector<Digest> shards;
  const auto add_shards = [&](const StoredVersion& version) {
    if (!version.is_deleted)
      shards.insert(shards.end(), version.shards.begin(), version.shards.end());
  };
  for (const auto& [id, version] : versions) add_shards(version);
  for (const auto& [job_id, candidate] : candidates) add_shards(candidate.content);
  return shards;
}

const Placement* StoreHistory::FindPlacement(const RunOrder& run, uint64_t generation) const {
  const auto entry = placements.find({run, generation});
  return entry == placements.end() ? nullptr : &entry->second;
}

}  // namespace dsgd
