#include "blob/blob_orders.h"

#include <algorithm>
#include <utility>

#include "blob/transfer_budget.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

// Per target node. A replication starts while both are below their limit.
constexpr size_t kMaxActiveReplications = 32;
constexpr uint64_t kMaxActiveBytes = 128 << 20;
// Few holders have the first copies to send, so a target needs further sources to fill its link.
constexpr uint64_t kMaxActiveHandoverBytes = 256 << 20;
// A blob of this size keeps one connection busy.
constexpr uint64_t kFullReplicationBytes = 1 << 20;

constexpr std::chrono::seconds kReplicationTimeout(10);
constexpr uint64_t kSlowestBytesPerSecond = 8 << 20;
constexpr int kMaxTimeoutMultiplier = 64;

}  // namespace

proto::blob::Orders& BlobOrders::GetPendingOrders(const std::string& node) {
  return ScheduleFlush(node).pending_orders;
}

void BlobOrders::AddReplication(const std::string& node, const Digest& digest, uint64_t size,
                                ReplicationPriority priority) {
  Target& target = ScheduleFlush(node);
  if (target.active_sizes.contains(digest)) return;
  const auto [entry, is_new] = target.queued.try_emplace(digest);
  if (!is_new && std::get<0>(entry->second.key) <= priority.level) return;
  if (!is_new) target.queue.erase(entry->second.key);
  int64_t position = ++replication_count_;
  // A commit does not wait for the urgent repairs that were queued before it.
  if (priority.level == ReplicationPriority::kUrgent) position = -position;
  // The shards of one slow disk have the same few holders, so the digests mix those of all disks.
  if (priority.level == ReplicationPriority::kRoutine) position = 0;
  if (priority.committed_at_ms > 0) position = -priority.committed_at_ms;
  entry->second = {size, {priority.level, position, digest}};
  target.queue.insert(entry->second.key);
}

void BlobOrders::SetMaxLevel(ReplicationPriority::Level level) {
  if (std::exchange(max_level_, level) >= level) return;
  for (const auto& [node, target] : targets_) ScheduleFlush(node);
}

void BlobOrders::SetBackgroundLimit(double replication_count) {
  max_background_bytes_ = replication_count * kFullReplicationBytes;
  ResumeBackgroundReplications();
}

void BlobOrders::EndBackgroundReplication(const std::string& node, const Digest& digest) {
  const auto entry = background_sizes_.extract({node, digest});
  if (!entry) return;
  background_bytes_ -= entry.mapped();
  ResumeBackgroundReplications();
}

void BlobOrders::ResumeBackgroundReplications() {
  for (const std::string& node : std::exchange(throttled_nodes_, {})) ScheduleFlush(node);
}

void BlobOrders::RemoveNode(const std::string& node) {
  throttled_nodes_.erase(node);
  const auto target = targets_.extract(node);
  if (!target) return;
  for (const auto& [digest, size] : target.mapped().active_sizes) {
    EndBackgroundReplication(node, digest);
    ReleaseSource(target.mapped(), digest);
  }
}

const NodeRecord* BlobOrders::AssignSource(const std::string& node, const Digest& digest,
                                           const NodeList& candidates) {
  const auto entry = targets_.find(node);
  if (entry == targets_.end() || !entry->second.active_sizes.contains(digest)) return nullptr;
  Target& target = entry->second;
  const auto assigned = target.sources.find(digest);
  if (assigned != target.sources.end() && std::ranges::count(candidates, assigned->second) > 0)
    return assigned->second;
  ReleaseSource(target, digest);
  if (candidates.empty()) return nullptr;
  const NodeRecord* source =
      std::ranges::min(candidates, {}, [this](const auto* other) { return source_counts_[other]; });
  ++source_counts_[source];
  return target.sources[digest] = source;
}

void BlobOrders::ReleaseSource(Target& target, const Digest& digest) {
  if (const auto source = target.sources.extract(digest)) --source_counts_.at(source.mapped());
}

void BlobOrders::RemoveReplication(const std::string& node, const Digest& digest) {
  Target& target = ScheduleFlush(node);
  if (const auto queued = target.queued.extract(digest)) target.queue.erase(queued.mapped().key);
  if (const auto active = target.active_sizes.extract(digest)) {
    target.active_bytes -= active.mapped();
    EndBackgroundReplication(node, digest);
    ReleaseSource(target, digest);
    target.active_first_copies.erase(digest);
    target.received_bytes.erase(digest);
    target.advanced_digests.erase(digest);
    target.last_progress = loop_.GetTime();
    EncodeBlobKey(digest, target.pending_orders.add_cancel_replication());
  }
}

std::vector<Digest> BlobOrders::ListReplications(const std::string& node) const {
  std::vector<Digest> digests;
  const auto target = targets_.find(node);
  if (target == targets_.end()) return digests;
  for (const auto& [digest, size] : target->second.active_sizes) digests.push_back(digest);
  for (const auto& [digest, replication] : target->second.queued) digests.push_back(digest);
  return digests;
}

