#include "coordinator/catalog/dataset_retention.h"

#include <utility>

#include "protocol/stored_segment.pb.h"

namespace dsgd {

DatasetRetention::DatasetRetention(MetaStore& store, MembershipView& membership,
                                   DatasetLister list_dataset_ids)
    : store_(store), membership_(membership), list_dataset_ids_(std::move(list_dataset_ids)) {
  membership_.SetHandler(Topic::kSegments, {[this](const NodeRecord& node) {
                                              AddWorker(node);
                                              SendAfterConfirmation();
                                            },
                                            [](const NodeRecord&, const Packet&) {}});
}

DatasetRetention::~DatasetRetention() { membership_.SetHandler(Topic::kSegments, {}); }

void DatasetRetention::NotifyAllWorkers() {
  for (const auto& [name, node] : membership_.GetNodes()) AddWorker(node);
  SendAfterConfirmation();
}

void DatasetRetention::AddWorker(const NodeRecord& node) {
  if (node.is_live && node.identity.role == NodeRole::kWorker) {
    pending_workers_.insert(node.identity.name);
  }
}

// A deposed leader lacks the newest datasets, so leadership is confirmed after a session has
// started. A worker learns of a later dataset only after this list, since its session is ordered.
void DatasetRetention::SendAfterConfirmation() {
  if (pending_workers_.empty() || std::exchange(is_confirming_, true)) return;
  store_.Commit({}, scope_.Bind([this, workers = std::exchange(pending_workers_, {})] {
    if (const auto ids = list_dataset_ids_()) {
      proto::job::RetainedDatasets datasets;
      for (const std::string& id : ids->retained) datasets.add_ids(id);
      for (const std::string& id : ids->suspended) datasets.add_suspended_ids(id);
      const Packet packet{.attachments = {Buffer::CopyFrom(datasets.SerializeAsString())}};
      for (const std::string& worker : workers) membership_.Send(worker, Topic::kSegments, packet);
    }
    is_confirming_ = false;
    SendAfterConfirmation();
  }));
}

}  // namespace dsgd
