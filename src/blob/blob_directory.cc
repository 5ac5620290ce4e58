#include "blob/blob_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/proto.h"
#include "blob/blob_deletion.h"
#include "blob/blob_index.h"
#include "blob/blob_orders.h"
#include "blob/blob_repair.h"
#include "blob/inventory_collector.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(200);
// Four workers hold the other copies of a lost one's shards, and a job waits for the slowest link.
constexpr double kThrottledReplicationsPerLostNode = 2;

enum class ReferenceKind : uint8_t { kRoutine, kUrgent, kVersion, kCheckpoint };

}  // namespace

// Applies references, reports and changes of nodes to the index, and passes each affected blob to
// the repair or the deletion. All blobs are reviewed only when the placement rule changes.
class BlobDirectory::State {
 public:
  State(EventLoop& loop, MembershipView& membership, ConfirmLeadership confirm_leadership)
      : loop_(loop),
        membership_(membership),
        deletion_(loop, index_, orders_, repair_, collector_, std::move(confirm_leadership)) {
    membership_.SetHandler(
        Topic::kBlobs,
        {.on_node_changed = scope_.Bind([this](const NodeRecord& node) { UpdateNode(node); }),
         .on_packet = scope_.Bind([this](const NodeRecord& node, const Packet& packet) {
           ApplyReport(node, ParseProto<proto::blob::Report>(packet.header));
         })});
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
  }

  BlobDeletion& GetDeletion() { return deletion_; }
  BlobSpace& GetSpace() { return repair_.GetSpace(); }

  ReleaseHandle AddReference(std::vector<Digest> digests, ReferenceKind kind) {
    ChangeReferenceCounts(digests, kind, +1);
    ReleaseHandle query = kind == ReferenceKind::kVersion ? nullptr : collector_.AddQuery(digests);
    return MakeReleaseHandle(
        scope_.Bind([this, digests = std::move(digests), kind, query = std::move(query)] {
          ChangeReferenceCounts(digests, kind, -1);
        }));
  }

  ReleaseHandle AddWriterReference(std::vector<Digest> digests, size_t writer_count) {
    if (writer_count >= repair_.GetPlacement().GetRule().copy_count)
      return AddReference(std::move(digests), ReferenceKind::kRoutine);
    for (const Digest& digest : digests)
      index_.GetOrAddBlob(digest).writer_count = static_cast<uint8_t>(writer_count);
    return AddReference(std::move(digests), ReferenceKind::kUrgent);
  }

  ReleaseHandle AddVersionReference(std::vector<Digest> digests, int64_t committed_at_ms) {
    for (const Digest& digest : digests) {
      BlobEntry& blob = index_.GetOrAddBlob(digest);
      blob.committed_at_ms = std::max(blob.committed_at_ms, committed_at_ms);
    }
    return AddReference(std::move(digests), ReferenceKind::kVersion);
  }

  ReleaseHandle AddMetaNodeCopy(const Digest& digest) {
    std::vector<std::string> names;
    for (const auto& [name, node] : membership_.GetNodes()) {
      if (node.identity.role == NodeRole::kMeta && node.IsEligible()) names.push_back(name);
    }
    if (names.empty()) return nullptr;
    const std::string& name = names[digest.low % names.size()];
    EncodeBlobKey(digest, orders_.GetPendingOrders(name).add_replicate());
    return MakeReleaseHandle(scope_.Bind([this, digest, name, pin = deletion_.KeepCopies(digest)] {
      EncodeBlobKey(digest, orders_.GetPendingOrders(name).add_cancel_replication());
    }));
  }

  ReleaseHandle ThrottleRepair() {
    ++throttle_count_;
    UpdateThrottle();
    return MakeReleaseHandle(scope_.Bind([this] {
      --throttle_count_;
      UpdateThrottle();
    }));
  }

  ReleaseHandle DeferSettling() {
    ++deferral_count_;
    return MakeReleaseHandle(scope_.Bind([this] { --deferral_count_; }));
  }

  ReleaseHandle AddListener(std::function<void()> listener) {
    const uint64_t id = next_listener_id_++;
    listeners_.emplace(id, std::move(listener));
    return MakeReleaseHandle(scope_.Bind([this, id] { listeners_.erase(id); }));
  }

