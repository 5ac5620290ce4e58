#include "meta/page_planner.h"

#include <algorithm>

namespace dsgd {
namespace {

constexpr size_t kPageBytes = kPageEntryCount * kEtcdChunkBytes;

// The minimum covers an entry's metadata, and bounds the time to parse a response.
size_t EstimateEntryBytes(const std::string& key, size_t value_size) {
  return std::min((kPageBytes / kPageKeyCount) + key.size() + value_size, kEtcdChunkBytes);
}

}  // namespace

void PagePlanner::AddEntries(const std::vector<EtcdEntry>& entries) {
  for (const EtcdEntry& entry : entries) {
    value_sizes_[entry.key] = entry.value.empty() ? kEtcdChunkBytes : entry.value.size();
  }
}

void PagePlanner::ApplyWrites(const std::vector<Json>& writes) {
  for (const Json& write : writes) {
    const KeyRange range = GetWrittenRange(write);
    value_sizes_.erase(value_sizes_.lower_bound(range.begin), value_sizes_.lower_bound(range.end));
    if (IsPut(write)) value_sizes_[range.begin] = GetPutValue(write).size();
  }
}

// A page is the last of its range only if it is shorter than its limit. Each entry that a limit
// allows beyond the known keys counts as a full chunk.
std::vector<size_t> PagePlanner::PlanLimits(const std::vector<KeyRange>& ranges) const {
  std::vector<size_t> limits;
  size_t free_bytes = kPageBytes;
  for (const KeyRange& range : ranges) {
    size_t limit = 1;
    size_t byte_count = kEtcdChunkBytes;
    auto entry = value_sizes_.lower_bound(range.begin);
    const auto end = value_sizes_.lower_bound(range.end);
    for (; entry != end; ++entry, ++limit) {
      const size_t entry_bytes = EstimateEntryBytes(entry->first, entry->second);
      if (byte_count + entry_bytes > free_bytes) break;
      byte_count += entry_bytes;
    }
    const bool is_included = limits.empty() || (entry == end && byte_count <= free_bytes);
    limits.push_back(is_included ? limit : 0);
    if (is_included) free_bytes -= byte_count;
  }
  limits.at(0) += free_bytes / kEtcdChunkBytes;
  return limits;
}

}  // namespace dsgd
