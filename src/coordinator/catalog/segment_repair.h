// Keeps the stored segments of suspended jobs on as many workers in service as the jobs have
// replicas. Such a job has no replica in memory, and its input may have changed.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "protocol/membership_view.h"
#include "protocol/stored_segment.pb.h"

namespace dsgd {

using DatasetCopyCounts = std::map<std::string, uint32_t>;  // By dataset id.

// It stores nothing: the workers report their segments to each leader.
class SegmentRepair {
 public:
  SegmentRepair(MembershipView& membership, std::function<DatasetCopyCounts()> list_datasets)
      : membership_(membership), list_datasets_(std::move(list_datasets)) {}

  void HandleNodeChange(const NodeRecord& node);
  void HandleInventory(const NodeRecord& node, const proto::job::SegmentInventory& inventory);
  // Call it periodically.
  void OrderCopies(TimePoint now);

  // Returns the number of segments that too few workers in service have.
  size_t CountLackingSegments() const { return lacking_count_; }
  // Returns how many staying workers can fail while each segment keeps a copy.
  size_t CountToleratedFailures() const { return tolerated_failure_count_; }
  // Whether the worker may hold a segment that lacks a copy which another worker could make.
  bool IsHandingOver(const std::string& name) const;
  // Whether it may hold a segment that too few workers in service have, even if none can take it.
  bool IsWorkerNeeded(const std::string& name) const;
  // Whether any segment may lack a copy which a worker could make.
  bool IsRepairing() const { return IsOutdated() || !handover_workers_.empty(); }

 private:
  using SegmentId = std::pair<std::string, uint32_t>;
  using Holders = std::vector<const NodeRecord*>;

  struct Copy {
    uint64_t number = 0;
    SegmentId segment;
    std::string source;
  };

  struct WorkerState {
    std::set<std::string> dataset_ids;  // Those for which `segments` is complete.
    std::set<SegmentId> segments;
    std::optional<Copy> copy;  // The one that it receives.
  };

  bool IsOutdated() const;
  bool HasReported(const std::string& name) const;
  // Returns whether a copy is under way, or can be ordered later.
  bool OrderCopy(const SegmentId& segment, const Holders& holders);

  MembershipView& membership_;
  const std::function<DatasetCopyCounts()> list_datasets_;
  std::map<std::string, WorkerState> workers_;  // The live ones.
  // The workers that have been ordered to copy a segment from a source in this round. One that does
  // not hold the segment afterwards lacks the space or a link, so a handover does not wait for it.
  std::map<std::pair<SegmentId, std::string>, std::set<std::string>> ordered_targets_;
  TimePoint last_copy_time_;  // At which a copy was under way or due.
  uint64_t order_count_ = 0;
  bool has_changed_ = false;

  // As of the last OrderCopies.
  DatasetCopyCounts datasets_;
  // It keeps the segments whose holders are all gone.
  std::map<SegmentId, Holders> holders_by_segment_;
  std::set<std::string> busy_sources_;
  std::set<std::string> needed_workers_;
  std::set<std::string> handover_workers_;
  size_t lacking_count_ = 0;
  size_t tolerated_failure_count_ = SIZE_MAX;
};

}  // namespace dsgd
