// Chooses the entry limits of reads. etcd limits a page only by its number of entries, so without
// their sizes a response holds no more than kPageEntryCount, however small they are.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "meta/etcd_json.h"

namespace dsgd {

class PagePlanner {
 public:
  // An entry that was read without its value counts as a full chunk.
  void AddEntries(const std::vector<EtcdEntry>& entries);
  void ApplyWrites(const std::vector<Json>& writes);

  // Returns the entry limit of each of `ranges` in one transaction. The first is positive. Any
  // other exceeds the range's number of known keys, or is 0 if they do not all fit in the response.
  std::vector<size_t> PlanLimits(const std::vector<KeyRange>& ranges) const;

 private:
  std::map<std::string, size_t> value_sizes_;
};

}  // namespace dsgd
