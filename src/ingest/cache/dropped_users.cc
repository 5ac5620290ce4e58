#include "ingest/cache/dropped_users.h"

#include <algorithm>

#include "ingest/cache/snapshot.h"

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
  const std::vector<ExcludedUsers::Key> keys = ListDroppedUsers(cached);
  RequireValid(std::ssize(keys) == cached.dropped_checksums_size(), kSnapshotSubject,
               "count of dropped users");
  for (int index = 0; index < cached.dropped_checksums_size(); ++index) {
    if (users.Contains(keys[index].first))
      entries_.emplace_back(keys[index], partition, cached.dropped_checksums(index));
  }
}

void DroppedUsers::AddUser(ExcludedUsers::Key user, const std::map<uint16_t, uint32_t>& checksums) {
  const std::lock_guard lock(mutex_);
  for (const auto [partition, checksum] : checksums)
    entries_.emplace_back(user, partition, checksum);
}

uint64_t DroppedUsers::Finish(proto::ingest::SnapshotHeader& header) {
  std::ranges::sort(entries_);
  uint64_t user_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    const auto [key, partition, checksum] = entries_[index];
    if (index == 0 || key != std::get<0>(entries_[index - 1])) ++user_count;
    if (partition == kUnrecordedPartition) continue;
    header.mutable_partitions(partition)->add_dropped_users(key.first);
    header.mutable_partitions(partition)->add_dropped_users(key.second);
    header.mutable_partitions(partition)->add_dropped_checksums(checksum);
  }
  return user_count;
}

uint32_t DroppedUsers::SumChecksums() const {
  uint32_t sum = 0;
  for (const auto& [key, partition, checksum] : entries_) sum += checksum;
  return sum;
}

}  // namespace dsgd::shuffle
