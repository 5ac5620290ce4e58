// The item rows that leave one replica: retention, delivery and flow control.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "engine/segment_data.h"
#include "engine/segment_engine.h"
#include "protocol/placement.h"
#include "worker/replica/peer_batch.h"

namespace dsgd {

// Hold and combine: returns the sub-epochs whose parcels may leave together for a segment that is
// `gap` sub-epochs ahead. Waiting for all of `gap` would deadlock.
inline uint32_t GetHoldingPeriod(uint32_t gap) { return std::max(1U, gap / 2); }

// Returns the other segments from which `data`'s segment receives rows.
std::vector<uint32_t> ListSourceSegments(const SegmentData& data);

// Every replica retains a parcel until all active replicas of its destination have consumed it, so
// that any of them can send it again after a failover.
class ParcelSender {
 public:
  // The parcels that a joining replica has yet to consume may exceed the window by `spare_bytes`.
  ParcelSender(const SegmentData& data, size_t row_bytes, uint32_t local_node,
               uint64_t spare_bytes);

  // Forgets acknowledgements and requests: each generation repeats both.
  void SetPlacement(const Placement& placement);

  // The barrier between passes implies that all earlier parcels were consumed.
  void StartPass(uint32_t pass);

  void AddParcel(Parcel parcel);

  // Records the progress of a replica; ignores segments that are not destinations.
  void Acknowledge(uint32_t node, const proto::job::Progress& progress);

  void AddRequest(uint32_t node, const proto::job::ParcelRequest& request);

  // Adds the parcels that are due when the last stripe has finished `finished_sub_epochs`, and
  // discards those that every receiver has consumed.
  void SendDueParcels(uint32_t finished_sub_epochs, PeerBatches& batches);
  // Adds the parcels that are not yet due to the batches that have rows anyway.
  void FillBatches(PeerBatches& batches);

  // Returns the sub-epoch limit that bounds the segment's lead over every destination. It may lead
  // a joining replica further, while its parcels fit the memory that is reserved for them.
  uint32_t GetSubEpochLimit();
  uint32_t GetWindow() const { return window_; }

  std::vector<Parcel> ListParcels() const;

 private:
  struct Receiver {
    uint32_t node = 0;
    bool is_joining = false;
    std::optional<uint32_t> pass;
    uint32_t finished_sub_epochs = 0;                // Of its first stripe, in `pass`.
    uint32_t next_acknowledgement = 0;               // As in Progress.
    std::deque<proto::job::ParcelRequest> requests;  // In the order of their passes and sub-epochs.
  };
  struct Destination {
    uint32_t segment = 0;
    uint32_t gap = 0;
    std::deque<Parcel> parcels;
    std::vector<Receiver> receivers;
  };

  bool HasSpareMemory() const;
  Destination* FindDestination(uint32_t segment);
  Receiver* FindReceiver(uint32_t node, uint32_t segment);
  uint32_t GetFinishedSubEpochs(const Receiver& receiver) const;
  // Returns the first sub-epoch whose parcel `receiver` may still need.
  uint32_t GetFirstNeededSubEpoch(const Destination& destination, const Receiver& receiver) const;
  // Returns the first sub-epoch whose parcel is requested, finished and unsent.
  std::optional<uint32_t> FindUnsentSubEpoch(const Receiver& receiver) const;
  void SendParcels(const Destination& destination, Receiver& receiver, PeerBatch& batch) const;

  const Grid grid_;
  const uint32_t segment_;
  const uint32_t local_node_;
  const uint64_t column_bytes_;  // The mean, without encoding.
  const uint32_t window_;
  const uint64_t spare_bytes_;
  uint64_t retained_bytes_ = 0;
  uint32_t pass_ = 0;
  uint32_t finished_sub_epochs_ = 0;  // At the last SendDueParcels.
  bool has_new_requests_ = false;     // Since then.
  std::optional<uint32_t> cached_sub_epoch_limit_;
  std::vector<Destination> destinations_;  // By segment.
};

}  // namespace dsgd