void BlobOrders::SetRoom(const std::string& node, uint64_t byte_count) {
  Target& target = targets_[node];
  if (std::exchange(target.room_bytes, byte_count) < byte_count && !target.queue.empty())
    ScheduleFlush(node);
}

void BlobOrders::CompleteReplication(const std::string& node, const Digest& digest) {
  Target& target = ScheduleFlush(node);
  // Commits wait for the node again, so it keeps only the timeout that this replication needed.
  if (std::exchange(target.is_stalled, false)) {
    const Duration duration = loop_.GetTime() - target.last_progress;
    target.timeout_multiplier = std::min(target.timeout_multiplier,
                                         1 + static_cast<int>(2 * duration / kReplicationTimeout));
  }
  RemoveReplication(node, digest);
}

void BlobOrders::RecordProgress(const std::string& node, const Digest& digest,
                                uint64_t received_bytes) {
  const auto target = targets_.find(node);
  if (target == targets_.end() || !target->second.active_sizes.contains(digest)) return;
  if (received_bytes <= GetReceivedBytes(node, digest)) return;
  target->second.received_bytes[digest] = received_bytes;
  target->second.advanced_digests.insert(digest);
}

uint64_t BlobOrders::GetReceivedBytes(const std::string& node, const Digest& digest) const {
  const auto target = targets_.find(node);
  if (target == targets_.end()) return 0;
  const auto found = target->second.received_bytes.find(digest);
  return found == target->second.received_bytes.end() ? 0 : found->second;
}

std::map<std::string, std::set<Digest>> BlobOrders::TakeStalledNodes() {
  std::map<std::string, std::set<Digest>> nodes;
  for (auto& [name, target] : targets_) {
    const Duration timeout =
        (kReplicationTimeout + std::chrono::seconds(target.active_bytes / kSlowestBytesPerSecond)) *
        target.timeout_multiplier;
    if (loop_.GetTime() - target.last_progress <= timeout) continue;
    if (target.active_sizes.empty()) {
      if (!target.is_stalled) target.timeout_multiplier = 1;
      continue;
    }
    if (target.advanced_digests.empty()) {
      target.timeout_multiplier = std::min(target.timeout_multiplier * 2, kMaxTimeoutMultiplier);
    }
    target.is_stalled = true;
    target.last_progress = loop_.GetTime();
    nodes.emplace(name, std::exchange(target.advanced_digests, {}));
  }
  return nodes;
}

BlobOrders::Target& BlobOrders::ScheduleFlush(const std::string& node) {
  if (unflushed_nodes_.empty()) loop_.Post(scope_.Bind([this] { Flush(); }));
  unflushed_nodes_.insert(node);
  return targets_[node];
}

void BlobOrders::StartReplications(const std::string& node, Target& target) {
  const bool is_handover_urgent = max_level_ == ReplicationPriority::kSecondCopy;
  const uint64_t max_bytes =
      std::min(is_handover_urgent ? kMaxActiveHandoverBytes : kMaxActiveBytes,
               GetBlobTransferBudget(membership_.GetNodes().at(node).identity.memory_limit_bytes));
  if (target.active_sizes.empty()) target.last_progress = loop_.GetTime();
  while (!target.queue.empty() && target.active_sizes.size() < kMaxActiveReplications &&
         target.active_bytes < max_bytes) {
    const uint64_t next_bytes = target.queued.at(std::get<Digest>(*target.queue.begin())).size;
    if (target.active_bytes + next_bytes > target.room_bytes) break;
    const auto& [level, position, digest] = *target.queue.begin();
    if (level == ReplicationPriority::kFirstCopy) {
      target.active_first_copies.insert(digest);
    } else if (level > max_level_ || (is_handover_urgent && !target.active_first_copies.empty())) {
      return;
    }
    if (level == ReplicationPriority::kBackground) {
      if (static_cast<double>(background_bytes_) >= max_background_bytes_) {
        throttled_nodes_.insert(node);
        return;
      }
      background_bytes_ += background_sizes_[{node, digest}] =
          std::min(next_bytes, kFullReplicationBytes);
    }
    const auto queued = target.queued.extract(digest);
    target.queue.erase(target.queue.begin());
    EncodeBlobKey(queued.key(), target.pending_orders.add_replicate());
    target.active_bytes += queued.mapped().size;
    target.active_sizes.emplace(queued.key(), queued.mapped().size);
  }
}

void BlobOrders::Flush() {
  for (const std::string& node : std::exchange(unflushed_nodes_, {})) {
    const auto target = targets_.find(node);
    if (target == targets_.end()) continue;
    StartReplications(node, target->second);
    std::string header = std::exchange(target->second.pending_orders, {}).SerializeAsString();
    if (!header.empty()) membership_.Send(node, Topic::kBlobs, {.header = std::move(header)});
  }
}

}  // namespace dsgd
