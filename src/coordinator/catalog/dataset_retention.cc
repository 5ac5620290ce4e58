#include "coordinator/catalog/dataset_retention.h"

#include <utility>

#include "base/proto.h"
#include "protocol/stored_segment.pb.h"

namespace dsgd {

namespace {

constexpr Duration kRetentionTickInterval = std::chrono::milliseconds(250);

}  // namespace

DatasetRetention::DatasetRetention(EventLoop& loop, MetaStore& store, MembershipView& membership,
                                   Sources sources)
    : loop_(loop), store_(store), membership_(membership), sources_(std::move(sources)) {
  const auto handle_node_change = [this](const NodeRecord& node) {
    repair_.HandleNodeChange(node);
    AddWorker(node);
    SendAfterConfirmation();
  };
  const auto handle_inventory = [this](const NodeRecord& node, const Packet& packet) {
    repair_.HandleInventory(node, ParseProto<proto::job::SegmentInventory>(packet.header));
  };
  membership_.SetHandler(Topic::kSegments, {handle_node_change, handle_inventory});
  loop_.PostAfter(kRetentionTickInterval, scope_.Bind([this] { RunTick(); }));
}

DatasetRetention::~DatasetRetention() { membership_.SetHandler(Topic::kSegments, {}); }

void DatasetRetention::RunTick() {
  loop_.PostAfter(kRetentionTickInterval, scope_.Bind([this] { RunTick(); }));
  if (sources_.list_version_datasets() != version_datasets_ ||
      sources_.list_suspended_datasets() != suspended_datasets_)
    NotifyAllWorkers();
  repair_.OrderCopies(loop_.GetTime());
}

void DatasetRetention::NotifyAllWorkers() {
  version_datasets_ = sources_.list_version_datasets();
  suspended_datasets_ = sources_.list_suspended_datasets();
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
    if (const auto ids = sources_.list_version_datasets()) {
      proto::job::RetainedDatasets datasets;
      for (const std::string& id : *ids) datasets.add_ids(id);
      datasets.add_ids(sources_.get_running_dataset());
      for (const auto& [id, copy_count] : sources_.list_suspended_datasets()) {
        datasets.add_ids(id);
        datasets.add_suspended_ids(id);
      }
      const Packet packet{.attachments = {Buffer::CopyFrom(datasets.SerializeAsString())}};
      for (const std::string& worker : workers) membership_.Send(worker, Topic::kSegments, packet);
    }
    is_confirming_ = false;
    SendAfterConfirmation();
  }));
}

}  // namespace dsgd
