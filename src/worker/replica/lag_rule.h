// The sub-epochs that the owner of a segment may start. Standbys are not limited: their work counts
// only once an owner has finished it, so no replica waits for a round trip.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/event_loop.h"
#include "engine/grid.h"
#include "protocol/placement.h"

namespace dsgd {

// Returns the sub-epochs of `pass` that `progress` shows as finished on its stripe `stripe_index`.
uint32_t CountFinishedSubEpochs(const proto::job::Progress& progress, uint32_t pass,
                                size_t stripe_index, const Grid& grid);

// Shorter than the heartbeat age at which the coordinator replaces a worker, and longer than the
// round trip of a loaded link.
inline constexpr Duration kOwnerLeaseDuration = std::chrono::milliseconds(500);
// The sub-epochs that an owner may train without a lease.
inline constexpr uint32_t kMaxUnleasedSubEpochs = 2;

// An owner starts sub-epoch s of a stripe only when
//  - every other active replica has finished s - 1, so that a promoted one repeats at most one,
//  - the owner of the previous segment has finished with the column, and so have all owners before
//    it, even if a standby delivered the rows,
//  - and it has a lease: the other replicas have echoed a renewal that it sent within
//    kOwnerLeaseDuration, or at most kMaxUnleasedSubEpochs ago. So a superseded owner that wakes
//    stops, however far ahead its standbys were.
class LagRule {
 public:
  LagRule(const Grid& grid, uint32_t segment, uint32_t local_node);

  // Forgets all progress. `placement` must stay valid until the next call.
  void SetPlacement(const Placement& placement);
  void RecordProgress(uint32_t node, const proto::job::Progress& progress);

  // The owner does not wait for `node`, whose snapshot is under way, until its first report.
  void ExemptJoiner(uint32_t node);
  // Returns whether `node` has reported progress that allows a stripe the limit `sub_epoch_limit`.
  bool AllowsLimit(uint32_t node, uint32_t pass, uint32_t stripe_index,
                   uint32_t sub_epoch_limit) const;

  // Call it on the owner before GetLimit. Returns whether it has started a renewal, which the other
  // replicas must be sent.
  bool RenewLease(TimePoint now, const proto::job::Progress& own_progress);
  // Returns the value of Progress.renewal for this replica.
  uint32_t GetRenewal() const { return renewal_; }

  // Returns whether every other active replica has reported in this generation.
  bool HasAllReports() const;
  bool HasStandbys() const { return !replicas_.empty() || !exempt_nodes_.empty(); }

  // The stripe may start, or report as finished, the sub-epochs of `pass` below the result.
  uint32_t GetLimit(uint32_t pass, uint32_t stripe_index) const;

 private:
  // The time and the owner's progress at the start of a renewal.
  struct Lease {
    TimePoint start_time;
    proto::job::Progress progress;
  };

  const Grid grid_;
  const uint32_t segment_;
  const uint32_t previous_segment_;
  const uint32_t local_node_;
  const Placement* placement_ = nullptr;
  std::map<uint32_t, std::optional<proto::job::Progress>> replicas_;  // By node.
  std::set<uint32_t> exempt_nodes_;                                   // Not in replicas_.
  proto::job::Progress previous_owner_;
  uint32_t renewal_ = 0;
  std::optional<Lease> requested_lease_;
  std::optional<Lease> lease_;
  bool is_lease_expired_ = true;
};

}  // namespace dsgd
