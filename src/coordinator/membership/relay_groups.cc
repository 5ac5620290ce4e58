#include "coordinator/membership/relay_groups.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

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

void RelayGroups::SetWorkers(const std::vector<Worker>& workers) {
  for (Group& group : groups_) group = {.delivery_round = group.delivery_round};
  if (workers.size() <= kMaxDirectWorkersPerGroup * groups_.size()) return;
  // For each group, by preference.
  std::vector<std::map<std::pair<bool, uint64_t>, const Worker*>> members(groups_.size());
  for (const Worker& worker : workers) {
    members[GetGroupIndex(worker.address)][{worker.is_dead, HashAddress(worker.address)}] = &worker;
  }
  for (size_t index = 0; index < groups_.size(); ++index) {
    if (members[index].size() < 2) continue;
    const auto candidates = std::views::values(members[index]);
    groups_[index].expects_deliveries = !(*std::next(candidates.begin()))->is_dead;
    for (const Worker* worker : candidates | std::views::take(kRelaysPerGroup)) {
      if (worker->is_dead == candidates.front()->is_dead)
        groups_[index].relays.push_back(worker->address);
    }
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
    return group.expects_deliveries && group.delivery_round < round;
  };
  // If many groups are late, the cause is at the leader, and more connections would add to it.
  return is_late(groups_[GetGroupIndex(worker)]) &&
         std::ranges::count_if(groups_, is_late) <= 2 + std::ssize(groups_) / 8;
}

bool RelayGroups::HasUnreachedGroup() const {
  return std::ranges::any_of(groups_, [](const Group& group) {
    return group.expects_deliveries && !group.delivery_round;
  });
}

}  // namespace dsgd
