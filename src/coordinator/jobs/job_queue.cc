#include "coordinator/jobs/job_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/catalog/unique_id.h"
#include "coordinator/membership/waiting_reason.h"
#include "coordinator/records/job_view.h"
#include "coordinator/records/request_fields.h"
#include "coordinator/records/stored_record.h"
#include "coordinator/run/run_state.h"
#include "coordinator/run/run_status.h"

namespace dsgd {
namespace {

constexpr Duration kJobTickInterval = std::chrono::milliseconds(200);
// The time for running workers to report a baseline's trained pairs, and for dead ones to return.
constexpr Duration kTrainedPairTimeout = std::chrono::minutes(1);
constexpr Duration kTrainedPairHolderTimeout = std::chrono::minutes(15);
constexpr size_t kMaxErrorBytes = 4096;
constexpr const char* kSequenceKey = "catalog/job_sequence";

std::string AppendWaitingReason(const std::string& error, const JobStatus& status) {
  const std::string& reason = status.waiting_reason;
  return reason.empty() ? error : fmt::format("{}; {}", error, reason);
}

Json DescribePromotion(const ModelVersion& version) {
  return {{"state", "promoted"}, {"digest", version.digest}, {"version", version.number}};
}

}  // namespace

JobQueue::JobQueue(const CoordinatorContext& context, Scheduler& scheduler,
                   VersionCatalog& versions, TransferQueue& transfers, const KeyValueMap& snapshot,
                   std::function<void()> on_job_stopped)
    : context_(context),
      scheduler_(scheduler),
      versions_(versions),
      transfers_(transfers),
      history_(context.store, snapshot),
      gate_histories_(context.store, versions, snapshot),
      on_job_stopped_(std::move(on_job_stopped)) {
  transfers_.SetJobFilter(
      [this](const std::string& id) { return history_.GetJobs().contains(id); });
  LoadRecords(snapshot, kSequenceKey,
              [this](const Json& record) { last_sequence_ = record.at("sequence"); });
  const uint64_t rollback_time_ms = CatalogIdentity::Read(snapshot).rollback_time_ms;
  last_sequence_ = std::max(last_sequence_, rollback_time_ms);
  const auto find_run_state = [&](const Job& job) {
    const auto entry = snapshot.find(GetRunKey(job.id));
    return entry == snapshot.end() ? "" : entry->second;
  };
  for (QueuedJob& record : QueuedJob::ReadAll(snapshot)) {
    Job& job = AddJob(std::move(record));
    if (job.is_started && !job.is_suspended) {
      running_job_ = &job;
      scheduler_.GrantWorkers(job.id);
    }
    std::string error = job.sequence <= rollback_time_ms ? kLostOutcomeError : job.load_error;
    try {
      if (error.empty() && job.is_suspended)
        KeepSuspendedState(job, DecodeRunState(find_run_state(job)));
    } catch (const Error& decoding_error) {
      error = decoding_error.what();
    }
    if (!error.empty()) FailJob(job, error.substr(0, kMaxErrorBytes));
  }
  if (running_job_ != nullptr) CreateRun(find_run_state(*running_job_));
  context_.loop.Post(scope_.Bind([this] { RunTick(); }));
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
  QueuedJob job{.id = CreateUniqueId("job", sequence, context_.membership, context_.loop),
                .sequence = sequence,
                .request = request,
                .request_digest = ComputeRecordDigest(canonical_request.ToJson()),
                .submitted_at_ms = context_.loop.GetUnixMilliseconds()};
  if (const std::optional<std::string> job_id = FindRepeatedRequest(job)) {
    transfers_.RetryTransfer(*job_id, request.overwrites);
    return *job_id;
  }
  if (refusal) throw Error(*refusal);
  const size_t preceding_count = std::ranges::count_if(
      std::views::values(queue_),
      [&](const Job& other) { return other.request.priority >= request.priority; });
  if (preceding_count >= kMaxUnfinishedJobs || queue_.size() >= 2 * kMaxUnfinishedJobs) {
    throw Error(ErrorCode::kConflict, "the queue is full: it holds {} jobs", queue_.size());
  }
  last_sequence_ = sequence;
  const auto& source = request.warm_start;
  job.has_reserved_warm_start =
      source && source->version && versions_.HasVersion(source->model, *source->version);
  AddJob(job);
  context_.store.Commit({job.Encode(), {kSequenceKey, EncodeRecord({{"sequence", sequence}})}},
                        [job_id = job.id, model = request.model] {
                          spdlog::info("accepted {} for model {}", job_id, model);
                        });
  ScheduleJobs();
  return job.id;
}

void JobQueue::Cancel(const std::string& job_id) {
  if (const Job* job = FindUnfinished(job_id)) {
    const std::string model = job->request.model;
    FailJob(*job, "cancelled");
    return DismissFailures(model);
  }
  const JobView status = DescribeJob(job_id);
  if (status.state == JobState::kCommitted) {
    throw Error(ErrorCode::kConflict, "{} has already committed version {}", job_id,
                status.version.value());
  }
}

void JobQueue::DismissFailures(const std::string& model) {
  if (versions_.FindNewest(model) == nullptr && !versions_.GetCandidates().HasCandidate(model))
    history_.DismissFailures(model);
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
  for (const Job& job : std::views::values(queue_)) {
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
  if (history_.IsDismissed(finished->second)) status["is_dismissed"] = true;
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
  for (const Job& job : std::views::values(queue_))
    statuses[job.sequence] = SummarizeStatus(GetStatus(job));
  Json list = Json::array();
  for (auto& [sequence, status] : statuses) list.push_back(std::move(status));
  return list;
}

DatasetCopyCounts JobQueue::ListSuspendedDatasets() const {
  DatasetCopyCounts datasets;
  for (const Job& job : std::views::values(queue_)) {
    if (job.suspended_dataset_id.empty()) continue;
    uint32_t& copy_count = datasets[job.suspended_dataset_id];
    copy_count = std::max<uint32_t>(copy_count, job.request.replica_count);
  }
  return datasets;
}

JobQueue::Job& JobQueue::AddJob(QueuedJob record) {
  Job& job = queue_[record.sequence];
  job = {std::move(record)};
  TrainingOptions options = job.request.options;
  options.seed = 0;  // It does not change the duration.
  job.options_digest = ComputeRecordDigest(options);
  job.version_pins = sources_.PinVersions(job);
  const JobRequest& request = job.request;
  const bool follows_source = request.warm_start && !job.has_reserved_warm_start;
  scheduler_.AddJob({.id = job.id,
                     .priority = request.priority,
                     .model = request.model,
                     .source_model = follows_source ? request.warm_start->model : ""});
  return job;
}

// Before `writer` stores a version or a candidate, the earlier jobs that it has passed reserve the
// newest one, from which they would have started in the order of submission.
void JobQueue::ReserveWarmStarts(const Job& writer) {
  const ModelVersion* newest = versions_.FindNewest(writer.request.model);
  std::vector<MetaWrite> writes;
  for (Job& job : std::views::values(queue_)) {
    if (newest == nullptr || &job == &writer) break;
    auto& source = job.request.warm_start;
    if (!source || source->model != newest->model || source->version) continue;
    source->version = newest->number;
    job.has_reserved_warm_start = true;
    job.has_selected_warm_start = false;
    job.version_pins = sources_.PinVersions(job);
    writes.push_back(job.Encode());
  }
  CommitInBatches(context_.store, writes);
}

void JobQueue::KeepSuspendedState(Job& job, RunState state) const {
  std::vector<Digest> blobs;
  for (const auto* checkpoint : {&state.checkpoint(), &state.fallback_checkpoint()}) {
    if (checkpoint->pass_digest().empty()) continue;
    std::ranges::copy(ListCheckpointBlobs(*checkpoint, /*includes_pass=*/true),
                      std::back_inserter(blobs));
  }
  job.checkpoint_reference = context_.blobs.AddCheckpointReference(std::move(blobs));
  job.suspended_dataset_id = state.dataset().id();
  job.suspended_state = std::move(state);
}

const JobQueue::Job* JobQueue::FindUnfinished(const std::string& job_id) const {
  const auto jobs = std::views::values(queue_);
  const auto job = std::ranges::find(jobs, job_id, &Job::id);
  return job == jobs.end() ? nullptr : &*job;
}

std::optional<std::string> JobQueue::FindRepeatedRequest(const QueuedJob& job) const {
  const std::string& request_id = job.request.request_id;
  if (request_id.empty()) return std::nullopt;
  const auto check_digest = [&](const std::string& job_id, const std::string& request_digest) {
    if (request_digest == job.request_digest) return job_id;
    throw Error(ErrorCode::kConflict, "request_id {:?} was used by {} for a different request",
                request_id, job_id);
  };
  for (const Job& other : std::views::values(queue_)) {
    if (other.request.request_id == request_id) return check_digest(other.id, other.request_digest);
  }
  for (const auto& [job_id, other] : history_.GetJobs()) {
    if (other.request_id == request_id) return check_digest(job_id, other.request_digest);
  }
  return std::nullopt;
}

JobStatus JobQueue::GetStatus(const Job& job) const {
  JobStatus status;
  if (&job == running_job_ && run_) {
    status = run_->GetStatus();
  } else if (job.suspended_state) {
    status = DescribeStoredRun(*job.suspended_state, context_.loop.GetUnixMilliseconds());
  }
  status.job_id = job.id;
  status.submission = {.model = job.request.model,
                       .request_id = job.request.request_id,
                       .submitted_at_ms = job.submitted_at_ms,
                       .warm_start = job.request.warm_start,
                       .priority = job.request.priority,
                       .queue_position = scheduler_.GetPosition(job.id),
                       .options_digest = job.options_digest};
  std::string& reason = status.waiting_reason;
  if (reason.empty())
    reason = FindWaitingReason(context_.membership, status.state == JobState::kCommitting);
  if (reason.empty()) reason = scheduler_.DescribeDelay(job.id);
  if (reason.empty() && status.submission->queue_position == 1 && run_ &&
      run_->IsSuspensionRefused()) {
    reason = fmt::format(
        "{} is not suspended, since the workers lack the memory to resume it with all its replicas",
        running_job_->id);
  }
  if (reason.empty() && running_job_ == nullptr &&
      scheduler_.GetTransferMemoryUse().is_publishing_top_k)
    reason = kTopKWaitingReason;
  const std::chrono::milliseconds elapsed(context_.loop.GetUnixMilliseconds() -
                                          job.submitted_at_ms);
  status.seconds.total = std::max(ToSeconds(elapsed), 0.0);
  return status;
}

// The job has had a candidate. Its expiry is not stored, since that is the absence of its record.
Json JobQueue::DescribeCandidate(const FinishedJob& job) const {
  Json candidate = job.status.at("candidate");
  if (candidate.at("state") != "available") return candidate;
  const CandidateStore& candidates = versions_.GetCandidates();
  if (const Candidate* stored = candidates.FindCandidate(job.status.at("model"), job.id)) {
    if (candidates.LacksBlob(*stored)) candidate["is_readable"] = false;
  } else {
    candidate["state"] = "expired";
  }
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

void JobQueue::ScheduleJobs() {
  if (!run_) return StartNextJob();
  const JobWait wait = run_->GetWait();
  // The timeout of the trained pairs ends their wait as soon as a yield would.
  const bool has_outage = wait.cause == JobWait::kAbsentWorkers ||
                          (wait.cause == JobWait::kMissingShard && !trained_pairs_missing_since_);
  scheduler_.RecordOutage(has_outage ? wait.reason : "", run_->IsTraining());
  run_->SetSuspensionRequested(scheduler_.ShouldSuspendJob());
}

// A job that waits selects its warm start and baseline afterwards, so that it follows a rollback.
void JobQueue::StartNextJob() {
  const std::optional<std::string> job_id = scheduler_.SelectNextJob();
  if (!job_id) return;
  Job& job = queue_.at(FindUnfinished(*job_id)->sequence);
  try {
    if (!job.is_started && !sources_.SelectVersions(job)) return;
    CheckRecordBytes("the request with its baseline", job.Encode().GetByteCount());
  } catch (const Error& error) {
    return FailJob(job, error.what());
  }
  job.is_suspended = false;
  job.version_pins = sources_.PinVersions(job);
  running_job_ = &job;
  scheduler_.GrantWorkers(job.id);
  const std::string stored_state = job.suspended_state ? EncodeRunState(*job.suspended_state) : "";
  context_.store.Commit({job.Encode()},
                        run_scope_.Bind([this, stored_state] { CreateRun(stored_state); }));
}

// Without the trained pairs the gate's comparison fails, and the job leaves a candidate. The
// decision is stored, since the job's segments lack them.
void JobQueue::SkipLostTrainedPairs() {
  const auto since = std::exchange(trained_pairs_missing_since_, std::nullopt);
  if (!run_ || run_->GetWait().cause != JobWait::kMissingShard) return;
  Job& job = *running_job_;
  if (!sources_.LacksOnlyTrainedPairs(job)) return;
  const TimePoint now = context_.loop.GetTime();
  trained_pairs_missing_since_ = since.value_or(now);
  const Duration waited_time = now - *trained_pairs_missing_since_;
  if (waited_time < kTrainedPairHolderTimeout && run_->HasAbsentWorkers()) worker_absent_at_ = now;
  if (std::min(waited_time, now - worker_absent_at_) < kTrainedPairTimeout) return;
  spdlog::warn("{} continues without the trained pairs of version {}, which have no copy", job.id,
               job.compared_version.value());
  JobSources::SkipTrainedPairs(job);
  context_.store.Commit({job.Encode()}, [] {});
}

void JobQueue::CreateRun(const std::string& stored_state) {
  finished_run_.reset();
  Job& job = *running_job_;
  const std::optional<ShardWait> failed_wait = std::exchange(failed_wait_, std::nullopt);
  try {
    JobRunSpec spec = sources_.CreateRunSpec(job);
    spec.shard_missing_since = failed_wait && failed_wait->versions == job.ListSourceVersions()
                                   ? failed_wait->start_time
                                   : scheduler_.GetOutageStart(job.id);
    run_ = std::make_unique<JobRun>(
        context_, scheduler_, std::move(spec), stored_state,
        run_scope_.Bind([this](const JobRunResult& result) { HandleRunResult(result); }));
    run_->SetVersionShards(sources_.RequestShards(job));
  } catch (const Error& error) {
    return FailJob(job, error.what());
  }
  job.suspended_state.reset();
  job.checkpoint_reference.reset();
  ScheduleJobs();
}

void JobQueue::HandleRunResult(const JobRunResult& result) {
  JobStatus status = GetStatus(*running_job_);
  finished_run_ = std::move(run_);
  std::string error = result.error;
  try {
    if (result.suspended_state) return SuspendJob(*result.suspended_state);
    if (error.empty()) return StoreModel(result, status);
  } catch (const Error& size_error) {
    error = size_error.what();
  }
  if (result.shard_missing_since)
    failed_wait_ = {running_job_->ListSourceVersions(), *result.shard_missing_since};
  status.SetFailed(AppendWaitingReason(error.substr(0, kMaxErrorBytes), status));
  FinishJob(*running_job_, status, {});
}

// A job that yields before it has trained selects its versions again, since a rollback or a
// deletion is how an operator resolves the loss of a shard.
void JobQueue::SuspendJob(const RunState& state) {
  Job& job = *running_job_;
  CheckRecordBytes("the suspended job", job.Encode().GetByteCount() + state.ByteSizeLong());
  const bool has_yielded = scheduler_.RevokeWorkers();
  MetaWrite run_write{GetRunKey(job.id)};
  if (has_yielded && !HasTrained(state) && !job.ListSourceVersions().empty()) {
    JobSources::UndoSelection(job);
    job.version_pins = sources_.PinVersions(job);
  } else {
    job.is_suspended = true;
    KeepSuspendedState(job, state);
    run_write.value = EncodeRunState(state);
  }
  CommitStop({job.Encode(), std::move(run_write)},
             fmt::format("{} is suspended after epoch {}, {}", job.id, state.epochs_committed(),
                         has_yielded ? "since it waits for absent workers"
                                     : "for a job of higher priority"),
             /*has_workers=*/true);
}

// `writes` end or suspend a job, which is the running one if it `has_workers`.
void JobQueue::CommitStop(std::vector<MetaWrite> writes, const std::string& message,
                          bool has_workers) {
  if (has_workers) {
    run_scope_.CancelAll();
    run_.reset();
    running_job_ = nullptr;
  }
  context_.store.Commit(std::move(writes), scope_.Bind([this, message, has_workers] {
    spdlog::info("{}", message);
    if (has_workers) ReleaseWorkers(context_);
  }));
  context_.loop.Post(scope_.Bind([this] {
    on_job_stopped_();
    finished_run_.reset();
    ScheduleJobs();
    if (queue_.empty()) failed_wait_.reset();
  }));
}

// Commits the model as a version, or keeps it as a candidate if the gate has refused it.
void JobQueue::StoreModel(const JobRunResult& result, JobStatus status) {
  const Job& job = *running_job_;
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
  if (result.gate_refusal) {
    status.SetFailed(result.gate_refusal->substr(0, kMaxErrorBytes));
    status.progress = metadata.metrics;
  } else {
    status.SetCommitted(metadata);
  }
  CheckRecordBytes("the model's description",
                   VersionCatalog::GetStoredBytes(candidate.version) + CountStatusBytes(status));
  ReserveWarmStarts(job);
  std::vector<MetaWrite> writes;
  if (result.gate_refusal) {
    versions_.GetCandidates().AddCandidate(std::move(candidate), writes);
    return FinishJob(job, status, std::move(writes),
                     {{"state", "available"}, {"digest", metadata.digest}});
  }
  const ModelVersion& version =
      versions_.AddVersion(std::move(candidate.version), candidate.keep_versions, writes);
  if (candidate.publication) transfers_.AddJobPublication(version, *candidate.publication, writes);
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
  const std::string message = status.error ? fmt::format("{} failed: {:?}", job.id, *status.error)
                                           : fmt::format("{} committed model {} version {}", job.id,
                                                         job.request.model, status.version.value());
  writes.push_back({job.GetKey()});
  writes.push_back({GetRunKey(job.id)});
  Json encoded_status = status;
  if (!candidate.is_null()) encoded_status["candidate"] = candidate;
  history_.AddJob({job.id, status.ComputeRevision(), job.sequence, job.request.request_id,
                   job.request_digest, std::move(encoded_status)},
                  writes);
  CommitStop(std::move(writes), message, /*has_workers=*/&job == running_job_);
  scheduler_.RemoveJob(job.id);
  queue_.erase(uint64_t{job.sequence});
}

void JobQueue::EnforceDeadlines() {
  const int64_t now_ms = context_.loop.GetUnixMilliseconds();
  const auto is_late = [now_ms](const Job& job) {
    return ToSeconds(std::chrono::milliseconds(now_ms - job.submitted_at_ms)) >
           job.request.deadline_seconds;
  };
  const auto jobs = std::views::values(queue_);
  for (auto job = std::ranges::find_if(jobs, is_late); job != jobs.end();
       job = std::ranges::find_if(jobs, is_late)) {
    const JobStatus status = GetStatus(*job);
    const std::string error =
        fmt::format("the deadline of {} s passed while the job was {}",
                    (*job).request.deadline_seconds, GetJobStateName(status.state));
    FailJob(*job, AppendWaitingReason(error, status));
  }
}

void JobQueue::RunTick() {
  EnforceDeadlines();
  SkipLostTrainedPairs();
  if (const auto byte_count = run_ ? run_->CountMissingCommitBytes() : std::nullopt) {
    const JobRequest& request = running_job_->request;
    if (request.keep_versions)
      versions_.ApplyRetentionEarly(request.model, *request.keep_versions, *byte_count);
  }
  if (run_) run_->SetVersionShards(sources_.RequestShards(*running_job_));
  if (run_ && run_->IsTraining()) running_job_->suspended_dataset_id.clear();
  ScheduleJobs();
  context_.loop.PostAfter(kJobTickInterval, scope_.Bind([this] { RunTick(); }));
}

}  // namespace dsgd
