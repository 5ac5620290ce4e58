#include "blob/blob_index.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr size_t kMaxBlobsPerTick = 8192;
constexpr size_t kMaxReviewsPerTurn = 4096;

// Destroys one element per turn of the loop.
template <typename Value>
void DestroyInTurns(EventLoop& loop, std::shared_ptr<std::vector<Value>> values) {
  if (values->empty()) return;
  values->pop_back();
  loop.Post([&loop, values = std::move(values)] { DestroyInTurns(loop, values); });
}

}  // namespace

BlobIndex::~BlobIndex() {
  std::erase_if(blobs_.partitions, [](const auto& partition) { return partition.empty(); });
  DestroyInTurns(loop_,
                 std::make_shared<decltype(blobs_.partitions)>(std::move(blobs_.partitions)));
  auto inventories = std::make_shared<std::vector<Inventory>>();
  for (auto& [name, inventory] : inventories_) inventories->push_back(std::move(inventory));
  DestroyInTurns(loop_, std::move(inventories));
}

BlobEntry* BlobIndex::FindBlob(const Digest& digest) {
  BlobEntry* blob = blobs_.FindEntry(digest);
  if (blob != nullptr) DropStaleCopies(*blob);
  return blob;
}

BlobEntry& BlobIndex::GetOrAddBlob(const Digest& digest) {
  BlobEntry& blob = blobs_.GetPartition(digest)[digest];
  DropStaleCopies(blob);
  return blob;
}

// The copies of a session that has ended stay in the table until its sweep has reached them.
void BlobIndex::DropStaleCopies(BlobEntry& blob) const {
  if (sweeps_.empty()) return;
  std::erase_if(blob.copies, [this](const ReportedCopy& copy) {
    return copy.report_number < inventories_.at(copy.node->identity.name).first_report_number;
  });
}

std::vector<Digest> BlobIndex::TakeDue(BlobSchedule& schedule) {
  return schedule.TakeDue(blobs_, loop_.GetTime(), kMaxBlobsPerTick);
}

BlobEntry& BlobIndex::AddCopy(const NodeRecord& node, const proto::blob::Copy& added) {
  const Digest digest = DecodeBlobKey(added.key());
  BlobEntry& blob = GetOrAddBlob(digest);
  std::erase_if(blob.copies, [&](const ReportedCopy& copy) { return copy.node == &node; });
  blob.copies.reserve(kBlobCopyCount);
  blob.size = std::max(blob.size, added.size());
  blob.copies.push_back(
      {&node, added.id(), ++report_count_, std::nullopt, added.is_retained(), added.is_adopted()});
  Inventory& inventory = GetInventory(node.identity.name);
  if (inventory.digests->insert(digest).second) inventory.byte_count += blob.size;
  max_blob_size_ = std::max(max_blob_size_, blob.size);
  return blob;
}

void BlobIndex::RemoveCopy(const NodeRecord& node, const Digest& digest) {
  BlobEntry* blob = FindBlob(digest);
  if (blob == nullptr) return;
  std::erase_if(blob->copies, [&](const ReportedCopy& copy) { return copy.node == &node; });
  Inventory& inventory = GetInventory(node.identity.name);
  if (inventory.digests->erase(digest) > 0)
    inventory.byte_count -= std::min(inventory.byte_count, blob->size);
}

void BlobIndex::ClearInventory(const std::string& node_name) {
  inventories_[node_name] = {.first_report_number = report_count_ + 1};
  pending_writes_.erase(node_name);
}

void BlobIndex::SetPendingWrites(const NodeRecord& node, DigestSet digests) {
  pending_writes_.erase(node.identity.name);
  if (!digests.empty()) pending_writes_[node.identity.name] = {&node, std::move(digests)};
}

NodeList BlobIndex::ListWriters(const Digest& digest) const {
  NodeList writers;
  for (const auto& [name, writes] : pending_writes_) {
    if (writes.second.contains(digest)) writers.push_back(writes.first);
  }
  return writers;
}

bool BlobIndex::HasFaultyWriter(const Digest& digest) const {
  return std::ranges::any_of(std::views::values(pending_writes_), [&](const auto& writes) {
    return !writes.first->fault.empty() && writes.second.contains(digest);
  });
}

void BlobIndex::AppendSweepOfPendingWrites(const std::string& node_name) {
  if (const auto entry = pending_writes_.find(node_name); entry != pending_writes_.end())
    AppendSweep(std::make_shared<DigestSet>(entry->second.second));
}

void BlobIndex::Review(const Digest& digest) {
  if (BlobEntry* blob = FindBlob(digest)) review_(digest, *blob);
}

void BlobIndex::StartFullReview() {
  unreviewed_partition_count_ = BlobTable::kPartitionCount;
  ContinueReviews();
}

void BlobIndex::ContinueReviews() {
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

}  // namespace dsgd
