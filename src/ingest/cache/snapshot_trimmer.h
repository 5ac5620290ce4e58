#pragma once

#include <optional>

#include "base/event_loop.h"
#include "ingest/cache/snapshot.h"

namespace dsgd::shuffle {

// Returns `snapshot` with only the rows that a later job has recorded too, given the header of any
// of that job's snapshots. Returns nothing if there are none, or if the jobs exclude other users.
// Throws Error.
std::optional<Snapshot> TrimSnapshot(Snapshot snapshot, const SnapshotHeader& later_header,
                                     Executor& executor);

}  // namespace dsgd::shuffle
