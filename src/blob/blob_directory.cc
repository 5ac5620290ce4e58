#include "blob/blob_directory.h"

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "base/proto.h"
#include "base/release_handle.h"
#include "blob/blob_orders.h"
#include "blob/blob_placement.h"
#include "blob/blob_table.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(200);
constexpr Duration kReplicationDelay = std::chrono::seconds(1);
constexpr Duration kDeletionDelay = std::chrono::seconds(3);
// A surplus copy is deleted only if the remaining ones were read this recently.
constexpr Duration kVerificationLifetime = std::chrono::seconds(60);
constexpr size_t kMaxBlobsPerTick = 32768;
constexpr int kMaxCopiesPerTurn = 16384;

enum class ReferenceKind : uint8_t { kRoutine, kUrgent, kVersion };

}  // namespace

// Every event touches only the blobs that it concerns. All blobs are reviewed only when the
// placement rule changes.
class BlobDirectory::State {
 public:
  State(EventLoop& loop, MembershipView& membership, ConfirmLeadership confirm_leadership)
      : loop_(loop),
        membership_(membership),
        confirm_leadership_(std::move(confirm_leadership)),
        orders_(loop, membership) {
    membership_.SetHandler(
        Topic::kBlobs,
        {.on_node_changed = scope_.Bind([this](const NodeRecord& node) { UpdateNode(node); }),
         .on_packet = scope_.Bind([this](const NodeRecord& node, const Packet& packet) {
           QueueReport(node, ParseProto<proto::blob::Report>(packet.header));
         })});
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
  }

  ReleaseHandle AddReference(std::vector<Digest> digests, ReferenceKind kind) {
    ChangeReferenceCounts(digests, kind, +1);
    return MakeReleaseHandle(scope_.Bind(
        [this, digests = std::move(digests), kind] { ChangeReferenceCounts(digests, kind, -1); }));
  }

  ReleaseHandle SuspendDeletion() {
    ++suspension_count_;
    return MakeReleaseHandle(scope_.Bind([this] { --suspension_count_; }));
  }

  ReleaseHandle AddListener(std::function<void()> listener) {
    const uint64_t id = next_listener_id_++;
    listeners_.emplace(id, std::move(listener));
    return MakeReleaseHandle(scope_.Bind([this, id] { listeners_.erase(id); }));
  }

  bool IsDurable(const Digest& digest) const {
    const auto blob = blobs_.find(digest);
    return blob != blobs_.end() && IsDurable(blob->second);
  }

  NodeList ListHolders(const Digest& digest) const {
    const auto blob = blobs_.find(digest);
    if (blob == blobs_.end()) return {};
    NodeList holders = blob->second.ListHolders();
    std::erase_if(holders, [](const auto* node) { return !node->is_live; });
    std::ranges::stable_partition(holders, [](const auto* node) { return node->fault.empty(); });
    return holders;
  }

  void SetClusterSize(size_t node_count) {
    if (std::exchange(cluster_size_, node_count) != node_count) UpdatePlacement();
  }

  bool IsSettled() const { return is_settled_; }
  size_t CountUnderReplicatedBlobs() const { return under_replicated_count_; }
  size_t CountUnderReplicatedVersionShards() const { return under_replicated_version_shard_count_; }

  size_t CountCopies(const std::string& node_name) const {
    const auto inventory = inventories_.find(node_name);
    return inventory == inventories_.end() ? 0 : inventory->second.size();
  }

  bool HasReferencedCopies(const std::string& node_name) const {
    const auto inventory = inventories_.find(node_name);
    return inventory != inventories_.end() &&
           std::ranges::any_of(inventory->second, [this](const Digest& digest) {
             return blobs_.at(digest).reference_count > 0;
           });
  }

 private:
  bool IsDurable(const BlobEntry& blob) const {
    NodeList holders = blob.ListHolders();
    // Another handler may ask before this one has heard of a node's death.
    std::erase_if(holders, [](const auto* node) { return !node->is_live || !node->fault.empty(); });
    return placement_.IsSufficient(holders);
  }

  void ChangeReferenceCounts(const std::vector<Digest>& digests, ReferenceKind kind, int change) {
    for (const Digest& digest : digests) {
      BlobEntry& blob = blobs_[digest];
      blob.reference_count += change;
      if (kind == ReferenceKind::kUrgent) blob.urgent_reference_count += change;
      if (kind == ReferenceKind::kVersion) blob.version_reference_count += change;
      blob.deletion_due.reset();
      Review(digest, blob);
    }
  }

