// A digest of all chunk keys and their etcd versions, which every write stores in its transaction.
// It shows from one database alone that a record is missing, outdated or no longer deleted.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "meta/etcd_json.h"

namespace dsgd {

struct ClusterKeys;

class KeyDigest {
 public:
  explicit KeyDigest(const ClusterKeys& keys);

  // Adds entries that were read from the database, with or without values. A key may repeat.
  void AddEntries(const std::vector<EtcdEntry>& entries);
  // Returns true if the added entries contradict the stored digest. It stays true, also for later
  // readers of the database, until a transaction deletes kRollbackPendingKey.
  bool HasMismatch() const;

  // Applies the puts and deletions of a transaction, and returns the put of the new digest. All
  // keys and the stored digest must have been added.
  Json ApplyWrites(const std::vector<Json>& writes);

 private:
  bool IsCovered(const std::string& key) const;
  void SetVersion(const std::string& key, uint64_t version);
  std::string EncodeDigest() const;

  const std::string digest_key_;
  const std::string data_prefix_;
  const std::string rollback_key_;  // Not covered, since a supervisor writes it too.
  std::map<std::string, uint64_t> versions_;
  uint64_t hash_sum_ = 0;
  std::string stored_digest_;
  bool has_checksummed_chunk_ = false;
};

}  // namespace dsgd
