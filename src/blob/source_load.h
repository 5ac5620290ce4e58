// The active replications that the coordinator has assigned to one source.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>

namespace dsgd {

class SourceLoad {
 public:
  // `byte_count` is positive.
  void AddReplication(const std::string& target, uint64_t byte_count) {
    ++replication_count_;
    bytes_by_target_[target] += byte_count;
  }

  void RemoveReplication(const std::string& target, uint64_t byte_count) {
    --replication_count_;
    bytes_by_target_.at(target) -= byte_count;
    if (bytes_by_target_.at(target) == 0) bytes_by_target_.erase(target);
  }

  size_t GetReplicationCount() const { return replication_count_; }

  // One target counts for at most half of `max_bytes`, so that a stalled one blocks no other.
  bool IsBelow(uint64_t max_bytes) const {
    uint64_t total_bytes = 0;
    for (const auto& [target, byte_count] : bytes_by_target_)
      total_bytes += std::min(byte_count, (max_bytes + 1) / 2);
    return total_bytes < max_bytes;
  }

 private:
  size_t replication_count_ = 0;
  std::map<std::string, uint64_t> bytes_by_target_;
};

}  // namespace dsgd