  void UpdateNode(const NodeRecord& node) {
    const std::string& name = node.identity.name;
    DigestSet affected = inventories_[name];
    if (!node.IsEligible()) affected.merge(CancelReplicationsTo(node));
    if (!node.is_live) {
      for (const Digest& digest : std::exchange(inventories_[name], {})) RemoveCopy(node, digest);
      orders_.RemoveNode(name);
      std::erase_if(reports_, [&](const auto& report) { return report.first == &node; });
    }
    UpdatePlacement();
    if (node.IsEligible()) affected.merge(std::exchange(blobs_without_target_, {}));
    for (const Digest& digest : affected) Review(digest);
    NotifyListeners();
  }

  void UpdatePlacement() {
    const PlacementRule previous = placement_.GetRule();
    const auto& nodes = membership_.GetNodes();
    const size_t seen_count =
        std::ranges::count_if(nodes, [](const auto& entry) { return !entry.second.is_draining; });
    // Until the term has settled, a small cluster cannot be told from one whose nodes are late.
    placement_.SetNodes(nodes, is_settled_ ? std::max(seen_count, cluster_size_) : SIZE_MAX);
    if (placement_.GetRule() == previous) return;
    // The rule changes several times as the first nodes of a term arrive.
    if (is_settled_) StartFullReview();
    NotifyListeners();
  }

  void StartFullReview() {
    unreviewed_.clear();
    for (const auto& [digest, blob] : blobs_) unreviewed_.push_back(digest);
    ContinueFullReview();
  }

  void ContinueFullReview() {
    for (size_t count = 0; count < kMaxBlobsPerTick && !unreviewed_.empty(); ++count) {
      Review(unreviewed_.back());
      unreviewed_.pop_back();
    }
  }

  // One turn of the loop applies about kMaxCopiesPerTurn reported copies. The inventories of a
  // large cluster take seconds, which must not delay heartbeats.
  void QueueReport(const NodeRecord& node, proto::blob::Report report) {
    reports_.emplace_back(&node, std::move(report));
    ScheduleNextReport();
  }

  void ScheduleNextReport() {
    if (reports_.empty() || std::exchange(is_report_scheduled_, true)) return;
    loop_.Post(scope_.Bind([this] {
      is_report_scheduled_ = false;
      for (int count = 0; count < kMaxCopiesPerTurn && !reports_.empty(); reports_.pop_front()) {
        const auto& [node, report] = reports_.front();
        count += report.added_size();
        ApplyReport(*node, report);
      }
      ScheduleNextReport();
    }));
  }

  void ApplyReport(const NodeRecord& node, const proto::blob::Report& report) {
    DigestSet& inventory = inventories_[node.identity.name];
    for (const auto& copy : report.added()) AddCopy(node, inventory, copy);
    for (const auto& key : report.lost()) {
      RemoveCopy(node, DecodeBlobKey(key));
      Review(DecodeBlobKey(key));
    }
    for (const auto& key : report.verified()) {
      const auto blob = blobs_.find(DecodeBlobKey(key));
      if (blob == blobs_.end()) continue;
      for (ReportedCopy& copy : blob->second.copies) {
        if (copy.node == &node) copy.verified_at = loop_.GetTime();
      }
    }
    for (const auto& key : report.locate()) SendLocation(node, DecodeBlobKey(key));
    if (!report.added().empty()) NotifyListeners();
  }

  void AddCopy(const NodeRecord& node, DigestSet& inventory, const proto::blob::Copy& added) {
    const Digest digest = DecodeBlobKey(added.key());
    BlobEntry& blob = blobs_[digest];
    std::erase_if(blob.copies, [&](const ReportedCopy& copy) { return copy.node == &node; });
    blob.copies.reserve(placement_.GetRule().copy_count);
    blob.size = std::max(blob.size, added.size());
    blob.copies.push_back({&node, added.id(), ++report_count_});
    inventory.insert(digest);
    if (std::erase(blob.targets, &node) > 0) orders_.RemoveReplication(node.identity.name, digest);
    Review(digest, blob);
  }

  void RemoveCopy(const NodeRecord& node, const Digest& digest) {
    const auto blob = blobs_.find(digest);
    if (blob == blobs_.end()) return;
    std::erase_if(blob->second.copies,
                  [&](const ReportedCopy& copy) { return copy.node == &node; });
    inventories_[node.identity.name].erase(digest);
  }

