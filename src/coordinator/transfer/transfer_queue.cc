#include "coordinator/transfer/transfer_queue.h"

#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/proto.h"
#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/catalog/job_history.h"
#include "coordinator/catalog/unique_id.h"
#include "coordinator/records/stored_record.h"
#include "io/model_verification.h"
#include "model/shard.h"
#include "protocol/transfer_limits.h"

namespace dsgd {
namespace {

constexpr const char* kTransferPrefix = "catalog/transfers/";
constexpr const char* kForgottenPublicationKey = "catalog/forgotten_publication";
constexpr Duration kTransferTickInterval = std::chrono::milliseconds(100);
constexpr Duration kRestorerTickInterval = std::chrono::milliseconds(250);
constexpr size_t kMaxUnfinishedTransfers = 256;
constexpr size_t kRetainedTransferCount = 2 * kFinishedJobCount;

}  // namespace

TransferQueue::TransferQueue(EventLoop& loop, MetaStore& store, Membership& membership,
                             BlobDirectory& blobs, VersionCatalog& versions, Scheduler& scheduler,
                             const KeyValueMap& snapshot)
    : loop_(loop),
      store_(store),
      membership_(membership),
      blobs_(blobs),
      versions_(versions),
      scheduler_(scheduler),
      restorer_(loop, store, membership, blobs, versions, snapshot, [this] {
        CancelWorkerTasks();
        scheduler_.NotifyTransferEnd();
      }) {
  last_sequence_ = rollback_time_ms_ = CatalogIdentity::Read(snapshot).rollback_time_ms;
  LoadRecords(snapshot, kTransferPrefix, [this](const Json& record) {
    Transfer& transfer = transfers_[record.at("transfer_id")];
    transfer = {.id = record.at("transfer_id"),
                .sequence = record.at("sequence"),
                .request = {record.at("kind") == "import", record.at("model"),
                            ReadNullable<uint64_t>(record, "requested_version"),
                            record.at("location"), record.at("request_id"), record.at("top_k"),
                            record.value("keep_versions", uint64_t{0})},
                .version = ReadNullable<uint64_t>(record, "version"),
                .digest = ReadNullable<std::string>(record, "digest"),
                .error = ReadNullable<std::string>(record, "error"),
                .is_finished = record.at("state") != "running"};
    // Up to release 0.5.0, every request had both permissions.
    transfer.request.overwrites = record.value("overwrite", !transfer.request.is_import);
    transfer.request.allows_unverified = record.value("allow_unverified", true);
    transfer.request.restrictions = ItemRestrictions::Parse(record);
    transfer.warnings = record.value("warnings", transfer.warnings);
    transfer.retry_count = record.value("retry_count", uint64_t{0});
    transfer.request_sequence = record.value("request_sequence", transfer.sequence);
    transfer.resolved_location = record.value("resolved_location", "");
    transfer.is_repair = record.value("is_repair", false);
    transfer.is_superseded = record.value("is_superseded", false);
    ids_by_sequence_[transfer.sequence] = transfer.id;
    last_sequence_ = std::max(last_sequence_, transfer.sequence);
    if (!transfer.is_finished) EnqueueTransfer(transfer);
  });
  for (const auto& [sequence, id] : ids_by_sequence_) RecordCopy(transfers_.at(id));
  LoadRecords(snapshot, kForgottenPublicationKey, [this](const Json& record) {
    forgotten_request_sequence_ = record.at("request_sequence");
  });
  const auto handle_result = [this](const NodeRecord& node, const Packet& packet) {
    const auto result = ParseProto<proto::transfer::Result>(packet.header);
    if (result.task().kind() == proto::transfer::Task::CHECK) return checker_.HandleResult(result);
    if (TransferAttempt* restoration = restorer_.GetAttempt()) {
      restoration->HandleResult(node, result, packet, scheduler_.GetJobMemoryUse());
      return restorer_.AdvanceAttempt(scheduler_.GetJobMemoryUse());
    }
    if (!attempt_) return;
    attempt_->HandleResult(node, result, packet, scheduler_.GetJobMemoryUse());
    if (result.task().kind() == proto::transfer::Task::PREPARE) {
      CheckResolvedLocation();
      ConfirmAttempt();
    }
    AdvanceAttempt();
  };
  const auto handle_node_change = [this](const NodeRecord& node) {
    if (attempt_) attempt_->HandleNodeChange(node);
    if (TransferAttempt* restoration = restorer_.GetAttempt()) restoration->HandleNodeChange(node);
  };
  membership_.SetHandler(Topic::kTransfers, {handle_node_change, handle_result});
  loop_.PostAfter(kRestorerTickInterval, scope_.Bind([this] { RunRestorerTick(); }));
}

TransferQueue::~TransferQueue() { membership_.SetHandler(Topic::kTransfers, {}); }

void TransferQueue::CheckLocation(const TransferRequest& request, bool is_for_job,
                                  RefusalCallback on_checked) {
  if (request.is_import) return on_checked(std::nullopt);
  const ModelVersion* version = nullptr;
  try {
    if (!is_for_job) version = &versions_.GetVersion(request.model, request.version);
  } catch (const Error& error) {
    return on_checked(error);
  }
  const TransferModel model = CreateModel(request, version);
  checker_.CheckLocation(
      request.location, model,
      [this, name = model.name, last_version = model.last_version,
       on_checked = std::move(on_checked)](const std::optional<Error>& refusal) {
        // The worker may have seen the publication of a version that was committed meanwhile.
        on_checked(versions_.GetNextNumber(name) == last_version + 1 ? refusal : std::nullopt);
      });
}

std::string TransferQueue::Submit(const TransferRequest& request,
                                  const std::optional<Error>& refusal) {
  for (auto& [id, other] : transfers_) {
    if (request.request_id.empty() || other.request.request_id != request.request_id) continue;
    if (!request.Repeats(other.request)) {
      throw Error(ErrorCode::kConflict, "request_id {:?} was used by {} for a different request",
                  request.request_id, id);
    }
    if (other.error) other.request.allows_unverified |= request.allows_unverified;
    RetryTransfer(id, request.overwrites);
    return id;
  }
  if (refusal) throw Error(*refusal);
  if (queue_.size() >= kMaxUnfinishedTransfers) {
    throw Error(ErrorCode::kConflict, "the queue is full: it holds {} transfers", queue_.size());
  }
  Transfer transfer{.request = request};
  if (!request.is_import) {
    const ModelVersion& version = versions_.GetVersion(request.model, request.version);
    transfer.version = version.number;
    transfer.digest = version.digest;
    if (request.top_k > 0 && version.known_items.segment_blobs.empty()) {
      throw Error(ErrorCode::kConflict, "{}@{}: {}", version.model, version.number,
                  kNoKnownItemsError);
    }
    if (request.top_k > 0) restorer_.RequireKnownItems(version);
  }
  std::vector<MetaWrite> writes;
  AddTransfer(std::move(transfer), writes);
  store_.Commit(std::move(writes), [] {});
  return ids_by_sequence_.rbegin()->second;
}

void TransferQueue::RetryTransfer(const std::string& id, bool overwrites) {
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end() || !entry->second.error) return;
  Transfer& transfer = entry->second;
  const TransferRequest& request = transfer.request;
  if (!request.is_import && versions_.FindVersion(request.model, transfer.version) == nullptr)
    return;
  transfer.request.overwrites |= overwrites;
  transfer.error.reset();
  transfer.is_finished = transfer.is_superseded = false;
  ++transfer.retry_count;
  transfer.stalled_time = {};
  EnqueueTransfer(transfer);
  MoveToEndOfQueue(transfer);
}

