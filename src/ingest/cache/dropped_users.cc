#include "ingest/cache/dropped_users.h"

#include <algorithm>

namespace dsgd::shuffle {
namespace {

std::vector<ExcludedUsers::Key> ListDroppedUsers(
    const proto::ingest::SnapshotHeader::Partition& partition) {
  std::vector<ExcludedUsers::Key> keys;
  for (int index = 0; index + 1 < partition.dropped_users_size(); index += 2)
    keys.emplace_back(partition.dropped_users(index), partition.dropped_users(index + 1));
  return keys;
}

}  // namespace

bool HasAllDroppedUsers(const ExcludedUsers& excluded_users,
                        const proto::ingest::SnapshotHeader::Partition& partition) {
  return std::ranges::all_of(ListDroppedUsers(partition),
                             [&](ExcludedUsers::Key key) { return excluded_users.Contains(key); });
}

void DroppedUsers::AddCachedUsers(const proto::ingest::SnapshotHeader::Partition& cached,
                                  HashRange users, uint16_t partition) {
  for (const ExcludedUsers::Key& key : ListDroppedUsers(cached)) {
    if (users.Contains(key.first)) entries_.emplace_back(key, partition);
  }
}

void DroppedUsers::AddUser(ExcludedUsers::Key user, const std::set<uint16_t>& partitions) {
  const std::lock_guard lock(mutex_);
  for (const uint16_t partition : partitions) entries_.emplace_back(user, partition);
}

uint64_t DroppedUsers::Finish(proto::ingest::SnapshotHeader& header) {
  std::ranges::sort(entries_);
  uint64_t user_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    const auto [key, partition] = entries_[index];
    if (index == 0 || key != entries_[index - 1].first) ++user_count;
    if (partition == kUnrecordedPartition) continue;
    header.mutable_partitions(partition)->add_dropped_users(key.first);
    header.mutable_partitions(partition)->add_dropped_users(key.second);
  }
  return user_count;
}

}  // namespace dsgd::shuffle
