// Makes the workers delete the stored segments that neither a version nor an unfinished job was
// trained from. The list is sent whole with each new session, so a worker that was down misses
// nothing.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/event_loop.h"
#include "coordinator/catalog/segment_repair.h"
#include "meta/meta_store.h"
#include "protocol/membership_view.h"

namespace dsgd {

class DatasetRetention {
 public:
  // What the catalog and the jobs need.
  struct Sources {
    // Of the versions and candidates. It returns nothing until all of them are known.
    std::function<std::optional<std::set<std::string>>()> list_version_datasets;
    std::function<DatasetCopyCounts()> list_suspended_datasets;
    std::function<std::string()> get_running_dataset;  // It returns "" if there is none.
  };

  // It notices a change of the versions or of the suspended jobs by itself.
  DatasetRetention(EventLoop& loop, MetaStore& store, MembershipView& membership, Sources sources);
  ~DatasetRetention();

  // Call it after a job has stopped, which may have stored segments that no list has named.
  void NotifyAllWorkers();
  const SegmentRepair& GetRepair() const { return repair_; }

 private:
  void RunTick();
  void AddWorker(const NodeRecord& node);
  void SendAfterConfirmation();

  EventLoop& loop_;
  MetaStore& store_;
  MembershipView& membership_;
  const Sources sources_;
  SegmentRepair repair_{membership_, sources_.list_suspended_datasets};
  // As of the last NotifyAllWorkers.
  std::optional<std::set<std::string>> version_datasets_;
  DatasetCopyCounts suspended_datasets_;
  std::set<std::string> pending_workers_;
  bool is_confirming_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
