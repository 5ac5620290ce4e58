// The commands that tell workers the stored state of a run.
#pragma once

#include <vector>

#include "coordinator/run/run_state.h"
#include "net/network.h"

namespace dsgd {

// `command` has the fields that are particular to `kind`.
Packet MakeCommand(const RunState& state, proto::job::Command::Kind kind, Buffer body = {},
                   proto::job::Command command = {});
Packet MakePlacementCommand(const RunState& state);
// Returns everything but the pass that a worker with a new session needs.
std::vector<Packet> MakeStateCommands(const JobRunSpec& spec, const RunState& state);

}  // namespace dsgd
