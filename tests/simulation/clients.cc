#include "simulation/clients.h"

#include <algorithm>
#include "blob/blob_file_reader.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReplyTimeout = 700ms;
constexpr Duration kLongPollTimeout = 400ms;

}  // namespace

Clients::Clients(SimulatedCluster& cluster, const StoreHistory& history, SimulationRecord& record)
    : cluster_(cluster), simulator_(cluster.simulator), history_(history), record_(record) {}

void Clients::Start() {
  for (const JobPlan& job : cluster_.scenario.jobs) {
    for (uint32_t index = 0; index < job.submitter_count; ++index) {
      simulator_.Schedule(simulator_.GetTime() + job.submit_delay + simulator_.DrawDuration(20ms),
                          [this, &job] { Submit(job); });
    }
    ReadModel(job.request.model);
  }
}

void Clients::Call(const Request& request, const Coordinator::Reply& on_reply) {
  std::vector<SimulatedCluster::Leader*> leaders;
  for (const std::string& name : cluster_.meta_names) {
    if (cluster_.IsRunning(name) && cluster_.FindProcess(name)->leader) {
      leaders.push_back(cluster_.FindProcess(name)->leader.get());
    }
  }
  const auto is_pending = std::make_shared<bool>(true);
  simulator_.Schedule(simulator_.GetTime() + kReplyTimeout, [=, this] {
    if (std::exchange(*is_pending, false)) Call(request, on_reply);
  });
  if (leaders.empty()) return;
  SimulatedCluster::Leader& leader = *DrawElement(simulator_, leaders);
  const bool is_deposed = leader.store.GetTerm() != cluster_.etcd.term;
  if (is_deposed) record_.CountPath("request to a deposed leader");
  request(leader.coordinator, [=, this](const CoordinatorResult& result) {
    record_.Require(!is_deposed, "P5: a deposed leader answered a request");
    const Error* error = std::get_if<Error>(&result);
    const bool is_retried = error != nullptr && error->GetCode() == ErrorCode::kUnavailable;
    if (is_retried || simulator_.DrawBool(0.03) || !std::exchange(*is_pending, false)) return;
    simulator_.Schedule({}, [=] { on_reply(result); });
  });
}

void Clients::SetDraining(const std::string& name, bool is_draining,
                          const std::function<void()>& on_reply) {
  Call([=](Coordinator& coordinator,
           const Coordinator::Reply& reply) { coordinator.SetDraining(name, is_draining, reply); },
       [=](const CoordinatorResult&) { on_reply(); });
}

void Clients::Submit(const JobPlan& job) {
  const auto on_reply = [this, &job](const CoordinatorResult& result) {
    const Json& status = std::get<Json>(result);
    const std::string job_id = status.at("job_id");
    const auto [entry, is_first] = job_ids_.try_emplace(job.request.request_id, job_id);
    record_.Require(entry->second == job_id, "P1: {} created two jobs", entry->first);
    CheckStatus(status);
    if (!is_first) return;
    PollJob(job_id, 0);
    if (!job.cancel_delay) return;
    simulator_.Schedule(simulator_.GetTime() + *job.cancel_delay, [=, this] { Cancel(job_id); });
  };
  Call([&job](Coordinator& coordinator,
              const Coordinator::Reply& reply) { coordinator.SubmitJob(job.request, reply); },
       on_reply);
}

void Clients::Cancel(const std::string& job_id) {
  cancelled_ids_.insert(job_id);
  Call([=](Coordinator& coordinator,
           const Coordinator::Reply& reply) { coordinator.CancelJob(job_id, reply); },
       [=, this](const CoordinatorResult& result) {
         const Json& status = history_.jobs.at(job_id).final_status;
         const char* expected_state = std::holds_alternative<Json>(result) ? "failed" : "committed";
         record_.Require(!status.is_null() && status.at("state") == expected_state,
                         "P1: the reply to cancelling {} implies the state {}", job_id,
                         expected_state);
       });
}

void Clients::PollJob(const std::string& job_id, uint64_t revision) {
  Call(
      [=](Coordinator& coordinator, const Coordinator::Reply& reply) {
        coordinator.WaitForJob(job_id, revision, kLongPollTimeout, reply);
      },
      [=, this](const CoordinatorResult& result) {
        const Json* status = std::get_if<Json>(&result);
        record_.Require(status != nullptr, "P1: the acknowledged {} is unknown", job_id);
        if (status == nullptr) return;
        CheckStatus(*status);
        if (finished_ids_.contains(job_id)) return;
        simulator_.Schedule(simulator_.GetTime() + simulator_.DrawDuration(200ms),
                            [this, job_id, revision = status->at("revision").get<uint64_t>()] {
                              PollJob(job_id, revision);
                            });
      });
}

void Clients::CheckStatus(const Json& status) {
  const std::string job_id = status.at("job_id");
  const auto job = history_.jobs.find(job_id);
  record_.Require(job != history_.jobs.end(), "P1: {} was acknowledged but not stored", job_id);
  if (status.at("state") != "committed" && status.at("state") != "failed") return;
  if (finished_ids_.insert(job_id).second && status.contains("candidate"))
    ScheduleCandidateRequests(status);
  for (const char* key : {"state", "error", "version", "digest"}) {
    const Json& stored = history_.jobs.at(job_id).final_status;
    record_.Require(!stored.is_null() && stored.at(key) == status.at(key),
                    "P1: the reported {} of {} is not the stored one", key, job_id);
  }
  if (status.at("state") != "committed") return;
  uint64_t& version = reported_versions_[status.at("model")];
  version = std::max<uint64_t>(version, status.at("version"));
}