  void SendLocation(const NodeRecord& node, const Digest& digest) {
    proto::blob::Location* location = orders_.GetOutbox(node.identity.name).add_locations();
    EncodeBlobKey(digest, location->mutable_key());
    for (const NodeRecord* holder : ListHolders(digest)) {
      proto::blob::Source* source = location->add_sources();
      source->set_address(holder->identity.address);
      source->set_incarnation(holder->identity.incarnation);
    }
  }

  void Review(const Digest& digest) {
    if (const auto blob = blobs_.find(digest); blob != blobs_.end()) Review(digest, blob->second);
  }

  // Schedules whatever the blob needs after a change to its references, copies or their nodes. It
  // may erase `blob`.
  void Review(const Digest& digest, BlobEntry& blob) {
    const bool is_referenced = blob.reference_count > 0;
    under_replicated_count_ -= blob.is_under_replicated;
    blob.is_under_replicated = is_referenced && !IsDurable(blob);
    under_replicated_count_ += blob.is_under_replicated;
    under_replicated_version_shard_count_ -= blob.is_under_replicated_version_shard;
    blob.is_under_replicated_version_shard =
        blob.is_under_replicated && blob.version_reference_count > 0;
    under_replicated_version_shard_count_ += blob.is_under_replicated_version_shard;
    blobs_without_target_.erase(digest);

    const NodeList keepers =
        is_referenced ? placement_.SelectKeepers(blob.ListHolders()) : NodeList();
    if (is_referenced && !blob.copies.empty() && !placement_.IsSufficient(keepers)) {
      if (blob.urgent_reference_count > 0) return OrderReplications(digest, blob);
      return replications_.Add(digest, blob, loop_.GetTime());
    }
    blob.replication_due.reset();
    for (const NodeRecord* target : std::exchange(blob.targets, {})) {
      orders_.RemoveReplication(target->identity.name, digest);
    }
    if (blob.copies.size() > keepers.size()) {
      deletions_.Add(digest, blob, loop_.GetTime());
    } else if (!is_referenced) {
      blobs_.erase(digest);
    }
  }

  void OrderReplications(const Digest& digest, BlobEntry& blob) {
    NodeList planned = blob.ListHolders();
    planned.insert(planned.end(), blob.targets.begin(), blob.targets.end());
    // The last copy of a blob goes ahead of routine repair, like the blobs of a waiting commit.
    const bool is_urgent = blob.urgent_reference_count > 0 || blob.copies.size() == 1;
    while (const NodeRecord* target = placement_.ChooseTarget(planned)) {
      planned.push_back(target);
      blob.targets.push_back(target);
      orders_.AddReplication(target->identity.name, digest, blob.size, is_urgent);
    }
    if (!placement_.IsSufficient(placement_.SelectKeepers(planned))) {
      blobs_without_target_.insert(digest);
    }
  }

  // Returns the blobs concerned, which the caller reviews.
  DigestSet CancelReplicationsTo(const NodeRecord& node) {
    DigestSet digests;
    for (const Digest& digest : orders_.ListReplications(node.identity.name)) {
      orders_.RemoveReplication(node.identity.name, digest);
      std::erase(blobs_.at(digest).targets, &node);
      digests.insert(digest);
    }
    return digests;
  }

  void Tick() {
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
    for (const std::string& name : orders_.TakeStalledNodes()) {
      for (const Digest& digest : CancelReplicationsTo(membership_.GetNodes().at(name))) {
        Review(digest);
      }
    }
    if (!is_settled_) {
      is_settled_ = membership_.IsSettled() && reports_.empty();
      if (!is_settled_) return;
      UpdatePlacement();
      StartFullReview();
    }
    ContinueFullReview();
    for (const Digest& digest : replications_.TakeDue(blobs_, loop_.GetTime(), kMaxBlobsPerTick)) {
      OrderReplications(digest, blobs_.at(digest));
    }
    StartDeletions();
  }

  // A deposed leader does not know the newest versions. So a copy is deleted only if this node was
  // still the leader after the copy was reported; a later leader cannot count on that copy until
  // its node leaves this session, which drops the order.
  void StartDeletions() {
    if (is_confirming_leadership_) return;
    std::vector<Digest> digests = deletions_.TakeDue(blobs_, loop_.GetTime(), kMaxBlobsPerTick);
    std::erase_if(digests, [this](const Digest& digest) {
      if (blobs_.at(digest).reference_count > 0 || suspension_count_ == 0) return false;
      Review(digest);
      return true;
    });
    if (digests.empty()) return;
    is_confirming_leadership_ = true;
    confirm_leadership_(scope_.Bind([this, digests, last_report_number = report_count_] {
      is_confirming_leadership_ = false;
      for (const Digest& digest : digests) {
        DeleteSurplusCopies(digest, last_report_number);
        Review(digest);
      }
    }));
  }

