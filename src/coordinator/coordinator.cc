#include "coordinator/coordinator.h"

#include <list>
#include <map>
#include <utility>

#include "blob/blob_directory.h"
#include "coordinator/catalog/catalog_guard.h"
#include "coordinator/catalog/dataset_retention.h"
#include "coordinator/catalog/version_catalog.h"
#include "coordinator/health/resignation_policy.h"
#include "coordinator/jobs/job_queue.h"
#include "coordinator/jobs/job_run.h"
#include "coordinator/membership/membership.h"
#include "coordinator/node_registry.h"
#include "coordinator/records/cluster_overview.h"
#include "coordinator/run/ledger.h"

namespace dsgd {
namespace {

// A job's end wakes its long polls at once. Its progress is polled, less often on a large cluster,
// whose status is expensive.
constexpr Duration kProgressPollInterval = std::chrono::milliseconds(10);
constexpr Duration kProgressPollIntervalPerNode = std::chrono::milliseconds(1);

CoordinatorResult CaptureResult(const std::function<Json()>& compute) {
  try {
    return compute();
  } catch (...) {
    return GetCurrentError();
  }
}

}  // namespace

class Coordinator::State {
 public:
  State(EventLoop& loop, Executor& executor, Network& network, MetaStore& store,
        const KeyValueMap& snapshot, const std::vector<std::string>& meta_names,
        size_t relay_group_count, size_t initial_worker_count)
      : membership(store.GetTerm(), loop, network, relay_group_count),
        blobs(loop, membership,
              [&store](auto on_confirmed) { store.Commit({}, std::move(on_confirmed)); }),
        speeds(snapshot),
        context{loop, executor, store, membership, blobs, speeds},
        nodes(context, network.GetLocalAddress(), snapshot, meta_names, initial_worker_count),
        resignations(context, network.GetLocalAddress(), snapshot),
        versions(loop, store, blobs, snapshot),
        scheduler(loop, membership),
        transfers(loop, store, membership, blobs, versions, scheduler, snapshot),
        jobs(context, scheduler, versions, transfers, snapshot,
             [this] {
               WakeWaiters();
               datasets.NotifyAllWorkers();
             }),
        datasets(
            loop, store, membership,
            {[this] { return versions.ListDatasetIds(); },
             [this] { return jobs.ListSuspendedDatasets(); },
             [this] { return jobs.GetRun() != nullptr ? jobs.GetRun()->GetDatasetId() : ""; }}),
        guard(loop, store, membership, CatalogIdentity::Read(snapshot), [this] {
          return std::vector{jobs.GetLastSequence(), transfers.GetLastSequence(),
                             versions.SumLastNumbers(), jobs.CountFinishedSequences(),
                             transfers.CountFinishedSequences()};
        }) {
    nodes.SetSegmentCheck(
        [this](const std::string& name) { return datasets.GetRepair().IsWorkerNeeded(name); });
    membership.SetRepairCheck([this](const NodeIdentity& node) {
      return blobs.IsRepairing(node.role) ||
             (node.role == NodeRole::kWorker && datasets.GetRepair().IsRepairing()) ||
             (node.role == NodeRole::kWorker && jobs.GetRun() != nullptr &&
              jobs.GetRun()->IsRebuildingReplicas());
    });
    membership.SetHandoverCheck(
        [this](const std::string& name) {
          return blobs.IsHandingOver(name) || datasets.GetRepair().IsHandingOver(name) ||
                 (jobs.GetRun() != nullptr && jobs.GetRun()->IsHandingOver(name));
        },
        [&store](auto on_confirmed) { store.Commit({}, std::move(on_confirmed)); });
  }

  void Respond(Reply reply, const std::function<Json()>& compute) {
    Deliver(std::move(reply), CaptureResult(compute));
  }

  // As Respond, for a request about jobs, transfers or models.
  void RespondFromCatalog(Reply reply, const std::function<Json()>& compute) {
    Respond(std::move(reply), [&] {
      guard.RequireExpectedCatalog();
      return compute();
    });
  }

  // `apply_request` returns the id of a job. The archive adds the details of a finished one.
  void RespondWithJob(Reply reply, const std::function<std::string()>& apply_request) {
    std::string job_id;
    CoordinatorResult result = CaptureResult([&] {
      guard.RequireExpectedCatalog();
      job_id = apply_request();
      return jobs.DescribeJob(job_id);
    });
    const Json* status = std::get_if<Json>(&result);
    if (status == nullptr || !jobs.GetHistory().GetJobs().contains(job_id)) {
      return Deliver(std::move(reply), std::move(result));
    }
    jobs.GetHistory().ReadStatus(
        job_id, scope_.Bind([summary = *status, reply = std::move(reply)](Json archived) {
          archived.update(summary);  // Only the summary has the state of the publication.
          reply(std::move(archived));
        }));
  }

