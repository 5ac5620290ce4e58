#include "simulation/simulation.h"

#include <spdlog/sinks/callback_sink.h>

#include <algorithm>

#include "simulation/known_pairs.h"
#include "simulation/reference_model.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Both count from the end of the last fault. They are below the coordinator's progress timeout, so
// a deadlock is a violation even though the coordinator would end it with a restart.
constexpr Duration kJobTimeout = 5min;
constexpr Duration kCleanupTimeout = 1min;

class Simulation {
 public:
  Simulation(Simulator& simulator, const Scenario& scenario, PlantedBug bug,
             SimulationRecord& record)
      : simulator_(simulator),
        scenario_(scenario),
        record_(record),
        planter_(bug, cluster_, trace_) {
    cluster_.links.on_send = [this](const Address& sender, const Address& receiver, Channel channel,
                                    Packet& packet) {
      AddToTrace(packet.header);
      trace_.ObserveSend(sender, receiver, channel, packet);
    };
    cluster_.links.on_deliver = [this](const Address& sender, const Address& receiver,
                                       Channel channel, Packet& packet) {
      trace_.ObserveDelivery(sender, receiver, channel, packet);
      planter_.ChangeDelivery(receiver, channel, packet);
      if (channel != Channel::kToCoordinator || scenario_.reported_send_rate == 0) return;
      ChangeReports(packet, [this](proto::job::Report& report) {
        if (report.has_status())
          report.mutable_status()->set_send_rate(scenario_.reported_send_rate);
      });
    };
    cluster_.on_progress = [this](const std::string& name, const ProgressEvent& event) {
      trace_.ObserveProgress(name, event);
    };
    cluster_.on_visit = [this](const std::string& name, const VisitEvent& event) {
      trace_.ObserveVisit(name, event);
    };
    cluster_.on_elected = [this](const std::string& name) {
      if (history_.state.timer() == proto::run::RunState::COMMIT)
        record_.CountPath("new leader during a commit");
      if (cluster_.etcd.term > 1) faults_.Signal(Trigger::kLeaderChange, name);
    };
    cluster_.etcd.on_applied = [this](const std::vector<MetaWrite>& writes) {
      ObserveTransaction(writes);
    };
  }

  void Run(const std::function<void(Script&)>& run_script) {
    simulator_.RunFor(simulator_.DrawDuration(1s));
    clients_.Start();
    faults_.Start();
    if (run_script) {
      Script script{cluster_, history_, faults_, record_, clients_};
      run_script(script);
    }
    const bool have_jobs_finished = WaitUntil(
        [&] {
          if (failures_.MayHaveLostVersions() && HasJobThatReadsAVersion()) RemoveLostWorkers();
          return clients_.HaveJobsFinished();
        },
        kJobTimeout);
    record_.Require(have_jobs_finished, "P1: {} has no final state; its run is at pass {}, {}",
                    history_.running_job_id, history_.state.next_pass(),
                    DescribePlacement(history_.state.placement()));
    simulator_.RunUntil([&] { return !record_.violations.empty(); }, 200ms);
    faults_.Stop();
    WaitUntil([&] { return simulator_.GetTime() > faults_.GetRecoveryTime(); }, 1s);
    CheckCleanup();
    record_.Require(history_.jobs.size() == scenario_.jobs.size() || !record_.violations.empty(),
                    "P1: {} requests created {} jobs", scenario_.jobs.size(), history_.jobs.size());
    for (const auto& [job_id, job] : history_.jobs) {
      if (record_.violations.empty()) CheckJob(job_id, job);
    }
  }

 private:
  // Returns false at the timeout, and true if `is_done` holds or a violation ended the simulation.
  bool WaitUntil(const std::function<bool()>& is_done, Duration timeout) {
    const TimePoint start_time = simulator_.GetTime();
    const auto has_violation = [&] { return !record_.violations.empty(); };
    while (!has_violation() && !is_done()) {
      if (simulator_.GetTime() > std::max(start_time, faults_.GetRecoveryTime()) + timeout)
        return false;
      simulator_.RunUntil(has_violation, 250ms);
    }
    return true;
  }

