#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "coordinator/membership/membership.h"

namespace dsgd {

// Returns "KIND-SEQUENCE", the id of a job or a transfer. Only the workers can confirm that no
// other catalog, or lost state of this one, has used `sequence`. Unless they have, the time is
// appended.
std::string CreateUniqueId(std::string_view kind, uint64_t sequence, const Membership& membership,
                           const EventLoop& loop);

}  // namespace dsgd
