#include "coordinator/run/shard_collector.h"

#include <algorithm>
#include <ranges>

#include "base/digest_list.h"

namespace dsgd {

ShardCollector::ShardCollector(BlobView& blobs, uint32_t pass, std::optional<Digest> pass_digest)
    : blobs_(&blobs), pass_(pass), pass_digest_(pass_digest), retention_(blobs.SuspendDeletion()) {}

bool ShardCollector::AddReport(const std::string& node_name,
                               const proto::job::SavedShards& report) {
  if (report.pass() != pass_) return true;
  const std::vector<Digest> digests = ParseDigests(report.digests());
  if (const auto blobs = ParseDigests(report.known_item_digests());
      !blobs.empty() &&
      segment_known_items_.try_emplace(report.segment(), blobs).first->second != blobs) {
    return false;
  }
  reporters_.emplace(report.segment(), node_name);
  return segment_shards_.try_emplace(report.segment(), digests).first->second == digests;
}

const std::vector<Digest>* ShardCollector::GetDurableShards(const Placement& placement,
                                                            bool is_pass_committed) {
  if (shards_.empty()) {
    if (!HasEverySegment(placement)) return nullptr;
    int fewest_member_count = INT32_MAX;
    for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
      const auto& members = placement.segments(static_cast<int>(segment)).members();
      fewest_member_count = std::min(fewest_member_count, members.size());
      for (const Member& member : members) {
        if (member.stage() == Member::IN_SYNC && !is_pass_committed &&
            !reporters_.contains({segment, GetNode(placement, member.node()).name()})) {
          return nullptr;
        }
      }
    }
    for (const auto& [segment, digests] : segment_shards_) {
      shards_.insert(shards_.end(), digests.begin(), digests.end());
    }
    all_blobs_ = shards_;
    max_copy_counts_.clear();
    if (pass_digest_) all_blobs_.push_back(*pass_digest_);
    for (const auto& [segment, digests] : segment_known_items_) {
      all_blobs_.insert(all_blobs_.end(), digests.begin(), digests.end());
    }
    retention_ = blobs_->AddReference(all_blobs_, /*is_urgent=*/fewest_member_count < 3);
  }
  return blobs_->AreDurable(all_blobs_) ? &shards_ : nullptr;
}

std::vector<std::vector<Digest>> ShardCollector::ListKnownItemBlobs() const {
  const auto blobs = std::views::values(segment_known_items_);
  return {blobs.begin(), blobs.end()};
}

bool ShardCollector::UpdateCopyCounts() {
  bool has_grown = false;
  for (const auto& [name, count] : blobs_->CountCopiesByNode(all_blobs_)) {
    size_t& max_count = max_copy_counts_[name];
    has_grown |= count > max_count;
    max_count = std::max(max_count, count);
  }
  return has_grown;
}

bool ShardCollector::AreShardsStored() const {
  return !shards_.empty() && blobs_->AreReadable(all_blobs_);
}

}  // namespace dsgd
