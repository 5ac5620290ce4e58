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
#include "blob/blob_store.h"
#include "blob/blob_table.h"
#include "blob/inventory_collector.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(200);
constexpr Duration kReplicationDelay = std::chrono::seconds(1);
constexpr Duration kDeletionDelay = std::chrono::seconds(3);
// From the deletion of a copy until a full node reports that it has space.
constexpr Duration kDiskRecoveryTimeout = std::chrono::seconds(5);
// A surplus copy is deleted only if the remaining ones were read this recently.
constexpr Duration kVerificationLifetime = std::chrono::seconds(60);
constexpr size_t kMaxBlobsPerTick = 8192;
constexpr size_t kMaxReviewsPerTurn = 4096;

enum class ReferenceKind : uint8_t { kRoutine, kUrgent, kVersion, kCheckpoint };

// Destroys one element per turn of the loop.
template <typename Value>
void DestroyInTurns(EventLoop& loop, std::shared_ptr<std::vector<Value>> values) {
  if (values->empty()) return;
  values->pop_back();
  loop.Post([&loop, values = std::move(values)] { DestroyInTurns(loop, values); });
}

}  // namespace

// Every event touches only the blobs that it concerns. All blobs are reviewed only when the
// placement rule changes. No turn of the loop reviews more than about kMaxReviewsPerTurn.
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
           ApplyReport(node, ParseProto<proto::blob::Report>(packet.header));
         })});
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
  }

  ~State() {
    std::erase_if(blobs_.partitions, [](const auto& partition) { return partition.empty(); });
    DestroyInTurns(loop_,
                   std::make_shared<decltype(blobs_.partitions)>(std::move(blobs_.partitions)));
    auto inventories = std::make_shared<std::vector<Inventory>>();
    for (auto& [name, inventory] : inventories_) inventories->push_back(std::move(inventory));
    DestroyInTurns(loop_, std::move(inventories));
  }

  ReleaseHandle AddReference(std::vector<Digest> digests, ReferenceKind kind) {
    ChangeReferenceCounts(digests, kind, +1);
    ReleaseHandle query = kind == ReferenceKind::kVersion ? nullptr : collector_.AddQuery(digests);
    return MakeReleaseHandle(
        scope_.Bind([this, digests = std::move(digests), kind, query = std::move(query)] {
          ChangeReferenceCounts(digests, kind, -1);
        }));
  }

  ReleaseHandle DeferSettling() {
    ++deferral_count_;
    return MakeReleaseHandle(scope_.Bind([this] { --deferral_count_; }));
  }

  ReleaseHandle SuspendDeletion() {
    if (suspension_count_++ == 0) suspension_report_number_ = report_count_;
    return MakeReleaseHandle(scope_.Bind([this] { --suspension_count_; }));
  }

  ReleaseHandle ProtectNewBlobs() {
    ++writer_suspension_count_;
    return MakeReleaseHandle(
        scope_.Bind([this, suspension = SuspendDeletion()] { --writer_suspension_count_; }));
  }

  ReleaseHandle AddListener(std::function<void()> listener) {
    const uint64_t id = next_listener_id_++;
    listeners_.emplace(id, std::move(listener));
    return MakeReleaseHandle(scope_.Bind([this, id] { listeners_.erase(id); }));
  }

  bool IsDurable(const Digest& digest) {
    const BlobEntry* blob = FindBlob(digest);
    return blob != nullptr &&
           (HasEnoughCopies(*blob, placement_) || HasEnoughCopies(*blob, reachable_placement_));
  }

  bool IsStored(const Digest& digest) {
    const BlobEntry* blob = FindBlob(digest);
    return IsDurable(digest) ||
           (blob != nullptr && placement_.IsSufficient(ListReadableWorkers(*blob)));
  }

  bool HasExtraCopy(const Digest& digest) {
    const BlobEntry* blob = FindBlob(digest);
    return blob != nullptr && HasEnoughCopies(*blob, reachable_checkpoint_placement_);
  }

  NodeList ListHolders(const Digest& digest) {
    const BlobEntry* blob = FindBlob(digest);
    if (blob == nullptr) return {};
    NodeList holders = blob->ListHolders();
    std::erase_if(holders, [](const auto* node) { return !node->is_live; });
    std::ranges::stable_partition(holders, [](const auto* node) { return node->fault.empty(); });
    return holders;
  }

  uint64_t GetBlobSize(const Digest& digest) {
    const BlobEntry* blob = FindBlob(digest);
    return blob != nullptr ? blob->size : 0;
  }

  void SetClusterSize(ClusterSize size) {
    if (std::exchange(cluster_size_, size) != size) UpdatePlacement();
  }

  bool IsSettled() const { return is_settled_; }
  bool AreReferencesLocated() const {
    return is_membership_settled_ && collector_.AreQueriesAnswered();
  }
  size_t CountUnderReplicatedBlobs() const { return under_replicated_count_; }
  size_t CountUnderReplicatedVersionShards() const {
    return is_settled_ ? under_replicated_version_shard_count_ : 0;
  }

  size_t CountCopies(const std::string& node_name) const {
    const auto inventory = inventories_.find(node_name);
    return inventory == inventories_.end() ? 0 : inventory->second.digests->size();
  }

  bool HasReferencedCopies(const std::string& node_name) {
    const auto inventory = inventories_.find(node_name);
    return inventory == inventories_.end() || !inventory->second.is_complete ||
           std::ranges::any_of(*inventory->second.digests, [this](const Digest& digest) {
             return FindBlob(digest)->reference_count > 0;
           });
  }

  bool HasRetainedCopies(const std::string& node_name) {
    const auto inventory = inventories_.find(node_name);
    return inventory != inventories_.end() &&
           std::ranges::any_of(inventory->second.retained_digests, [this](const Digest& digest) {
             const BlobEntry* blob = FindBlob(digest);
             return blob == nullptr || blob->reference_count == 0;
           });
  }

 private:
  struct Inventory {
    std::shared_ptr<DigestSet> digests = std::make_shared<DigestSet>();
    uint64_t first_report_number = 0;  // Copies with a lower one are of an earlier session.
    bool is_complete = false;
    DigestSet retained_digests;
  };

  // The review of a set of blobs, over several turns of the loop.
  struct Sweep {
    std::shared_ptr<const DigestSet> digests;
    Digest next_digest;
  };

  BlobEntry* FindBlob(const Digest& digest) {
    BlobEntry* blob = blobs_.FindEntry(digest);
    if (blob != nullptr) DropStaleCopies(*blob);
    return blob;
  }

  BlobEntry& GetOrAddBlob(const Digest& digest) {
    BlobEntry& blob = blobs_.GetPartition(digest)[digest];
    DropStaleCopies(blob);
    return blob;
  }

  // The copies of a session that has ended stay in the table until its sweep has reached them.
  void DropStaleCopies(BlobEntry& blob) const {
    if (sweeps_.empty()) return;
    std::erase_if(blob.copies, [this](const ReportedCopy& copy) {
      return copy.report_number < inventories_.at(copy.node->identity.name).first_report_number;
    });
  }

  BlobPlacement& GetPlacement(const BlobEntry& blob) {
    const bool has_extra_copy =
        blob.checkpoint_reference_count > 0 &&
        checkpoint_placement_.GetRule().copy_count > placement_.GetRule().copy_count;
    return has_extra_copy ? checkpoint_placement_ : placement_;
  }

  static bool HasEnoughCopies(const BlobEntry& blob, const BlobPlacement& placement) {
    NodeList holders = blob.ListHolders();
    // Another handler may ask before this one has heard of a node's death.
    std::erase_if(holders, [](const auto* node) { return !node->is_live || !node->fault.empty(); });
    return placement.IsSufficient(holders);
  }

  void ChangeReferenceCounts(const std::vector<Digest>& digests, ReferenceKind kind, int change) {
    for (const Digest& digest : digests) {
      BlobEntry& blob = GetOrAddBlob(digest);
      blob.reference_count += change;
      if (kind == ReferenceKind::kUrgent) blob.urgent_reference_count += change;
      if (kind == ReferenceKind::kVersion) blob.version_reference_count += change;
      if (kind == ReferenceKind::kCheckpoint) {
        blob.checkpoint_reference_count += change;
        checkpoint_blobs_.insert(digest);
        if (blob.checkpoint_reference_count == 0) checkpoint_blobs_.erase(digest);
      }
      blob.was_referenced = true;
      blob.was_version_shard |= kind == ReferenceKind::kVersion;
      blob.deletion_due.reset();
      // A version's shard leaves replications_, which a job's checkpoints can delay indefinitely.
      if ((kind == ReferenceKind::kRoutine || kind == ReferenceKind::kCheckpoint) && change < 0)
        blob.replication_due.reset();
      Review(digest, blob);
    }
  }

  void UpdateNode(const NodeRecord& node) {
    const std::string& name = node.identity.name;
    Inventory& inventory = inventories_[name];
    sweeps_.push_back({inventory.digests});
    if (!node.IsEligible()) CancelReplicationsTo(node);
    if (!node.is_live) {
      inventory = {.first_report_number = report_count_ + 1};
      orders_.RemoveNode(name);
      collector_.RemoveNode(name);
      std::erase(stalled_nodes_, &node);
    }
    UpdatePlacement();
    if (node.is_live && node.fault.empty()) {
      sweeps_.push_back({std::make_shared<DigestSet>(std::exchange(blobs_without_target_, {}))});
    }
    ContinueReviews();
    NotifyListeners();
  }

  void UpdatePlacement() {
    const std::pair previous(placement_.GetRule(), reachable_placement_.GetRule());
    const auto& nodes = membership_.GetNodes();
    const size_t live_count =
        std::ranges::count_if(nodes, [](const auto& entry) { return entry.second.is_live; });
    // Until the term has settled, a small cluster cannot be told from one whose nodes are late.
    const ClusterSize size{
        is_membership_settled_ ? std::max(live_count, cluster_size_.node_count) : SIZE_MAX,
        cluster_size_.draining_count};
    placement_.SetNodes(nodes, size);
    reachable_placement_.SetNodes(nodes, size, stalled_nodes_);
    const PlacementRule previous_checkpoint_rule = checkpoint_placement_.GetRule();
    checkpoint_placement_.SetNodes(nodes, size);
    reachable_checkpoint_placement_.SetNodes(nodes, size, stalled_nodes_);
    if (checkpoint_placement_.GetRule() != previous_checkpoint_rule) {
      for (const Digest& digest : checkpoint_blobs_) Review(digest);
    }
    if (std::pair(placement_.GetRule(), reachable_placement_.GetRule()) == previous) return;
    // The rule changes several times as the first nodes of a term arrive.
    if (is_membership_settled_) StartFullReview();
    NotifyListeners();
  }

  void StartFullReview() {
    unreviewed_partition_count_ = BlobTable::kPartitionCount;
    ContinueReviews();
  }

  void ContinueReviews() {
    size_t review_count = 0;
    while (review_count < kMaxReviewsPerTurn && !sweeps_.empty()) {
      Sweep& sweep = sweeps_.front();
      auto digest = sweep.digests->lower_bound(sweep.next_digest);
      for (; digest != sweep.digests->end() && review_count < kMaxReviewsPerTurn; ++review_count) {
        Review(*digest++);
      }
      if (digest == sweep.digests->end()) {
        sweeps_.pop_front();
      } else {
        sweep.next_digest = *digest;
      }
    }
    while (review_count < kMaxReviewsPerTurn && unreviewed_partition_count_ > 0) {
      BlobTable::Partition& partition = blobs_.partitions[--unreviewed_partition_count_];
      review_count += partition.size();
      for (auto entry = partition.begin(); entry != partition.end();)
        Review(Digest((entry++)->first));
    }
    if (review_count < kMaxReviewsPerTurn || std::exchange(is_review_scheduled_, true)) return;
    loop_.Post(scope_.Bind([this] {
      is_review_scheduled_ = false;
      ContinueReviews();
    }));
  }

  void ApplyReport(const NodeRecord& node, const proto::blob::Report& report) {
    collector_.HandleReport(node.identity.name, report);
    Inventory& inventory = inventories_[node.identity.name];
    if (report.has_remaining_copy_count())
      inventory.is_complete = report.remaining_copy_count() == 0;
    const size_t stalled_count = stalled_nodes_.size();
    for (const auto& copy : report.added()) AddCopy(node, *inventory.digests, copy);
    if (stalled_nodes_.size() != stalled_count) UpdatePlacement();
    RemoveUnneededCopies(node, {report.unusable().begin(), report.unusable().end()});
    for (const auto& key : report.lost()) {
      RemoveCopy(node, DecodeBlobKey(key));
      Review(DecodeBlobKey(key));
    }
    for (const auto& key : report.verified()) {
      BlobEntry* blob = FindBlob(DecodeBlobKey(key));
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

  void AddCopy(const NodeRecord& node, DigestSet& inventory, const proto::blob::Copy& added) {
    const Digest digest = DecodeBlobKey(added.key());
    BlobEntry& blob = GetOrAddBlob(digest);
    std::erase_if(blob.copies, [&](const ReportedCopy& copy) { return copy.node == &node; });
    blob.copies.reserve(placement_.GetRule().copy_count);
    blob.size = std::max(blob.size, added.size());
    blob.copies.push_back({&node, added.id(), ++report_count_});
    inventory.insert(digest);
    if (added.is_retained()) inventories_.at(node.identity.name).retained_digests.insert(digest);
    if (std::erase(blob.targets, &node) > 0) {
      orders_.CompleteReplication(node.identity.name, digest);
      std::erase(stalled_nodes_, &node);
    } else if (blob.reference_count > blob.version_reference_count &&
               blob.copies.size() < placement_.GetRule().copy_count) {
      last_write_time_ = loop_.GetTime();
    }
    Review(digest, blob);
  }

  void RemoveCopy(const NodeRecord& node, const Digest& digest) {
    BlobEntry* blob = FindBlob(digest);
    if (blob == nullptr) return;
    std::erase_if(blob->copies, [&](const ReportedCopy& copy) { return copy.node == &node; });
    inventories_[node.identity.name].digests->erase(digest);
  }

  void SendLocation(const NodeRecord& node, const Digest& digest) {
    proto::blob::Location* location = orders_.GetPendingOrders(node.identity.name).add_locations();
    EncodeBlobKey(digest, location->mutable_key());
    for (const NodeRecord* holder : ListHolders(digest)) {
      proto::blob::Source* source = location->add_sources();
      source->set_address(holder->identity.address);
      source->set_incarnation(holder->identity.incarnation);
    }
  }

  void Review(const Digest& digest) {
    if (BlobEntry* blob = FindBlob(digest)) Review(digest, *blob);
  }

  // Schedules whatever the blob needs after a change to its references, copies or their nodes. It
  // may erase `blob`.
  void Review(const Digest& digest, BlobEntry& blob) {
    const bool is_referenced = blob.reference_count > 0;
    under_replicated_count_ -= blob.is_under_replicated;
    blob.is_under_replicated = is_referenced && !HasEnoughCopies(blob, placement_);
    under_replicated_count_ += blob.is_under_replicated;
    under_replicated_version_shard_count_ -= blob.is_under_replicated_version_shard;
    blob.is_under_replicated_version_shard =
        blob.is_under_replicated && blob.version_reference_count > 0;
    under_replicated_version_shard_count_ += blob.is_under_replicated_version_shard;
    blobs_without_target_.erase(digest);
    // Other blobs may have copies and references that are not known yet.
    const bool is_queried = blob.reference_count > blob.version_reference_count;
    if (!is_settled_ && !is_queried) return blob.replication_due.reset();

    const NodeList keepers =
        is_referenced ? GetPlacement(blob).SelectKeepers(blob.ListHolders()) : NodeList();
    if (is_referenced && !blob.copies.empty() && !GetPlacement(blob).IsSufficient(keepers)) {
      if (HasSurplusCopyOnFullWorker(blob)) {
        deletions_.Add(digest, blob, loop_.GetTime());
        space_expected_until_ = loop_.GetTime() + kDeletionDelay + kDiskRecoveryTimeout;
      }
      // No replica is about to write a checkpoint's extra copy.
      if (blob.urgent_reference_count > 0 || placement_.IsSufficient(keepers))
        return OrderReplications(digest, blob);
      return (is_queried ? replications_ : version_replications_)
          .Add(digest, blob, loop_.GetTime());
    }
    blob.replication_due.reset();
    for (const NodeRecord* target : std::exchange(blob.targets, {})) {
      orders_.RemoveReplication(target->identity.name, digest);
    }
    if (blob.copies.size() > keepers.size()) {
      deletions_.Add(digest, blob, loop_.GetTime());
    } else if (!is_referenced) {
      blobs_.GetPartition(digest).erase(digest);
    }
  }

  void OrderReplications(const Digest& digest, BlobEntry& blob) {
    // While full workers are being freed, replacing their copies would fill the first to recover.
    if (loop_.GetTime() < space_expected_until_ && placement_.GetRule().uses_meta_nodes &&
        blob.reference_count == blob.version_reference_count &&
        placement_.IsSufficient(ListReadableWorkers(blob))) {
      return version_replications_.Add(digest, blob, loop_.GetTime());
    }
    if (!AddTargets(digest, blob, placement_, {})) blobs_without_target_.insert(digest);
    if (!stalled_nodes_.empty()) AddTargets(digest, blob, reachable_placement_, stalled_nodes_);
    if (blob.checkpoint_reference_count == 0) return;
    AddTargets(digest, blob, checkpoint_placement_, {});
    if (!stalled_nodes_.empty())
      AddTargets(digest, blob, reachable_checkpoint_placement_, stalled_nodes_);
  }

  // Returns whether the copies and the targets other than `ignored_targets` will meet `placement`.
  bool AddTargets(const Digest& digest, BlobEntry& blob, BlobPlacement& placement,
                  const NodeList& ignored_targets) {
    NodeList planned = blob.ListHolders();
    for (const NodeRecord* target : blob.targets) {
      if (std::ranges::count(ignored_targets, target) == 0) planned.push_back(target);
    }
    // The last copy of a blob goes ahead of routine repair, like the blobs of a waiting commit.
    const bool is_urgent = blob.urgent_reference_count > 0 || blob.copies.size() == 1;
    while (const NodeRecord* target = placement.ChooseTarget(planned)) {
      planned.push_back(target);
      blob.targets.push_back(target);
      orders_.AddReplication(target->identity.name, digest, blob.size, is_urgent);
    }
    return placement.IsSufficient(placement.SelectKeepers(planned));
  }

  // Returns whether `node` is among the targets with the most bytes, one for each missing copy.
  bool IsLeadingTarget(const NodeRecord& node, const Digest& digest) {
    const BlobEntry& blob = *FindBlob(digest);
    const uint64_t received_bytes = orders_.GetReceivedBytes(node.identity.name, digest);
    const size_t rank = std::ranges::count_if(blob.targets, [&](const NodeRecord* target) {
      return target != &node &&
             orders_.GetReceivedBytes(target->identity.name, digest) >= received_bytes;
    });
    const BlobPlacement& placement = GetPlacement(blob);
    return rank == 0 || placement.SelectKeepers(blob.ListHolders()).size() + rank <
                            placement.GetRule().copy_count;
  }

  // A leading replication of `advanced_digests` continues beside its replacement, since the slow
  // side may be the holders. The caller continues the reviews.
  void CancelReplicationsTo(const NodeRecord& node, const std::set<Digest>& advanced_digests = {}) {
    auto digests = std::make_shared<DigestSet>();
    for (const Digest& digest : orders_.ListReplications(node.identity.name)) {
      digests->insert(digest);
      if (advanced_digests.contains(digest) && IsLeadingTarget(node, digest)) continue;
      orders_.RemoveReplication(node.identity.name, digest);
      std::erase(FindBlob(digest)->targets, &node);
    }
    sweeps_.push_front({std::move(digests)});
  }

  void Tick() {
    loop_.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
    for (const auto& [name, advanced_digests] : orders_.TakeStalledNodes()) {
      const NodeRecord& node = membership_.GetNodes().at(name);
      CancelReplicationsTo(node, advanced_digests);
      if (std::ranges::count(stalled_nodes_, &node) == 0) stalled_nodes_.push_back(&node);
      UpdatePlacement();
      ContinueReviews();
    }
    if (!membership_.IsSettled()) return;
    if (!std::exchange(is_membership_settled_, true)) {
      UpdatePlacement();
      StartFullReview();
    }
    if (!is_settled_ && collector_.IsComplete() && deferral_count_ == 0) {
      is_settled_ = true;
      StartFullReview();
    }
    if (collector_.AreQueriesAnswered() &&
        loop_.GetTime() >= last_write_time_ + kReplicationDelay) {
      OrderDueReplications(replications_);
    }
    if (!is_settled_ || !collector_.IsComplete()) return;
    OrderDueReplications(version_replications_);
    StartDeletions();
  }

  void OrderDueReplications(BlobSchedule& schedule) {
    for (const Digest& digest : schedule.TakeDue(blobs_, loop_.GetTime(), kMaxBlobsPerTick)) {
      OrderReplications(digest, *FindBlob(digest));
    }
  }

  // A deposed leader does not know the newest versions. So a copy is deleted only if this node was
  // still the leader after the copy was reported; a later leader cannot count on that copy until
  // its node leaves this session, which drops the order.
  void StartDeletions() {
    if (is_confirming_leadership_) return;
    std::vector<Digest> digests = deletions_.TakeDue(blobs_, loop_.GetTime(), kMaxBlobsPerTick);
    std::erase_if(digests, [this](const Digest& digest) {
      if (FindBlob(digest)->reference_count > 0 || !IsDeletionSuspended(*FindBlob(digest)))
        return false;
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

  bool IsDeletionSuspended(const BlobEntry& blob) const {
    const auto is_new = [this](const ReportedCopy& copy) {
      return copy.report_number > suspension_report_number_;
    };
    if (suspension_count_ > writer_suspension_count_) return true;
    return suspension_count_ > 0 &&
           (!blob.was_version_shard || std::ranges::any_of(blob.copies, is_new));
  }

  static bool IsFull(const NodeRecord* node) { return node->fault.starts_with(kDiskFullFault); }

  // Returns the holders that are workers in service, or would be if they had space.
  static NodeList ListReadableWorkers(const BlobEntry& blob) {
    NodeList holders = blob.ListHolders();
    std::erase_if(holders, [](const NodeRecord* node) {
      return node->identity.role != NodeRole::kWorker || !node->is_live || node->is_draining ||
             (!node->fault.empty() && !IsFull(node));
    });
    return holders;
  }

  // Later holders lose a surplus copy first, which reverses a repair once its node is back.
  NodeList SortByUsage(NodeList holders) const {
    std::ranges::stable_sort(holders, {}, [this](const NodeRecord* node) {
      return std::pair(IsFull(node), CountCopies(node->identity.name));
    });
    return holders;
  }

  bool HasSurplusCopyOnFullWorker(const BlobEntry& blob) {
    const NodeList holders = ListReadableWorkers(blob);
    const BlobPlacement& placement = GetPlacement(blob);
    if (holders.size() <= placement.GetRule().copy_count) return false;
    const NodeList keepers = placement.SelectAnyKeepers(SortByUsage(holders));
    return placement.IsSufficient(keepers) &&
           std::ranges::count_if(keepers, IsFull) < std::ranges::count_if(holders, IsFull);
  }

  void DeleteSurplusCopies(const Digest& digest, uint64_t last_report_number) {
    BlobEntry* found = FindBlob(digest);
    // A blob that is scheduled again has changed since leadership was confirmed.
    if (found == nullptr || found->deletion_due) return;
    BlobEntry& blob = *found;
    NodeList keepers;
    if (blob.reference_count > 0) {
      const BlobPlacement& placement = GetPlacement(blob);
      keepers = placement.SelectKeepers(SortByUsage(blob.ListHolders()));
      // Nodes that a repair has filled would otherwise wait for one another to free space.
      const bool needs_full_nodes = !placement.IsSufficient(keepers);
      if (needs_full_nodes)
        keepers = placement.SelectAnyKeepers(SortByUsage(ListReadableWorkers(blob)));
      if (keepers.size() == blob.copies.size() || !placement.IsSufficient(keepers)) return;
      if (RequestMissingVerifications(digest, blob, keepers)) return;
      if (needs_full_nodes)
        std::ranges::remove_copy_if(blob.ListHolders(), std::back_inserter(keepers), IsFull);
    } else if (IsDeletionSuspended(blob)) {
      return;
    }
    for (const ReportedCopy& copy : std::vector(blob.copies)) {
      if (std::ranges::count(keepers, copy.node) > 0) continue;
      if (copy.report_number > last_report_number) continue;
      // A page that is in flight could report the copy again.
      if (!collector_.IsComplete(copy.node->identity.name)) continue;
      proto::blob::Copy* removal = orders_.GetPendingOrders(copy.node->identity.name).add_remove();
      EncodeBlobKey(digest, removal->mutable_key());
      removal->set_id(copy.id);
      removal->set_is_unknown(!blob.was_referenced);
      RemoveCopy(*copy.node, digest);
    }
  }

  // Removes those of the node's unreadable copies and failed writes that it need not retry.
  void RemoveUnneededCopies(const NodeRecord& node, std::vector<proto::blob::Copy> copies) {
    const auto is_needed = [this, &node](const proto::blob::Copy& copy) {
      const BlobEntry* blob = FindBlob(DecodeBlobKey(copy.key()));
      if (blob == nullptr || blob->reference_count == 0)
        return !is_settled_ || suspension_count_ > 0;
      return node.identity.role == NodeRole::kWorker || placement_.GetRule().uses_meta_nodes ||
             blob->is_under_replicated;
    };
    std::erase_if(copies, is_needed);
    if (copies.empty()) return;
    confirm_leadership_(scope_.Bind([this, &node, is_needed, copies = std::move(copies),
                                     incarnation = node.identity.incarnation] {
      if (!node.is_live || node.identity.incarnation != incarnation) return;
      for (const proto::blob::Copy& copy : copies) {
        if (!is_needed(copy)) *orders_.GetPendingOrders(node.identity.name).add_remove() = copy;
      }
    }));
  }

  // Returns whether any keeper has yet to verify its copy.
  bool RequestMissingVerifications(const Digest& digest, const BlobEntry& blob,
                                   const NodeList& keepers) {
    bool is_any_missing = false;
    for (const ReportedCopy& copy : blob.copies) {
      if (std::ranges::count(keepers, copy.node) == 0) continue;
      if (copy.verified_at && loop_.GetTime() - *copy.verified_at < kVerificationLifetime) continue;
      EncodeBlobKey(digest, orders_.GetPendingOrders(copy.node->identity.name).add_verify());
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
  InventoryCollector collector_{membership_};
  BlobPlacement placement_;
  // They have completed no replication since their last timeout, as when cut off from the holders.
  NodeList stalled_nodes_;
  // Without `stalled_nodes_`. A commit waits only for this, and the repair continues until
  // `placement_` is met.
  BlobPlacement reachable_placement_;
  // The same two, for checkpoints.
  BlobPlacement checkpoint_placement_{/*has_extra_copy=*/true};
  BlobPlacement reachable_checkpoint_placement_{/*has_extra_copy=*/true};
  DigestSet checkpoint_blobs_;
  ClusterSize cluster_size_;
  bool is_membership_settled_ = false;
  size_t deferral_count_ = 0;
  bool is_settled_ = false;

  BlobTable blobs_;  // Those with a reference or a copy.
  std::map<std::string, Inventory> inventories_;
  size_t under_replicated_count_ = 0;
  size_t under_replicated_version_shard_count_ = 0;
  uint64_t report_count_ = 0;

  std::deque<Sweep> sweeps_;
  size_t unreviewed_partition_count_ = 0;  // Since the placement rule changed.
  bool is_review_scheduled_ = false;
  BlobSchedule version_replications_{&BlobEntry::replication_due, kReplicationDelay};
  BlobSchedule replications_{&BlobEntry::replication_due, kReplicationDelay};
  // Of the last copy that a job wrote itself, other than a blob's third. Until those end all disks
  // are busy, and copying would only add to their work. Afterwards it bypasses the slowest disk.
  TimePoint last_write_time_;
  TimePoint space_expected_until_;  // On full workers that have surplus copies.
  DigestSet blobs_without_target_;  // They wait for a node to become eligible.
  BlobSchedule deletions_{&BlobEntry::deletion_due, kDeletionDelay};
  size_t suspension_count_ = 0;
  size_t writer_suspension_count_ = 0;     // Those of them that ProtectNewBlobs made.
  uint64_t suspension_report_number_ = 0;  // Of the last copy before the current suspensions.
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

ReleaseHandle BlobDirectory::AddCheckpointReference(std::vector<Digest> digests) {
  return state_->AddReference(std::move(digests), ReferenceKind::kCheckpoint);
}

bool BlobDirectory::HaveExtraCopies(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests,
                             [&](const Digest& blob) { return state_->HasExtraCopy(blob); });
}

ReleaseHandle BlobDirectory::ProtectNewBlobs() { return state_->ProtectNewBlobs(); }

ReleaseHandle BlobDirectory::DeferSettling() { return state_->DeferSettling(); }

ReleaseHandle BlobDirectory::SuspendDeletion() { return state_->SuspendDeletion(); }

bool BlobDirectory::AreDurable(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests, [&](const Digest& blob) { return state_->IsDurable(blob); });
}

bool BlobDirectory::AreStored(const std::vector<Digest>& digests) const {
  return std::ranges::all_of(digests, [&](const Digest& blob) { return state_->IsStored(blob); });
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

bool BlobDirectory::AreReferencesLocated() const { return state_->AreReferencesLocated(); }

size_t BlobDirectory::CountUnderReplicatedBlobs() const {
  return state_->CountUnderReplicatedBlobs();
}

size_t BlobDirectory::CountUnderReplicatedVersionShards() const {
  return state_->CountUnderReplicatedVersionShards();
}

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