  void DeleteSurplusCopies(const Digest& digest, uint64_t last_report_number) {
    const auto found = blobs_.find(digest);
    // A blob that is scheduled again has changed since leadership was confirmed.
    if (found == blobs_.end() || found->second.deletion_due) return;
    BlobEntry& blob = found->second;
    NodeList keepers;
    if (blob.reference_count > 0) {
      keepers = placement_.SelectKeepers(blob.ListHolders());
      if (keepers.size() == blob.copies.size() || !placement_.IsSufficient(keepers)) return;
      if (RequestMissingVerifications(digest, blob, keepers)) return;
    } else if (suspension_count_ > 0) {
      return;
    }
    for (const ReportedCopy& copy : std::vector(blob.copies)) {
      if (std::ranges::count(keepers, copy.node) > 0) continue;
      if (copy.report_number > last_report_number) continue;
      proto::blob::Copy* removal = orders_.GetOutbox(copy.node->identity.name).add_remove();
      EncodeBlobKey(digest, removal->mutable_key());
      removal->set_id(copy.id);
      RemoveCopy(*copy.node, digest);
    }
  }

  // Returns whether any keeper has yet to verify its copy.
  bool RequestMissingVerifications(const Digest& digest, const BlobEntry& blob,
                                   const NodeList& keepers) {
    bool is_any_missing = false;
    for (const ReportedCopy& copy : blob.copies) {
      if (std::ranges::count(keepers, copy.node) == 0) continue;
      if (copy.verified_at && loop_.GetTime() - *copy.verified_at < kVerificationLifetime) continue;
      EncodeBlobKey(digest, orders_.GetOutbox(copy.node->identity.name).add_verify());
      is_any_missing = true;
    }
    return is_any_missing;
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
  const ConfirmLeadership confirm_leadership_;
  BlobOrders orders_;
  BlobPlacement placement_;
  size_t cluster_size_ = 0;
  bool is_settled_ = false;

  BlobTable blobs_;  // Those with a reference or a copy.
  std::map<std::string, DigestSet> inventories_;
  size_t under_replicated_count_ = 0;
  size_t under_replicated_version_shard_count_ = 0;
  uint64_t report_count_ = 0;
  std::deque<std::pair<const NodeRecord*, proto::blob::Report>> reports_;
  bool is_report_scheduled_ = false;

  std::vector<Digest> unreviewed_;  // Since the placement rule changed.
  BlobSchedule replications_{&BlobEntry::replication_due, kReplicationDelay};
  DigestSet blobs_without_target_;  // They wait for a node to become eligible.
  BlobSchedule deletions_{&BlobEntry::deletion_due, kDeletionDelay};
  size_t suspension_count_ = 0;
  bool is_confirming_leadership_ = false;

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

ReleaseHandle BlobDirectory::AddVersionReference(std::vector<Digest> digests) {
  return state_->AddReference(std::move(digests), ReferenceKind::kVersion);
}

ReleaseHandle BlobDirectory::SuspendDeletion() { return state_->SuspendDeletion(); }

bool BlobDirectory::AreDurable(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests, [&](const Digest& blob) { return state_->IsDurable(blob); });
}

std::vector<const NodeRecord*> BlobDirectory::ListHolders(const Digest& digest) const {
  return state_->ListHolders(digest);
}

ReleaseHandle BlobDirectory::AddListener(std::function<void()> listener) {
  return state_->AddListener(std::move(listener));
}

void BlobDirectory::SetClusterSize(size_t node_count) { state_->SetClusterSize(node_count); }

bool BlobDirectory::IsSettled() const { return state_->IsSettled(); }

size_t BlobDirectory::CountUnderReplicatedBlobs() const {
  return state_->CountUnderReplicatedBlobs();
}

size_t BlobDirectory::CountUnderReplicatedVersionShards() const {
  return state_->CountUnderReplicatedVersionShards();
}

size_t BlobDirectory::CountCopies(const std::string& node_name) const {
  return state_->CountCopies(node_name);
}

bool BlobDirectory::HasReferencedCopies(const std::string& node_name) const {
  return state_->HasReferencedCopies(node_name);
}

}  // namespace dsgd
