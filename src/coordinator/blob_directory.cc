#include "coordinator/blob_directory.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/proto.h"
#include "base/release_handle.h"
#include "coordinator/blob_orders.h"
#include "coordinator/blob_placement.h"
#include "coordinator/digest_schedule.h"
#include "worker/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(200);
constexpr Duration kReplicationDelay = std::chrono::seconds(1);
constexpr Duration kDeletionDelay = std::chrono::seconds(3);
// A surplus copy is deleted only if the remaining ones were read this recently.
constexpr Duration kVerificationLifetime = std::chrono::seconds(60);
constexpr size_t kMaxBlobsPerTick = 8192;

struct Copy {
  const NodeRecord* node = nullptr;
  uint64_t id = 0;
  uint64_t report_number = 0;  // Orders the copy relative to confirmations of leadership.
  std::optional<TimePoint> verified_at;
};

struct Blob {
  NodeList ListHolders() const {
    NodeList holders;
    holders.reserve(copies.size());
    for (const Copy& copy : copies) holders.push_back(copy.node);
    return holders;
  }

  uint64_t size = 0;
  uint32_t reference_count = 0;
  uint32_t urgent_reference_count = 0;
  bool is_under_replicated = false;
  std::vector<Copy> copies;  // On live nodes.
  NodeList targets;          // Nodes that are ordered to make a copy.
};

}  // namespace

// Every event touches only the blobs that it concerns. All blobs are reviewed only when the
// placement rule changes.
class BlobDirectory::State {
 public:
  State(EventLoop& loop, Membership& membership, MetaStore& store)
      : loop_(loop), membership_(membership), store_(store), orders_(loop, membership) {
    membership_.SetHandler(
        Topic::kBlobs,
        {.on_node_changed = scope_.Bind([this](const NodeRecord& node) { UpdateNode(node); }),
         .on_packet = scope_.Bind([this](const NodeRecord& node, const Packet& packet) {
           ApplyReport(node, ParseProto<proto::blob::Report>(packet.header));
         })});
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
  }

  std::shared_ptr<void> AddReference(std::vector<Digest> digests, bool is_urgent) {
    ChangeReferenceCounts(digests, is_urgent, +1);
    return MakeReleaseHandle(scope_.Bind([this, digests = std::move(digests), is_urgent] {
      ChangeReferenceCounts(digests, is_urgent, -1);
    }));
  }

  std::shared_ptr<void> SuspendDeletion() {
    ++suspension_count_;
    return MakeReleaseHandle(scope_.Bind([this] { --suspension_count_; }));
  }

