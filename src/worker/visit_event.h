#pragma once

#include <cstdint>
#include <string_view>

#include "engine/column_part.h"
#include "engine/grid.h"

namespace dsgd {

// In an item epoch, a worker starts a visit or keeps a state of a part. Traces of these events
// let a test count each block's trainers and copies.
struct VisitEvent {
  std::string_view job_id;
  uint64_t run_term = 0;  // With run_sequence, names the attempt.
  uint64_t run_sequence = 0;
  uint64_t generation = 0;
  uint32_t pass = 0;
  Grid grid;
  ColumnPart part;
  bool is_visit = false;
  uint32_t position = 0;  // Of the state, or of the visit's input.
  // Of a visit, as in engine/visit_task.h.
  uint32_t end_position = 0;
  uint32_t audit_end_position = 0;
};

}  // namespace dsgd