  void ReadLedger(const std::string& job_id, Reply reply) {
    CoordinatorResult result = CaptureResult([&] {
      const auto& finished = jobs.GetHistory().GetJobs();
      if (finished.contains(job_id) && !finished.at(job_id).is_archived) {
        throw Error(ErrorCode::kNotFound, "the ledger of {} is gone: only the last {} are kept",
                    job_id, kArchivedJobCount);
      }
      return jobs.DescribeJob(job_id);
    });
    if (std::holds_alternative<Error>(result)) return Deliver(std::move(reply), std::move(result));
    context.store.ReadPrefix(GetLedgerPrefix(job_id), scope_.Bind([this, reply = std::move(reply)](
                                                                      const KeyValueMap& entries) {
      const auto ledger = std::make_shared<CoordinatorResult>();
      RunInBackground(
          context.executor, context.loop,
          [ledger, entries] { *ledger = CaptureResult([&] { return DescribeLedger(entries); }); },
          scope_.Bind([this, reply, ledger](const std::optional<Error>&) {
            Deliver(reply, std::move(*ledger));
          }));
    }));
  }

  void AddWaiter(const std::string& job_id, uint64_t revision, Duration timeout, Reply reply) {
    waiters_.push_back({job_id, revision, context.loop.GetTime() + timeout, std::move(reply)});
    WakeWaiters();
  }

  // A new leader learns where the shards are only as the nodes start their sessions.
  Json DescribeManifest(const ModelVersion& version) {
    versions.LocateBlobs(version);
    if (!blobs.AreReferencesLocated()) {
      for (const Digest& shard : version.shards) {
        if (!blobs.ListHolders(shard).empty()) continue;
        throw Error(ErrorCode::kUnavailable, "the new leader is still locating the shards");
      }
    }
    Json manifest = versions.DescribeManifest(version);
    transfers.GetRestorer().RequestVersion(version).AddToJson(manifest);
    return manifest;
  }

  // Each description is of a version of `model`, or has the model's name.
  Json AddAvailability(Json descriptions, const std::string& model = "") {
    for (Json& version : descriptions) {
      const VersionId id(version.value("name", model), version.at("version").get<uint64_t>());
      transfers.GetRestorer().GetAvailability(id).AddToJson(version);
    }
    return descriptions;
  }

  // A silent worker may still run, since this leader may be the one that is cut off.
  bool HasHeardAllWorkers() const {
    const size_t heard_count = std::ranges::count_if(membership.GetNodes(), [&](const auto& entry) {
      const NodeRecord& node = entry.second;
      return node.identity.role == NodeRole::kWorker &&
             (node.is_live || membership.IsAnnouncementRefused(node.identity.address));
    });
    return heard_count >= membership.CountKnownNodes(NodeRole::kWorker);
  }

  Json DescribeCluster() {
    std::vector<std::string> warnings = guard.ListWarnings();
    std::ranges::copy(nodes.ListWarnings(), std::back_inserter(warnings));
    std::ranges::copy(versions.GetCandidates().ListWarnings(), std::back_inserter(warnings));
    std::ranges::copy(blobs.ListWarnings(), std::back_inserter(warnings));
    std::ranges::copy(transfers.GetRestorer().ListWarnings(), std::back_inserter(warnings));
    return {
        {"nodes", nodes.ListNodes(jobs.GetRun())},
        {"under_replicated", blobs.CountUnderReplicatedBlobs() + CountUnderReplicatedSegments() +
                                 versions.CountUnreadManifests()},
        {"tolerated_failure_count", CountToleratedFailures()},
        {"unreadable_version_count", transfers.GetRestorer().CountLostVersions()},
        {"warnings", warnings},
        {"is_settled", membership.IsSettled()},
        {"term", context.store.GetTerm()}};
  }

