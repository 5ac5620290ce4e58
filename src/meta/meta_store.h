// The coordinator's view of etcd: leadership, and transactions that are guarded by it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace dsgd {

// Keys are relative to the cluster's prefix in etcd.
using KeyValueMap = std::map<std::string, std::string>;

struct MetaWrite {
  size_t GetByteCount() const;

  std::string key;
  std::optional<std::string> value;  // An empty optional deletes the key.
  bool is_prefix = false;            // Deletes every key that starts with `key`.
};

inline constexpr size_t kMaxWritesPerTransaction = 100;
inline constexpr size_t kMaxCommitBytes = 8 << 20;
inline constexpr size_t kMaxKeyBytes = 2048;

// Applies the limits of MetaStore::Commit. Only the size can depend on a user's data, so it throws
// kInvalidInput, and the other limits abort.
void CheckWrites(const std::vector<MetaWrite>& writes);

// The store as one leader sees it, for one term. Methods and callbacks run on the event loop.
//
// Operations take effect, and their callbacks run, in call order. Each is retried until it succeeds
// or the term ends, so there is no failure callback: when a term ends, pending callbacks are
// dropped, and of the pending transactions some prefix has taken effect. None takes effect after a
// later term has read its snapshot.
class MetaStore {
 public:
  virtual ~MetaStore() = default;

  // Higher for every later leader.
  virtual uint64_t GetTerm() const = 0;

  // Applies `writes` (at most 100, on distinct keys, of at most 8 MB) atomically and durably. A key
  // has at most 2048 bytes, and no written key may be under a prefix that the call deletes. With
  // no writes it confirms that this node was still the leader after the call, which makes a read
  // of the leader's own state linearizable. Throws as CheckWrites does, without any effect, so a
  // caller that changes its state first must have measured the writes.
  virtual void Commit(std::vector<MetaWrite> writes, std::function<void()> on_committed) = 0;

  // Reads the keys that start with `prefix`.
  virtual void ReadPrefix(std::string prefix, std::function<void(KeyValueMap)> on_read) = 0;

  // Asks for the term to end, from the loop, so that another node leads. It affects only liveness,
  // and a store may ignore it.
  virtual void Resign() {}
};

// Keys under this prefix are left out of the snapshot that a new leader loads.
inline constexpr const char* kArchivePrefix = "archive/";
// Keys under this one have empty values in the snapshot.
inline constexpr const char* kManifestPrefix = "catalog/versions/";
// Exists from when the store may have lost acknowledged writes until a leader has handled that.
inline constexpr const char* kRollbackPendingKey = "catalog/rollback_pending";
// Its value if the store lost writes only in case one of its disks was an old copy, which looks
// valid.
inline constexpr const char* kUnprovenRecoveryValue = "unproven";

// Both run on the event loop, alternately. `store` is valid until on_deposed returns.
struct LeadershipCallbacks {
  std::function<void(MetaStore& store, KeyValueMap snapshot)> on_elected;
  // Also called when the lease could not be renewed in time, as on the minority side of a
  // partition.
  std::function<void()> on_deposed;
};

}  // namespace dsgd
