#include "coordinator/catalog/unique_id.h"

#include <fmt/format.h>

#include <algorithm>

namespace dsgd {

std::string CreateUniqueId(std::string_view kind, uint64_t sequence, const Membership& membership,
                           const EventLoop& loop) {
  const size_t confirmation_count =
      std::ranges::count_if(membership.GetNodes(), [](const auto& entry) {
        return entry.second.identity.role == NodeRole::kWorker && entry.second.is_live;
      });
  std::string id = fmt::format("{}-{:06}", kind, sequence);
  const size_t expected_count =
      membership.CountExpectedWorkers() +
      (membership.HasRemovedWorker() ? 0 : membership.GetUnregisteredWorkerCount());
  if (confirmation_count < std::max<size_t>(1, expected_count)) {
    id += fmt::format("-{}", loop.GetUnixMilliseconds());
  }
  return id;
}

}  // namespace dsgd
