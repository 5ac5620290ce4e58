#include "blob/blob_orders.h"

#include <algorithm>
#include <utility>

#include "blob/transfer_budget.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

// Per target node. A replication starts while both are below their
// limit.
constexpr size_t kMaxActiveReplications = 32;
constexpr uint64_t kMaxActiveBytes = 128 << 20;
// Per target and per sender. Fewer and faster replications leave less of a link to one that turns
// out to be less urgent, but a link needs two to stay busy between them.
constexpr uint64_t kMaxActiveHandoverBytes = 64 << 20;
constexpr size_t kMinActiveHandoverReplications = 2;
// A target looks past this many replications whose senders are busy.
constexpr size_t kMaxSkippedReplications = 128;
// A blob of this size keeps one connection busy.
constexpr uint64_t kFullReplicationBytes = 1 << 20;

constexpr std::chrono::seconds kReplicationTimeout(10);
constexpr uint64_t kSlowestBytesPerSecond = 8 << 20;
constexpr int kMaxTimeoutMultiplier = 64;

uint64_t GetMaxActiveBytes(const NodeRecord& node, uint64_t limit) {
  return std::min(limit, GetBlobTransferBudget(node.identity.memory_limit_bytes));
}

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
  for (auto& [node, source] : sources_) source.waiting_targets.clear();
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
    ReleaseSource(node, target.mapped(), digest);
  }
}

const NodeRecord* BlobOrders::AssignSource(const std::string& node, const Digest& digest,
                                           const NodeList& candidates) {
  const auto entry = targets_.find(node);
  if (entry == targets_.end() || !entry->second.active_sizes.contains(digest)) return nullptr;
  Target& target = entry->second;
  const auto assigned = target.sources.find(digest);
  if (assigned != target.sources.end() && std::ranges::count(candidates, assigned->second.node) > 0)
    return assigned->second.node;
  ReleaseSource(node, target, digest);
  if (candidates.empty()) return nullptr;
  const NodeRecord* source = std::ranges::min(candidates, {}, [this](const auto* other) {
    return sources_[other].load.GetReplicationCount();
  });
  SetSource(node, target, digest, source, target.active_sizes.at(digest));
  return source;
}

void BlobOrders::SetSource(const std::string& node, Target& target, const Digest& digest,
                           const NodeRecord* source, uint64_t size) {
  const uint64_t byte_count = std::max(
      size, GetMaxActiveBytes(*source, kMaxActiveHandoverBytes) / kMaxActiveReplications + 1);
  target.sources[digest] = {source, byte_count};
  sources_[source].load.AddReplication(node, byte_count);
}

void BlobOrders::ReleaseSource(const std::string& node, Target& target, const Digest& digest) {
  const auto assigned = target.sources.extract(digest);
  if (!assigned) return;
  Source& source = sources_.at(assigned.mapped().node);
  source.load.RemoveReplication(node, assigned.mapped().byte_count);
  if (source.waiting_targets.empty()) return;
  freed_sources_.push_back(assigned.mapped().node);
  PostFlush();
}

bool BlobOrders::HasFreeLink(const NodeRecord* source) {
  return sources_[source].load.IsBelow(GetMaxActiveBytes(*source, kMaxActiveHandoverBytes));
}

bool BlobOrders::TryAssignSender(const std::string& node, Target& target, const QueueKey& key) {
  const auto& digest = std::get<Digest>(key);
  const NodeList senders = list_senders_(digest);
  const auto sender =
      std::ranges::find_if(senders, std::bind_front(&BlobOrders::HasFreeLink, this));
  if (sender != senders.end()) {
    SetSource(node, target, digest, *sender, target.queued.at(digest).size);
    return true;
  }
  for (const NodeRecord* busy_sender : senders)
    sources_[busy_sender].waiting_targets.emplace(key, node);
  return senders.empty();
}

