// The load of this worker and of its peers: the share of time for which their threads are busy. The
// ring runs at the pace of its most loaded worker, so the others take over what that one would send
// (journal/design/ring-packets.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "base/event_loop.h"

namespace dsgd {

class LoadTable {
 public:
  // `get_busy_time` returns the time that the average thread has spent in tasks so far.
  LoadTable(const EventLoop& clock, std::function<Duration()> get_busy_time);

  float MeasureLocalLoad();

  void RecordPeerLoad(uint32_t node, float load) { peers_[node] = {load, clock_.GetTime()}; }
  // Returns 0 without a recent record, so that a peer that was avoided is tried again.
  float GetPeerLoad(uint32_t node) const;

 private:
  struct Entry {
    float load = 0;
    TimePoint time;
  };

  const EventLoop& clock_;
  const std::function<Duration()> get_busy_time_;
  Duration busy_time_;  // At local_.time.
  Entry local_;
  std::map<uint32_t, Entry> peers_;
};

}  // namespace dsgd