  ClusterOverview CreateOverview() {
    ClusterOverview overview{
        .time_ms = context.loop.GetUnixMilliseconds(),
        .cluster = DescribeCluster(),
        .models = AddAvailability(versions.ListModels()),
        .versions = Json::object(),
        .jobs = jobs.ListJobs(),
        .under_replicated_version_shard_count = blobs.CountUnderReplicatedVersionShards(),
        .under_replicated_segment_count = CountUnderReplicatedSegments(),
        .are_copies_counted = blobs.IsSettled()};
    for (const Json& model : overview.models) {
      const std::string name = model.at("name");
      overview.versions[name] =
          AddAvailability(versions.ListKnownVersions(name, kMaxOverviewVersionCount), name);
    }
    transfers.AddToModels(overview.models);
    return overview;
  }

  Membership membership;
  BlobDirectory blobs;
  WorkerSpeeds speeds;
  CoordinatorContext context;
  NodeRegistry nodes;
  ResignationPolicy resignations;
  VersionCatalog versions;
  Scheduler scheduler;
  TransferQueue transfers;
  JobQueue jobs;
  DatasetRetention datasets;
  CatalogGuard guard;

 private:
  struct Waiter {
    std::string job_id;
    uint64_t revision = 0;
    TimePoint deadline;
    Reply reply;
  };

  size_t CountUnderReplicatedSegments() const {
    return datasets.GetRepair().CountLackingSegments() +
           (jobs.GetRun() != nullptr ? jobs.GetRun()->CountUnderReplicatedSegments() : 0);
  }

  size_t CountToleratedFailures() const {
    if (!versions.AreManifestsRead()) return 0;
    const size_t count =
        std::min(blobs.CountToleratedFailures(), datasets.GetRepair().CountToleratedFailures());
    const JobRun* run = jobs.GetRun();
    return run != nullptr ? std::min(count, run->CountToleratedFailures()) : count;
  }

  void Deliver(Reply reply, CoordinatorResult result) {
    guard.PublishCounters();
    auto shared_result = std::make_shared<CoordinatorResult>(std::move(result));
    context.store.Commit({}, scope_.Bind([reply = std::move(reply), shared_result] {
      reply(std::move(*shared_result));
    }));
  }

  void WakeWaiters() {
    std::map<std::string, std::optional<uint64_t>> revisions;
    waiters_.remove_if([&](Waiter& waiter) {
      const auto [entry, is_new] = revisions.try_emplace(waiter.job_id);
      if (is_new) entry->second = jobs.FindRevision(waiter.job_id);
      if (entry->second == waiter.revision && context.loop.GetTime() < waiter.deadline)
        return false;
      RespondWithJob(std::move(waiter.reply), [&] { return waiter.job_id; });
      return true;
    });
    if (waiters_.empty() || std::exchange(is_poll_scheduled_, true)) return;
    const int64_t node_count = jobs.GetRun() != nullptr ? std::ssize(membership.GetNodes()) : 0;
    context.loop.PostAfter(kProgressPollInterval + kProgressPollIntervalPerNode * node_count,
                           scope_.Bind([this] {
                             is_poll_scheduled_ = false;
                             WakeWaiters();
                           }));
  }

  std::list<Waiter> waiters_;
  bool is_poll_scheduled_ = false;
  CallbackScope scope_;
};

Coordinator::Coordinator(EventLoop& loop, Executor& executor, Network& network, MetaStore& store,
                         const KeyValueMap& snapshot, const std::vector<std::string>& meta_names,
                         size_t relay_group_count, size_t initial_worker_count)
    : state_(std::make_unique<State>(loop, executor, network, store, snapshot, meta_names,
                                     relay_group_count, initial_worker_count)) {}

Coordinator::~Coordinator() = default;

void Coordinator::SubmitJob(const JobRequest& request, Reply reply) {
  const auto submit_job = [this, request,
                           reply = std::move(reply)](const std::optional<Error>& refusal) {
    state_->RespondWithJob(reply, [&] { return state_->jobs.Submit(request, refusal); });
  };
  if (!request.publish) return submit_job(std::nullopt);
  state_->transfers.CheckLocation(request.CreatePublicationRequest(), /*is_for_job=*/true,
                                  submit_job);
}

void Coordinator::ListJobs(Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] { return state_->jobs.ListJobs(); });
}

void Coordinator::GetJob(const std::string& job_id, Reply reply) {
  state_->RespondWithJob(std::move(reply), [&] { return job_id; });
}

void Coordinator::WaitForJob(const std::string& job_id, uint64_t revision, Duration timeout,
                             Reply reply) {
  state_->AddWaiter(job_id, revision, timeout, std::move(reply));
}

void Coordinator::CancelJob(const std::string& job_id, Reply reply) {
  state_->RespondWithJob(std::move(reply), [&] {
    state_->jobs.Cancel(job_id);
    return job_id;
  });
}

