#include "coordinator/jobs/job_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/catalog/recent_metrics.h"
#include "coordinator/catalog/unique_id.h"
#include "coordinator/membership/waiting_reason.h"
#include "coordinator/records/job_view.h"
#include "coordinator/records/request_fields.h"
#include "coordinator/records/stored_record.h"
#include "coordinator/run/run_state.h"

namespace dsgd {
namespace {

constexpr Duration kJobTickInterval = std::chrono::milliseconds(200);
// The time for the holders of a baseline's trained pairs to restart.
constexpr Duration kTrainedPairTimeout = std::chrono::minutes(1);
constexpr const char* kLacksTrainedPairsField = "lacks_trained_pairs";  // Of Job::baseline.
constexpr size_t kMaxErrorBytes = 4096;
constexpr const char* kQueuePrefix = "catalog/queue/";
constexpr const char* kSequenceKey = "catalog/job_sequence";

std::string GetQueueKey(uint64_t sequence) {
  return fmt::format("{}{:020}", kQueuePrefix, sequence);
}

std::string AppendWaitingReason(const std::string& error, const JobStatus& status) {
  const std::string& reason = status.waiting_reason;
  return reason.empty() ? error : fmt::format("{}; {}", error, reason);
}

// Whether one job commits a version of a model that the other reads or commits.
bool DependOnOrder(const JobRequest& left, const JobRequest& right) {
  const auto uses_model = [](const JobRequest& request, const std::string& model) {
    return request.model == model || (request.warm_start && request.warm_start->model == model);
  };
  return uses_model(left, right.model) || uses_model(right, left.model);
}

Json DescribePromotion(const ModelVersion& version) {
  return {{"state", "promoted"}, {"digest", version.digest}, {"version", version.number}};
}

}  // namespace

JobQueue::JobQueue(const CoordinatorContext& context, VersionCatalog& versions,
                   TransferQueue& transfers, const KeyValueMap& snapshot,
                   std::function<void()> on_job_finished)
    : context_(context),
      versions_(versions),
      transfers_(transfers),
      history_(context.store, snapshot),
      on_job_finished_(std::move(on_job_finished)) {
  transfers_.SetJobFilter(
      [this](const std::string& id) { return history_.GetJobs().contains(id); });
  transfers_.SetJobMemoryQuery([this] {
    if (!run_) return JobMemoryUse{.is_allocating = !queue_.empty() && queue_.front().is_started};
    return JobMemoryUse{run_->HoldsMemory(), run_->IsAllocating(), run_->GetTransferBytes()};
  });
  transfers_.SetMemoryReleaseHandler([this] {
    if (run_) run_->HandleTransferEnd();
  });
  LoadRecords(snapshot, kSequenceKey,
              [this](const Json& record) { last_sequence_ = record.at("sequence"); });
  const uint64_t rollback_time_ms = CatalogIdentity::Read(snapshot).rollback_time_ms;
  last_sequence_ = std::max(last_sequence_, rollback_time_ms);
  LoadRecords(snapshot, kQueuePrefix,
              [this](const Json& record) { queue_.push_back(DecodeJob(record)); });
  for (const Job& job : std::deque(queue_)) {
    const std::string error = job.sequence <= rollback_time_ms ? kLostOutcomeError : job.load_error;
    if (!error.empty()) FailJob(job, error.substr(0, kMaxErrorBytes));
  }
  std::ranges::stable_partition(queue_, &Job::is_started);
  if (!queue_.empty() && queue_.front().is_started) {
    const auto stored_state = snapshot.find(GetRunKey(queue_.front().id));
    PinVersions(queue_.front());
    CreateRun(stored_state == snapshot.end() ? "" : stored_state->second);
  }
  context_.loop.Post(scope_.Bind([this] { RunTick(); }));
}

std::set<VersionId> JobQueue::ListVersionsInUse(const KeyValueMap& snapshot) {
  std::set<VersionId> versions;
  LoadRecords(snapshot, kQueuePrefix, [&](const Json& record) {
    const Job job = DecodeJob(record);
    if (!job.is_started) return;
    if (const auto& source = job.request.warm_start)
      versions.emplace(source->model, source->version.value());
    if (job.compared_version) versions.emplace(job.request.model, *job.compared_version);
  });
  return versions;
}

std::string JobQueue::Submit(const JobRequest& request, const std::optional<Error>& refusal) {
  const uint64_t sequence = last_sequence_ + 1;
  // A request that names the default objective repeats one that does not.
  JobRequest canonical_request = request;
  canonical_request.options.is_objective_explicit = true;
  canonical_request.overwrites = false;  // A repeated request may add it.
  // Stored digests of requests without an interval hold the default of format versions 1 and 2.
  if (request.checkpoint_interval_seconds == JobRequest().checkpoint_interval_seconds) {
    canonical_request.checkpoint_interval_seconds = 60;
  }
  const Job job{.id = CreateUniqueId("job", sequence, context_.membership, context_.loop),
                .sequence = sequence,
                .request = request,
                .request_digest = Digest::Compute(EncodeRecord(canonical_request.ToJson())).ToHex(),
                .submitted_at_ms = context_.loop.GetUnixMilliseconds()};
  if (const std::optional<std::string> job_id = FindRepeatedRequest(job)) {
    transfers_.RetryTransfer(*job_id, request.overwrites);
    return *job_id;
  }
  if (refusal) throw Error(*refusal);
  if (queue_.size() >= kMaxUnfinishedJobs) {
    throw Error(ErrorCode::kConflict, "the queue is full: it holds {} jobs", queue_.size());
  }
  last_sequence_ = sequence;
  queue_.push_back(job);
  context_.store.Commit({EncodeJob(job), {kSequenceKey, EncodeRecord({{"sequence", sequence}})}},
                        [job_id = job.id, model = request.model] {
                          spdlog::info("accepted {} for model {}", job_id, model);
                        });
  StartNextJob();
  return job.id;
}

void JobQueue::Cancel(const std::string& job_id) {
  if (const Job* job = FindUnfinished(job_id)) return FailJob(*job, "cancelled");
  const JobView status = DescribeJob(job_id);
  if (status.state == JobState::kCommitted) {
    throw Error(ErrorCode::kConflict, "{} has already committed version {}", job_id,
                status.version.value());
  }
}

// The version, its publication, the candidate's end and the job's record are one transaction.
Json JobQueue::PromoteCandidate(const std::string& model, const std::string& job_id,
                                bool has_heard_all_workers) {
  ValidateName("model", model);
  if (const Candidate* candidate = versions_.GetCandidates().FindCandidate(model, job_id)) {
    const std::optional<TransferRequest> publication = candidate->publication;
    std::vector<MetaWrite> writes;
    const ModelVersion& version =
        versions_.PromoteCandidate(*candidate, has_heard_all_workers, writes);
    if (publication) transfers_.AddJobPublication(version, *publication, writes);
    if (history_.GetJobs().contains(job_id))
      history_.UpdateSummary(job_id, {{"candidate", DescribePromotion(version)}}, writes);
    context_.store.Commit(std::move(writes), [job_id, model, number = version.number] {
      spdlog::info("promoted the candidate of {} to model {} version {}", job_id, model, number);
    });
  }
  const Json promotion = FindPromotion(model, job_id);
  if (promotion.is_null()) throw DescribeMissingCandidate(model, job_id);
  transfers_.RetryTransfer(job_id);
  Json reply = {{"model", model},
                {"job_id", job_id},
                {"version", promotion.at("version")},
                {"digest", promotion.at("digest")}};
  if (transfers_.FindRevision(job_id)) reply["publication"] = transfers_.DescribeTransfer(job_id);
  return reply;
}

void JobQueue::CheckVersionsUnused(const VersionRange& range) const {
  for (const Job& job : queue_) {
    const auto check_version = [&](const std::string& model, uint64_t number, const char* use) {
      if (!range.Contains(model, number)) return;
      throw Error(ErrorCode::kConflict,
                  "cannot delete {}@{}: it is the {} of {}; wait for that job or cancel it", model,
                  number, use, job.id);
    };
    const JobRequest& request = job.request;
    if (request.warm_start && request.warm_start->version) {
      check_version(request.warm_start->model, *request.warm_start->version, "warm start");
    }
    if (job.compared_version) {
      check_version(request.model, *job.compared_version, "max_regression baseline");
    }
  }
}

Json JobQueue::DescribeJob(const std::string& job_id) const {
  if (const Job* job = FindUnfinished(job_id)) return GetStatus(*job);
  const auto finished = history_.GetJobs().find(job_id);
  if (finished == history_.GetJobs().end()) {
    throw Error(ErrorCode::kNotFound, "there is no job {:?}", job_id.substr(0, 128));
  }
  Json status = finished->second.status;
  status["revision"] = FindRevision(job_id);
  if (status.contains("candidate")) status["candidate"] = DescribeCandidate(finished->second);
  if (transfers_.FindRevision(job_id)) status["publication"] = transfers_.DescribeTransfer(job_id);
  return status;
}

std::optional<uint64_t> JobQueue::FindRevision(const std::string& job_id) const {
  if (const Job* job = FindUnfinished(job_id)) return GetStatus(*job).ComputeRevision();
  if (!history_.GetJobs().contains(job_id)) return std::nullopt;
  const FinishedJob& job = history_.GetJobs().at(job_id);
  const bool has_candidate_ended =
      job.status.contains("candidate") && DescribeCandidate(job).at("state") != "available";
  return job.revision + (has_candidate_ended ? 1 : 0) + transfers_.FindRevision(job_id).value_or(0);
}

Json JobQueue::ListJobs() const {
  std::map<uint64_t, Json> statuses;
  for (const auto& [job_id, job] : history_.GetJobs()) {
    statuses[job.sequence] = DescribeJob(job_id);
  }
  for (const Job& job : queue_) statuses[job.sequence] = SummarizeStatus(GetStatus(job));
  Json list = Json::array();
  for (auto& [sequence, status] : statuses) list.push_back(std::move(status));
  return list;
}

MetaWrite JobQueue::EncodeJob(const Job& job) {
  return {GetQueueKey(job.sequence),
          EncodeRecord({{"job_id", job.id},
                        {"sequence", job.sequence},
                        {"request", job.request.ToJson()},
                        {"request_digest", job.request_digest},
                        {"submitted_at_ms", job.submitted_at_ms},
                        {"is_started", job.is_started},
                        {"overwrite", job.request.overwrites},
                        {"compared_version", job.compared_version},
                        {"baseline", job.baseline},
                        {"has_selected_warm_start", job.has_selected_warm_start}})};
}

JobQueue::Job JobQueue::DecodeJob(const Json& record) {
  const Json& request = record.at("request");
  Job job{record.at("job_id"),
          record.at("sequence"),
          {.model = request.at("model"), .request_id = request.value("request_id", "")},
          record.at("request_digest"),
          record.at("submitted_at_ms"),
          record.at("is_started"),
          ReadNullable<uint64_t>(record, "compared_version"),
          record.value("baseline", Json()),
          record.value("has_selected_warm_start", false)};
  try {
    job.request = JobRequest::Parse(request);
    job.request.overwrites = record.value("overwrite", true);  // Release 0.5.0 always did.
  } catch (const Error& error) {
    job.load_error = fmt::format("this release refuses the job's request: {}", error.what());
  }
  return job;
}

const JobQueue::Job* JobQueue::FindUnfinished(const std::string& job_id) const {
  const auto job = std::ranges::find(queue_, job_id, &Job::id);
  return job == queue_.end() ? nullptr : &*job;
}

std::optional<std::string> JobQueue::FindRepeatedRequest(const Job& job) const {
  const std::string& request_id = job.request.request_id;
  if (request_id.empty()) return std::nullopt;
  const auto check_digest = [&](const std::string& job_id, const std::string& request_digest) {
    if (request_digest == job.request_digest) return job_id;
    throw Error(ErrorCode::kConflict, "request_id {:?} was used by {} for a different request",
                request_id, job_id);
  };
  for (const Job& other : queue_) {
    if (other.request.request_id == request_id) return check_digest(other.id, other.request_digest);
  }
  for (const auto& [job_id, other] : history_.GetJobs()) {
    if (other.request_id == request_id) return check_digest(job_id, other.request_digest);
  }
  return std::nullopt;
}

JobStatus JobQueue::GetStatus(const Job& job) const {
  JobStatus status = job.is_started && run_ ? run_->GetStatus() : JobStatus();
  status.job_id = job.id;
  status.submission = {.model = job.request.model,
                       .request_id = job.request.request_id,
                       .submitted_at_ms = job.submitted_at_ms,
                       .warm_start = job.request.warm_start};
  if (status.waiting_reason.empty()) {
    status.waiting_reason =
        FindWaitingReason(context_.membership, status.state == JobState::kCommitting);
  }
  if (status.waiting_reason.empty() && !queue_.front().is_started && transfers_.IsPublishingTopK())
    status.waiting_reason = kTopKWaitingReason;
  const std::chrono::milliseconds elapsed(context_.loop.GetUnixMilliseconds() -
                                          job.submitted_at_ms);
  status.seconds.total = std::max(ToSeconds(elapsed), 0.0);
  return status;
}

// The job has had a candidate. Its expiry is not stored, since that is the absence of its record.
Json JobQueue::DescribeCandidate(const FinishedJob& job) const {
  Json candidate = job.status.at("candidate");
  if (candidate.at("state") == "available" &&
      versions_.GetCandidates().FindCandidate(job.status.at("model"), job.id) == nullptr)
    candidate["state"] = "expired";
  return candidate;
}

// Returns the result of DescribePromotion, or null. The job or the version may be forgotten.
Json JobQueue::FindPromotion(const std::string& model, const std::string& job_id) const {
  if (const ModelVersion* version = versions_.FindPromotedVersion(model, job_id))
    return DescribePromotion(*version);
  const auto job = history_.GetJobs().find(job_id);
  if (job == history_.GetJobs().end() || job->second.status.at("model") != model) return nullptr;
  const Json candidate = job->second.status.value("candidate", Json::object());
  return candidate.contains("version") ? candidate : Json();
}

Error JobQueue::DescribeMissingCandidate(const std::string& model,
                                         const std::string& job_id) const {
  const Json status = DescribeJob(job_id);
  const JobView job = status;
  std::string reason = "it has failed without a candidate";
  if (job.model != model) {
    reason = "it is a job of model " + job.model;
  } else if (status.contains("candidate")) {
    reason =
        "its candidate has expired; a model keeps only its newest candidate, until a later "
        "version is committed or the candidate is deleted";
  } else if (job.version) {
    reason = fmt::format("it has committed version {} itself", *job.version);
  } else if (!job.HasEnded()) {
    reason = fmt::format("it is still {}", GetJobStateName(job.state));
  }
  return {ErrorCode::kConflict, "cannot promote {} in model {}: {}", job_id, model, reason};
}

Json JobQueue::DescribeBaseline(const Job& job) const {
  if (versions_.FindNewest(job.request.model) == nullptr ||
      (job.request.quality_gate.max_regression && !job.compared_version)) {
    return Json::object();
  }
  const ModelVersion& version = versions_.GetVersion(job.request.model, job.compared_version);
  return {{"version", version.number}, {"metadata", version.metadata_text}};
}

void JobQueue::StartNextJob() {
  // A job that waits selects its warm start and baseline afterwards, so that it follows a rollback.
  if (queue_.empty() || queue_.front().is_started || transfers_.IsPublishingTopK()) return;
  Job& job = queue_.front();
  auto& warm_start = job.request.warm_start;
  // A model's first job starts cold, so that the same request serves every night.
  if (warm_start && warm_start->model == job.request.model && !warm_start->version &&
      versions_.FindNewest(job.request.model) == nullptr) {
    warm_start.reset();
  }
  if (warm_start) {
    if (!versions_.RequestManifest(warm_start->model, warm_start->version.value_or(0))) return;
    job.has_selected_warm_start |= !warm_start->version;
    try {
      warm_start->version = versions_.GetVersion(warm_start->model, warm_start->version).number;
    } catch (const Error& error) {
      return FailJob(job, fmt::format("cannot warm start: {}", error.what()));
    }
  }
  const auto recent_metrics = ListRecentMetrics(versions_, job.request);
  if (!recent_metrics) return;
  const ModelVersion* newest = versions_.FindNewest(job.request.model);
  if (newest != nullptr && job.request.quality_gate.max_regression)
    job.compared_version = newest->number;
  job.baseline = DescribeBaseline(job);
  if (job.compared_version) job.baseline["recent_metrics"] = recent_metrics->overall;
  if (!recent_metrics->groups.empty()) job.baseline["group_baselines"] = recent_metrics->groups;
  job.is_started = true;
  PinVersions(job);
  context_.store.Commit({EncodeJob(job)}, run_scope_.Bind([this] { CreateRun(""); }));
}

// No publication has the trained pairs, so they cannot be restored. The gate then skips its
// comparison, as for a restored version. The decision is stored, since the job's segments lack
// them.
void JobQueue::SkipLostTrainedPairs() {
  const auto since = std::exchange(trained_pairs_missing_since_, std::nullopt);
  if (!run_ || !run_->AwaitsShard() || !queue_.front().compared_version) return;
  Job& job = queue_.front();
  if (!context_.blobs.AreReadable(
          GetPinnedVersion(job.request.model, job.compared_version).shards) ||
      context_.blobs.AreReadable(ListTrainedPairBlobs(job))) {
    return;
  }
  const TimePoint now = context_.loop.GetTime();
  trained_pairs_missing_since_ = since.value_or(now);
  if (now - since.value_or(now) < kTrainedPairTimeout) return;
  spdlog::warn("{} continues without the trained pairs of version {}, which have no copy", job.id,
               *job.compared_version);
  job.baseline[kLacksTrainedPairsField] = true;
  context_.store.Commit({EncodeJob(job)}, [] {});
}

// The running job returns to the queue. Only a later job passes it, so two cannot alternate.
void JobQueue::YieldToIndependentJob() {
  if (!run_ || !run_->CanYield() || trained_pairs_missing_since_) return;
  const auto next = std::ranges::find_if(queue_, [this](const Job& job) {
    return job.sequence > queue_.front().sequence &&
           std::ranges::none_of(queue_, [&](const Job& other) {
             return other.sequence < job.sequence && DependOnOrder(job.request, other.request);
           });
  });
  if (next == queue_.end()) return;
  Job& job = queue_.front();
  spdlog::info("{} yields to {}, since a version that it reads has no copy", job.id, next->id);
  run_scope_.CancelAll();
  run_.reset();
  version_pins_.clear();
  job.is_started = false;
  job.compared_version.reset();
  if (job.has_selected_warm_start) job.request.warm_start.value().version.reset();
  context_.store.Commit({EncodeJob(job), {GetRunKey(job.id)}},
                        scope_.Bind([this] { ReleaseWorkers(context_); }));
  std::ranges::sort(queue_, {}, [first_sequence = next->sequence](const Job& other) {
    return std::pair(other.sequence != first_sequence, other.sequence);
  });
}

void JobQueue::PinVersions(const Job& job) {
  if (const auto& source = job.request.warm_start)
    version_pins_.push_back(versions_.PinVersion(source->model, source->version.value()));
  if (job.compared_version)
    version_pins_.push_back(versions_.PinVersion(job.request.model, *job.compared_version));
}

// Throws kNotFound if the version was deleted before it was pinned.
const ModelVersion& JobQueue::GetPinnedVersion(const std::string& model,
                                               std::optional<uint64_t> number) const {
  const ModelVersion* version = versions_.FindPinnedVersion(model, number.value());
  return version != nullptr ? *version : versions_.GetVersion(model, number);
}

// Returns those of the version that the job is compared with.
std::vector<Digest> JobQueue::ListTrainedPairBlobs(const Job& job) const {
  if (job.baseline.contains(kLacksTrainedPairsField)) return {};
  return GetPinnedVersion(job.request.model, job.compared_version).known_items.trained_pair_blobs;
}

std::set<VersionId> JobQueue::ListSourceVersions(const Job& job) {
  std::set<VersionId> versions;
  if (const auto& source = job.request.warm_start)
    versions.emplace(source->model, source->version.value_or(0));
  if (job.compared_version) versions.emplace(job.request.model, *job.compared_version);
  return versions;
}

void JobQueue::CreateRun(const std::string& stored_state) {
  finished_run_.reset();
  const Job& job = queue_.front();
  JobRunSpec spec{.job_id = job.id,
                  .model = job.request.model,
                  .options = job.request.options,
                  .input = job.request.input,
                  .replica_count = job.request.replica_count,
                  .audit_fraction = job.request.audit_fraction,
                  .checkpoint_interval_seconds = job.request.checkpoint_interval_seconds,
                  .reuses_segments = job.request.reuses_segments,
                  .gate = {job.request.quality_gate, job.request.options},
                  .keeps_known_items = job.request.publish_top_k > 0};
  if (const auto wait = std::exchange(failed_wait_, std::nullopt);
      wait && wait->versions == ListSourceVersions(job)) {
    spec.shard_missing_since = wait->start_time;
  }
  try {
    if (const auto& warm_start = job.request.warm_start) {
      const ModelVersion& source = GetPinnedVersion(warm_start->model, warm_start->version);
      spec.warm_start_shards = source.shards;
      spec.warm_start_metadata = source.ParseMetadata();
    }
    const Json baseline = job.baseline.is_null() ? DescribeBaseline(job) : job.baseline;
    if (!baseline.empty()) {
      spec.gate.previous = {baseline.at("version"),
                            ParseJsonText(baseline.at("metadata").get<std::string>())};
      if (job.compared_version) {
        spec.gate.previous->shards =
            GetPinnedVersion(job.request.model, job.compared_version).shards;
        spec.gate.previous->trained_pair_blobs = ListTrainedPairBlobs(job);
      }
      spec.gate.recent_metrics = baseline.value("recent_metrics", std::vector<double>());
      spec.gate.group_baselines = baseline.value("group_baselines", GroupBaselines());
      spec.gate.window = TimeWindow::FromOptions(job.request.input);
      const InputOptions ratings = GetRatingsOptions(job.request.input);
      spec.gate.has_timed_ratings = !ratings.inputs.empty() && ratings.time_column;
    }
    run_ = std::make_unique<JobRun>(
        context_, std::move(spec), stored_state,
        run_scope_.Bind([this](const JobRunResult& result) { HandleRunResult(result); }));
    run_->SetPublicationCheck([this] { return transfers_.IsPublishingTopK(); });
    run_->SetTransferMemoryQuery([this] { return transfers_.GetWorkerMemoryBytes(); });
    UpdateVersionShards();
  } catch (const Error& error) {
    FailJob(job, error.what());
  }
}

void JobQueue::UpdateVersionShards() {
  if (!run_) return;
  const Job& job = queue_.front();
  VersionShards shards;
  const auto request_version = [&](const std::string& model, std::optional<uint64_t> number) {
    const ModelVersion& version = GetPinnedVersion(model, number);
    const Availability availability = transfers_.GetRestorer().RequestVersion(version);
    if (availability.state == Availability::kRestoring)
      shards.waiting_reason = fmt::format("{}@{}: {}", model, version.number, availability.reason);
    return &version;
  };
  if (const auto& source = job.request.warm_start)
    shards.warm_start = request_version(source->model, source->version)->shards;
  if (job.compared_version) {
    shards.baseline = request_version(job.request.model, job.compared_version)->shards;
    shards.baseline_trained_pairs = ListTrainedPairBlobs(job);
  }
  run_->SetVersionShards(std::move(shards));
}

void JobQueue::HandleRunResult(const JobRunResult& result) {
  JobStatus status = GetStatus(queue_.front());
  finished_run_ = std::move(run_);
  if (result.shard_missing_since)
    failed_wait_ = {ListSourceVersions(queue_.front()), *result.shard_missing_since};
  if (result.error.empty()) return StoreModel(result, std::move(status));
  status.SetFailed(AppendWaitingReason(result.error.substr(0, kMaxErrorBytes), status));
  FinishJob(queue_.front(), status, {});
}

// Commits the model as a version, or keeps it as a candidate if the gate has refused it.
void JobQueue::StoreModel(const JobRunResult& result, JobStatus status) {
  const Job& job = queue_.front();
  ModelMetadata metadata = result.metadata;
  metadata.input = DescribeTimeOptions(job.request.input);
  Candidate candidate{
      .version = {.model = job.request.model,
                  .digest = metadata.digest,
                  .job_id = job.id,
                  .validation = metadata.metrics.validation,
                  .metadata_text = Json(metadata).dump(),
                  .shards = result.shards,
                  .committed_at_ms = context_.loop.GetUnixMilliseconds(),
                  .known_items = KnownItems::FromSavedBlobs(result.known_item_blobs),
                  .dataset_id = result.dataset_id},
      .keep_versions = job.request.keep_versions};
  if (job.request.publish) candidate.publication = job.request.CreatePublicationRequest();
  std::ranges::copy(result.gate_warnings, std::back_inserter(metadata.metrics.warnings));
  std::vector<MetaWrite> writes;
  if (result.gate_refusal) {
    versions_.GetCandidates().AddCandidate(std::move(candidate), writes);
    status.SetFailed(result.gate_refusal->substr(0, kMaxErrorBytes));
    status.progress = metadata.metrics;
    return FinishJob(job, status, std::move(writes),
                     {{"state", "available"}, {"digest", metadata.digest}});
  }
  const ModelVersion& version =
      versions_.AddVersion(std::move(candidate.version), candidate.keep_versions, writes);
  if (candidate.publication) transfers_.AddJobPublication(version, *candidate.publication, writes);
  status.SetCommitted(metadata);
  status.version = version.number;
  FinishJob(job, status, std::move(writes));
}

void JobQueue::FailJob(const Job& job, const std::string& error) {
  JobStatus status = GetStatus(job);
  status.SetFailed(error);
  FinishJob(job, status, {});
}

// The job leaves the queue in the same transaction as `writes`, so it has exactly one final state.
void JobQueue::FinishJob(const Job& job, const JobStatus& status, std::vector<MetaWrite> writes,
                         const Json& candidate) {
  if (job.is_started) {
    version_pins_.clear();
    run_scope_.CancelAll();
    run_.reset();
  }
  const std::string message = status.error ? fmt::format("{} failed: {:?}", job.id, *status.error)
                                           : fmt::format("{} committed model {} version {}", job.id,
                                                         job.request.model, status.version.value());
  writes.push_back({GetQueueKey(job.sequence)});
  writes.push_back({GetRunKey(job.id)});
  Json encoded_status = status;
  if (!candidate.is_null()) encoded_status["candidate"] = candidate;
  history_.AddJob({job.id, status.ComputeRevision(), job.sequence, job.request.request_id,
                   job.request_digest, std::move(encoded_status)},
                  writes);
  context_.store.Commit(std::move(writes), scope_.Bind([this, message, has_run = job.is_started] {
    spdlog::info("{}", message);
    if (has_run) ReleaseWorkers(context_);
  }));
  queue_.erase(std::ranges::find(queue_, job.sequence, &Job::sequence));
  context_.loop.Post(scope_.Bind([this] {
    on_job_finished_();
    finished_run_.reset();
    StartNextJob();
    if (queue_.empty()) failed_wait_.reset();
  }));
}

void JobQueue::EnforceDeadlines() {
  const int64_t now_ms = context_.loop.GetUnixMilliseconds();
  const auto is_late = [now_ms](const Job& job) {
    return ToSeconds(std::chrono::milliseconds(now_ms - job.submitted_at_ms)) >
           job.request.deadline_seconds;
  };
  for (auto job = std::ranges::find_if(queue_, is_late); job != queue_.end();
       job = std::ranges::find_if(queue_, is_late)) {
    const JobStatus status = GetStatus(*job);
    const std::string error =
        fmt::format("the deadline of {} s passed while the job was {}",
                    job->request.deadline_seconds, GetJobStateName(status.state));
    FailJob(*job, AppendWaitingReason(error, status));
  }
}

void JobQueue::RunTick() {
  EnforceDeadlines();
  SkipLostTrainedPairs();
  YieldToIndependentJob();
  UpdateVersionShards();
  StartNextJob();  // It may have waited for a manifest.
  context_.loop.PostAfter(kJobTickInterval, scope_.Bind([this] { RunTick(); }));
}

}  // namespace dsgd
