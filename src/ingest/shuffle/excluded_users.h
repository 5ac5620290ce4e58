// The users of --exclude-user-file. Their rows count in the facts of a split like any others, and
// their owner drops them, so a longer list does not invalidate the cache of partitions
// (journal/design/excluded-users.md).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <utility>

#include "base/id.h"
#include "io/input_source.h"

namespace dsgd::shuffle {

// Immutable and thread-safe. It takes about 30 bytes per user, whatever the length of the id.
class ExcludedUsers {
 public:
  // Two independent hashes of an id. The first is the one that selects the user's stripe.
  using Key = std::pair<uint64_t, uint64_t>;

  // It blocks while it reads the list. `hash_key` is the job's for users.
  ExcludedUsers(const InputSource& source, uint64_t hash_key) : hash_key_(hash_key) {
    digest_ = source.VisitExcludedUsers([this](IdView user) { keys_.insert(ComputeKey(user)); });
  }

  bool empty() const { return keys_.empty(); }
  uint64_t GetDigest() const { return digest_; }  // As InputListing::excluded_user_digest.
  Key ComputeKey(IdView user) const {
    return {user.ComputeHash(hash_key_), user.ComputeHash(MixBits(hash_key_))};
  }
  bool Contains(Key key) const { return keys_.contains(key); }
  bool Contains(IdView user) const { return !keys_.empty() && Contains(ComputeKey(user)); }

 private:
  uint64_t hash_key_;
  uint64_t digest_ = 0;
  absl::flat_hash_set<Key> keys_;
};

}  // namespace dsgd::shuffle
