#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/hash.h"

namespace dsgd {

// Blobs that need attention at a later time.
class DigestSchedule {
 public:
  // Keeps the existing time of a digest that is already scheduled.
  void Add(const Digest& digest, TimePoint time) {
    if (times_.emplace(digest, time).second) order_.emplace(time, digest);
  }

  void Remove(const Digest& digest) {
    if (const auto entry = times_.extract(digest)) order_.erase({entry.mapped(), digest});
  }

  bool Contains(const Digest& digest) const { return times_.contains(digest); }

  // Removes and returns up to `limit` digests whose time has come, earliest first.
  std::vector<Digest> TakeDue(TimePoint now, size_t limit) {
    std::vector<Digest> due;
    while (due.size() < limit && !order_.empty() && order_.begin()->first <= now) {
      due.push_back(order_.begin()->second);
      Remove(due.back());
    }
    return due;
  }

 private:
  std::map<Digest, TimePoint> times_;
  std::set<std::pair<TimePoint, Digest>> order_;
};

}  // namespace dsgd
