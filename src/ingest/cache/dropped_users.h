// The excluded users whose rows a snapshot lacks. A partition serves a later job only if that job
// excludes all users that the partition has lost.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "ingest/cache/cache_plan.h"
#include "ingest/cache/snapshot.h"
#include "ingest/shuffle/excluded_users.h"

namespace dsgd::shuffle {

// Returns for each partition of `header` whether it has lost a user that `excluded_users` lacks.
std::vector<bool> FindIncompletePartitions(const ExcludedUsers& excluded_users,
                                           const SnapshotHeader& header);

// Collects them for the next snapshot. Partitions are indices in the cache plan.
class DroppedUsers {
 public:
  static constexpr uint16_t kUnrecordedPartition = UINT16_MAX;

  // Takes over those of `cached` that are in `users`. `partitions` is as in
  // BlockReader::DecodePairs.
  void AddCachedUsers(const Snapshot& cached, HashRange users,
                      std::span<const uint16_t> partitions);
  // `checksums` are those of the user's rows by partition. Thread-safe.
  void AddUser(ExcludedUsers::Key user, const std::map<uint16_t, uint32_t>& checksums);

  // Moves them to `snapshot`, and returns the number of distinct users.
  uint64_t Finish(Snapshot& snapshot);
  // Returns the checksum of all their rows.
  uint32_t GetChecksum() const { return checksum_; }

 private:
  // A user may have several.
  struct Entry {
    ExcludedUsers::Key user;
    size_t begin = 0;  // A range of partitions_ and checksums_.
    size_t end = 0;
  };

  std::mutex mutex_;
  // A deque grows without a second copy.
  std::deque<Entry> entries_;
  std::deque<uint16_t> partitions_;
  std::deque<uint32_t> checksums_;
  uint32_t checksum_ = 0;
};

}  // namespace dsgd::shuffle
