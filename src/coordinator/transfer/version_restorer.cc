#include "coordinator/transfer/version_restorer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace dsgd {
namespace {

// The time for a holder to restart. It runs only while a worker is in service, and doubles with
// each failed round.
constexpr Duration kRestorationDelay = std::chrono::seconds(10);
constexpr uint32_t kMaxRestorationDelayDoublings = 5;
constexpr size_t kMaxExaminedShardCount = 8192;
constexpr size_t kMaxWarnedVersionCount = 10;

}  // namespace

void Availability::AddToJson(Json& version) const {
  version["availability"] = std::array{"readable", "restoring", "unreadable", "unknown"}.at(state);
  if (!reason.empty()) version["availability_reason"] = reason;
}

VersionRestorer::VersionRestorer(EventLoop& loop, MetaStore& store, Membership& membership,
                                 BlobDirectory& blobs, VersionCatalog& versions,
                                 const KeyValueMap& snapshot, std::function<void()> on_attempt_end)
    : loop_(loop),
      store_(store),
      membership_(membership),
      blobs_(blobs),
      versions_(versions),
      on_attempt_end_(std::move(on_attempt_end)),
      copies_(snapshot) {}

void VersionRestorer::AddCopy(const std::string& digest, const std::string& location) {
  copies_.AddLocation(digest, location);
  for (auto& [id, loss] : losses_) {
    if (loss.digest != digest || loss.failed_round_count == 0) continue;
    loss.failed_round_count = 0;
    loss.due_time = loop_.GetTime();
  }
}

void VersionRestorer::DetectLosses() {
  copies_.CommitChanges(store_, versions_);
  if (losses_.empty() && blobs_.CountUnderReplicatedVersionShards() == 0) return;
  const std::vector<const ModelVersion*> versions = versions_.ListAllVersions();
  std::erase_if(losses_, [this](const auto& entry) {
    return versions_.FindPinnedVersion(entry.first.first, entry.first.second) == nullptr;
  });
  size_t shard_count = 0;
  for (size_t count = 0; count < versions.size() && shard_count < kMaxExaminedShardCount; ++count) {
    const ModelVersion& version = *versions[next_examined_index_++ % versions.size()];
    UpdateLoss(version);
    shard_count += std::max<size_t>(version.ListBlobs().size(), 1);
  }
  if (HaveRunningWorkersReported()) {
    for (auto& [id, loss] : losses_) loss.is_confirmed = true;
  }
  has_workers_ = !ListEligibleWorkers(membership_).empty();
  if (has_workers_) return;
  for (auto& [id, loss] : losses_) loss.due_time = loop_.GetTime() + kRestorationDelay;
}

void VersionRestorer::ScheduleAttempt(bool has_waiting_transfer) {
  std::pair<const VersionId, Loss>* next = nullptr;
  // A model's newest version comes first.
  for (auto& entry : losses_ | std::views::reverse) {
    const auto& [id, loss] = entry;
    if (loss.due_time > loop_.GetTime() || copies_.ListLocations(loss.digest).empty()) continue;
    if (loss.is_requested) {
      next = &entry;
      break;
    }
    // Most publications that lack the pairs never had them, so only a reader keeps trying.
    if (!loss.lacks_shard && loss.failed_round_count > 0) continue;
    if (next == nullptr && !has_waiting_transfer && versions_.HasVersion(id.first, id.second)) {
      next = &entry;
    }
  }
  if (!attempt_) {
    if (next != nullptr) StartAttempt(next->first, next->second);
  } else if (!losses_.at(restored_version_).is_requested &&
             (next == nullptr || next->second.is_requested)) {
    EndAttempt();
  }
}

void VersionRestorer::AdvanceAttempt(const JobMemoryUse& job) {
  if (!attempt_) return;
  std::optional<TransferOutcome> outcome = attempt_->Advance(job);
  if (!outcome && attempt_->GetTimeWithoutNodes() > Duration::zero()) {
    outcome = {attempt_->GetMemoryRefusal()};
  }
  if (!outcome) return;
  if (outcome->error.empty()) {
    if (std::exchange(losses_.at(restored_version_).lacks_shard, false)) {
      versions_.ReplaceShards(restored_version_, attempt_->GetModel().shards);
      losses_.at(restored_version_).failed_round_count = 0;
    }
    outcome->error = attempt_->GetPairError();
  }
  if (outcome->error.empty()) {
    losses_.erase(restored_version_);
  } else {
    RecordFailure(*outcome);
  }
  EndAttempt();
}