void TransferQueue::AddJobPublication(const ModelVersion& version, TransferRequest request,
                                      std::vector<MetaWrite>& writes) {
  request.version = version.number;
  AddTransfer({.id = version.job_id,
               .request = request,
               .version = version.number,
               .digest = version.digest},
              writes);
}

Json TransferQueue::DescribeTransfer(const std::string& id) const {
  if (!transfers_.contains(id)) {
    throw Error(ErrorCode::kNotFound, "there is no transfer {:?}", id.substr(0, 128));
  }
  return DescribeTransfer(transfers_.at(id));
}

std::optional<uint64_t> TransferQueue::FindRevision(const std::string& id) const {
  const auto transfer = transfers_.find(id);
  if (transfer == transfers_.end()) return std::nullopt;
  return 2 * transfer->second.retry_count + (transfer->second.is_finished ? 1 : 0);
}

Json TransferQueue::DescribeTransfer(const Transfer& transfer) {
  const char* final_state = transfer.error ? "failed" : "succeeded";
  Json status = {{"transfer_id", transfer.id},
                 {"kind", transfer.request.is_import ? "import" : "publish"},
                 {"state", transfer.is_finished ? final_state : "running"},
                 {"model", transfer.request.model},
                 {"version", transfer.version},
                 {"digest", transfer.digest},
                 {"location", transfer.request.location},
                 {"top_k", transfer.request.top_k},
                 {"warnings", transfer.warnings},
                 {"error", transfer.error}};
  status.update(transfer.request.restrictions.ToJson());
  if (transfer.request.keep_versions > 0) status["keep_versions"] = transfer.request.keep_versions;
  if (transfer.error && transfer.request.overwrites) status["overwrite"] = true;
  if (transfer.error && transfer.is_superseded) status["is_superseded"] = true;
  return status;
}

