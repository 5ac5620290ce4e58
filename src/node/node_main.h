// The two kinds of node process. Each function runs until a signal ends the process, or throws if
// the node cannot start.
#pragma once

#include "node/node_config.h"

namespace dsgd {

[[noreturn]] void RunWorkerNode(const NodeConfig& config);

// For `force_recovery`, see MetaServiceConfig.
[[noreturn]] void RunMetaNode(const NodeConfig& config, bool force_recovery);

}  // namespace dsgd