  bool IsDurable(const Digest& digest) {
    const BlobEntry* blob = index_.FindBlob(digest);
    return blob != nullptr && repair_.IsDurable(*blob);
  }

  bool IsStored(const Digest& digest) {
    const BlobEntry* blob = index_.FindBlob(digest);
    return IsDurable(digest) ||
           (blob != nullptr && repair_.GetPlacement().IsSufficient(ListReadableWorkers(*blob)));
  }

  bool HasExtraCopy(const Digest& digest) {
    const BlobEntry* blob = index_.FindBlob(digest);
    return blob != nullptr && repair_.HasExtraCopy(*blob);
  }

  NodeList ListHolders(const Digest& digest) {
    const BlobEntry* blob = index_.FindBlob(digest);
    if (blob == nullptr) return {};
    NodeList holders = blob->ListHolders();
    std::erase_if(holders, [](const auto* node) { return !node->is_live; });
    std::ranges::stable_partition(holders, [](const auto* node) { return node->fault.empty(); });
    return holders;
  }

  uint64_t GetBlobSize(const Digest& digest) {
    const BlobEntry* blob = index_.FindBlob(digest);
    return blob != nullptr ? blob->size : 0;
  }

  void SetClusterSize(ClusterSize size) {
    if (std::exchange(cluster_size_, size) != size) UpdatePlacement();
  }

  bool IsSettled() const { return is_settled_; }
  bool HasAllInventories() const { return is_settled_ && collector_.IsComplete(); }
  bool AreReferencesLocated() const {
    return is_membership_settled_ && collector_.AreQueriesAnswered();
  }
  size_t CountUnderReplicatedBlobs() const { return under_replicated_count_; }
  size_t CountUnderReplicatedVersionShards() const {
    return is_settled_ ? under_replicated_version_shard_count_ : 0;
  }

  bool IsRepairing(NodeRole role) const {
    if (role == NodeRole::kMeta && !repair_.GetPlacement().GetRule().uses_meta_nodes) return false;
    return !is_settled_ || index_.HasQueuedReviews() || repair_.IsRepairing();
  }

  bool IsHandingOver(const std::string& node_name) {
    return !is_settled_ || index_.HasQueuedReviews() ||
           !index_.GetInventory(node_name).is_complete || repair_.IsHandingOver(node_name);
  }

  bool HasPendingFirstCopies() const { return repair_.HasPendingFirstCopies(); }

  size_t CountCopies(const std::string& node_name) {
    return index_.GetInventory(node_name).digests->size();
  }

  bool HasReferencedCopies(const std::string& node_name) {
    const BlobIndex::Inventory& inventory = index_.GetInventory(node_name);
    return !inventory.is_complete ||
           std::ranges::any_of(*inventory.digests, [this](const Digest& digest) {
             return index_.FindBlob(digest)->reference_count > 0;
           });
  }

  bool HasRetainedCopies(const std::string& node_name) {
    const auto is_unreferenced = [this](const Digest& digest) {
      const BlobEntry* blob = index_.FindBlob(digest);
      return blob == nullptr || blob->reference_count == 0;
    };
    const BlobIndex::Inventory& inventory = index_.GetInventory(node_name);
    return std::ranges::any_of(inventory.retained_digests, is_unreferenced) ||
           std::ranges::any_of(inventory.adopted_digests, is_unreferenced);
  }

 private:
  void ChangeReferenceCounts(const std::vector<Digest>& digests, ReferenceKind kind, int change) {
    for (const Digest& digest : digests) {
      BlobEntry& blob = index_.GetOrAddBlob(digest);
      blob.reference_count += change;
      if (kind == ReferenceKind::kUrgent) blob.urgent_reference_count += change;
      if (kind == ReferenceKind::kVersion) blob.version_reference_count += change;
      if (kind == ReferenceKind::kCheckpoint) {
        blob.checkpoint_reference_count += change;
        repair_.UpdateCheckpointBlob(digest, blob);
      }
      blob.was_referenced = true;
      blob.was_version_shard |= kind == ReferenceKind::kVersion;
      blob.deletion_due.reset();
      // A version's shard leaves the jobs' schedule, which checkpoints can delay indefinitely.
      if (kind != ReferenceKind::kVersion && change < 0) blob.replication_due.reset();
      if (blob.urgent_reference_count == 0) blob.writer_count = 0;
      Review(digest, blob);
    }
  }

