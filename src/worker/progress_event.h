#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "engine/grid.h"

namespace dsgd {

// A replica has finished blocks or installed a snapshot. Traces of these events let a test count
// repeated sub-epochs.
struct ProgressEvent {
  std::string_view job_id;
  uint64_t run_term = 0;  // With run_sequence, names the attempt.
  uint64_t run_sequence = 0;
  uint64_t generation = 0;
  Grid grid;
  uint32_t segment = 0;
  std::span<const uint32_t> sources;  // The segments from which it receives rows.
  bool is_owner = false;
  std::span<const std::string_view> standbys;  // The names of the segment's in-sync standbys.
  uint32_t pass = 0;
  bool rotates = false;  // Otherwise a finished stripe counts all sub-epochs.
  std::span<const uint32_t> finished_sub_epochs;  // For each stripe of the segment.
  std::span<const uint32_t> previous_sub_epochs;  // The same, before these blocks.
  // Above finished_sub_epochs on an owner that was ahead as a standby, and may not yet report that
  // work.
  std::span<const uint32_t> computed_sub_epochs;
};

}  // namespace dsgd
