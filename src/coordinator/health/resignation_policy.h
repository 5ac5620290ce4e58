// Makes a leader resign if it does not reach workers that another meta node reaches. A stored
// record of the leaders that have tried ends the resignations if the workers answer probes but
// join no leader.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordinator/membership/coordinator_context.h"

namespace dsgd {

// One instance per leadership term.
class ResignationPolicy {
 public:
  ResignationPolicy(const CoordinatorContext& context, Address leader_address,
                    const KeyValueMap& snapshot);

 private:
  struct Outage {
    std::set<std::string> workers;  // None has had a session since the first resignation.
    std::vector<Address> leaders;   // Of each term that did not reach them.
    int64_t started_at_ms = 0;      // The Unix time since which all of them have been silent.

    bool operator==(const Outage&) const = default;
  };

  void RunTick();
  // Returns whether this leader should resign.
  bool UpdateOutage();
  // Returns how many meta nodes must fail to reach `worker_count` workers before the leader stays.
  size_t GetRequiredLeaderCount(size_t worker_count) const;

  CoordinatorContext context_;
  const Address leader_address_;
  Outage outage_;
  CallbackScope scope_;
};

}  // namespace dsgd
