// The disk space that shards and stored segments leave for etcd. Without it, a full disk would stop
// etcd, and then no leader could delete anything.
#pragma once

#include "node/node_config.h"
#include "storage/reserving_disk.h"

namespace dsgd {

// Covers the node's own etcd member, and those whose data directories are beside the node's, if on
// the device of `subdirectory` of the node's data directory.
SpaceReserve MakeEtcdReserve(const NodeConfig& config, const std::string& subdirectory);

}  // namespace dsgd