MetaWrite TransferQueue::EncodeTransfer(const Transfer& transfer) {
  Json record = DescribeTransfer(transfer);
  record.update({{"sequence", transfer.sequence},
                 {"retry_count", transfer.retry_count},
                 {"request_sequence", transfer.request_sequence},
                 {"is_repair", transfer.is_repair},
                 {"overwrite", transfer.request.overwrites},
                 {"allow_unverified", transfer.request.allows_unverified},
                 {"resolved_location", transfer.resolved_location},
                 {"requested_version", transfer.request.version},
                 {"request_id", transfer.request.request_id}});
  return {kTransferPrefix + transfer.id, EncodeRecord(std::move(record))};
}

void TransferQueue::AddTransfer(Transfer transfer, std::vector<MetaWrite>& writes) {
  transfer.sequence = transfer.request_sequence = ++last_sequence_;
  if (transfer.id.empty()) {
    transfer.id = CreateUniqueId("transfer", transfer.sequence, membership_, loop_);
  }
  writes.push_back(EncodeTransfer(transfer));
  ids_by_sequence_[transfer.sequence] = transfer.id;
  EnqueueTransfer(transfers_[transfer.id] = transfer);
  if (transfers_.size() > kRetainedTransferCount) ForgetOldestTransfer(writes);
}

// Without its publication, the status of a job would look like a success.
void TransferQueue::ForgetOldestTransfer(std::vector<MetaWrite>& writes) {
  const auto oldest = std::ranges::find_if(ids_by_sequence_, [this](const auto& entry) {
    return !queue_.contains(entry.first) && !is_job_known_(entry.second);
  });
  if (oldest == ids_by_sequence_.end()) return;
  const Transfer transfer = std::move(transfers_.extract(oldest->second).mapped());
  ids_by_sequence_.erase(oldest);
  writes.push_back({kTransferPrefix + transfer.id});
  if (transfer.request.is_import || transfer.error || transfer.request.IsVersioned()) return;
  forgotten_request_sequence_ = std::max(forgotten_request_sequence_, transfer.request_sequence);
  writes.push_back({kForgottenPublicationKey,
                    EncodeRecord({{"request_sequence", forgotten_request_sequence_}})});
}

void TransferQueue::EnqueueTransfer(Transfer& transfer) {
  if (!transfer.request.is_import) {
    transfer.version_pin = versions_.PinVersion(transfer.request.model, transfer.version.value());
  }
  if (queue_.empty()) loop_.Post(queue_scope_.Bind([this] { RunTick(); }));
  queue_[transfer.sequence] = &transfer;
}

void TransferQueue::MoveToEndOfQueue(Transfer& transfer) {
  queue_.erase(transfer.sequence);
  ids_by_sequence_.erase(std::exchange(transfer.sequence, ++last_sequence_));
  ids_by_sequence_[transfer.sequence] = transfer.id;
  queue_[transfer.sequence] = &transfer;
  store_.Commit({EncodeTransfer(transfer)}, [] {});
}

std::string TransferQueue::NormalizeLocation(const std::string& location) {
  return std::filesystem::path(location + "/").lexically_normal();
}

// Only a worker can resolve symbolic links, and only an attempt asks one to.
bool TransferQueue::HaveSameLocation(const Transfer& first, const Transfer& second) {
  const auto get_path = [](const Transfer& transfer) {
    return NormalizeLocation(transfer.resolved_location.empty() ? transfer.request.location
                                                                : transfer.resolved_location);
  };
  return get_path(first) == get_path(second) ||
         NormalizeLocation(first.request.location) == NormalizeLocation(second.request.location);
}

