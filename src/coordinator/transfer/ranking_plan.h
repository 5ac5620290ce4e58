// The tasks SPLIT_ITEMS and RANK_SEGMENT of one attempt to publish recommendations. There is one of
// each for every segment of the version's job.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/hash.h"
#include "coordinator/catalog/known_items.h"
#include "protocol/transfer.pb.h"

namespace dsgd {

inline constexpr const char* kNoKnownItemsError =
    "the version has no record of its users' known items, since it was imported or restored, or "
    "its job had no "
    "--publish-top-k or preceded release 0.4.0; use `dsgd recommend --all-users --exclude-rated`";

class RankingPlan {
 public:
  // Both arguments outlive the plan.
  RankingPlan(const std::vector<Digest>& shards, const KnownItems& known_items);

  size_t GetSegmentCount() const { return segments_.size(); }
  // Its holders usually have all of the segment's blobs.
  const Digest& GetFirstShard(uint32_t segment) const {
    return shards_.at(segments_[segment].first_stripe);
  }
  proto::transfer::SegmentBlobs DescribeSegment(uint32_t segment) const;

  void RecordEligibility(const proto::transfer::Result& result);
  const std::vector<Digest>& GetEligibilityBlobs() const { return eligibility_; }
  void RecordSplit(const std::string& worker, const proto::transfer::Result& result,
                   Buffer catalog);
  // Forgets the splits of a failed worker, and returns their segments.
  std::set<uint32_t> DiscardSplits(const std::string& worker);
  // Returns the blobs of the recorded results.
  std::vector<Digest> ListChunks() const;
  // It requires the split of every segment.
  Buffer MergeCatalogs() const;

 private:
  struct Segment {
    uint32_t first_stripe = 0;
    std::string splitting_worker;
    std::vector<Digest> chunks;
    Buffer catalog;
  };

  const std::vector<Digest>& shards_;
  const KnownItems& known_items_;
  std::vector<Digest> eligibility_;  // The blobs of READ_ELIGIBILITY.
  size_t table_blob_count_ = 0;      // As in its result.
  std::vector<Segment> segments_;
};

}  // namespace dsgd
