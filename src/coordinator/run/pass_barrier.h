// Collects the replicas' reports at the end of a pass, and compares their digests.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "coordinator/run/run_state.pb.h"
#include "protocol/placement.h"

namespace dsgd {

struct PassOutcome {
  std::string mismatch;  // Names the replicas that disagree; empty if all agree.
  proto::run::EpochRecord record;
  std::vector<Buffer> statistics;  // One per segment.
};

class PassBarrier {
 public:
  // Ignores a report from another generation or from a node that is not an active member. A report
  // of a later generation, or of a later pass in the same one, replaces all earlier ones.
  void AddReport(const Placement& placement, const std::string& node_name,
                 proto::job::PassReport report, Buffer statistics);

  // Returns the outcome once every active member of `placement` has reported `pass`.
  std::optional<PassOutcome> GetOutcome(const Placement& placement, uint32_t pass) const;

 private:
  struct Entry {
    proto::job::PassReport report;
    Buffer statistics;
  };

  std::pair<uint64_t, uint32_t> generation_and_pass_;
  size_t expected_count_ = 0;
  std::map<std::pair<uint32_t, uint32_t>, Entry> entries_;  // By (segment, node).
};

}  // namespace dsgd