  bool HasJobThatReadsAVersion() const {
    return std::ranges::any_of(std::views::values(history_.jobs), [](const auto& job) {
      if (!job.final_status.is_null()) return false;
      const JobRequest request = JobRequest::Parse(job.request);
      return request.warm_start || request.quality_gate.max_regression;
    });
  }

  // As an operator does when a job waits for the dead holders of a version.
  void RemoveLostWorkers() {
    for (const std::string& name : cluster_.worker_names) {
      if (cluster_.FindProcess(name) != nullptr || simulator_.GetTime() < faults_.GetRecoveryTime())
        continue;
      clients_.Call(
          [name](Coordinator& coordinator, const Coordinator::Reply& reply) {
            coordinator.RemoveNode(name, reply);
          },
          [](const CoordinatorResult&) {});
    }
  }

  void AddToTrace(const std::string& bytes) {
    record_.trace_hash =
        HashBytes(bytes.data(), bytes.size(),
                  record_.trace_hash + simulator_.GetTime().time_since_epoch().count());
  }

  void ObserveTransaction(const std::vector<MetaWrite>& writes) {
    if (writes.empty()) return;
    for (const MetaWrite& write : writes) AddToTrace(write.key);
    const StoreChange change = history_.Apply(writes, record_);
    trace_.ObserveChange(change);
    for (const StoredVersion* version : {change.version, change.promoted_version}) {
      if (version == nullptr) continue;
      for (const Digest& shard : version->shards) {
        const size_t copy_count = cluster_.CountDurableCopies(shard);
        record_.Require(copy_count + failures_.CountDiskFailures() >= 3,
                        "P2: a version commits with {} durable copies of a shard", copy_count);
      }
      faults_.Signal(Trigger::kCommit, "");
    }
    if (change.previous_state) {
      const proto::run::RunState& state = history_.state;
      spdlog::debug("stored: pass {}, {}", state.next_pass(), DescribePlacement(state.placement()));
      if (!change.epochs.empty()) faults_.Signal(Trigger::kBarrier, "");
      if (state.timer() == proto::run::RunState::COMMIT) faults_.Signal(Trigger::kCommit, "");
    }
    failures_.Update();
  }

  // Lists each segment's members; "+" marks a copying one and "*" a joining one.
  static std::string DescribePlacement(const Placement& placement) {
    std::string text = fmt::format("generation {}:", placement.generation());
    for (const auto& segment : placement.segments()) {
      text += " |";
      for (const Member& member : segment.members()) {
        const std::string& name = placement.nodes(static_cast<int>(member.node())).name();
        text += " " + name.substr(name.find('-') + 1) + std::array{"+", "*", ""}[member.stage()];
      }
    }
    return text;
  }

  void CheckCleanup() {
    const auto are_versions_replicated = [&] {
      if (failures_.MayHaveLostVersions() || failures_.AreVersionsReplicated()) return true;
      clients_.ReadAllCopies();
      return false;
    };
    record_.Require(WaitUntil(are_versions_replicated, kCleanupTimeout),
                    "P4: a shard of a committed version has fewer than three copies");
    record_.Require(WaitUntil([&] { return AreExpiredCandidatesErased(); }, kCleanupTimeout),
                    "cleanup: a shard of an expired candidate remains on a disk");
    record_.Require(!clients_.HasLostCandidate() || failures_.MayHaveLostVersions(),
                    "P4: a candidate cannot be promoted, since a shard has no copy");
    const bool is_released =
        WaitUntil([&] { return trace_.DescribeRetainedState().empty(); }, kCleanupTimeout);
    record_.Require(is_released, "cleanup: {}", trace_.DescribeRetainedState());
  }

