#pragma once

#include <functional>

#include "node/node_config.h"
#include "worker/progress_event.h"

namespace dsgd {

// Returns a callback that appends each event to `config.trace_file` as a line of JSON, or an empty
// one if that is not set. journal/design/fault-tolerance-design.md describes the fields. Throws kIo
// if it cannot be opened.
std::function<void(const ProgressEvent&)> OpenProgressTrace(const NodeConfig& config);

}  // namespace dsgd
