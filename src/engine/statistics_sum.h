// Merges the statistics of stripes as they arrive.
#pragma once

#include <cstddef>
#include <map>
#include <mutex>
#include <string>

namespace dsgd {

// Calls of Add may run concurrently with each other, but not with the other methods.
class StatisticsSum {
 public:
  void Add(std::string statistics);
  std::string ComputeTotal() const;
  bool empty() const { return sums_.empty(); }
  void clear() { sums_.clear(); }

 private:
  std::mutex mutex_;
  std::multimap<size_t, std::string> sums_;  // By size.
};

}  // namespace dsgd
