#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "meta/etcd_client.h"
#include "meta/etcd_json.h"
#include "meta/key_digest.h"
#include "meta/meta_store.h"
#include "meta/page_planner.h"

namespace dsgd {

// The keys of one cluster in etcd.
struct ClusterKeys {
  explicit ClusterKeys(const std::string& cluster_id)
      : leader("/dsgd/" + cluster_id + "/leader"),
        heartbeat("/dsgd/" + cluster_id + "/heartbeat"),
        sequence("/dsgd/" + cluster_id + "/sequence"),
        key_digest("/dsgd/" + cluster_id + "/key_digest"),
        data_prefix("/dsgd/" + cluster_id + "/data/") {}

  std::string leader;       // Written once per term; its revision is the term.
  std::string heartbeat;    // Rewritten continually by the leader.
  std::string sequence;     // The number of transactions that this term has committed.
  std::string key_digest;   // See KeyDigest.
  std::string data_prefix;  // Precedes the keys of MetaStore.
};

// Identifies a term by its write of the leader key. The revision alone can repeat, since a seed
// that fails is started again from the same log.
struct TermFence {
  std::vector<Json> CreateComparisons(const ClusterKeys& keys) const;
  bool Matches(const EtcdEntry& leader) const {
    return leader.revision == revision && leader.value == value.value_or(leader.value);
  }

  uint64_t revision = 0;
  std::optional<std::string> value;
};

// Runs one batch of reads or commits at a time. Each is guarded by the term, and each write also by
// the sequence key, so a duplicate or delayed copy of a request has no effect.
class EtcdMetaStore : public MetaStore {
 public:
  // `on_superseded` runs when a later term is found, and must destroy the store.
  EtcdMetaStore(
      TransactionClient& client, ClusterKeys keys, TermFence term,
      std::function<void()> on_superseded, std::function<void()> on_resigned = [] {});

  uint64_t GetTerm() const override { return term_.revision; }
  void Commit(std::vector<MetaWrite> writes, std::function<void()> on_committed) override;
  void ReadPrefix(std::string prefix, std::function<void(KeyValueMap)> on_read) override;
  void Resign() override { on_resigned_(); }

  // Reads every key outside kArchivePrefix, and every value outside kManifestPrefix too. Call it
  // before any write. If the database has lost a record, the snapshot has kRollbackPendingKey.
  void ReadSnapshot(std::function<void(KeyValueMap)> on_read);

 private:
  // A read if it has `unread_ranges`, a write if it has `writes`, or else a leadership check.
  struct Operation {
    std::vector<Json> writes;
    std::vector<KeyRange> unread_ranges;
    std::optional<std::string> read_prefix;  // The key prefix in etcd; set only by ReadPrefix.
    bool is_snapshot = false;
    bool is_key_scan = false;  // Reads keys only for `key_digest_`.
    KeyValueMap entries;
    std::function<void(KeyValueMap)> on_done;
  };

  struct PageRequest {
    KeyRange range;
    size_t limit = 0;
    bool omits_values = false;
  };
  using ReadResults = std::map<std::string, std::shared_ptr<KeyValueMap>>;  // By `read_prefix`.

  void Enqueue(Operation operation);
  void StartNextOperation();
  size_t CountBatchOperations() const;
  void SendCommit();
  void ReadNextPage();
  std::vector<PageRequest> PlanPages();
  void HandlePages(const std::vector<PageRequest>& pages, const Json& response);
  void AppendFirstPage(const Json& response, size_t limit);
  std::vector<Operation*> ListUnblockedReads();
  void CoalesceQueuedReads(const ReadResults& results);
  void FinishOperations(size_t operation_count);

  TransactionClient& client_;
  const ClusterKeys keys_;
  const TermFence term_;
  const std::function<void()> on_superseded_;
  const std::function<void()> on_resigned_;
  uint64_t sequence_number_ = 0;
  KeyDigest key_digest_{keys_};
  PagePlanner page_planner_;
  std::deque<Operation> operations_;
  RequestHandle request_;  // Set while an operation runs.
};

}  // namespace dsgd