Availability VersionRestorer::RequestVersion(const ModelVersion& version) {
  if (Loss* loss = UpdateLoss(version); loss != nullptr && loss->lacks_shard) RequestAttempt(*loss);
  return GetAvailability({version.model, version.number});
}

bool VersionRestorer::RequestKnownItems(const ModelVersion& version) {
  Loss* loss = UpdateLoss(version);
  if (loss == nullptr) return false;
  RequestAttempt(*loss);
  return has_workers_ && loss->failed_round_count == 0 &&
         !copies_.ListLocations(loss->digest).empty();
}

void VersionRestorer::RequireKnownItems(const ModelVersion& version) {
  const auto is_readable = [this](const auto& digests) { return blobs_.AreReadable(digests); };
  if (std::ranges::all_of(version.known_items.segment_blobs, is_readable) ||
      RequestKnownItems(version) || !HasAllInventories())
    return;
  const auto loss = losses_.find({version.model, version.number});
  if (loss == losses_.end() || loss->second.lacks_shard) return;
  throw Error(ErrorCode::kConflict,
              "{}@{}: some of its users' known items have no copy on a running node, and {}; mount "
              "the disks that held them, or publish without --top-k",
              version.model, version.number,
              loss->second.error.empty() ? "the version has no publication" : loss->second.error);
}

bool VersionRestorer::HasAllInventories() const {
  const size_t reported_worker_count = std::ranges::count_if(
      std::views::values(membership_.GetNodes()), [this](const NodeRecord& node) {
        return node.identity.role == NodeRole::kWorker && blobs_.HasInventory(node.identity.name);
      });
  return reported_worker_count >=
         std::max<size_t>(membership_.CountKnownNodes(NodeRole::kWorker), 1);
}

// A worker without a session may still run, since this leader may be the one that is cut off.
bool VersionRestorer::HaveRunningWorkersReported() const {
  return std::ranges::all_of(
      std::views::values(membership_.GetKnownNodes()), [this](const NodeIdentity& node) {
        return node.role != NodeRole::kWorker || blobs_.HasInventory(node.name) ||
               membership_.HasDied(node) || membership_.IsAnnouncementRefused(node.address);
      });
}

// The backoff is for losses that no reader waits for: the storage may have returned since.
void VersionRestorer::RequestAttempt(Loss& loss) const {
  loss.is_requested = true;
  loss.due_time = std::min(loss.due_time, loop_.GetTime() + kRestorationDelay);
}

Availability VersionRestorer::GetAvailability(const VersionId& id) const {
  const auto entry = losses_.find(id);
  if (entry == losses_.end() || !entry->second.lacks_shard) return {};
  const Loss& loss = entry->second;
  const auto describe = [&loss](Availability::State state, const std::string& detail) {
    if (state == Availability::kUnreadable && !loss.is_confirmed) {
      return Availability{Availability::kUnknown,
                          "the leader knows no copy of a shard, but has not heard from a worker "
                          "that may be running"};
    }
    return Availability{state, "a shard has no copy on a running node, and " + detail};
  };
  const std::vector<std::string> locations = copies_.ListLocations(loss.digest);
  if (locations.empty()) {
    return describe(Availability::kUnreadable, "the version has no publication");
  }
  const std::string& location = locations.at(loss.location_index);
  if (!has_workers_) {
    return describe(Availability::kUnreadable,
                    "no worker is in service to restore it from " + location);
  }
  const bool is_reading = attempt_ && restored_version_ == id && attempt_->HandlesShards();
  if (loss.failed_round_count > 0 && !is_reading) {
    return describe(Availability::kUnreadable, loss.error);
  }
  return describe(Availability::kRestoring, "is being restored from " + location);
}

size_t VersionRestorer::CountLostVersions() const {
  return std::ranges::count_if(losses_, [this](const auto& entry) {
    const auto& [id, loss] = entry;
    return loss.lacks_shard && loss.is_confirmed && versions_.HasVersion(id.first, id.second);
  });
}

