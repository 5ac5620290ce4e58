#pragma once

namespace dsgd {

// The error of a meta node's 503 if it does not lead. Any other 503 gives a reason of the cluster.
inline constexpr const char* kFollowerError = "this node is not the leader";

}  // namespace dsgd
