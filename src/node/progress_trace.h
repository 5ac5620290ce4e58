#pragma once

#include <functional>

#include "node/node_config.h"
#include "worker/progress_event.h"
#include "worker/visit_event.h"

namespace dsgd {

// Returns a callback that appends each event to `config.trace_file` as a line of JSON, or an empty
// one if that is not set. journal/design/fault-tolerance-design.md describes the fields. Throws kIo
// if it cannot be opened.
std::function<void(const ProgressEvent&)> OpenProgressTrace(const NodeConfig& config);
// The same for item epochs, in `config.trace_file` with the suffix ".visits".
std::function<void(const VisitEvent&)> OpenVisitTrace(const NodeConfig& config);

}  // namespace dsgd
