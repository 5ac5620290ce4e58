// Finds the end of a stopped etcd member's raft log.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

namespace dsgd {

// Ordered as raft orders logs: a greater position is more up to date.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// Returns the frames with which etcd starts the log of a new member.
std::string EncodeEmptyWal(uint64_t cluster_id, uint64_t member_id);

class WalScanner {
 public:
  // Scans the next file of the log. Records from the first damaged one on are ignored, as etcd
  // discards them too. Returns the size of the valid prefix of `content`.
  size_t ScanFile(std::string_view content);

  LogPosition GetLastPosition() const;
  uint64_t GetCommitIndex() const { return commit_index_; }
  bool HasFoundDamage() const { return has_found_damage_; }
  // etcd derives it at a bootstrap, and keeps it through joins and forced new clusters.
  uint64_t GetClusterId() const { return cluster_id_; }

  // Returns the frame that, written after the last valid one, marks the whole log as committed.
  std::string EncodeCommitFrame() const;
  // Returns the frames that prepare the log for --force-new-cluster: a promotion of this member,
  // since etcd panics if only a learner remains, and the commit frame, since etcd drops the entries
  // after its stored commit index, which lags acknowledged writes. A voter ignores the promotion.
  std::string EncodeSeedFrames() const;

 private:
  // Returns false if `bytes` is not a valid record.
  bool ScanRecord(std::string_view bytes);

  uint32_t checksum_ = 0;
  uint64_t member_id_ = 0;
  uint64_t cluster_id_ = 0;
  LogPosition last_entry_;
  LogPosition last_snapshot_;
  LogPosition committed_snapshot_;
  uint64_t commit_index_ = 0;
  uint64_t current_term_ = 0;
  bool has_found_damage_ = false;
};

}  // namespace dsgd
