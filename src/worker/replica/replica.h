// One copy of a segment, owner or standby: it leads an engine through the passes, and sends
// and installs its snapshots. RingMember, WaveRunner and VisitRunner supply the item rows.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "engine/segment_engine.h"
#include "ingest/memory_estimate.h"
#include "protocol/placement.h"
#include "worker/replica/pass_reporter.h"
#include "worker/replica/replica_saver.h"
#include "worker/replica/retained_columns.h"
#include "worker/replica/ring_member.h"
#include "worker/replica/segment_ranker.h"

namespace dsgd {

// The methods that receive input only record it; Poll acts on it.
class Replica {
 public:
  // Starts before the first pass of the attempt. `context` outlives the replica. Between passes it
  // releases the buffers of `data` that no replica needs any more.
  Replica(const ReplicaContext& context, std::shared_ptr<SegmentData> data,
          std::shared_ptr<const Placement> placement);
  ~Replica();

  // Continues from another replica's snapshot, and returns the pass that it is in, if any.
  std::optional<PassOrder> InstallSnapshot(const proto::job::Snapshot& snapshot,
                                           std::vector<Buffer> attachments);

  void SetPlacement(std::shared_ptr<const Placement> placement);
  void ReceiveParcel(uint32_t pass, Parcel parcel);
  void ReceiveStatistics(uint32_t segment, uint32_t pass, Buffer statistics) {
    reporter_.ReceiveStatistics(segment, pass, std::move(statistics));
  }
  void ReceiveSnapshotRequest(uint32_t node, uint64_t min_generation);
  // Makes the next Poll send its reports again, for a new session with the coordinator.
  void ResendReports();
  void ForgetSavedShards() { saver_->ForgetShards(); }

  // No new block starts without `has_lease`.
  void Poll(const PassQueue& passes, bool has_lease, PeerBatches& batches);
  // Saves the rows at the start of `order` if the replica is there. Poll reports them.
  void SaveRows(const PassOrder& order);
  uint32_t GetSegment() const { return data_->segment; }
  // As in RingMember. It follows Poll.
  void SendAcknowledgements(PeerBatches& batches);
  RingMember& GetRing() { return ring_; }

  // In a pass that lends the segment, it is set from when every stripe has begun until the next
  // pass is ordered. The two calls below are as in SegmentEngine.
  const std::shared_ptr<const LentSegment>& GetLentSegment() const { return lent_; }
  void AddWave(std::shared_ptr<const Wave> wave) { engine_->AddWave(std::move(wave)); }
  // `entry` has the counts of SolvedColumn, and the workers that trained the column.
  void ReturnColumn(uint32_t index, Buffer packed, const proto::job::StripeEntry& entry);

  // Returns the segment of its last user epoch from when that is lent until it has committed, or
  // else null.
  std::shared_ptr<const LentSegment> FindColumnSource() const;

  uint64_t GetWaveMemoryBytes() const { return EstimateWaveMemory(job_size_); }

 private:
  bool IsEngineBusy() const { return is_taking_snapshot_ || saver_->IsBusy(); }

  void ApplyUpdate(EngineUpdate update);
  bool HasFinishedPassBefore(uint32_t index) const;
  void FollowOrder(const PassQueue& passes);
  void StartPass(const PassOrder& order);
  void ReleaseUnneededData(const PassSpec& next);
  void RecordOwner();
  void UpdateSubEpochLimits(bool has_lease);
  void SendPassResult(const PassQueue& passes);
  bool CanTakeSnapshot() const;
  void TakeSnapshot();
  PeerBatch EncodeSnapshot(const std::vector<Buffer>& engine_buffers) const;

  const ReplicaContext& context_;
  const std::shared_ptr<SegmentData> data_;
  const JobSize job_size_;
  const SpareMemory spare_memory_;
  const EngineOptions engine_options_;
  std::shared_ptr<SegmentEngine> engine_;
  std::shared_ptr<const Placement> placement_;
  RingMember ring_;
  PassReporter reporter_;
  std::optional<ReplicaSaver> saver_;  // It shares the engine, so the destructor resets it first.

  // The current pass.
  PassSchedule schedule_ = PassSchedule::kNone;  // Until the next pass is ordered.
  Buffer encoded_spec_;
  bool ranks_items_ = false;
  std::optional<SegmentRanker> ranker_;
  std::shared_ptr<const LentSegment> lent_;
  std::vector<uint32_t> sub_epoch_limits_;
  std::vector<std::pair<uint32_t, Parcel>> early_parcels_;  // With their later pass.

  std::optional<RetainedColumns> retained_columns_;  // Of an earlier pass.

  std::set<uint32_t> snapshot_requests_;               // Of the current generation.
  std::map<uint32_t, uint64_t> snapshot_generations_;  // Of the last rows sent, by node.
  bool is_taking_snapshot_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