std::vector<std::string> VersionRestorer::ListWarnings() const {
  std::map<std::pair<std::string, Availability::State>, std::vector<uint64_t>> groups;
  for (const auto& [id, loss] : losses_) {
    if (!loss.lacks_shard || !versions_.HasVersion(id.first, id.second)) continue;
    groups[{id.first, GetAvailability(id).state}].push_back(id.second);
  }
  std::vector<std::string> warnings;
  for (auto& [key, numbers] : groups) {
    std::ranges::reverse(numbers);
    const size_t total_count = numbers.size();
    numbers.resize(std::min(total_count, kMaxWarnedVersionCount));
    warnings.push_back(fmt::format(
        "{}@{}{} {}{}: {}", key.first, fmt::join(numbers, ","),
        total_count > numbers.size() ? fmt::format(" and {} more", total_count - numbers.size())
                                     : "",
        key.second == Availability::kUnknown ? "cannot be located" : "cannot be read",
        total_count > 1 ? fmt::format("; version {}", numbers.front()) : "",
        GetAvailability({key.first, numbers.front()}).reason));
  }
  std::vector<std::string> names;
  for (const auto& [id, loss] : losses_) {
    const auto& [model, number] = id;
    if (!loss.lacks_shard && names.size() < kMaxWarnedVersionCount &&
        versions_.HasVersion(model, number))
      names.push_back(fmt::format("{}@{}", model, number));
  }
  if (names.empty()) return warnings;
  warnings.push_back(
      fmt::format("{} can be read, but some of the pairs that are kept for --max-regression and "
                  "--top-k have no "
                  "copy on a running node; start their holders, or delete such a version once a "
                  "later one exists",
                  fmt::join(names, ", ")));
  return warnings;
}

VersionRestorer::Loss* VersionRestorer::UpdateLoss(const ModelVersion& version) {
  if (!blobs_.IsSettled()) return nullptr;
  const VersionId id(version.model, version.number);
  const bool lacks_shard = !blobs_.AreReadable(version.shards);
  const bool lacks_blob = lacks_shard || !blobs_.AreReadable(version.known_items.ListBlobs());
  if (const auto entry = losses_.find(id); entry != losses_.end()) {
    if (lacks_blob && entry->second.lacks_shard == lacks_shard) return &entry->second;
    if (attempt_ && restored_version_ == id) EndAttempt();
    losses_.erase(entry);
  }
  if (!lacks_blob) return nullptr;
  return &(losses_[id] = {version.digest, loop_.GetTime() + kRestorationDelay, lacks_shard});
}

void VersionRestorer::StartAttempt(const VersionId& id, Loss& loss) {
  const ModelVersion* version = versions_.FindPinnedVersion(id.first, id.second);
  if (version == nullptr) return;
  restored_version_ = id;
  version_pin_ = versions_.PinVersion(id.first, id.second);
  attempt_ = std::make_unique<TransferAttempt>(
      loop_, membership_, blobs_,
      fmt::format("restore-{}-{}", store_.GetTerm(), ++started_attempt_count_),
      copies_.ListLocations(loss.digest).at(loss.location_index), std::nullopt,
      loss.excluded_workers, GetTransferStallTimeout(loss.attempt_count + 1));
  attempt_->RestoreVersion(version->digest, version->shards, version->known_items);
}

void VersionRestorer::RecordFailure(const TransferOutcome& outcome) {
  Loss& loss = losses_.at(restored_version_);
  const std::vector<std::string> locations = copies_.ListLocations(loss.digest);
  const std::string error = fmt::format("cannot be restored from {}: {}",
                                        locations.at(loss.location_index), outcome.error);
  spdlog::warn("model {} version {} {:?}", restored_version_.first, restored_version_.second,
               error);
  if (loss.location_index == 0 || loss.error.empty()) loss.error = error;
  loss.excluded_workers.insert(outcome.faulty_workers.begin(), outcome.faulty_workers.end());
  if (outcome.is_retryable && ++loss.attempt_count < kMaxTransferAttempts) return;
  loss.attempt_count = 0;
  if (++loss.location_index < locations.size()) return;
  loss.location_index = 0;
  loss.is_requested = false;
  const uint32_t doubling_count =
      std::min(loss.failed_round_count++, kMaxRestorationDelayDoublings);
  loss.due_time = loop_.GetTime() + kRestorationDelay * (1 << doubling_count);
}

void VersionRestorer::EndAttempt() {
  on_attempt_end_();
  attempt_.reset();
  version_pin_.reset();
}

}  // namespace dsgd
