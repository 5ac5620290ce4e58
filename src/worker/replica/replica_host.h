// The replicas of one worker in one attempt: it follows the placement, routes their messages,
// fences older generations and builds new replicas.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "net/network.h"
#include "worker/replica/forwarding_throttle.h"
#include "worker/replica/load_table.h"
#include "worker/replica/replica.h"
#include "worker/replica/segment_cache.h"
#include "worker/replica/segment_fetcher.h"
#include "worker/visits/visit_runner.h"
#include "worker/waves/wave_runner.h"

namespace dsgd {

struct ReplicaHostContext {
  // The host sets request_poll, send_batch and get_peer_load.
  ReplicaContext replica;
  Network& network;
  Executor& copy_executor;  // As in WorkerContext.
  SegmentCache& cache;
  PassQueue& passes;  // A change needs RequestPoll. The host adds the passes of snapshots.
  proto::job::RunId run;
  std::function<bool()> has_lease;
  std::function<Duration()> get_busy_time;  // As for LoadTable.
  // A replica has gained its ratings or its rows.
  std::function<void()> on_replicas_changed;
  // As EarlyBlockSender::FindKeys and EarlyBlockReceiver::TakeBuffer.
  std::function<std::map<uint32_t, uint64_t>(uint32_t segment, const std::vector<Buffer>&)>
      find_early_keys;
  std::function<Buffer(uint64_t key)> take_early_buffer;
};

class ReplicaHost {
 public:
  // `ingested` are the segments that this worker loaded for the first placement.
  ReplicaHost(ReplicaHostContext context,
              const std::vector<std::shared_ptr<SegmentData>>& ingested);
  ~ReplicaHost();

  // Ignores a generation that is not newer than the current one.
  void SetPlacement(std::shared_ptr<const Placement> placement);
  // Creates the replicas that the placement expects this worker to build.
  void AddIngestedSegments(const std::vector<std::shared_ptr<SegmentData>>& segments);
  // Makes the replicas save the rows at the start of the next pass, without starting it.
  void SetHeldPass(PassOrder order);

  // Takes a message of this attempt from any channel but Channel::kIngest. One from a newer
  // generation waits until that generation is installed. Throws kCorruption.
  void Receive(PeerBatch batch);

  void ReceiveCut(proto::visit::ColumnInventory cut);

  void ResendReports();
  // Makes the replicas repeat their saving of the final shards.
  void SaveShardsAgain();
  void RequestPoll();
  void DescribeReplicas(proto::job::WorkerStatus& status) const;

 private:
  // A membership in one segment. Its ratings arrive first, and then its rows.
  struct Slot {
    uint64_t since_generation = 0;
    std::shared_ptr<SegmentData> data;
    // Ratings from the local disk, which await the initial shards that the owner has.
    std::shared_ptr<SegmentData> stored_data;
    bool is_loading = false;
    std::optional<Member> ratings_source;
    std::optional<SegmentFetcher> fetcher;
    std::vector<PeerBatch> early_requests;  // For ratings that are still being built or fetched.
    std::optional<uint32_t> snapshot_source;
    uint64_t min_snapshot_generation = UINT64_MAX;  // As in SnapshotRequest.
    std::unique_ptr<Replica> replica;
    // Acknowledgements are sent once, so those that arrive before the snapshot are kept for it.
    std::map<std::pair<uint32_t, uint32_t>, proto::job::Progress> early_progress;
  };

  void ReleaseSlot(Slot& slot);
  void CreateFirstReplica(Slot& slot, std::shared_ptr<SegmentData> data);
  void UpdateSlot(uint32_t segment, const Member& member);
  bool TryLoadRatings(uint32_t segment, Slot& slot);
  void RequestRatings(uint32_t segment, Slot& slot);
  void RequestSnapshot(uint32_t segment, Slot& slot);
  void DisconnectFormerPeers();
  void ReceiveRepair(const PeerBatch& batch);
  void RequestParts(uint32_t segment, SegmentFetcher& fetcher);
  bool IsSoleSource() const;
  void ResumeRequests(Slot& slot);
  void SendRatings(const PeerBatch& request, Slot& slot);
  void AcceptRatings(const PeerBatch& reply, Slot& slot);
  void AcceptPart(const PeerBatch& reply, Slot& slot);
  void FinishPart(uint32_t segment, uint32_t index, Slot& slot);
  void RunCopyTask(std::function<void()> work, std::function<void()> on_success);
  void ReceiveTraining(PeerBatch batch);
  void ReceiveStatistics(const PeerBatch& batch);
  void ReceiveProgress(uint32_t node, const proto::job::Progress& progress);
  void InstallSnapshot(PeerBatch& batch);
  Slot* FindSlot(uint32_t segment, uint64_t since_generation);
  Replica* FindReplica(uint32_t segment);
  std::vector<Replica*> ListReplicas();
  const SegmentData* FindSegmentData() const;
  void Poll();
  void Send(uint32_t node, Channel channel, PeerBatch batch);
  void SendAndConfirm(uint32_t node, Channel channel, PeerBatch batch,
                      std::function<void()> on_delivered);
  void Forward(PeerBatch batch);
  void Transmit(uint32_t node, Channel channel, PeerBatch batch,
                std::function<void()> on_delivered);
  void Disconnect(uint32_t node);

  ReplicaHostContext context_;
  LoadTable loads_;
  ForwardingThrottle forwarding_;
  VisitRunner visits_;
  std::map<uint32_t, std::shared_ptr<SegmentData>> ingested_;  // By segment.
  std::shared_ptr<const Placement> placement_;
  std::optional<PassOrder> held_order_;
  std::map<uint32_t, Slot> slots_;
  std::optional<WaveRunner> waves_;  // Always set.
  std::deque<PeerBatch> early_batches_;
  std::set<uint32_t> contacted_nodes_;
  uint32_t repeated_sub_epochs_ = 0;
  bool is_poll_scheduled_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
