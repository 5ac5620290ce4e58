#include "blob/blob_directory.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/proto.h"
#include "blob/blob_deletion.h"
#include "blob/blob_index.h"
#include "blob/blob_locations.h"
#include "blob/blob_orders.h"
#include "blob/blob_references.h"
#include "blob/blob_repair.h"
#include "blob/inventory_collector.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(200);
// Four workers hold the other copies of a lost one's shards, and a job waits for the slowest link.
constexpr double kThrottledReplicationsPerLostNode = 2;

// It is false if a blob is unknown.
template <typename Predicate>
bool AreAllBlobs(BlobIndex& index, const std::vector<Digest>& digests, const Predicate& predicate) {
  return std::ranges::all_of(digests, [&](const Digest& digest) {
    const BlobEntry* blob = index.FindBlob(digest);
    return blob != nullptr && predicate(*blob);
  });
}

}  // namespace

// Connects the parts to the membership and the clock, and decides when the directory has settled.
// All blobs are reviewed only when the placement rule changes.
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
           const auto report = ParseProto<proto::blob::Report>(packet.header);
           collector_.HandleReport(node.identity.name, report);
           locations_.ApplyReport(node, report);
           if (!report.added().empty()) NotifyListeners();
         })});
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
  }

  BlobIndex& GetIndex() { return index_; }
  BlobRepair& GetRepair() { return repair_; }
  BlobDeletion& GetDeletion() { return deletion_; }
  BlobReferences& GetReferences() { return references_; }
  BlobLocations& GetLocations() { return locations_; }

  ReleaseHandle AddReference(std::vector<Digest> digests, ReferenceKind kind) {
    references_.ChangeCounts(digests, kind, +1);
    ReleaseHandle query = IsVersionReference(kind) ? nullptr : collector_.AddQuery(digests);
    return MakeReleaseHandle(
        scope_.Bind([this, digests = std::move(digests), kind, query = std::move(query)] {
          references_.ChangeCounts(digests, kind, -1);
        }));
  }

  ReleaseHandle AddWriterReference(std::vector<Digest> digests, size_t writer_count) {
    if (writer_count >= repair_.GetPlacement().GetRule().copy_count)
      return AddReference(std::move(digests), ReferenceKind::kRoutine);
    for (const Digest& digest : digests)
      index_.GetOrAddBlob(digest).writer_count = static_cast<uint8_t>(writer_count);
    return AddReference(std::move(digests), ReferenceKind::kUrgent);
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

  void SetClusterSize(ClusterSize size) {
    if (std::exchange(cluster_size_, size) != size) UpdatePlacement();
  }

  bool AreReferencesLocated() const {
    return is_membership_settled_ && collector_.AreQueriesAnswered();
  }

 private:
  void UpdateNode(const NodeRecord& node) {
    const std::string& name = node.identity.name;
    index_.AppendSweep(index_.GetInventory(name).digests);
    index_.AppendSweepOfPendingWrites(name);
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

  void Tick() {
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
    for (const auto& [name, advanced_digests] : orders_.TakeStalledNodes()) {
      repair_.RecordStall(membership_.GetNodes().at(name), advanced_digests);
      UpdatePlacement();
      index_.ContinueReviews();
    }
    if (repair_.ReinstateRecoveredNodes()) UpdatePlacement();
    if (repair_.UpdateSpace()) {
      UpdatePlacement();
      index_.ContinueReviews();
    }
    if (!membership_.IsSettled()) return;
    if (!std::exchange(is_membership_settled_, true)) {
      UpdatePlacement();
      index_.StartFullReview();
    }
    if (!references_.IsSettled() && collector_.IsComplete() && deferral_count_ == 0)
      references_.Settle();
    if (collector_.AreQueriesAnswered()) repair_.OrderDueJobReplications();
    if (!references_.IsSettled() || !collector_.IsComplete()) return;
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
  BlobOrders orders_{loop_, membership_, [this](const Digest& digest) {
                       return repair_.OrderHandoverSenders(locations_.ListHolders(digest));
                     }};
  InventoryCollector collector_{membership_};
  BlobIndex index_{
      loop_, [this](const Digest& digest, BlobEntry& blob) { references_.Review(digest, blob); }};
  BlobRepair repair_{loop_, membership_, index_, orders_};
  BlobDeletion deletion_;
  BlobReferences references_{index_, orders_, repair_, deletion_};
  BlobLocations locations_{
      loop_, index_, orders_, repair_, deletion_, references_, [this] { UpdatePlacement(); }};
  ClusterSize cluster_size_;
  bool is_membership_settled_ = false;
  size_t deferral_count_ = 0;
  size_t throttle_count_ = 0;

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
                                                 int64_t committed_at_ms, bool is_optional) {
  for (const Digest& digest : digests) {
    BlobEntry& blob = state_->GetIndex().GetOrAddBlob(digest);
    blob.committed_at_ms = std::max(blob.committed_at_ms, committed_at_ms);
  }
  return state_->AddReference(
      std::move(digests), is_optional ? ReferenceKind::kOptionalVersion : ReferenceKind::kVersion);
}

ReleaseHandle BlobDirectory::AddCheckpointReference(std::vector<Digest> digests) {
  return state_->AddReference(std::move(digests), ReferenceKind::kCheckpoint);
}

bool BlobDirectory::HaveExtraCopies(const std::vector<Digest>& digests) const {
  return AreAllBlobs(state_->GetIndex(), digests,
                     [&](const BlobEntry& blob) { return state_->GetRepair().HasExtraCopy(blob); });
}

ReleaseHandle BlobDirectory::ProtectNewBlobs() { return state_->GetDeletion().ProtectNewBlobs(); }

ReleaseHandle BlobDirectory::AddMetaNodeCopy(const Digest& digest) {
  return state_->AddMetaNodeCopy(digest);
}

std::vector<std::string> BlobDirectory::ListWarnings() const {
  const NodeList& nodes = state_->GetRepair().GetSpace().ListFilledNodes();
  if (nodes.empty()) return {};
  const std::string names =
      nodes.front()->identity.name +
      (nodes.size() > 1 ? fmt::format(" and of {} more", nodes.size() - 1) : "");
  if (nodes.front()->identity.role == NodeRole::kMeta) {
    return {
        fmt::format("no further shard fits into {}% of the disk space of {}: start three workers, "
                    "add disk space, or free space with `dsgd model delete`",
                    kMaxMetaNodeFillPercent, names)};
  }
  return {fmt::format(
      "shards fill {}% of the disk space of {}. Further copies go to other workers, if necessary "
      "in fewer racks: add disk space, or delete versions",
      kMaxRepairFillPercent, names)};
}

bool BlobDirectory::LacksSpace() const { return state_->GetRepair().LacksSpace(); }

ReleaseHandle BlobDirectory::ThrottleRepair() { return state_->ThrottleRepair(); }

ReleaseHandle BlobDirectory::DeferSettling() { return state_->DeferSettling(); }

ReleaseHandle BlobDirectory::SuspendDeletion() { return state_->GetDeletion().SuspendDeletion(); }

bool BlobDirectory::AreDurable(const std::vector<Digest>& digests) const {
  return AreAllBlobs(state_->GetIndex(), digests,
                     [&](const BlobEntry& blob) { return state_->GetRepair().IsDurable(blob); });
}

bool BlobDirectory::AreStored(const std::vector<Digest>& digests) const {
  BlobRepair& repair = state_->GetRepair();
  return AreAllBlobs(state_->GetIndex(), digests, [&](const BlobEntry& blob) {
    return repair.IsDurable(blob) || repair.GetPlacement().IsSufficient(ListReadableWorkers(blob));
  });
}

bool BlobDirectory::AreReadable(const std::vector<Digest>& digests) const {
  return std::ranges::none_of(digests,
                              [&](const Digest& blob) { return ListHolders(blob).empty(); });
}

std::vector<const NodeRecord*> BlobDirectory::ListHolders(const Digest& digest) const {
  return state_->GetLocations().ListHolders(digest);
}

uint64_t BlobDirectory::GetBlobSize(const Digest& digest) const {
  const BlobEntry* blob = state_->GetIndex().FindBlob(digest);
  return blob != nullptr ? blob->size : 0;
}

ReleaseHandle BlobDirectory::AddListener(std::function<void()> listener) {
  return state_->AddListener(std::move(listener));
}

void BlobDirectory::SetClusterSize(ClusterSize size) { state_->SetClusterSize(size); }

bool BlobDirectory::IsSettled() const { return state_->GetReferences().IsSettled(); }

bool BlobDirectory::HasInventory(const std::string& node_name) const {
  return state_->GetIndex().GetInventory(node_name).is_complete;
}

bool BlobDirectory::AreReferencesLocated() const { return state_->AreReferencesLocated(); }

size_t BlobDirectory::CountUnderReplicatedBlobs() const {
  return state_->GetReferences().CountUnderReplicatedBlobs();
}

size_t BlobDirectory::CountUnderReplicatedVersionShards() const {
  return state_->GetReferences().CountUnderReplicatedVersionShards();
}

bool BlobDirectory::IsRepairing(NodeRole role) const {
  if (role == NodeRole::kMeta && !state_->GetRepair().GetPlacement().GetRule().uses_meta_nodes)
    return false;
  return !IsSettled() || state_->GetIndex().HasQueuedReviews() || state_->GetRepair().IsRepairing();
}

bool BlobDirectory::IsHandingOver(const std::string& node_name) const {
  return !IsSettled() || state_->GetIndex().HasQueuedReviews() || !HasInventory(node_name) ||
         state_->GetRepair().IsHandingOver(node_name);
}

bool BlobDirectory::HasUrgentHandover() const { return state_->GetRepair().HasUrgentHandover(); }

size_t BlobDirectory::CountToleratedFailures() const {
  return IsSettled() ? state_->GetRepair().CountToleratedFailures() : 0;
}

size_t BlobDirectory::CountCopies(const std::string& node_name) const {
  return state_->GetIndex().GetInventory(node_name).digests->size();
}

void BlobDirectory::KeepRetainedBlobs(const std::vector<Digest>& digests) {
  for (const Digest& digest : digests) {
    if (BlobEntry* blob = state_->GetIndex().FindBlob(digest)) blob->was_version_shard = false;
    state_->GetIndex().Review(digest);
  }
}

void BlobDirectory::ReleaseRetainedBlobs(const std::vector<Digest>& digests) {
  state_->GetReferences().ReleaseRetainedBlobs(digests);
}

bool BlobDirectory::MayHaveRetainedCopies(const std::vector<Digest>& digests) const {
  return !IsSettled() || std::ranges::any_of(digests, [this](const Digest& digest) {
    const BlobEntry* blob = state_->GetIndex().FindBlob(digest);
    return blob != nullptr && std::ranges::any_of(blob->copies, &ReportedCopy::is_retained);
  });
}

bool BlobDirectory::HasReferencedCopies(const std::string& node_name) const {
  const BlobIndex::Inventory& inventory = state_->GetIndex().GetInventory(node_name);
  return !inventory.is_complete || state_->GetIndex().HasQueuedReviews() ||
         std::ranges::any_of(*inventory.digests, [this](const Digest& digest) {
           return state_->GetIndex().FindBlob(digest)->reference_count > 0;
         });
}

}  // namespace dsgd