void Coordinator::GetLedger(const std::string& job_id, Reply reply) {
  state_->ReadLedger(job_id, std::move(reply));
}

void Coordinator::ListModels(Reply reply) {
  state_->RespondFromCatalog(
      std::move(reply), [&] { return state_->AddAvailability(state_->versions.ListModels()); });
}

void Coordinator::ListVersions(const std::string& model, Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] {
    return state_->AddAvailability(state_->versions.ListVersions(model), model);
  });
}

void Coordinator::GetManifest(const std::string& model, std::optional<uint64_t> version,
                              Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] {
    return state_->DescribeManifest(state_->versions.GetVersion(model, version));
  });
}

void Coordinator::LeaseVersion(const std::string& model, std::optional<uint64_t> version,
                               const std::string& lease_id, Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] {
    return state_->DescribeManifest(state_->versions.LeaseVersion(model, version, lease_id));
  });
}

void Coordinator::RollBackModel(const std::string& model, uint64_t version,
                                const std::string& request_id, Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] {
    if (const ModelVersion* source = state_->versions.FindVersion(model, version)) {
      const Availability availability = state_->transfers.GetRestorer().RequestVersion(*source);
      if (availability.state == Availability::kRestoring) {
        throw Error(ErrorCode::kUnavailable, "cannot roll back to {}@{} yet: {}", model, version,
                    availability.reason);
      }
    }
    return state_->versions.RollBack(model, version, request_id, state_->HasHeardAllWorkers());
  });
}

void Coordinator::DeleteVersions(const std::string& model, uint64_t first_version,
                                 uint64_t last_version, Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] {
    const VersionRange range{model, first_version, last_version};
    state_->jobs.CheckVersionsUnused(range);
    const std::vector<uint64_t> numbers = state_->versions.DeleteVersions(range);
    if (!numbers.empty()) state_->jobs.DismissFailures(model);
    return Json{{"model", model}, {"deleted_versions", numbers}};
  });
}

void Coordinator::ListCandidates(Reply reply) {
  state_->RespondFromCatalog(std::move(reply),
                             [&] { return state_->versions.GetCandidates().ListCandidates(); });
}

void Coordinator::PromoteCandidate(const std::string& model, const std::string& job_id,
                                   Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] {
    return state_->jobs.PromoteCandidate(model, job_id, state_->HasHeardAllWorkers());
  });
}

void Coordinator::DeleteCandidate(const std::string& model, const std::string& job_id,
                                  Reply reply) {
  state_->RespondFromCatalog(std::move(reply), [&] {
    Json result = {{"model", model}, {"deleted_versions", Json::array()}};
    if (state_->versions.DeleteCandidate(model, job_id)) {
      result["deleted_candidate"] = job_id;
    } else {
      state_->jobs.DescribeJob(job_id);  // Throws for a mistyped id.
    }
    state_->jobs.DismissFailures(model);
    return result;
  });
}

void Coordinator::SubmitTransfer(const TransferRequest& request, Reply reply) {
  const auto submit_transfer = [this, request,
                                reply = std::move(reply)](const std::optional<Error>& refusal) {
    state_->RespondFromCatalog(reply, [&] {
      return state_->transfers.DescribeTransfer(state_->transfers.Submit(request, refusal));
    });
  };
  state_->transfers.CheckLocation(request, /*is_for_job=*/false, submit_transfer);
}

void Coordinator::GetTransfer(const std::string& transfer_id, Reply reply) {
  state_->RespondFromCatalog(std::move(reply),
                             [&] { return state_->transfers.DescribeTransfer(transfer_id); });
}

void Coordinator::DescribeCluster(Reply reply) {
  state_->Respond(std::move(reply), [&] { return state_->DescribeCluster(); });
}

void Coordinator::DescribeOverview(Reply reply) {
  state_->Respond(std::move(reply), [&] { return state_->CreateOverview(); });
}

void Coordinator::SetDraining(const std::string& node_name, bool is_draining, Reply reply) {
  state_->Respond(std::move(reply), [&] {
    state_->nodes.SetDraining(node_name, is_draining);
    return state_->nodes.DescribeNode(node_name, state_->jobs.GetRun());
  });
}

void Coordinator::RemoveNode(const std::string& node_name, Reply reply) {
  state_->Respond(std::move(reply), [&] {
    state_->nodes.RemoveNode(node_name);
    return Json{{"removed", node_name}};
  });
}

}  // namespace dsgd