void Clients::ScheduleCandidateRequests(const Json& status) {
  const std::string model = status.at("model");
  const std::string job_id = status.at("job_id");
  const JobPlan& job = *std::ranges::find_if(cluster_.scenario.jobs, [&](const JobPlan& plan) {
    return plan.request.request_id == status.at("request_id").get<std::string>();
  });
  for (uint32_t index = 0; job.promotion_delay && index < job.submitter_count; ++index) {
    ++candidate_request_count_;
    simulator_.Schedule(simulator_.GetTime() + *job.promotion_delay + simulator_.DrawDuration(20ms),
                        [=, this] { Promote(model, job_id, /*is_repeated=*/false); });
  }
  if (!job.candidate_deletion_delay) return;
  ++candidate_request_count_;
  simulator_.Schedule(simulator_.GetTime() + *job.candidate_deletion_delay,
                      [=, this] { DeleteCandidate(model, job_id); });
}

void Clients::Promote(const std::string& model, const std::string& job_id, bool is_repeated) {
  Call([=](Coordinator& coordinator,
           const Coordinator::Reply& reply) { coordinator.PromoteCandidate(model, job_id, reply); },
       [=, this](const CoordinatorResult& result) {
         CheckPromotion(job_id, result);
         if (is_repeated) {
           --candidate_request_count_;
         } else {
           simulator_.Schedule(simulator_.GetTime() + simulator_.DrawDuration(5s),
                               [=, this] { Promote(model, job_id, /*is_repeated=*/true); });
         }
       });
}

void Clients::CheckPromotion(const std::string& job_id, const CoordinatorResult& result) {
  const StoredCandidate& candidate = history_.candidates.at(job_id);
  if (const Error* error = std::get_if<Error>(&result)) {
    const std::string_view message = error->what();
    if (message.find("has no copy") != std::string_view::npos) {
      has_lost_candidate_ = true;
      return;
    }
    record_.CountPath("promotion of an expired candidate");
    return record_.Require(message.find("has expired") != std::string_view::npos &&
                               candidate.content.is_deleted && !candidate.promoted_number,
                           "P2: the promotion of {} fails with {:?}", job_id, message);
  }
  const uint64_t number = std::get<Json>(result).at("version");
  record_.Require(number == candidate.promoted_number &&
                      std::get<Json>(result).at("digest") == candidate.content.digest,
                  "P2: the promotion of {} reports version {}, which is not the stored one", job_id,
                  number);
  if (candidate.promoted_number &&
      history_.versions.at({candidate.model, *candidate.promoted_number}).is_deleted)
    record_.CountPath("promotion repeated after its version is deleted");
  reported_versions_[candidate.model] = std::max(reported_versions_[candidate.model], number);
}

void Clients::DeleteCandidate(const std::string& model, const std::string& job_id) {
  deleted_candidate_ids_.insert(job_id);
  Call([=](Coordinator& coordinator,
           const Coordinator::Reply& reply) { coordinator.DeleteCandidate(model, job_id, reply); },
       [=, this](const CoordinatorResult& result) {
         --candidate_request_count_;
         record_.Require(std::holds_alternative<Json>(result) &&
                             history_.candidates.at(job_id).content.is_deleted,
                         "P2: the candidate of {} remains after its deletion", job_id);
       });
}

void Clients::ReadModel(const std::string& model) {
  const uint64_t min_version = reported_versions_[model];
  Call(
      [=](Coordinator& coordinator, const Coordinator::Reply& reply) {
        coordinator.GetManifest(model, std::nullopt, reply);
      },
      [=, this](const CoordinatorResult& result) {
        const Json* manifest = std::get_if<Json>(&result);
        const uint64_t version = manifest != nullptr ? manifest->at("version").get<uint64_t>() : 0;
        record_.Require(version >= min_version, "P2: version {} of {} was read after version {}",
                        version, model, min_version);
        reported_versions_[model] = std::max(reported_versions_[model], version);
        if (manifest != nullptr) CheckManifest(*manifest);
        if (HaveJobsFinished()) return;
        simulator_.Schedule(simulator_.GetTime() + simulator_.DrawDuration(1s),
                            [=, this] { ReadModel(model); });
      });
}

void Clients::CheckManifest(const Json& manifest) {
  std::vector<Digest> shards;
  bool is_complete = true;
  for (const Json& shard : manifest.at("shards")) {
    shards.push_back(Digest::ParseHex(shard.at("digest").get<std::string>()));
    is_complete &= std::ranges::any_of(
        shard.at("holders"), [&](const Json& holder) { return ReadCopy(holder, shards.back()); });
  }
  record_.CountPath(is_complete ? "read of a whole version" : "read that ends in an error");
  const auto version = history_.versions.find({manifest.at("model"), manifest.at("version")});
  record_.Require(version != history_.versions.end() && version->second.shards == shards,
                  "P2: a reader got shards that are not those of a committed version");
}

bool Clients::ReadCopy(const std::string& name, const Digest& shard) {
  if (!cluster_.IsRunning(name)) return false;
  try {
    Buffer content;
    cluster_.FindProcess(name)->blobs.ScanLocalCopy(
        shard, [&](BlobFileReader& reader) { content = reader.ReadBytes(UINT64_MAX); });
    record_.Require(Digest::Compute(content.AsText()) == shard, "P2: {} served a damaged shard",
                    name);
    return true;
  } catch (const Error&) {
    return false;
  }
}

void Clients::ReadAllCopies() {
  for (const Digest& shard : history_.ListLiveShards()) {
    const std::string file_name = shard.ToHex() + ".blob";
    for (const auto& [name, node] : cluster_.nodes) {
      if (!node.disk.ReadDurableContent(file_name).empty()) ReadCopy(name, shard);
    }
  }
}

}  // namespace dsgd
