// A worker's side of Topic::kSegments. It passes the retained datasets to the store, reports the
// segments of suspended jobs, and copies one of those at a time on the coordinator's order.
// Between jobs, it also exchanges snapshots with their other holders.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "net/network.h"
#include "protocol/coordinator_link.h"
#include "protocol/stored_segment.pb.h"
#include "worker/store/copy_trimmer.h"
#include "worker/store/segment_store.h"

namespace dsgd {

// It runs on the event loop. A segment's copy holds one part in memory, since a job is running.
class SegmentCopier {
 public:
  SegmentCopier(EventLoop& loop, Executor& executor, Network& network, CoordinatorLink& link,
                SegmentStore& store, std::function<bool()> has_job);
  ~SegmentCopier();

 private:
  struct Copy {
    proto::job::SegmentCopyOrder order;
    std::string name;
    TimePoint progress_time;
    int part_count = 1;  // Known from the first reply.
    // By index, the parts that the store has not taken yet. Each is unset until its reply.
    std::map<int, std::optional<Buffer>> requested_parts;
    uint64_t received_bytes = 0;  // Of the next reply.
    bool is_snapshot = false;     // No coordinator has ordered it.
    bool is_owned = false;        // This worker is the snapshot's first holder.
  };

  void StartSession();
  void ReceiveOrder(const Packet& packet);
  void ReceiveTransfer(const Address& sender, const Packet& packet);
  void OfferSnapshots();
  void ReceiveOffer(const Address& sender, SegmentManifest manifest);
  void DisconnectStalledPeers();
  void RequestPart(int part_index);
  void EndCopy();
  void AdvanceCopy();
  void RunTick();

  EventLoop& loop_;
  Network& network_;
  CoordinatorLink& link_;
  SegmentStore& store_;
  const std::function<bool()> has_job_;
  CopyTrimmer trimmer_;
  std::map<std::string, TimePoint> retry_times_;  // By the name of a snapshot.
  proto::job::SegmentInventory inventory_;
  std::string reported_inventory_;
  std::optional<Copy> copy_;
  CallbackScope tick_scope_;
  CallbackScope scope_;
};

}  // namespace dsgd