// Returns why `publication` must not replace the content of its location, or an empty string.
std::string TransferQueue::DescribeLaterPublication(const Transfer& publication) const {
  if (publication.request.IsVersioned()) return "";
  for (const auto& [id, other] : transfers_) {
    if (!other.Supersedes(publication) || other.request.is_import || !other.is_finished ||
        other.error || !HaveSameLocation(publication, other)) {
      continue;
    }
    return fmt::format("{} was requested later and has published {}@{} to {}", id,
                       other.request.model, other.version.value(), other.request.location);
  }
  if (std::max(forgotten_request_sequence_, rollback_time_ms_) <= publication.request_sequence)
    return "";
  return fmt::format("the request is older than a forgotten publication, which may have been to {}",
                     publication.request.location);
}

// A null `version` stands for the model's next one.
TransferModel TransferQueue::CreateModel(const TransferRequest& request,
                                         const ModelVersion* version) const {
  const uint64_t last_version = versions_.GetNextNumber(request.model) - 1;
  return {.name = request.model,
          .version = version != nullptr ? version->number : last_version + 1,
          .last_version = last_version,
          .keep_versions = request.keep_versions,
          .overwrites = request.overwrites,
          .kept_digests = versions_.ListNewestDigests(request.model, request.keep_versions),
          .metadata_text = version != nullptr ? version->metadata_text : Json().dump(),
          .top_k = request.top_k,
          .restrictions = request.restrictions};
}

// A publication that waits for a shard or for its storage does not delay jobs.
bool TransferQueue::IsPublishingTopK() const {
  if (queue_.empty()) return false;
  const Transfer& transfer = *queue_.begin()->second;
  if (transfer.request.top_k == 0) return false;
  if (transfer.stalled_time > Duration::zero() &&
      (!attempt_ || attempt_->LacksCopies() || attempt_->AwaitsLargerWorker()))
    return false;
  return !attempt_ || !attempt_->IsStalled(GetTransferStallTimeout(2));
}

uint64_t TransferQueue::GetWorkerMemoryBytes() const {
  const TransferAttempt* restoration = restorer_.GetAttempt();
  return std::max(worker_memory_bytes_,
                  restoration != nullptr ? restoration->GetWorkerMemoryBytes() : 0);
}

void TransferQueue::RecordCopy(const Transfer& transfer) {
  if (!transfer.is_finished || transfer.error || !transfer.version || !transfer.digest) return;
  const std::string& location =
      transfer.resolved_location.empty() ? transfer.request.location : transfer.resolved_location;
  restorer_.AddCopy(*transfer.digest, transfer.request.is_import
                                          ? location
                                          : ExpandVersion(location, *transfer.version));
}

void TransferQueue::RunRestorerTick() {
  loop_.PostAfter(kRestorerTickInterval, scope_.Bind([this] { RunRestorerTick(); }));
  restorer_.DetectLosses();
  if (!attempt_) restorer_.ScheduleAttempt(/*has_waiting_transfer=*/!queue_.empty());
  restorer_.AdvanceAttempt(scheduler_.GetJobMemoryUse());
}

void TransferQueue::RunTick() {
  if (queue_.empty()) return;
  loop_.PostAfter(kTransferTickInterval, queue_scope_.Bind([this] { RunTick(); }));
  if (!attempt_) restorer_.ScheduleAttempt(/*has_waiting_transfer=*/true);
  if (!attempt_ && restorer_.GetAttempt() == nullptr) StartAttempt();
  AdvanceAttempt();
}

void TransferQueue::StartAttempt() {
  Transfer& transfer = *queue_.begin()->second;
  if (transfer.sequence <= rollback_time_ms_) {
    transfer.is_superseded = true;
    return FinishTransfer(transfer, kLostOutcomeError);
  }
  if (transfer.request.top_k > 0 && scheduler_.GetJobMemoryUse().is_allocating) return;
  std::optional<TransferModel> model;
  if (!transfer.request.is_import) {
    if (!versions_.RequestManifest(transfer.request.model, *transfer.version)) return;
    const ModelVersion* version = nullptr;
    try {
      version = versions_.FindPinnedVersion(transfer.request.model, *transfer.version);
    } catch (const Error& error) {
      return FinishTransfer(transfer, error.what());
    }
    // Release 0.3.0 could delete the version of a queued publication.
    if (version == nullptr) return FinishTransfer(transfer, "the version was deleted");
    versions_.LocateBlobs(*version);
    model = CreateModel(transfer.request, version);
    model->shards = version->shards;
    model->known_items = version->known_items;
  }
  const Duration stall_timeout = GetTransferStallTimeout(++attempt_count_);
  attempt_ = std::make_unique<TransferAttempt>(
      loop_, membership_, blobs_,
      fmt::format("{:016}-{:010}", store_.GetTerm(), ++started_attempt_count_),
      transfer.request.location, std::move(model), excluded_workers_, stall_timeout);
  if (transfer.request.allows_unverified) attempt_->AllowUnverified();
  if (has_directory_error_) attempt_->RequireMajority();
  if (eligibility_) attempt_->ReuseEligibility(*eligibility_);
  ConfirmAttempt();
}

