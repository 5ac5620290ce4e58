#pragma once

namespace dsgd {

// The error of a meta node's 503 if it does not lead. Any other 503 gives a reason of the cluster.
inline constexpr const char* kFollowerError = "this node is not the leader";
// That reply also has the names `node` and, if it knows one, `leader`. A client that cannot reach
// that leader repeats the request with its name in this query parameter.
inline constexpr const char* kForwardParameter = "forward_to";

}  // namespace dsgd
