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
    std::map<size_t, std::vector<Digest>> blobs_by_writer_count;
    for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
      size_t writer_count = 0;
      for (const Member& member : placement.segments(static_cast<int>(segment)).members()) {
        if (member.stage() != Member::IN_SYNC) continue;
        if (!is_pass_committed &&
            !reporters_.contains({segment, GetNode(placement, member.node()).name()})) {
          return nullptr;
        }
        ++writer_count;
      }
      const auto output = std::back_inserter(blobs_by_writer_count[writer_count]);
      std::ranges::copy(segment_shards_.at(segment), output);
      if (segment_known_items_.contains(segment))
        std::ranges::copy(segment_known_items_.at(segment), output);
    }
    if (pass_digest_) blobs_by_writer_count.rbegin()->second.push_back(*pass_digest_);
    for (const auto& [segment, digests] : segment_shards_) {
      shards_.insert(shards_.end(), digests.begin(), digests.end());
    }
    max_copy_counts_.clear();
    std::vector<ReleaseHandle> references;
    for (auto& [writer_count, digests] : blobs_by_writer_count) {
      all_blobs_.insert(all_blobs_.end(), digests.begin(), digests.end());
      references.push_back(blobs_->AddWriterReference(std::move(digests), writer_count));
    }
    retention_ = MakeReleaseHandle([references = std::move(references)] {});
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