void TransferQueue::CheckResolvedLocation() {
  if (attempt_->GetResolvedLocation().empty()) return;
  Transfer& transfer = *queue_.begin()->second;
  transfer.resolved_location = attempt_->GetResolvedLocation();
  if (std::string error = DescribeLaterPublication(transfer); !error.empty()) {
    transfer.is_superseded = true;
    attempt_->SetError(std::move(error));
  }
}

// Suspends the attempt until this node is known to lead. So nothing is written for a version whose
// transaction may still fail, and an attempt goes beyond PREPARE only if no later one has started.
void TransferQueue::ConfirmAttempt() {
  ++pending_confirmation_count_;
  store_.Commit({}, queue_scope_.Bind([this] {
    --pending_confirmation_count_;
    AdvanceAttempt();
  }));
}

void TransferQueue::AdvanceAttempt() {
  if (!attempt_ || pending_confirmation_count_ > 0) return;
  const std::optional<TransferOutcome> outcome = attempt_->Advance(scheduler_.GetJobMemoryUse());
  worker_memory_bytes_ = std::max(worker_memory_bytes_, attempt_->GetWorkerMemoryBytes());
  if (attempt_->AwaitsLargerWorker()) worker_memory_bytes_ = 0;
  if (!outcome) return PostponeStalledAttempt();
  Transfer& transfer = *queue_.begin()->second;
  excluded_workers_.insert(outcome->faulty_workers.begin(), outcome->faulty_workers.end());
  has_directory_error_ |= outcome->has_directory_error;
  if (outcome->is_retryable && attempt_count_ < kMaxTransferAttempts) {
    spdlog::warn("attempt {} of the transfer {} failed: {:?}", attempt_count_, transfer.id,
                 outcome->error);
    if (attempt_->GetEligibility()) eligibility_ = attempt_->GetEligibility();
    return attempt_.reset();
  }
  CancelWorkerTasks();
  if (!outcome->error.empty()) attempt_->DiscardOutput();
  transfer.warnings = attempt_->GetWarnings();
  FinishTransfer(transfer, outcome->error);
}

// The node with the shard or the memory may return, so the transfer fails only after the whole
// timeout.
void TransferQueue::PostponeStalledAttempt() {
  const Duration stalled_time = attempt_->GetTimeWithoutNodes();
  if (stalled_time == Duration::zero()) return;
  Transfer& transfer = *queue_.begin()->second;
  transfer.stalled_time += stalled_time;
  CancelWorkerTasks();
  attempt_->DiscardOutput();
  if (!transfer.request.is_import) {
    const auto& version = *versions_.FindPinnedVersion(transfer.request.model, *transfer.version);
    restorer_.RequestVersion(version);
    try {
      if (transfer.request.top_k > 0) restorer_.RequireKnownItems(version);
    } catch (const Error& error) {
      return FinishTransfer(transfer, error.what());
    }
  }
  if (transfer.stalled_time > kTransferProgressTimeout) {
    if (attempt_->AwaitsLargerWorker())
      return FinishTransfer(transfer, attempt_->GetMemoryRefusal());
    return FinishTransfer(
        transfer,
        fmt::format("a shard of the version has had no copy on a running node for {:.0f} s",
                    ToSeconds(kTransferProgressTimeout)));
  }
  attempt_.reset();
  attempt_count_ = 0;
  ReleaseWorkerMemory();
  excluded_workers_.clear();
  has_directory_error_ = false;
  eligibility_.reset();
  if (queue_.size() > 1) MoveToEndOfQueue(transfer);
}

// Tasks of a failed attempt may still run or hang, with memory that the next job needs.
void TransferQueue::CancelWorkerTasks() {
  proto::transfer::Task task;
  task.set_kind(proto::transfer::Task::CANCEL);
  membership_.SendToWorkers(Topic::kTransfers, {task.SerializeAsString()});
}

