// Chooses the routes from the leader to the workers of a large cluster.
//
// The workers form a fixed number of groups, so the leader's packets do not grow with them. A few
// workers of each group relay its heartbeats in turn: every route stays connected, and a failed
// relay loses only its share of them. Groups and relays follow from the workers' addresses, so a
// new leader finds the same routes. See journal/measurements/leader-load.md.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "net/network.h"

namespace dsgd {

inline constexpr size_t kDefaultRelayGroupCount = 16;

// A round is one heartbeat interval of the leader, so rounds do not pass while the leader is busy.
class RelayGroups {
 public:
  struct Worker {
    Address address;
    bool is_dead = false;
  };

  explicit RelayGroups(size_t group_count) : groups_(group_count) {}

  // With up to two workers per group there are no relays. Dead workers relay only in a group that
  // has no others, so that it can return through them.
  void SetWorkers(const std::vector<Worker>& workers);

  // Returns the relay of the group of `worker` in `round`, which may be that worker, or null.
  const Address* FindRelay(const Address& worker, uint64_t round) const;

  void RecordRelayedPacket(const Address& worker, uint64_t round);

  // Whether the relays of `worker` have delivered nothing since `round`, unlike most others.
  bool HasLostRelays(const Address& worker, uint64_t round) const;
  // Whether the relays of some worker that is not dead have never delivered a packet.
  bool HasUnreachedGroup() const;

 private:
  struct Group {
    std::vector<Address> relays;
    bool expects_deliveries = false;  // It has two workers that are not dead.
    std::optional<uint64_t> delivery_round;
  };

  size_t GetGroupIndex(const Address& worker) const;

  std::vector<Group> groups_;
};

}  // namespace dsgd
