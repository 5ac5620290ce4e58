// Makes the workers delete the stored segments that neither a version nor an unfinished job was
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

struct DatasetIds {
  std::set<std::string> retained;
  std::set<std::string> suspended;  // Those of them from which a suspended job resumes.
};

class DatasetRetention {
 public:
  // Returns nothing until all versions are known. Then call NotifyAllWorkers.
  using DatasetLister = std::function<std::optional<DatasetIds>()>;

  DatasetRetention(MetaStore& store, MembershipView& membership, DatasetLister list_dataset_ids);
  ~DatasetRetention();

  // Call it after versions were deleted, or a job has ended or is suspended.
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
