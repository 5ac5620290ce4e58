#include "coordinator/transfer/transfer_attempt.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/digest_list.h"
#include "base/json.h"
#include "blob/blob_store.h"
#include "coordinator/run/placement_policy.h"
#include "io/location.h"
#include "io/model_verification.h"
#include "io/versioned_location.h"
#include "model/metadata.h"
#include "protocol/transfer_limits.h"

namespace dsgd {
namespace {

// A ranking task reports its progress every 10 s.
constexpr Duration kFirstTransferStallTimeout = std::chrono::seconds(25);
constexpr Duration kMissingCopyTimeout = std::chrono::seconds(10);
constexpr int kSilentTaskTimeoutFactor = 10;  // For tasks that report only their result.
constexpr Duration kStallCheckInterval = std::chrono::seconds(1);
constexpr uint64_t kMaxTaskBufferBytes = 32 << 20;  // For a row group.
constexpr uint64_t kKnownItemBytesPerPair = 8;      // Packed and unpacked.
constexpr size_t kMaxTaskErrorBytes = 1024;
constexpr size_t kMaxTaskWarningCount = 10;
constexpr std::string_view kLostPairsWarning =
    "some of the version's trained pairs have no copy on a running node, so this publication "
    "cannot restore them";

bool IsEligibleWorker(const NodeRecord& node) {
  return node.identity.role == NodeRole::kWorker && node.IsEligible();
}

std::string SanitizeTaskMessage(const std::string& message) {
  const Json text = message.substr(0, kMaxTaskErrorBytes);
  return ParseJsonText(text.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace

Duration GetTransferStallTimeout(uint32_t number) {
  return number < kMaxTransferAttempts ? kFirstTransferStallTimeout * (1 << (number - 1))
                                       : Duration::max();
}

proto::transfer::Task TransferModel::CreateTask(proto::transfer::Task::Kind kind,
                                                const std::string& attempt_id,
                                                const std::string& location) const {
  proto::transfer::Task task;
  task.set_kind(kind);
  task.set_attempt_id(attempt_id);
  task.set_location(location);
  task.set_model(name);
  task.set_version(version);
  task.set_last_version(last_version);
  task.set_keep_versions(keep_versions);
  task.set_overwrites(overwrites);
  if (kind == proto::transfer::Task::PREPARE || kind == proto::transfer::Task::COMMIT)
    task.mutable_kept_digests()->Assign(kept_digests.begin(), kept_digests.end());
  task.set_top_k(top_k);
  task.mutable_group_items()->Assign(restrictions.group_items.begin(),
                                     restrictions.group_items.end());
  if (restrictions.exclude_file) task.set_exclude_file(*restrictions.exclude_file);
  task.set_eligibility_id(eligibility_id);
  return task;
}

std::vector<const NodeRecord*> ListEligibleWorkers(const MembershipView& membership) {
  std::vector<const NodeRecord*> workers;
  for (const auto& [name, node] : membership.GetNodes()) {
    if (IsEligibleWorker(node)) workers.push_back(&node);
  }
  return workers;
}

std::string GetTaskError(const proto::transfer::Result& result) {
  return SanitizeTaskMessage(result.error());
}

TransferAttempt::TransferAttempt(EventLoop& loop, MembershipView& membership, BlobDirectory& blobs,
                                 std::string id, std::string location,
                                 std::optional<TransferModel> model,
                                 std::set<std::string> excluded_workers, Duration stall_timeout)
    : loop_(loop),
      membership_(membership),
      blobs_(blobs),
      id_(std::move(id)),
      location_(std::move(location)),
      is_import_(!model),
      model_(std::move(model).value_or(TransferModel())),
      excluded_workers_(std::move(excluded_workers)),
      stall_timeout_(stall_timeout),
      deletion_suspension_(is_import_ || !model_.restrictions.empty() ? blobs.ProtectNewBlobs()
                                                                      : nullptr),
      progress_time_(loop.GetTime()) {
  const Task::Kind first_step =
      model_.restrictions.empty() ? Task::PREPARE : Task::READ_ELIGIBILITY;
  StartStep(is_import_ ? Task::INSPECT : first_step, 1);
  if (model_.top_k > 0 && ranking_.GetSegmentCount() == 0) outcome_ = {kNoKnownItemsError};
}

void TransferAttempt::ReuseEligibility(const StoredEligibility& eligibility) {
  // A worker that lacks the mount may have read local files. Only an S3 prefix needs one content.
  if (excluded_workers_.contains(eligibility.reader_name) && !IsS3Location(location_)) return;
  const auto is_excluded = [this](const NodeRecord* node) {
    return excluded_workers_.contains(node->identity.name);
  };
  for (const Digest& blob : ParseDigests(eligibility.result.chunk_digests())) {
    if (std::ranges::all_of(blobs_.ListHolders(blob), is_excluded)) return;
  }
  RecordWarnings(eligibility.result);
  RecordEligibility(eligibility.result, eligibility.reader_name);
  pending_stripes_.clear();
}

void TransferAttempt::RestoreVersion(std::string digest, std::vector<Digest> shards,
                                     KnownItems known_items) {
  model_.known_items = std::move(known_items);
  restored_digest_ = std::move(digest);
  model_.shards = std::move(shards);
}

std::optional<TransferOutcome> TransferAttempt::Advance(const JobMemoryUse& job) {
  if (!outcome_ && pending_stripes_.empty() && workers_by_stripe_.empty()) StartNextStep();
  if (!outcome_ && loop_.GetTime() - progress_time_ > kTransferProgressTimeout) {
    outcome_ = {fmt::format("no progress for {:.0f} s, with {} workers in service",
                            ToSeconds(kTransferProgressTimeout),
                            ListEligibleWorkers(membership_).size())};
  }
  if (std::set<std::string> workers = FindStalledWorkers(); !outcome_ && !workers.empty()) {
    outcome_ = {fmt::format("no progress on {}", fmt::join(workers, ", ")), /*is_retryable=*/true,
                std::move(workers)};
  }
  const auto is_lost = [&](const Digest& chunk) { return blobs_.ListHolders(chunk).empty(); };
  if (!outcome_ && std::exchange(may_lack_chunks_, false) &&
      std::ranges::any_of(ranking_.ListChunks(), is_lost)) {
    outcome_ = {"a worker failed with the only copy of an item chunk", /*is_retryable=*/true,
                SelectExclusions(lost_workers_, kToleratedFailureCount)};
  }
  if (!outcome_ && blobs_.AreReferencesLocated() && (step_ != Task::PREPARE || !LacksCopies())) {
    UpdateMemoryEstimate();
    if (step_ == Task::WRITE_PAIRS) SkipLostPairBlobs();
    if (HandlesShards() && !pending_stripes_.empty() && job.is_allocating &&
        worker_memory_bytes_ > job.transfer_bytes) {
      progress_time_ = loop_.GetTime();
      return std::nullopt;
    }
    AssignTasks(/*needs_holder=*/true);
    if (IsRankingStep()) AssignTasks(/*needs_holder=*/false);
  }
  return outcome_;
}

void TransferAttempt::HandleNodeChange(const NodeRecord& node) {
  if (node.is_live && node.fault.empty()) return;
  may_lack_chunks_ = step_ != Task::COMMIT;
  if (node.identity.role == NodeRole::kWorker) lost_workers_.insert(node.identity.name);
  if (step_ == Task::SPLIT_ITEMS)
    pending_stripes_.merge(ranking_.DiscardSplits(node.identity.name));
  std::erase_if(workers_by_stripe_, [&](const auto& assignment) {
    if (assignment.second != node.identity.name) return false;
    if (step_ != Task::PROBE) pending_stripes_.insert(assignment.first);
    // The worker may still run the task, and only a new attempt's PREPARE makes that harmless.
    if (step_ == Task::PREPARE || step_ == Task::COMMIT) {
      outcome_ = {fmt::format("{} failed", node.identity.name), /*is_retryable=*/true,
                  SelectExclusions({node.identity.name}, kToleratedFailureCount)};
    }
    return true;
  });
}

void TransferAttempt::HandleResult(const NodeRecord& node, const proto::transfer::Result& result,
                                   const Packet& packet, const JobMemoryUse& job) {
  const Task& task = result.task();
  const auto assignment = workers_by_stripe_.find(task.stripe());
  if (task.attempt_id() != id_ || task.kind() != step_ || assignment == workers_by_stripe_.end() ||
      assignment->second != node.identity.name) {
    return;
  }
  progress_time_ = loop_.GetTime();
  if (result.is_unfinished()) return;
  const auto has_enough_memory = [this](const auto& entry) {
    const NodeRecord& other = entry.second;
    return other.identity.role == NodeRole::kWorker && !other.is_draining &&
           !excluded_workers_.contains(entry.first) &&
           other.identity.memory_limit_bytes >= task_memory_bytes_;
  };
  const bool needs_larger_worker = result.exceeds_memory_limit() &&
                                   std::ranges::any_of(membership_.GetNodes(), has_enough_memory);
  if (needs_larger_worker && memory_refusal_.empty()) {
    memory_refusal_ = fmt::format("{}: {}", node.identity.name, GetTaskError(result));
    spdlog::warn("the transfer attempt {} waits for a larger worker: {:?}", id_, memory_refusal_);
  }
  if (needs_larger_worker || (result.lacks_memory() && job.holds_memory)) {
    pending_stripes_.insert(task.stripe());
    workers_by_stripe_.erase(assignment);
    return;
  }
  if (step_ == Task::PREPARE) {
    resolved_location_ = result.model_directory();
    preparing_worker_ = node.identity.name;
  }
  RecordWarnings(result);
  if (step_ == Task::PROBE) {
    (result.error().empty() ? writing_workers_ : failing_workers_).insert(node.identity.name);
    if (!result.error().empty())
      probe_error_ = fmt::format("{}: {}", node.identity.name, GetTaskError(result));
  } else if (!result.error().empty() && step_ == Task::READ_PAIRS) {
    pair_error_ = fmt::format("{}: {}", node.identity.name, GetTaskError(result));
    pending_stripes_.clear();
  } else if (!result.error().empty()) {
    outcome_ = {fmt::format("{}: {}", node.identity.name, GetTaskError(result)),
                result.is_retryable()};
    if (is_import_ || step_ == Task::READ_ELIGIBILITY || IsS3Location(location_)) {
      outcome_->faulty_workers = SelectExclusions({node.identity.name});
    } else {
      // If the worker of PREPARE lacks a shared mount, the errors are those of the other workers.
      outcome_->has_directory_error = true;
      if (step_ == Task::PREPARE) outcome_->faulty_workers = SelectHostExclusions(node);
    }
  } else if (step_ == Task::READ_ELIGIBILITY) {
    RecordEligibility(result, node.identity.name);
  } else if (step_ == Task::SPLIT_ITEMS) {
    ranking_.RecordSplit(node.identity.name, result, packet.attachments.at(1));
  } else if (step_ == Task::INSPECT) {
    RecordInspection(result, std::string(packet.attachments.at(0).AsText()));
  } else if (step_ == Task::READ_STRIPE) {
    RecordShard(result);
  }
  workers_by_stripe_.erase(assignment);
}

void TransferAttempt::RecordWarnings(const proto::transfer::Result& result) {
  for (const std::string& message : result.warnings()) {
    std::string warning = SanitizeTaskMessage(message);
    if (std::ranges::count(warnings_, warning) == 0) warnings_.push_back(std::move(warning));
  }
  warnings_.resize(std::min(warnings_.size(), kMaxTaskWarningCount));
}

void TransferAttempt::RecordEligibility(const proto::transfer::Result& result,
                                        const std::string& reader_name) {
  ranking_.RecordEligibility(result);
  model_.eligibility_id = result.eligibility_id();
  eligibility_ = {result, blobs_.AddReference(ranking_.ListChunks(), /*is_urgent=*/true),
                  reader_name};
}

void TransferAttempt::RecordInspection(const proto::transfer::Result& result,
                                       std::string metadata_text) {
  model_.metadata_text = std::move(metadata_text);
  const Json content = ParseJsonText(model_.metadata_text);
  const auto metadata = content.get<ModelMetadata>();
  const uint32_t grid_size = metadata.dataset.grid_size;
  if (restored_digest_ &&
      (metadata.digest != restored_digest_ || grid_size != model_.shards.size())) {
    outcome_ = {"it holds another model"};
  } else if (restored_digest_ && !HasChecksum(content)) {
    outcome_ = {"it has no checksums"};
  } else if (!allows_unverified_ && !HasChecksum(content)) {
    outcome_ = {MakeUnverifiedError(location_).what()};
  }
  model_.shards.resize(grid_size);
  imported_stripes_.resize(grid_size);
  resolved_location_ = location_ = result.model_directory();
  max_stripe_row_count_ = result.max_stripe_row_count();
}

void TransferAttempt::RecordShard(const proto::transfer::Result& result) {
  const uint32_t stripe = result.task().stripe();
  const Digest shard = Digest::ParseHex(result.shard_digest());
  if (std::exchange(model_.shards[stripe], shard) != shard) shard_reference_.reset();
  model_.is_exact = model_.is_exact && result.is_exact();
  if (restored_digest_ && !model_.is_exact) outcome_ = {"its factors cannot be stored bit for bit"};
  imported_stripes_[stripe] = {PartSummary{result.users().row_count(), result.users().hash()},
                               PartSummary{result.items().row_count(), result.items().hash()}};
}

Duration TransferAttempt::GetTimeWithoutNodes() const {
  const Duration idle_time = loop_.GetTime() - progress_time_;
  const bool is_stalled = idle_time >= kMissingCopyTimeout && step_ != Task::COMMIT &&
                          !ListEligibleWorkers(membership_).empty() &&
                          (LacksCopies() || AwaitsLargerWorker());
  return is_stalled ? idle_time : Duration();
}

bool TransferAttempt::IsStalled(Duration timeout) const {
  return !workers_by_stripe_.empty() &&
         loop_.GetTime() - std::max(progress_time_, assignment_time_) > timeout;
}

bool TransferAttempt::LacksCopies() const {
  if (is_import_ || !blobs_.IsSettled()) return false;
  const auto lacks_copies = [this](const std::vector<Digest>& digests) {
    return std::ranges::any_of(
        digests, [this](const Digest& blob) { return blobs_.ListHolders(blob).empty(); });
  };
  return lacks_copies(model_.shards) ||
         (model_.top_k > 0 && std::ranges::any_of(model_.known_items.segment_blobs, lacks_copies));
}

// It is for the largest stripe, which may far exceed the mean if a few ids have most ratings.
uint64_t TransferAttempt::EstimateTaskMemory() const {
  const auto metadata = ParseJsonText(model_.metadata_text).get<ModelMetadata>();
  const DatasetSummary& dataset = metadata.dataset;
  const StoredSize size(metadata);
  uint64_t shard_bytes = max_stripe_row_count_ * ((size.user_bytes + size.item_bytes) /
                                                  (dataset.user_count + dataset.item_count + 1));
  for (const Digest& shard : model_.shards)
    shard_bytes = std::max(shard_bytes, blobs_.GetBlobSize(shard));
  const uint64_t id_bytes =
      size.shard_id_bytes * (16 * shard_bytes / (size.shard_bytes + 1) + 1) / 16;
  uint64_t eligibility_bytes = 0;
  for (const Digest& blob : ranking_.GetEligibilityBlobs())
    eligibility_bytes = std::max(eligibility_bytes, 2 * blobs_.GetBlobSize(blob));
  // SPLIT_ITEMS holds a segment's items, their chunks and a decoded blob of eligible items, and
  // RANK_SEGMENT a stripe's known items. All steps count them, so that the first one refuses with
  // the whole amount.
  const uint64_t ranking_bytes =
      model_.top_k == 0
          ? 0
          : std::max(2 * size.item_bytes / ranking_.GetSegmentCount() + eligibility_bytes,
                     kKnownItemBytesPerPair * dataset.training_count / model_.shards.size());
  const uint64_t pair_bytes =
      model_.known_items.segment_blobs.empty()
          ? 0
          : kKnownItemBytesPerPair * dataset.training_count / model_.shards.size();
  return std::max(pair_bytes, shard_bytes + id_bytes + std::min(shard_bytes, kMaxTaskBufferBytes) +
                                  ranking_bytes);
}

void TransferAttempt::UpdateMemoryEstimate() {
  if (task_memory_bytes_) return;
  const uint64_t task_bytes = step_ == Task::INSPECT ? 0 : EstimateTaskMemory();
  task_memory_bytes_ = HandlesShards() ? task_bytes : 0;
  const uint64_t total_bytes =
      task_bytes * std::min(kMaxTransferTasksPerWorker, model_.shards.size());
  worker_memory_bytes_ = total_bytes > kUnmeasuredTransferBytes ? total_bytes : 0;
}

std::vector<const NodeRecord*> TransferAttempt::ListUsableWorkers() const {
  std::vector<const NodeRecord*> workers = ListEligibleWorkers(membership_);
  // Such a publication stores no blob, and may be what lets the operator delete a version.
  if (workers.empty() && !is_import_ && model_.top_k == 0) {
    for (const auto& [name, node] : membership_.GetNodes()) {
      if (node.identity.role == NodeRole::kWorker && node.is_live &&
          node.fault.starts_with(kDiskFullFault))
        workers.push_back(&node);
    }
  }
  std::erase_if(workers, [this](const NodeRecord* node) {
    return excluded_workers_.contains(node->identity.name) ||
           node->identity.memory_limit_bytes < task_memory_bytes_;
  });
  return workers.empty() && memory_refusal_.empty() ? ListEligibleWorkers(membership_) : workers;
}

// If half of the workers and more than `tolerated_count` seem faulty, the cause is not theirs.
std::set<std::string> TransferAttempt::SelectExclusions(std::set<std::string> workers,
                                                        size_t tolerated_count) const {
  for (const std::string& worker : excluded_workers_) workers.erase(worker);
  if (workers.empty()) return {};
  // Only a worker with enough memory, or with as much, can replace them.
  uint64_t required_bytes = 0;
  for (const auto& [name, node] : membership_.GetNodes()) {
    if (workers.contains(name))
      required_bytes = std::max(required_bytes, node.identity.memory_limit_bytes);
  }
  required_bytes = std::min(required_bytes, step_ == Task::INSPECT ? 0 : EstimateTaskMemory());
  const size_t count = workers.size() + excluded_workers_.size();
  const size_t other_count =
      std::ranges::count_if(ListEligibleWorkers(membership_), [&](const NodeRecord* node) {
        const std::string& name = node->identity.name;
        return !workers.contains(name) && !excluded_workers_.contains(name) &&
               node->identity.memory_limit_bytes >= required_bytes;
      });
  if (other_count == 0 || (count > tolerated_count && count >= other_count)) return {};
  return workers;
}

// The workers of a host share its disks, so hosts are counted unless there is only one.
bool TransferAttempt::IsMajority(const std::set<std::string>& workers) const {
  const std::vector<const NodeRecord*> voters = ListEligibleWorkers(membership_);
  std::set<uint32_t> all_hosts;
  std::set<uint32_t> hosts;
  size_t worker_count = 0;
  for (const NodeRecord* node : voters) {
    all_hosts.emplace(node->identity.GetHostId());
    if (!workers.contains(node->identity.name)) continue;
    hosts.emplace(node->identity.GetHostId());
    ++worker_count;
  }
  return all_hosts.size() > 1 ? 2 * hosts.size() > all_hosts.size()
                              : 2 * worker_count > voters.size();
}

// Returns the workers of the host of `node` if the others are a majority, and otherwise at most it.
std::set<std::string> TransferAttempt::SelectHostExclusions(const NodeRecord& node) const {
  std::set<std::string> workers;
  std::set<std::string> others;
  for (const NodeRecord* other : ListUsableWorkers()) {
    const bool shares_host = other->identity.GetHostId() == node.identity.GetHostId();
    (shares_host ? workers : others).insert(other->identity.name);
  }
  return IsMajority(others) ? workers : SelectExclusions({node.identity.name});
}

// A live worker may hang on its storage, or may not reach its peers. Then its tasks do not end, or
// its new blobs are never copied.
std::set<std::string> TransferAttempt::FindStalledWorkers() {
  const TimePoint now = loop_.GetTime();
  if (now < stall_check_time_ + kStallCheckInterval) return {};
  stall_check_time_ = now;
  std::set<std::string> workers;
  size_t single_copy_count = 0;
  if (shard_reference_) {
    for (const Digest& blob : is_import_ ? model_.shards : ranking_.ListChunks()) {
      const std::vector<const NodeRecord*> holders = blobs_.ListHolders(blob);
      if (holders.size() != 1) continue;
      ++single_copy_count;
      workers.insert(holders.front()->identity.name);
    }
  }
  if (single_copy_count < std::exchange(single_copy_count_, single_copy_count))
    progress_time_ = now;
  const bool reports_progress =
      IsRankingStep() || step_ == Task::READ_ELIGIBILITY || workers_by_stripe_.empty();
  if ((now - progress_time_) / (reports_progress ? 1 : kSilentTaskTimeoutFactor) < stall_timeout_ ||
      LacksCopies())
    return {};
  if (workers.empty()) {
    for (const auto& [stripe, worker] : workers_by_stripe_) workers.insert(worker);
  }
  return SelectExclusions(std::move(workers), kToleratedFailureCount);
}

void TransferAttempt::DiscardOutput() {
  const std::vector<const NodeRecord*> workers = ListEligibleWorkers(membership_);
  if (is_import_ || workers.empty()) return;
  const bool is_preparer_eligible = std::ranges::any_of(
      workers, [this](const NodeRecord* node) { return node->identity.name == preparing_worker_; });
  SendTask(is_preparer_eligible ? preparing_worker_ : workers.front()->identity.name, Task::DISCARD,
           0);
}

void TransferAttempt::StartStep(Task::Kind kind, size_t task_count) {
  step_ = kind;
  task_memory_bytes_.reset();
  for (uint32_t stripe = 0; stripe < task_count; ++stripe) pending_stripes_.insert(stripe);
}

void TransferAttempt::StartNextStep() {
  if (step_ == Task::READ_ELIGIBILITY) {
    deletion_suspension_ = {};
    return StartStep(Task::PREPARE, 1);
  }
  if (step_ == Task::PREPARE && needs_majority_) return StartProbe();
  if (step_ == Task::PROBE) return FinishProbe();
  if (step_ == Task::PREPARE) return StartStep(Task::WRITE_STRIPE, model_.shards.size());
  if (step_ == Task::WRITE_STRIPE && VersionedLocation::Parse(location_) &&
      StartPairStep(Task::WRITE_PAIRS))
    return;
  const bool are_stripes_written = step_ == Task::WRITE_STRIPE || step_ == Task::WRITE_PAIRS;
  if (are_stripes_written && model_.top_k > 0) {
    deletion_suspension_ = blobs_.ProtectNewBlobs();
    return StartStep(Task::SPLIT_ITEMS, ranking_.GetSegmentCount());
  }
  if (step_ == Task::SPLIT_ITEMS) return StartRanking();
  if (are_stripes_written || step_ == Task::RANK_SEGMENT) return StartStep(Task::COMMIT, 1);
  if (step_ == Task::INSPECT && StartPairStep(Task::READ_PAIRS)) return;
  if (step_ == Task::INSPECT || step_ == Task::READ_PAIRS) {
    StartStep(Task::READ_STRIPE, model_.shards.size());
    std::erase_if(pending_stripes_, [this](uint32_t stripe) {
      return restored_digest_ && !blobs_.ListHolders(model_.shards[stripe]).empty();
    });
    return;
  }
  try {
    // A restoration reads only some parts, whose checksums cover their rows and their stripe.
    if (step_ == Task::READ_STRIPE && !restored_digest_)
      VerifyStripes(ParseJsonText(model_.metadata_text), imported_stripes_);
  } catch (const Error& error) {
    outcome_ = {fmt::format("{}: {}", location_, error.what())};
    return;
  }
  if (step_ == Task::COMMIT || blobs_.AreDurable(model_.shards)) {
    outcome_ = TransferOutcome();
    return;
  }
  if (!shard_reference_) shard_reference_ = blobs_.AddReference(model_.shards, /*is_urgent=*/true);
  // A worker may have failed with the only copy of a shard.
  for (uint32_t stripe = 0; stripe < model_.shards.size(); ++stripe) {
    if (blobs_.ListHolders(model_.shards[stripe]).empty()) pending_stripes_.insert(stripe);
  }
}

void TransferAttempt::StartProbe() {
  StartStep(Task::PROBE, 0);
  assignment_time_ = loop_.GetTime();
  for (uint32_t index = 0; const NodeRecord* node : ListUsableWorkers()) {
    workers_by_stripe_[index] = node->identity.name;
    SendTask(node->identity.name, Task::PROBE, index++);
  }
}

// A directory that only a minority can write to may be on a local disk below a mount point.
void TransferAttempt::FinishProbe() {
  if (IsMajority(writing_workers_) && eligibility_ &&
      failing_workers_.contains(eligibility_->reader_name)) {
    outcome_ = {probe_error_, /*is_retryable=*/true,
                failing_workers_};  // Another worker reads the restrictions.
    return;
  }
  if (IsMajority(writing_workers_) || (failing_workers_.empty() && excluded_workers_.empty())) {
    if (!probe_error_.empty()) warnings_.push_back("continued without " + probe_error_);
    excluded_workers_.merge(failing_workers_);
    return StartStep(Task::WRITE_STRIPE, model_.shards.size());
  }
  outcome_ = {probe_error_.empty() ? fmt::format("no majority of the workers can write to {}; "
                                                 "every worker must mount the same directory",
                                                 location_)
                                   : probe_error_,
              /*is_retryable=*/true};
  if (IsMajority(failing_workers_)) outcome_->faulty_workers = writing_workers_;
  DiscardOutput();
}

bool TransferAttempt::StartPairStep(Task::Kind kind) {
  pair_blobs_ = model_.known_items.ListBlobs();
  if (kind == Task::READ_PAIRS)
    std::erase_if(pair_blobs_, [this](const Digest& blob) { return blobs_.AreReadable({blob}); });
  if (!pair_blobs_.empty()) StartStep(kind, pair_blobs_.size());
  return !pair_blobs_.empty();
}

// The readers of a publication need no pairs, so it does not wait for the holders of those.
void TransferAttempt::SkipLostPairBlobs() {
  while (!pending_stripes_.empty() &&
         !blobs_.AreReadable({pair_blobs_[*pending_stripes_.begin()]})) {
    pending_stripes_.erase(pending_stripes_.begin());
    if (std::ranges::count(warnings_, kLostPairsWarning) == 0)
      warnings_.emplace_back(kLostPairsWarning);
  }
}

// The ranking does not wait for the further copies of the chunks.
void TransferAttempt::StartRanking() {
  shard_reference_ = blobs_.AddReference(ranking_.ListChunks(), /*is_urgent=*/true);
  deletion_suspension_ = {};
  item_catalog_ = ranking_.MergeCatalogs();
  StartStep(Task::RANK_SEGMENT, ranking_.GetSegmentCount());
}

// A stripe is written by a worker that holds its shard, unless none is in service.
void TransferAttempt::AssignTasks(bool needs_holder) {
  if (pending_stripes_.empty()) return;
  const size_t max_task_count = IsRankingStep() ? 1 : kMaxTransferTasksPerWorker;
  std::map<std::string, size_t> task_counts;
  for (const auto& [stripe, worker] : workers_by_stripe_) ++task_counts[worker];
  const auto count_tasks = [&](const NodeRecord* node) { return task_counts[node->identity.name]; };
  const std::vector<const NodeRecord*> workers = ListUsableWorkers();
  std::erase_if(pending_stripes_, [&](uint32_t stripe) {
    if (workers_by_stripe_.size() >= workers.size() * max_task_count) return false;
    std::vector<const NodeRecord*> holders;
    if (step_ == Task::WRITE_STRIPE) holders = blobs_.ListHolders(model_.shards[stripe]);
    if (step_ == Task::WRITE_PAIRS) {
      holders = blobs_.ListHolders(pair_blobs_[stripe]);
      if (holders.empty()) return false;
    }
    if (IsRankingStep() && needs_holder)
      holders = blobs_.ListHolders(ranking_.GetFirstShard(stripe));
    std::erase_if(holders, [this](const NodeRecord* node) {
      return !IsEligibleWorker(*node) || excluded_workers_.contains(node->identity.name) ||
             node->identity.memory_limit_bytes < task_memory_bytes_;
    });
    const NodeRecord* worker =
        std::ranges::min(holders.empty() ? workers : holders, {}, count_tasks);
    if (count_tasks(worker) >= max_task_count) return false;
    ++task_counts[worker->identity.name];
    workers_by_stripe_[stripe] = worker->identity.name;
    assignment_time_ = loop_.GetTime();
    SendTask(worker->identity.name, step_, stripe);
    return true;
  });
}

void TransferAttempt::SendTask(const std::string& worker, Task::Kind kind, uint32_t stripe) {
  Task task = model_.CreateTask(kind, id_, location_);
  task.set_stripe(stripe);
  if (kind == step_) task.set_memory_bytes(task_memory_bytes_.value_or(0));
  if (kind == Task::SPLIT_ITEMS || kind == Task::RANK_SEGMENT) {
    *task.mutable_segment() = ranking_.DescribeSegment(stripe);
  }
  if (kind == Task::WRITE_STRIPE) task.set_shard_digest(model_.shards[stripe].ToHex());
  if (kind == step_ && IsPairStep()) task.set_shard_digest(pair_blobs_[stripe].ToHex());
  Packet packet{task.SerializeAsString(), {Buffer::CopyFrom(model_.metadata_text)}};
  if (kind == Task::RANK_SEGMENT) packet.attachments.push_back(item_catalog_);
  membership_.Send(worker, Topic::kTransfers, std::move(packet));
}

}  // namespace dsgd