// A sender's link goes to the most urgent replication that waits for it.
void BlobOrders::ResumeWaitingTargets() {
  for (const NodeRecord* source : std::exchange(freed_sources_, {})) {
    auto& waiting_targets = sources_.at(source).waiting_targets;
    while (!waiting_targets.empty() && HasFreeLink(source)) {
      const auto [key, node] = std::move(waiting_targets.extract(waiting_targets.begin()).value());
      const auto target = targets_.find(node);
      if (target == targets_.end() || !target->second.queue.contains(key)) continue;
      unflushed_nodes_.insert(node);
      StartReplications(node, target->second);
    }
  }
}

void BlobOrders::RemoveReplication(const std::string& node, const Digest& digest) {
  Target& target = ScheduleFlush(node);
  if (const auto queued = target.queued.extract(digest)) target.queue.erase(queued.mapped().key);
  if (const auto active = target.active_sizes.extract(digest)) {
    target.active_bytes -= active.mapped();
    EndBackgroundReplication(node, digest);
    ReleaseSource(node, target, digest);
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

void BlobOrders::PostFlush() {
  if (!std::exchange(is_flush_posted_, true)) loop_.Post(scope_.Bind([this] { Flush(); }));
}

BlobOrders::Target& BlobOrders::ScheduleFlush(const std::string& node) {
  PostFlush();
  unflushed_nodes_.insert(node);
  return targets_[node];
}

void BlobOrders::StartReplications(const std::string& node, Target& target) {
  const bool is_handover_urgent = max_level_ == ReplicationPriority::kSecondCopy;
  const auto has_free_link = [&, &record = membership_.GetNodes().at(node)] {
    const size_t count = target.active_sizes.size();
    const uint64_t handover_limit =
        count < kMinActiveHandoverReplications ? UINT64_MAX : kMaxActiveHandoverBytes;
    return count < kMaxActiveReplications &&
           target.active_bytes <
               GetMaxActiveBytes(record, is_handover_urgent ? handover_limit : kMaxActiveBytes);
  };
  if (target.active_sizes.empty()) target.last_progress = loop_.GetTime();
  size_t skipped_count = 0;
  auto next = target.queue.begin();
  while (next != target.queue.end() && has_free_link() && skipped_count < kMaxSkippedReplications) {
    const auto [level, position, digest] = *next;
    const uint64_t next_bytes = target.queued.at(digest).size;
    if (target.active_bytes + next_bytes > target.room_bytes || level > max_level_) return;
    if (is_handover_urgent) {
      // While first copies wait for their senders, those links limit them and this one has room.
      const bool has_last_first_copies =
          !target.active_first_copies.empty() &&
          std::get<0>(*target.queue.begin()) != ReplicationPriority::kFirstCopy;
      if (has_last_first_copies) return;
      if (!TryAssignSender(node, target, *next)) {
        ++next;
        ++skipped_count;
        continue;
      }
    }
    if (level == ReplicationPriority::kFirstCopy) target.active_first_copies.insert(digest);
    if (level == ReplicationPriority::kBackground) {
      if (static_cast<double>(background_bytes_) >= max_background_bytes_) {
        throttled_nodes_.insert(node);
        return;
      }
      background_bytes_ += background_sizes_[{node, digest}] =
          std::min(next_bytes, kFullReplicationBytes);
    }
    const auto queued = target.queued.extract(digest);
    next = target.queue.erase(next);
    EncodeBlobKey(queued.key(), target.pending_orders.add_replicate());
    target.active_bytes += queued.mapped().size;
    target.active_sizes.emplace(queued.key(), queued.mapped().size);
  }
}

void BlobOrders::Flush() {
  is_flush_posted_ = false;
  ResumeWaitingTargets();
  for (const std::string& node : std::exchange(unflushed_nodes_, {})) {
    const auto target = targets_.find(node);
    if (target == targets_.end()) continue;
    StartReplications(node, target->second);
    std::string header = std::exchange(target->second.pending_orders, {}).SerializeAsString();
    if (!header.empty()) membership_.Send(node, Topic::kBlobs, {.header = std::move(header)});
  }
}

}  // namespace dsgd