  // A removal is not synced, so this lists the files instead of counting the durable copies.
  bool AreExpiredCandidatesErased() {
    std::set<std::string> file_names;
    for (const auto& [job_id, candidate] : history_.candidates) {
      for (const Digest& shard : candidate.content.shards)
        file_names.insert(shard.ToHex() + ".blob");
    }
    for (const Digest& shard : history_.ListLiveShards()) file_names.erase(shard.ToHex() + ".blob");
    const auto is_expired = [&](const FileEntry& file) { return file_names.contains(file.name); };
    return file_names.empty() || std::ranges::none_of(cluster_.nodes, [&](auto& entry) {
             return std::ranges::any_of(entry.second.disk.ListFiles(), is_expired);
           });
  }

  static bool HasModel(const StoredVersion& version, const ReferenceModel& reference) {
    const auto compute_digest = [](const Buffer& shard) { return Digest::Compute(shard.AsText()); };
    return version.digest == reference.digest &&
           std::ranges::equal(version.shards, reference.shards, {}, {}, compute_digest);
  }

  void CheckCandidate(const std::string& job_id, const StoredCandidate& candidate) {
    record_.Require(HasModel(candidate.content, TrainReference(job_id)),
                    "P6: the candidate of {} differs from a fault-free run without a gate", job_id);
    record_.Require(!candidate.was_deleted_by_request || clients_.WasCandidateDeleted(job_id),
                    "P2: the candidate of {} was deleted without a request", job_id);
    if (candidate.was_deleted_by_request) record_.CountPath("candidate deleted");
    if (JobRequest::Parse(history_.jobs.at(job_id).request).options.refit)
      record_.CountPath("candidate of a refit");
  }

  ReferenceModel TrainReference(const std::string& job_id) const {
    const JobRequest request = JobRequest::Parse(history_.jobs.at(job_id).request);
    std::optional<ReferenceModel> initial;
    if (const auto& warm_start = request.warm_start) {
      initial = TrainReference(
          history_.versions.at({warm_start->model, warm_start->version.value()}).job_id);
    }
    return ReferenceModel::Train(request.options, scenario_.inputs.at(request.input.inputs[0]),
                                 request.input.min_item_pairs, initial ? &*initial : nullptr);
  }

  bool MissesThreshold(const std::string& job_id, const ReferenceModel& reference) const {
    const JobRequest request = JobRequest::Parse(history_.jobs.at(job_id).request);
    const std::optional<double> threshold = request.quality_gate.threshold;
    if (!threshold) return false;
    const Metrics metrics = reference.metadata.get<ModelMetadata>().metrics.validation;
    if (metrics.contains("rmse")) return metrics.at("rmse") > *threshold;
    return !metrics.contains("ndcg_at_10") || metrics.at("ndcg_at_10") < *threshold;
  }