  std::shared_ptr<void> AddListener(std::function<void()> listener) {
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

  size_t CountUnderReplicatedBlobs() const { return under_replicated_count_; }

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
  bool IsDurable(const Blob& blob) const {
    NodeList holders = blob.ListHolders();
    // Another handler may ask before this one has heard of a node's death.
    std::erase_if(holders, [](const auto* node) { return !node->is_live || !node->fault.empty(); });
    return placement_.IsSufficient(holders);
  }

  void ChangeReferenceCounts(const std::vector<Digest>& digests, bool is_urgent, int change) {
    for (const Digest& digest : digests) {
      Blob& blob = blobs_[digest];
      blob.reference_count += change;
      if (is_urgent) blob.urgent_reference_count += change;
      deletions_.Remove(digest);
      Review(digest);
    }
  }

  void UpdateNode(const NodeRecord& node) {
    const std::string& name = node.identity.name;
    std::set<Digest> affected = inventories_[name];
    if (!node.IsEligible()) affected.merge(CancelReplicationsTo(node));
    if (!node.is_live) {
      for (const Digest& digest : std::exchange(inventories_[name], {})) RemoveCopy(node, digest);
      orders_.RemoveNode(name);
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
    for (auto blob = blobs_.begin(); blob != blobs_.end();) Review(Digest(blob++->first));
    NotifyListeners();
  }

  void ApplyReport(const NodeRecord& node, const proto::blob::Report& report) {
    for (const auto& copy : report.added()) AddCopy(node, copy);
    for (const auto& key : report.lost()) {
      RemoveCopy(node, DecodeBlobKey(key));
      Review(DecodeBlobKey(key));
    }
    for (const auto& key : report.verified()) {
      const auto blob = blobs_.find(DecodeBlobKey(key));
      if (blob == blobs_.end()) continue;
      for (Copy& copy : blob->second.copies) {
        if (copy.node == &node) copy.verified_at = loop_.GetTime();
      }
    }
    for (const auto& key : report.locate()) SendLocation(node, DecodeBlobKey(key));
    if (!report.added().empty()) NotifyListeners();
  }

  void AddCopy(const NodeRecord& node, const proto::blob::Copy& added) {
    const Digest digest = DecodeBlobKey(added.key());
    RemoveCopy(node, digest);
    Blob& blob = blobs_[digest];
    blob.size = std::max(blob.size, added.size());
    blob.copies.push_back({&node, added.id(), ++report_count_});
    inventories_[node.identity.name].insert(digest);
    if (std::erase(blob.targets, &node) > 0) orders_.RemoveReplication(node.identity.name, digest);
    Review(digest);
  }

  void RemoveCopy(const NodeRecord& node, const Digest& digest) {
    const auto blob = blobs_.find(digest);
    if (blob == blobs_.end()) return;
    std::erase_if(blob->second.copies, [&](const Copy& copy) { return copy.node == &node; });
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

  // Schedules whatever the blob needs after a change to its references, copies or their nodes.
  void Review(const Digest& digest) {
    const auto found = blobs_.find(digest);
    if (found == blobs_.end()) return;
    Blob& blob = found->second;
    const bool is_referenced = blob.reference_count > 0;
    under_replicated_count_ -= blob.is_under_replicated;
    blob.is_under_replicated = is_referenced && !IsDurable(blob);
    under_replicated_count_ += blob.is_under_replicated;
    blobs_without_target_.erase(digest);

    const NodeList keepers =
        is_referenced ? placement_.SelectKeepers(blob.ListHolders()) : NodeList();
    if (is_referenced && !blob.copies.empty() && !placement_.IsSufficient(keepers)) {
      if (blob.urgent_reference_count > 0) return OrderReplications(digest, blob);
      return replications_.Add(digest, loop_.GetTime() + kReplicationDelay);
    }
    replications_.Remove(digest);
    for (const NodeRecord* target : std::exchange(blob.targets, {})) {
      orders_.RemoveReplication(target->identity.name, digest);
    }
    if (blob.copies.size() > keepers.size()) {
      deletions_.Add(digest, loop_.GetTime() + kDeletionDelay);
    } else if (!is_referenced) {
      blobs_.erase(found);
    }
  }

  void OrderReplications(const Digest& digest, Blob& blob) {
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
  std::set<Digest> CancelReplicationsTo(const NodeRecord& node) {
    std::set<Digest> digests;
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
      is_settled_ = membership_.IsSettled();
      if (!is_settled_) return;
      UpdatePlacement();
    }
    for (const Digest& digest : replications_.TakeDue(loop_.GetTime(), kMaxBlobsPerTick)) {
      OrderReplications(digest, blobs_.at(digest));
    }
    StartDeletions();
  }

  // A deposed leader does not know the newest versions. So a copy is deleted only if this node was
  // still the leader after the copy was reported; a later leader cannot count on that copy until
  // its node leaves this session, which drops the order.
  void StartDeletions() {
    if (is_confirming_leadership_) return;
    std::vector<Digest> digests = deletions_.TakeDue(loop_.GetTime(), kMaxBlobsPerTick);
    std::erase_if(digests, [this](const Digest& digest) {
      const auto blob = blobs_.find(digest);
      if (blob == blobs_.end()) return true;
      if (blob->second.reference_count > 0 || suspension_count_ == 0) return false;
      Review(digest);
      return true;
    });
    if (digests.empty()) return;
    is_confirming_leadership_ = true;
    store_.Commit({}, scope_.Bind([this, digests, last_report_number = report_count_] {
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
    if (found == blobs_.end() || deletions_.Contains(digest)) return;
    Blob& blob = found->second;
    NodeList keepers;
    if (blob.reference_count > 0) {
      keepers = placement_.SelectKeepers(blob.ListHolders());
      if (keepers.size() == blob.copies.size() || !placement_.IsSufficient(keepers)) return;
      if (RequestMissingVerifications(digest, blob, keepers)) return;
    } else if (suspension_count_ > 0) {
      return;
    }
    for (const Copy& copy : std::vector(blob.copies)) {
      if (std::ranges::count(keepers, copy.node) > 0) continue;
      if (copy.report_number > last_report_number) continue;
      proto::blob::Copy* removal = orders_.GetOutbox(copy.node->identity.name).add_remove();
      EncodeBlobKey(digest, removal->mutable_key());
      removal->set_id(copy.id);
      RemoveCopy(*copy.node, digest);
    }
  }

  // Returns whether any keeper has yet to verify its copy.
  bool RequestMissingVerifications(const Digest& digest, const Blob& blob,
                                   const NodeList& keepers) {
    bool is_any_missing = false;
    for (const Copy& copy : blob.copies) {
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
  Membership& membership_;
  MetaStore& store_;
  BlobOrders orders_;
  BlobPlacement placement_;
  size_t cluster_size_ = 0;
  bool is_settled_ = false;

  std::map<Digest, Blob> blobs_;  // Those with a reference or a copy.
  std::map<std::string, std::set<Digest>> inventories_;
  size_t under_replicated_count_ = 0;
  uint64_t report_count_ = 0;

  DigestSchedule replications_;
  std::set<Digest> blobs_without_target_;  // They wait for a node to become eligible.
  DigestSchedule deletions_;
  size_t suspension_count_ = 0;
  bool is_confirming_leadership_ = false;

  std::map<uint64_t, std::function<void()>> listeners_;
  uint64_t next_listener_id_ = 0;
  bool is_notification_posted_ = false;
  CallbackScope scope_;
};

BlobDirectory::BlobDirectory(EventLoop& loop, Membership& membership, MetaStore& store)
    : state_(std::make_shared<State>(loop, membership, store)) {}

BlobDirectory::~BlobDirectory() = default;

std::shared_ptr<void> BlobDirectory::AddReference(std::vector<Digest> digests, bool is_urgent) {
  return state_->AddReference(std::move(digests), is_urgent);
}

std::shared_ptr<void> BlobDirectory::SuspendDeletion() { return state_->SuspendDeletion(); }

bool BlobDirectory::AreDurable(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests, [&](const Digest& blob) { return state_->IsDurable(blob); });
}

std::vector<const NodeRecord*> BlobDirectory::ListHolders(const Digest& digest) const {
  return state_->ListHolders(digest);
}

std::shared_ptr<void> BlobDirectory::AddListener(std::function<void()> listener) {
  return state_->AddListener(std::move(listener));
}

void BlobDirectory::SetClusterSize(size_t node_count) { state_->SetClusterSize(node_count); }

size_t BlobDirectory::CountUnderReplicatedBlobs() const {
  return state_->CountUnderReplicatedBlobs();
}

size_t BlobDirectory::CountCopies(const std::string& node_name) const {
  return state_->CountCopies(node_name);
}

bool BlobDirectory::HasReferencedCopies(const std::string& node_name) const {
  return state_->HasReferencedCopies(node_name);
}

}  // namespace dsgd