  void UpdateNode(const NodeRecord& node) {
    const std::string& name = node.identity.name;
    index_.AppendSweep(index_.GetInventory(name).digests);
    repair_.UpdateNode(node);
    if (!node.is_live) {
      index_.ClearInventory(name);
      collector_.RemoveNode(name);
    }
    UpdatePlacement();
    index_.ContinueReviews();
    NotifyListeners();
  }

  void UpdateThrottle() {
    const size_t eligible_count = std::ranges::count_if(
        membership_.GetNodes(), [](const auto& entry) { return entry.second.IsEligible(); });
    const size_t lost_count =
        std::max(cluster_size_.node_count, eligible_count + 1) - eligible_count;
    orders_.SetBackgroundLimit(throttle_count_ == 0 ? HUGE_VAL
                                                    : kThrottledReplicationsPerLostNode *
                                                          static_cast<double>(lost_count));
  }

  void UpdatePlacement() {
    UpdateThrottle();
    const size_t live_count = std::ranges::count_if(
        membership_.GetNodes(), [](const auto& entry) { return entry.second.is_live; });
    // Until the term has settled, a small cluster cannot be told from one whose nodes are late.
    const ClusterSize size{
        is_membership_settled_ ? std::max(live_count, cluster_size_.node_count) : SIZE_MAX,
        cluster_size_.draining_count};
    if (!repair_.UpdatePlacements(size)) return;
    // The rule changes several times as the first nodes of a term arrive.
    if (is_membership_settled_) index_.StartFullReview();
    NotifyListeners();
  }

  void ApplyReport(const NodeRecord& node, const proto::blob::Report& report) {
    collector_.HandleReport(node.identity.name, report);
    if (report.has_remaining_copy_count())
      index_.GetInventory(node.identity.name).is_complete = report.remaining_copy_count() == 0;
    index_.GetInventory(node.identity.name).is_writing = report.is_writing();
    bool has_stall_ended = false;
    for (const auto& copy : report.added()) {
      const Digest digest = DecodeBlobKey(copy.key());
      BlobEntry& blob = index_.AddCopy(node, copy);
      has_stall_ended |= repair_.RecordCopy(node, digest, blob);
      Review(digest, blob);
    }
    if (report.has_capacity_bytes())
      index_.GetInventory(node.identity.name).capacity_bytes = report.capacity_bytes();
    repair_.GetSpace().UpdateRoom(node);
    if (has_stall_ended) UpdatePlacement();
    deletion_.RemoveUnneededCopies(node, {report.unusable().begin(), report.unusable().end()},
                                   /*are_references_known=*/is_settled_);
    for (const auto& key : report.lost()) {
      index_.RemoveCopy(node, DecodeBlobKey(key));
      index_.Review(DecodeBlobKey(key));
    }
    for (const auto& key : report.verified()) {
      BlobEntry* blob = index_.FindBlob(DecodeBlobKey(key));
      if (blob == nullptr) continue;
      for (ReportedCopy& copy : blob->copies) {
        if (copy.node == &node) copy.verified_at = loop_.GetTime();
      }
    }
    for (const auto& copy : report.partial()) {
      orders_.RecordProgress(node.identity.name, DecodeBlobKey(copy.key()), copy.size());
    }
    for (const auto& key : report.locate()) SendLocation(node, DecodeBlobKey(key));
    if (!report.added().empty()) NotifyListeners();
  }

  void SendLocation(const NodeRecord& node, const Digest& digest) {
    proto::blob::Location* location = orders_.GetPendingOrders(node.identity.name).add_locations();
    EncodeBlobKey(digest, location->mutable_key());
    for (const NodeRecord* holder : ListHolders(digest)) {
      proto::blob::Source* source = location->add_sources();
      source->set_address(holder->identity.address);
      source->set_incarnation(holder->identity.incarnation);
      source->set_is_writing(index_.GetInventory(holder->identity.name).is_writing);
    }
  }

