#include "coordinator/transfer/transfer_attempt.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "io/model_verification.h"
#include "model/metadata.h"
#include "protocol/transfer_limits.h"

namespace dsgd {
namespace {

constexpr Duration kProgressTimeout = std::chrono::minutes(10);
constexpr size_t kMaxTaskErrorBytes = 1024;

bool IsEligibleWorker(const NodeRecord& node) {
  return node.identity.role == NodeRole::kWorker && node.IsEligible();
}

}  // namespace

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
  task.set_top_k(top_k);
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
  const Json error = result.error().substr(0, kMaxTaskErrorBytes);
  return Json::parse(error.dump(-1, ' ', false, Json::error_handler_t::replace));
}

TransferAttempt::TransferAttempt(EventLoop& loop, MembershipView& membership, BlobDirectory& blobs,
                                 std::string id, std::string location,
                                 std::optional<TransferModel> model)
    : loop_(loop),
      membership_(membership),
      blobs_(blobs),
      id_(std::move(id)),
      location_(std::move(location)),
      is_import_(!model),
      model_(std::move(model).value_or(TransferModel())),
      deletion_suspension_(is_import_ ? blobs.SuspendDeletion() : nullptr),
      progress_time_(loop.GetTime()) {
  StartStep(is_import_ ? Task::INSPECT : Task::PREPARE, 1);
}

std::optional<TransferOutcome> TransferAttempt::Advance() {
  if (!outcome_ && pending_stripes_.empty() && workers_by_stripe_.empty()) StartNextStep();
  if (!outcome_ && loop_.GetTime() - progress_time_ > kProgressTimeout) {
    outcome_ = {fmt::format("no progress for {:.0f} s, with {} workers in service",
                            ToSeconds(kProgressTimeout), ListEligibleWorkers(membership_).size())};
  }
  if (!outcome_ && blobs_.IsSettled()) AssignTasks();
  return outcome_;
}

void TransferAttempt::HandleNodeChange(const NodeRecord& node) {
  if (node.is_live && node.fault.empty()) return;
  std::erase_if(workers_by_stripe_, [&](const auto& assignment) {
    if (assignment.second != node.identity.name) return false;
    pending_stripes_.insert(assignment.first);
    // The worker may still run the task, and only a new attempt's PREPARE makes that harmless.
    if (step_ == Task::PREPARE || step_ == Task::COMMIT) {
      outcome_ = {fmt::format("{} failed", node.identity.name), /*is_retryable=*/true};
    }
    return true;
  });
}

void TransferAttempt::HandleResult(const NodeRecord& node, const proto::transfer::Result& result,
                                   const Packet& packet) {
  const Task& task = result.task();
  const auto assignment = workers_by_stripe_.find(task.stripe());
  if (task.attempt_id() != id_ || task.kind() != step_ || assignment == workers_by_stripe_.end() ||
      assignment->second != node.identity.name) {
    return;
  }
  progress_time_ = loop_.GetTime();
  if (result.is_unfinished()) return;
  if (!result.error().empty()) {
    outcome_ = {fmt::format("{}: {}", node.identity.name, GetTaskError(result)),
                result.is_retryable()};
  } else if (step_ == Task::INSPECT) {
    model_.metadata_text = packet.attachments.at(0).AsText();
    model_.shards.resize(Json::parse(model_.metadata_text).get<ModelMetadata>().dataset.grid_size);
    imported_stripes_.resize(model_.shards.size());
    location_ = result.model_directory();
  } else if (step_ == Task::READ_STRIPE) {
    model_.shards[task.stripe()] = Digest::ParseHex(result.shard_digest());
    model_.is_exact = model_.is_exact && result.is_exact();
    imported_stripes_[task.stripe()] = {
        PartSummary{result.users().row_count(), result.users().hash()},
        PartSummary{result.items().row_count(), result.items().hash()}};
  }
  workers_by_stripe_.erase(assignment);
}

void TransferAttempt::DiscardOutput() {
  const std::vector<const NodeRecord*> workers = ListEligibleWorkers(membership_);
  if (!is_import_ && !workers.empty()) SendTask(workers.front()->identity.name, Task::DISCARD, 0);
}

void TransferAttempt::StartStep(Task::Kind kind, size_t task_count) {
  step_ = kind;
  task_count_ = static_cast<uint32_t>(task_count);
  for (uint32_t stripe = 0; stripe < task_count; ++stripe) pending_stripes_.insert(stripe);
}

void TransferAttempt::StartNextStep() {
  if (step_ == Task::PREPARE) return StartStep(Task::WRITE_STRIPE, model_.shards.size());
  if (step_ == Task::WRITE_STRIPE && model_.top_k > 0) {
    // Each task indexes all items and reads the whole input, so there is one per worker.
    return StartStep(Task::RANK_STRIPES, std::clamp<size_t>(ListEligibleWorkers(membership_).size(),
                                                            1, model_.shards.size()));
  }
  if (step_ == Task::WRITE_STRIPE || step_ == Task::RANK_STRIPES) return StartStep(Task::COMMIT, 1);
  if (step_ == Task::INSPECT) return StartStep(Task::READ_STRIPE, model_.shards.size());
  try {
    if (step_ == Task::READ_STRIPE)
      VerifyStripes(Json::parse(model_.metadata_text), imported_stripes_);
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

// A stripe is written by a worker that holds its shard, unless none is in service.
void TransferAttempt::AssignTasks() {
  if (pending_stripes_.empty()) return;
  const size_t max_task_count = step_ == Task::RANK_STRIPES ? 1 : kMaxTransferTasksPerWorker;
  std::map<std::string, size_t> task_counts;
  for (const auto& [stripe, worker] : workers_by_stripe_) ++task_counts[worker];
  const auto count_tasks = [&](const NodeRecord* node) { return task_counts[node->identity.name]; };
  const std::vector<const NodeRecord*> workers = ListEligibleWorkers(membership_);
  std::erase_if(pending_stripes_, [&](uint32_t stripe) {
    if (workers_by_stripe_.size() >= workers.size() * max_task_count) return false;
    std::vector<const NodeRecord*> holders;
    if (step_ == Task::WRITE_STRIPE) holders = blobs_.ListHolders(model_.shards[stripe]);
    std::erase_if(holders, [](const NodeRecord* node) { return !IsEligibleWorker(*node); });
    const NodeRecord* worker =
        std::ranges::min(holders.empty() ? workers : holders, {}, count_tasks);
    if (count_tasks(worker) >= max_task_count) return false;
    ++task_counts[worker->identity.name];
    workers_by_stripe_[stripe] = worker->identity.name;
    SendTask(worker->identity.name, step_, stripe);
    return true;
  });
}

void TransferAttempt::SendTask(const std::string& worker, Task::Kind kind, uint32_t stripe) {
  Task task = model_.CreateTask(kind, id_, location_);
  task.set_stripe(stripe);
  if (kind == Task::RANK_STRIPES) {
    task.set_group_count(task_count_);
    task.set_input(model_.input.options_text);
    task.set_input_fingerprint(model_.input.fingerprint);
  }
  if (kind == Task::WRITE_STRIPE) task.set_shard_digest(model_.shards[stripe].ToHex());
  membership_.Send(worker, Topic::kTransfers,
                   {task.SerializeAsString(), {Buffer::CopyFrom(model_.metadata_text)}});
}

}  // namespace dsgd