void TransferQueue::ReleaseWorkerMemory() {
  scheduler_.NotifyTransferEnd();
  worker_memory_bytes_ = 0;
}

// An export omits the optimizer's state, so imported shards differ from the original ones. The
// version keeps its digest if their factors are known to be the same.
void TransferQueue::CommitImport(Transfer& transfer, std::vector<MetaWrite>& writes) {
  const TransferModel& model = attempt_->GetModel();
  const std::string shard_list_digest = ComputeModelDigest(model.shards).ToHex();
  Json metadata = ParseJsonText(model.metadata_text);
  if (!HasChecksum(metadata)) {
    transfer.warnings.push_back(fmt::format(
        "the directory is of a release before 0.4.0 and has no checksums, so not all damage can be "
        "detected; the version gets a new digest instead of {}",
        metadata.at("digest").dump(-1, ' ', /*ensure_ascii=*/true).substr(0, 128)));
  } else if (!model.is_exact) {
    transfer.warnings.emplace_back(
        "the factors cannot be stored bit for bit, so the version gets a new digest");
  }
  if (!model.is_exact || !HasChecksum(metadata)) metadata["digest"] = shard_list_digest;
  ModelVersion imported{.model = transfer.request.model,
                        .digest = metadata.at("digest"),
                        .job_id = transfer.id,
                        .validation = metadata.get<ModelMetadata>().metrics.validation,
                        .metadata_text = metadata.dump(),
                        .shards = model.shards,
                        .imported_shard_digest = shard_list_digest};
  CheckRecordBytes("model.json", VersionCatalog::GetStoredBytes(imported));
  const ModelVersion& version = versions_.AddVersion(std::move(imported), std::nullopt, writes);
  transfer.version = version.number;
  transfer.digest = version.digest;
  transfer.resolved_location = attempt_->GetResolvedLocation();
}

// A job's failed publication has succeeded once a later transfer has done its work.
void TransferQueue::ResolveJobPublication(Transfer& publication, std::vector<MetaWrite>& writes) {
  const auto entry = transfers_.find(
      versions_.FindPinnedVersion(publication.request.model, *publication.version)->job_id);
  if (entry == transfers_.end()) return;
  Transfer& failed = entry->second;
  if (!failed.error || failed.version != publication.version ||
      !HaveSameLocation(failed, publication) || failed.request.top_k != publication.request.top_k ||
      failed.request.restrictions != publication.request.restrictions) {
    return;
  }
  publication.is_repair = DescribeLaterPublication(failed).empty();
  failed.error.reset();
  ++failed.retry_count;
  writes.push_back(EncodeTransfer(failed));
}

void TransferQueue::MarkSupersededFailures(const Transfer& publication) {
  if (publication.request.IsVersioned()) return;
  std::vector<MetaWrite> writes;
  for (auto& [id, other] : transfers_) {
    if (!other.error || other.is_superseded || other.request.is_import ||
        !publication.Supersedes(other) || !HaveSameLocation(publication, other))
      continue;
    other.is_superseded = true;
    writes.push_back(EncodeTransfer(other));
  }
  CommitInBatches(store_, writes);
}

// An import finishes in the transaction that adds its version, so it adds exactly one.
void TransferQueue::FinishTransfer(Transfer& transfer, const std::string& error) {
  std::vector<MetaWrite> writes;
  if (!error.empty()) {
    transfer.error = error;
  } else if (transfer.request.is_import) {
    try {
      CommitImport(transfer, writes);
    } catch (const std::exception& import_error) {
      transfer.error = import_error.what();
    }
  } else {
    ResolveJobPublication(transfer, writes);
  }
  transfer.version_pin.reset();
  transfer.is_finished = true;
  RecordCopy(transfer);
  writes.push_back(EncodeTransfer(transfer));
  store_.Commit(std::move(writes), [status = DescribeTransfer(transfer)] {
    spdlog::info("finished a transfer: {}", status.dump());
  });
  if (!transfer.error && !transfer.request.is_import) MarkSupersededFailures(transfer);
  attempt_count_ = pending_confirmation_count_ = 0;
  ReleaseWorkerMemory();
  excluded_workers_.clear();
  has_directory_error_ = false;
  eligibility_.reset();
  attempt_.reset();
  queue_.erase(transfer.sequence);
  queue_scope_.CancelAll();
  if (!queue_.empty()) loop_.Post(queue_scope_.Bind([this] { RunTick(); }));
}

}  // namespace dsgd