  // Schedules whatever the blob needs after a change to its references, copies or their nodes. It
  // may erase `blob`.
  void Review(const Digest& digest, BlobEntry& blob) {
    const bool is_referenced = blob.reference_count > 0;
    under_replicated_count_ -= blob.is_under_replicated;
    blob.is_under_replicated = is_referenced && !repair_.HasEnoughCopies(blob);
    under_replicated_count_ += blob.is_under_replicated;
    under_replicated_version_shard_count_ -= blob.is_under_replicated_version_shard;
    blob.is_under_replicated_version_shard =
        blob.is_under_replicated && blob.version_reference_count > 0;
    under_replicated_version_shard_count_ += blob.is_under_replicated_version_shard;
    // Other blobs may have copies and references that are not known yet.
    if (!is_settled_ && !blob.HasJobReference()) return blob.replication_due.reset();

    const BlobPlacement& placement = repair_.GetPlacement(blob);
    const NodeList keepers =
        is_referenced ? placement.SelectKeepers(blob.ListHolders()) : NodeList();
    if (is_referenced && !blob.copies.empty() && !placement.IsSufficient(keepers)) {
      deletion_.FreeFullWorkers(digest, blob);
      return repair_.ScheduleReplications(digest, blob, keepers);
    }
    repair_.CancelReplications(digest, blob);
    if (blob.copies.size() > keepers.size()) {
      deletion_.ScheduleDeletion(digest, blob);
    } else if (!is_referenced) {
      index_.EraseBlob(digest);
    }
  }

  void Tick() {
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
    for (const auto& [name, advanced_digests] : orders_.TakeStalledNodes()) {
      repair_.RecordStall(membership_.GetNodes().at(name), advanced_digests);
      UpdatePlacement();
      index_.ContinueReviews();
    }
    if (repair_.UpdateSpace()) {
      UpdatePlacement();
      index_.ContinueReviews();
    }
    if (!membership_.IsSettled()) return;
    if (!std::exchange(is_membership_settled_, true)) {
      UpdatePlacement();
      index_.StartFullReview();
    }
    if (!is_settled_ && collector_.IsComplete() && deferral_count_ == 0) {
      is_settled_ = true;
      index_.StartFullReview();
    }
    if (collector_.AreQueriesAnswered()) repair_.OrderDueJobReplications();
    if (!is_settled_ || !collector_.IsComplete()) return;
    repair_.OrderDueVersionReplications();
    deletion_.StartDueDeletions();
  }

  // Listeners run from the loop, once for all changes so far, and may call the directory.
  void NotifyListeners() {
    if (listeners_.empty() || std::exchange(is_notification_posted_, true)) return;
    loop_.Post(scope_.Bind([this] {
      is_notification_posted_ = false;
      for (const auto& [id, listener] : std::map(listeners_)) {
        if (listeners_.contains(id)) listener();
      }
    }));
  }

  EventLoop& loop_;
  MembershipView& membership_;
  BlobOrders orders_{loop_, membership_};
  InventoryCollector collector_{membership_};
  BlobIndex index_{loop_, std::bind_front(&State::Review, this)};
  BlobRepair repair_{loop_, membership_, index_, orders_};
  BlobDeletion deletion_;
  ClusterSize cluster_size_;
  bool is_membership_settled_ = false;
  size_t deferral_count_ = 0;
  size_t throttle_count_ = 0;
  bool is_settled_ = false;
  size_t under_replicated_count_ = 0;
  size_t under_replicated_version_shard_count_ = 0;

  std::map<uint64_t, std::function<void()>> listeners_;
  uint64_t next_listener_id_ = 0;
  bool is_notification_posted_ = false;
  CallbackScope scope_;
};

BlobDirectory::BlobDirectory(EventLoop& loop, MembershipView& membership,
                             ConfirmLeadership confirm_leadership)
    : state_(std::make_shared<State>(loop, membership, std::move(confirm_leadership))) {}

BlobDirectory::~BlobDirectory() = default;

ReleaseHandle BlobDirectory::AddReference(std::vector<Digest> digests, bool is_urgent) {
  return state_->AddReference(std::move(digests),
                              is_urgent ? ReferenceKind::kUrgent : ReferenceKind::kRoutine);
}

