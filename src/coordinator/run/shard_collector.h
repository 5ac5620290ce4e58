// Follows the saving of one checkpoint or final model until its shards are durable.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/run/run_state.h"
#include "protocol/placement.h"

namespace dsgd {

class ShardCollector {
 public:
  // Keeps the blobs from deletion for its lifetime. `pass_digest` names the stored PassSpec of a
  // checkpoint.
  ShardCollector(BlobView& blobs, uint32_t pass, std::optional<Digest> pass_digest);

  uint32_t GetPass() const { return pass_; }
  const std::optional<Digest>& GetPassDigest() const { return pass_digest_; }

  // Returns false if the report contradicts another replica's. Ignores other passes.
  bool AddReport(const std::string& node_name, const proto::job::SavedShards& report);

  bool HasEverySegment(const Placement& placement) const {
    return std::cmp_equal(segment_shards_.size(), placement.segments_size());
  }
  // Returns the shards in stripe order once they are durable, and otherwise null. A segment counts
  // when all its in-sync replicas have reported the same digests or, if `is_pass_committed`, when
  // one has: a replica that joined during the pass never reports.
  const std::vector<Digest>* GetDurableShards(const Placement& placement, bool is_pass_committed);
  // Returns the blobs of known items, by segment. They are durable when the shards are.
  std::vector<std::vector<Digest>> ListKnownItemBlobs() const;
  // Whether GetDurableShards has found all the reports that it needs.
  bool HasEveryReport() const { return !shards_.empty(); }
  const std::vector<Digest>& GetShards() const { return shards_; }  // Empty until then.
  // Whether the shards are known and each has a copy, so that the replicas are no longer needed.
  bool AreShardsStored() const;
  // Returns whether a node has more copies than at any earlier call. Until the segments have
  // reported their digests, every blob counts.
  bool UpdateCopyCounts();

 private:
  BlobView* blobs_;
  uint32_t pass_;
  std::optional<Digest> pass_digest_;
  std::map<uint32_t, std::vector<Digest>> segment_shards_;
  std::map<uint32_t, std::vector<Digest>> segment_known_items_;
  std::set<std::pair<uint32_t, std::string>> reporters_;
  std::vector<Digest> shards_;
  std::vector<Digest> all_blobs_;                  // With the PassSpec or the known items.
  std::map<std::string, size_t> max_copy_counts_;  // By node.
  ReleaseHandle retention_;
};

}  // namespace dsgd
