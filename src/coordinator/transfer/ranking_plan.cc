#include "coordinator/transfer/ranking_plan.h"

#include <utility>

#include "base/digest_list.h"

namespace dsgd {

RankingPlan::RankingPlan(const std::vector<Digest>& shards, const KnownItems& known_items)
    : shards_(shards), known_items_(known_items) {
  uint32_t first_stripe = 0;
  for (const std::vector<Digest>& blobs : known_items.segment_blobs) {
    segments_.push_back({first_stripe});
    first_stripe += blobs.size() - 1;
  }
}

proto::transfer::SegmentBlobs RankingPlan::DescribeSegment(uint32_t segment) const {
  const std::vector<Digest>& blobs = known_items_.segment_blobs[segment];
  const uint32_t first_stripe = segments_[segment].first_stripe;
  const size_t end_stripe = segment == 0 ? shards_.size() : first_stripe + blobs.size() - 1;
  proto::transfer::SegmentBlobs description;
  description.set_first_stripe(first_stripe);
  for (size_t stripe = first_stripe; stripe < end_stripe; ++stripe) {
    description.add_shards(shards_.at(stripe).ToHex());
  }
  for (const Digest& blob : blobs) description.add_known_items(blob.ToHex());
  for (size_t index = 0; index < eligibility_.size(); ++index) {
    *(index < table_blob_count_ ? description.add_eligibility() : description.add_excluded_list()) =
        eligibility_[index].ToHex();
  }
  description.set_excludes_validation_pairs(known_items_.includes_validation_pairs);
  return description;
}

void RankingPlan::RecordEligibility(const proto::transfer::Result& result) {
  eligibility_ = ParseDigests(result.chunk_digests());
  table_blob_count_ = result.table_blob_count();
}

void RankingPlan::RecordSplit(const std::string& worker, const proto::transfer::Result& result,
                              Buffer catalog) {
  Segment& segment = segments_.at(result.task().stripe());
  segment.splitting_worker = worker;
  segment.chunks = ParseDigests(result.chunk_digests());
  segment.catalog = std::move(catalog);
}

std::set<uint32_t> RankingPlan::DiscardSplits(const std::string& worker) {
  std::set<uint32_t> indices;
  for (uint32_t index = 0; index < segments_.size(); ++index) {
    if (segments_[index].splitting_worker != worker) continue;
    segments_[index] = {segments_[index].first_stripe};
    indices.insert(index);
  }
  return indices;
}

std::vector<Digest> RankingPlan::ListChunks() const {
  std::vector<Digest> chunks = eligibility_;
  for (const Segment& segment : segments_) {
    chunks.insert(chunks.end(), segment.chunks.begin(), segment.chunks.end());
  }
  return chunks;
}

Buffer RankingPlan::MergeCatalogs() const {
  std::string catalog;
  for (const Segment& segment : segments_) catalog += segment.catalog.AsText();
  return Buffer::CopyFrom(catalog);
}

}  // namespace dsgd