ReleaseHandle BlobDirectory::AddWriterReference(std::vector<Digest> digests, size_t writer_count) {
  return state_->AddWriterReference(std::move(digests), writer_count);
}

ReleaseHandle BlobDirectory::AddVersionReference(std::vector<Digest> digests,
                                                 int64_t committed_at_ms) {
  return state_->AddVersionReference(std::move(digests), committed_at_ms);
}

ReleaseHandle BlobDirectory::AddCheckpointReference(std::vector<Digest> digests) {
  return state_->AddReference(std::move(digests), ReferenceKind::kCheckpoint);
}

bool BlobDirectory::HaveExtraCopies(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests,
                             [&](const Digest& blob) { return state_->HasExtraCopy(blob); });
}

ReleaseHandle BlobDirectory::ProtectNewBlobs() { return state_->GetDeletion().ProtectNewBlobs(); }

ReleaseHandle BlobDirectory::AddMetaNodeCopy(const Digest& digest) {
  return state_->AddMetaNodeCopy(digest);
}

std::vector<std::string> BlobDirectory::ListWarnings() const {
  const NodeList& workers = state_->GetSpace().ListFilledWorkers();
  if (workers.empty()) return {};
  return {fmt::format(
      "shards fill {}% of the disk space of {}{}. Further copies go to other workers, if necessary "
      "in fewer racks: add disk space, or delete versions",
      kMaxRepairFillPercent, workers.front()->identity.name,
      workers.size() > 1 ? fmt::format(" and of {} more", workers.size() - 1) : "")};
}

ReleaseHandle BlobDirectory::ThrottleRepair() { return state_->ThrottleRepair(); }

ReleaseHandle BlobDirectory::DeferSettling() { return state_->DeferSettling(); }

ReleaseHandle BlobDirectory::SuspendDeletion() { return state_->GetDeletion().SuspendDeletion(); }

bool BlobDirectory::AreDurable(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests, [&](const Digest& blob) { return state_->IsDurable(blob); });
}

bool BlobDirectory::AreStored(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests, [&](const Digest& blob) { return state_->IsStored(blob); });
}

bool BlobDirectory::AreReadable(const std::vector<Digest>& digests) const {
  return std::ranges::none_of(digests,
                              [&](const Digest& blob) { return ListHolders(blob).empty(); });
}

std::vector<const NodeRecord*> BlobDirectory::ListHolders(const Digest& digest) const {
  return state_->ListHolders(digest);
}

uint64_t BlobDirectory::GetBlobSize(const Digest& digest) const {
  return state_->GetBlobSize(digest);
}

ReleaseHandle BlobDirectory::AddListener(std::function<void()> listener) {
  return state_->AddListener(std::move(listener));
}

void BlobDirectory::SetClusterSize(ClusterSize size) { state_->SetClusterSize(size); }

bool BlobDirectory::IsSettled() const { return state_->IsSettled(); }

bool BlobDirectory::HasAllInventories() const { return state_->HasAllInventories(); }

bool BlobDirectory::AreReferencesLocated() const { return state_->AreReferencesLocated(); }

size_t BlobDirectory::CountUnderReplicatedBlobs() const {
  return state_->CountUnderReplicatedBlobs();
}

size_t BlobDirectory::CountUnderReplicatedVersionShards() const {
  return state_->CountUnderReplicatedVersionShards();
}

bool BlobDirectory::IsRepairing(NodeRole role) const { return state_->IsRepairing(role); }

bool BlobDirectory::IsHandingOver(const std::string& node_name) const {
  return state_->IsHandingOver(node_name);
}

bool BlobDirectory::HasPendingFirstCopies() const { return state_->HasPendingFirstCopies(); }

size_t BlobDirectory::CountCopies(const std::string& node_name) const {
  return state_->CountCopies(node_name);
}

bool BlobDirectory::HasRetainedCopies(const std::string& node_name) const {
  return state_->HasRetainedCopies(node_name);
}

bool BlobDirectory::HasReferencedCopies(const std::string& node_name) const {
  return state_->HasReferencedCopies(node_name);
}

}  // namespace dsgd