  void CheckJob(const std::string& job_id, const StoredJob& job) {
    const Json& status = job.final_status;
    if (history_.candidates.contains(job_id))
      CheckCandidate(job_id, history_.candidates.at(job_id));
    if (status.at("state") == "failed") return CheckFailure(job_id, job);
    record_.CountPath(job.request.contains("warm_start") ? "committed warm start"
                                                         : "committed job");
    if (JobRequest::Parse(job.request).options.item_precision == ItemPrecision::kCompact)
      record_.CountPath("committed job with compact rows");
    if (JobRequest::Parse(job.request).options.refit) {
      record_.CountPath("committed refit");
    } else if (status.value("best_epoch", UINT32_MAX) < status.at("epochs_committed")) {
      record_.CountPath("committed rows of an earlier epoch");
    }
    if (status.value("/comparison/user_count"_json_pointer, 0) > 0) {
      record_.CountPath("comparison with the previous version");
    }
    const ReferenceModel reference = TrainReference(job_id);
    record_.Require(!MissesThreshold(job_id, reference), "gate: {} commits despite its threshold",
                    job_id);
    if (reference.dislike_count > 0) record_.CountPath("committed job with dislikes");
    if (JobRequest::Parse(job.request).input.min_item_pairs > 0)
      record_.CountPath("committed job with min_item_pairs");
    const StoredVersion& version = history_.versions.at({status.at("model"), status.at("version")});
    record_.Require(status.at("digest") == reference.digest && HasModel(version, reference),
                    "P6: the model of {} differs from a fault-free run", job_id);
    const Metrics metrics = reference.metadata.get<ModelMetadata>().metrics.validation;
    for (const auto& [name, value] : metrics) {
      record_.Require(status.at("validation").at(name) == value,
                      "P6: the {} of {} differs from a fault-free run", name, job_id);
    }
    const RepeatBounds bounds = trace_.GetRepeatBounds(job_id);
    const uint64_t repeat_count = status.at("max_sub_epochs_repeated");
    record_.Require(repeat_count >= bounds.min && repeat_count <= bounds.max,
                    "P4: {} reports {} repeated sub-epochs, and the trace shows {} to {}", job_id,
                    repeat_count, bounds.min, bounds.max);
    std::optional<Json> ledger;
    clients_.Call([&](Coordinator& coordinator,
                      const Coordinator::Reply& reply) { coordinator.GetLedger(job_id, reply); },
                  [&](const CoordinatorResult& result) { ledger = std::get<Json>(result); });
    simulator_.RunUntil([&] { return ledger.has_value(); }, kCleanupTimeout);
    record_.Require(IsLedgerComplete(ledger.value(), reference) &&
                        ledger->value("initialization", Json::array()).size() ==
                            status.value("initialization_passes_planned", 0U),
                    "P3: the ledger of {} is wrong: {}", job_id, ledger->dump());
  }

  // Every fault ends, so a job may fail only for one of these reasons.
  void CheckFailure(const std::string& job_id, const StoredJob& job) {
    const std::string error = job.final_status.at("error");
    if (scenario_.expected_job_error && error.find(*scenario_.expected_job_error) != error.npos)
      return;
    if (error == "cancelled" && clients_.WasCancelled(job_id))
      return record_.CountPath("cancelled job");
    // A scenario's warm starts name their own model, so they start cold if it has no version.
    if (error.find("warm start's version has no readable copy") != std::string::npos &&
        failures_.MayHaveLostVersions()) {
      return record_.CountPath("warm start without a version");
    }
    if ((error.find("max_regression compares") != std::string::npos ||
         error.find("no running worker has the pairs") != std::string::npos) &&
        failures_.MayHaveLostVersions()) {
      return record_.CountPath("comparison without a version");
    }
    if (error.find("validation data gave no") != std::string::npos) {
      JobRequest request = JobRequest::Parse(job.request);
      request.options.early_stopping_epochs = 0;  // Both options need validation rows.
      request.options.refit = false;
      const ModelMetadata metadata =
          ReferenceModel::Train(request.options, scenario_.inputs.at(request.input.inputs[0]),
                                request.input.min_item_pairs, nullptr)
              .metadata;
      record_.Require(metadata.dataset.validation_count == 0, "P1: {} failed: {}", job_id, error);
      return record_.CountPath("gated job without validation rows");
    }
    if (error.find("users have usable validation rows") != std::string::npos) {
      const ModelMetadata metadata = TrainReference(job_id).metadata;
      const std::string cause = fmt::format("only {} users", metadata.dataset.sampled_user_count);
      record_.Require(error.find(cause) != std::string::npos, "P1: {} failed: {}", job_id, error);
      return record_.CountPath("gated job with too few validation users");
    }
    if (error.find("is worse than the threshold") != std::string::npos) {
      record_.Require(MissesThreshold(job_id, TrainReference(job_id)), "P1: {} failed: {}", job_id,
                      error);
      return record_.CountPath("job refused by its threshold");
    }
    // The jobs of a scenario draw their ids independently.
    if (error.find("knows none of the validation rows") != std::string::npos) {
      const JobRequest request = JobRequest::Parse(job.request);
      const uint64_t number = std::stoull(error.substr(error.find_first_of("123456789")));
      const StoredVersion& version = history_.versions.at({request.model, number});
      const JobRequest previous = JobRequest::Parse(history_.jobs.at(version.job_id).request);
      record_.Require(!HasKnownValidationPair(scenario_, request, previous), "P1: {} failed: {}",
                      job_id, error);
      return record_.CountPath("gated job whose validation rows are unknown");
    }
    try {
      TrainReference(job_id);
      record_.Require(false, "P1: {} failed: {}", job_id, error);
    } catch (const Error& expected) {
      // The queue appends the job's waiting reason to any error of its run.
      const std::string error_in_outage =
          std::string(expected.what()) + "; no worker is in service";
      record_.Require(error == expected.what() || error == error_in_outage,
                      "P1: {} failed with {:?} instead of {:?}", job_id, error, expected.what());
      record_.CountPath("job that also fails without faults");
    }
  }

