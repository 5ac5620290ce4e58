#include "coordinator/membership/relay_groups.h"

#include <algorithm>
#include <map>

#include "base/hash.h"

namespace dsgd {
namespace {

constexpr size_t kRelaysPerGroup = 4;
constexpr size_t kMaxDirectWorkersPerGroup = 2;

uint64_t HashAddress(const Address& address) { return HashBytes(address.data(), address.size()); }

}  // namespace

size_t RelayGroups::GetGroupIndex(const Address& worker) const {
  return HashAddress(worker) % groups_.size();
}

void RelayGroups::SetWorkers(const std::vector<Address>& addresses) {
  for (Group& group : groups_) group.relays.clear();
  if (addresses.size() <= kMaxDirectWorkersPerGroup * groups_.size()) return;
  std::map<uint64_t, const Address*> addresses_by_hash;
  for (const Address& address : addresses) addresses_by_hash[HashAddress(address)] = &address;
  for (const auto& [hash, address] : addresses_by_hash) {
    std::vector<Address>& relays = groups_[GetGroupIndex(*address)].relays;
    if (relays.size() < kRelaysPerGroup) relays.push_back(*address);
  }
  for (Group& group : groups_) {
    if (group.relays.size() == 1) group.relays.clear();
  }
}

const Address* RelayGroups::FindRelay(const Address& worker, uint64_t round) const {
  const std::vector<Address>& relays = groups_[GetGroupIndex(worker)].relays;
  return relays.empty() ? nullptr : &relays[round % relays.size()];
}

void RelayGroups::RecordRelayedPacket(const Address& worker, uint64_t round) {
  groups_[GetGroupIndex(worker)].delivery_round = round;
}

bool RelayGroups::HasLostRelays(const Address& worker, uint64_t round) const {
  const auto is_late = [&](const Group& group) {
    return !group.relays.empty() && group.delivery_round < round;
  };
  // If many groups are late, the cause is at the leader, and more connections would add to it.
  return is_late(groups_[GetGroupIndex(worker)]) &&
         std::ranges::count_if(groups_, is_late) <= 2 + std::ssize(groups_) / 8;
}

bool RelayGroups::HasUnreachedGroup() const {
  return std::ranges::any_of(
      groups_, [](const Group& group) { return !group.relays.empty() && !group.delivery_round; });
}

}  // namespace dsgd
