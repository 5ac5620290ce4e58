#pragma once

#include <chrono>
#include <cstdint>

#include "base/event_loop.h"

namespace dsgd {

// etcd's election timeout, which must exceed a sync on the meta nodes' disks. Every timeout that
// waits for a write in etcd or for a new leader is proportional to it.
struct ElectionTimeout {
  static constexpr uint32_t kDefaultMilliseconds = 500;
  static constexpr uint32_t kMaxMilliseconds = 50'000;  // etcd refuses more.

  // Returns the value of a timeout that is `default_duration` at kDefaultMilliseconds.
  Duration Scale(Duration default_duration) const {
    return default_duration * milliseconds / kDefaultMilliseconds;
  }

  uint32_t milliseconds = kDefaultMilliseconds;
};

}  // namespace dsgd