  static bool IsLedgerComplete(const Json& ledger, const ReferenceModel& reference) {
    const size_t grid_size = reference.shards.size();
    uint32_t epoch_count = 0;
    for (const Json& epoch : ledger.at("epochs")) {
      uint64_t stripe_count = 0;
      uint64_t rating_count = 0;
      for (const Json& stripe : epoch.at("stripes")) {
        uint64_t step = 0;
        for (const Json& span : stripe.at("owners")) {
          if (span.at("first_sub_epoch") != step || span.at("sub_epoch_count") == 0) return false;
          step += span.at("sub_epoch_count").get<uint64_t>();
        }
        if (stripe.at("stripe") != stripe_count++ || step != grid_size ||
            stripe.at("block_count") != grid_size ||
            stripe.at("distinct_column_count") != grid_size) {
          return false;
        }
        rating_count += stripe.at("rating_count").get<uint64_t>();
      }
      ++epoch_count;
      if (epoch.at("epoch") != epoch_count || stripe_count != grid_size ||
          epoch_count > reference.training_counts.size() ||
          rating_count != reference.training_counts[epoch_count - 1]) {
        return false;
      }
    }
    return epoch_count == reference.training_counts.size();
  }

  Simulator& simulator_;
  const Scenario& scenario_;
  SimulationRecord& record_;
  StoreHistory history_;
  SimulatedCluster cluster_{simulator_, scenario_};
  FailureTracker failures_{cluster_, history_};
  Clients clients_{cluster_, history_, record_};
  FaultInjector faults_{cluster_, history_, failures_, clients_, record_};
  TraceChecker trace_{cluster_, history_, failures_, faults_, record_};
  BugPlanter planter_;
};

void SetLogger(const Simulator& simulator, bool prints_log) {
  const auto print = [&simulator,
                      start_time = simulator.GetTime()](const spdlog::details::log_msg& message) {
    fmt::print(stderr, "{:9.4f} {}\n", ToSeconds(simulator.GetTime() - start_time),
               message.payload);
  };
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "simulation", std::make_shared<spdlog::sinks::callback_sink_st>(print)));
  spdlog::set_level(prints_log ? spdlog::level::debug : spdlog::level::off);
}

}  // namespace

SimulationRecord RunSimulation(const SimulationOptions& options) {
  Simulator simulator(options.seed);
  SetLogger(simulator, options.prints_log);
  Scenario scenario = Scenario::Draw(simulator, options.seed);
  if (options.change_scenario) options.change_scenario(scenario);
  spdlog::info("{}", scenario.Describe());
  SimulationRecord record;
  try {
    Simulation(simulator, scenario, options.bug, record).Run(options.run_script);
  } catch (const std::exception& error) {
    record.Require(false, "exception: {}", error.what());
  }
  spdlog::set_level(spdlog::level::off);
  return record;
}

}  // namespace dsgd
