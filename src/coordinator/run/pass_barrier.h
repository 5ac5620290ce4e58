// Collects the replicas' reports at the end of each pass, and compares their digests.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "coordinator/run/run_state.pb.h"
#include "protocol/placement.h"

namespace dsgd {

// The results of one replica of each segment.
struct PassOutcome {
  proto::run::EpochRecord record;
  std::vector<uint64_t> digests;   // By segment.
  std::vector<Buffer> statistics;  // One per root of the relay tree.
};

// Each method considers only the reports of the generation of its `placement`.
class PassBarrier {
 public:
  // Ignores a report from a node that is not an active member.
  void AddReport(const Placement& placement, const std::string& node_name,
                 proto::job::PassReport report, Buffer statistics);

  // Returns the nodes with an active replica that has not reported `pass`, in ascending order.
  std::vector<uint32_t> ListLateNodes(const Placement& placement, uint32_t pass) const;
  // Returns the outcome once every segment has a report of `pass` with its ledger.
  std::optional<PassOutcome> GetOutcome(const Placement& placement, uint32_t pass) const;
  // Names a replica whose digest of `pass` is not its segment's in `digests`, or returns an empty
  // string.
  std::string DescribeMismatch(const Placement& placement, uint32_t pass,
                               std::span<const uint64_t> digests) const;

 private:
  struct SegmentResult {
    proto::job::PassReport report;
    Buffer statistics;
  };

  std::optional<uint64_t> FindDigest(const Placement& placement, uint32_t segment, uint32_t node,
                                     uint32_t pass) const;

  uint64_t generation_ = 0;
  // The latest, by (segment, node). They have no ledgers.
  std::map<std::pair<uint32_t, uint32_t>, proto::job::PassReport> reports_;
  uint32_t result_pass_ = 0;
  std::map<uint32_t, SegmentResult> results_;  // Of that pass, by segment.
};

}  // namespace dsgd
