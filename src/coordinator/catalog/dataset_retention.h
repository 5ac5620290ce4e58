// Makes the workers delete the stored segments that neither a version nor the running job was
// trained from. The list is sent whole with each new session, so a worker that was down misses
// nothing.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/event_loop.h"
#include "meta/meta_store.h"
#include "protocol/membership_view.h"

namespace dsgd {

class DatasetRetention {
 public:
  // Returns nothing until all versions are known. Then call NotifyAllWorkers.
  using DatasetLister = std::function<std::optional<std::set<std::string>>()>;

  DatasetRetention(MetaStore& store, MembershipView& membership, DatasetLister list_dataset_ids);
  ~DatasetRetention();

  // Call it after versions were deleted, or a job has ended.
  void NotifyAllWorkers();

 private:
  void AddWorker(const NodeRecord& node);
  void SendAfterConfirmation();

  MetaStore& store_;
  MembershipView& membership_;
  const DatasetLister list_dataset_ids_;
  std::set<std::string> pending_workers_;
  bool is_confirming_ = false;
  CallbackScope scope_;
};

}  // namespace dsgd
