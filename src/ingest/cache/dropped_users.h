// The excluded users whose rows a snapshot lacks. A partition serves a later job only if that job
// excludes all users that the partition has lost.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "ingest/cache/cache_plan.h"
#include "ingest/cache/partition_cache.pb.h"
#include "ingest/shuffle/excluded_users.h"

namespace dsgd::shuffle {

// Returns whether `excluded_users` has every user that `partition` has lost.
bool HasAllDroppedUsers(const ExcludedUsers& excluded_users,
                        const proto::ingest::SnapshotHeader::Partition& partition);

// Collects them for the next snapshot. Partitions are indices in the cache plan.
class DroppedUsers {
 public:
  static constexpr uint16_t kUnrecordedPartition = UINT16_MAX;

  // Takes over those of `cached` that are in `users`.
  void AddCachedUsers(const proto::ingest::SnapshotHeader::Partition& cached, HashRange users,
                      uint16_t partition);
  // `checksums` are those of the user's rows by partition. Thread-safe.
  void AddUser(ExcludedUsers::Key user, const std::map<uint16_t, uint32_t>& checksums);

  // Records them in `header`, and returns the number of distinct users.
  uint64_t Finish(proto::ingest::SnapshotHeader& header);
  // Returns the checksum of all their rows.
  uint32_t SumChecksums() const;

 private:
  std::mutex mutex_;
  std::vector<std::tuple<ExcludedUsers::Key, uint16_t, uint32_t>> entries_;
};

}  // namespace dsgd::shuffle
