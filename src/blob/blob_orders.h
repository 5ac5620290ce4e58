// The coordinator's orders to the nodes' blob services: it batches them, and bounds the
// replications that are in flight to each node and, during an urgent handover, from each node.
#pragma once

#include <cmath>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/hash.h"
#include "blob/blob_placement.h"
#include "blob/source_load.h"
#include "protocol/blob.pb.h"
#include "protocol/membership_view.h"

namespace dsgd {

struct ReplicationPriority {
  // In the order in which a node starts its queued replications.
  enum Level : uint8_t {
    kFirstCopy,   // Every holder is leaving.
    kSecondCopy,  // Of a version's shard with a leaving holder and one that is staying.
    kUrgent,      // One holder is staying, or a commit is waiting.
    kThirdCopy,   // A holder is leaving, and two are staying.
    kRoutine,
    kBackground,  // Only versions need it, and two holders are staying.
  };

  Level level = kRoutine;
  // In a handover the newest version goes first, since a part of each version saves none.
  int64_t committed_at_ms = 0;
};

class BlobOrders {
 public:
  // Returns the nodes that may send a blob in a handover, the preferred one first.
  using SenderLister = std::function<NodeList(const Digest&)>;

  BlobOrders(EventLoop& loop, MembershipView& membership, SenderLister list_senders)
      : loop_(loop), membership_(membership), list_senders_(std::move(list_senders)) {}

  // Returns the node's next message, which is sent when control returns to the loop.
  proto::blob::Orders& GetPendingOrders(const std::string& node);

  // For a replication that exists, it only raises the level.
  void AddReplication(const std::string& node, const Digest& digest, uint64_t size,
                      ReplicationPriority priority);
  // No node starts a replication of a later level, since all share the holders' links. With
  // kSecondCopy, a replication also waits until one of its senders has room on its link.
  void SetMaxLevel(ReplicationPriority::Level level);
  // Bounds the replications of kBackground that are in flight in the whole cluster. A small blob
  // counts as a fraction of one.
  void SetBackgroundLimit(double replication_count);
  // Ends a replication, whether queued, in flight or complete.
  void RemoveReplication(const std::string& node, const Digest& digest);
  std::vector<Digest> ListReplications(const std::string& node) const;

  // A replication stays queued if it and those in flight would exceed `byte_count`.
  void SetRoom(const std::string& node, uint64_t byte_count);

  // RemoveReplication for one that has succeeded.
  void CompleteReplication(const std::string& node, const Digest& digest);

  // Returns the source of an active replication, or null for any other download. A replication
  // keeps its source while that is among `candidates`, and otherwise gets the one that has fewest.
  const NodeRecord* AssignSource(const std::string& node, const Digest& digest,
                                 const NodeList& candidates);

  void RecordProgress(const std::string& node, const Digest& digest, uint64_t received_bytes);
  uint64_t GetReceivedBytes(const std::string& node, const Digest& digest) const;

  // Returns the nodes that have completed no replication within their timeout, each with the
  // replications that advanced in that time. If none did, the node's timeout doubles.
  std::map<std::string, std::set<Digest>> TakeStalledNodes();

  // Drops all orders for a node whose session has ended.
  void RemoveNode(const std::string& node);

 private:
  using QueueKey = std::tuple<ReplicationPriority::Level, int64_t, Digest>;

  struct QueuedReplication {
    uint64_t size = 0;
    QueueKey key;
  };

  struct AssignedSource {
    const NodeRecord* node = nullptr;
    uint64_t byte_count = 0;  // What the replication adds to its load.
  };

  struct Source {
    SourceLoad load;
    std::set<std::pair<QueueKey, std::string>> waiting_targets;  // Some may wait no longer.
  };

  struct Target {
    proto::blob::Orders pending_orders;
    std::set<QueueKey> queue;  // The keys of `queued`.
    std::map<Digest, QueuedReplication> queued;
    std::map<Digest, uint64_t> active_sizes;
    std::set<Digest> active_first_copies;
    std::map<Digest, AssignedSource> sources;  // Of active replications.
    uint64_t active_bytes = 0;
    uint64_t room_bytes = UINT64_MAX;
    std::map<Digest, uint64_t> received_bytes;  // The maximum that an active replication reported.
    std::set<Digest> advanced_digests;  // Their `received_bytes` grew since the last timeout.
    bool is_stalled = false;            // It has completed no replication since its last timeout.
    TimePoint last_progress;
    int timeout_multiplier = 1;
  };

  bool HasFreeLink(const NodeRecord* source);
  void SetSource(const std::string& node, Target& target, const Digest& digest,
                 const NodeRecord* source, uint64_t size);
  void ReleaseSource(const std::string& node, Target& target, const Digest& digest);
  // Returns false if the replication has to wait for a sender, and then flushes `node` again once
  // one is free.
  bool TryAssignSender(const std::string& node, Target& target, const QueueKey& key);
  void ResumeWaitingTargets();
  void EndBackgroundReplication(const std::string& node, const Digest& digest);
  void ResumeBackgroundReplications();
  void PostFlush();
  Target& ScheduleFlush(const std::string& node);
  void StartReplications(const std::string& node, Target& target);
  void Flush();

  EventLoop& loop_;
  MembershipView& membership_;
  const SenderLister list_senders_;
  std::map<std::string, Target> targets_;
  std::map<const NodeRecord*, Source> sources_;
  NodeList freed_sources_;  // Since the last flush.
  std::set<std::string> unflushed_nodes_;
  bool is_flush_posted_ = false;
  int64_t replication_count_ = 0;
  ReplicationPriority::Level max_level_ = ReplicationPriority::kBackground;
  // The limit, and what each replication in flight counts toward it, in bytes.
  double max_background_bytes_ = HUGE_VAL;
  uint64_t background_bytes_ = 0;
  std::map<std::pair<std::string, Digest>, uint64_t> background_sizes_;
  std::set<std::string> throttled_nodes_;
  CallbackScope scope_;
};

}  // namespace dsgd
