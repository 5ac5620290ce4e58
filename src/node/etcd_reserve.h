// The disk space that shards and stored segments leave for etcd. Without it, a full disk would stop
// etcd, and then no leader could delete anything.
#pragma once

#include "node/node_config.h"
#include "storage/reserving_disk.h"

namespace dsgd {

// Covers the node's own etcd member, and those whose data directories are beside the node's and on
// the same device.
SpaceReserve MakeEtcdReserve(const NodeConfig& config);

}  // namespace dsgd
