// A job as its submitter describes it (docs/http-api.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/json.h"
#include "coordinator/records/transfer_request.h"
#include "gate/quality_gate.h"
#include "io/input_options.h"
#include "model/options.h"
#include "protocol/job_status.h"

namespace dsgd {

inline constexpr int32_t kMaxPriority = 1000;  // And the lowest is its negative.

struct JobRequest {
  // Throws kInvalidArgument, naming the field, if `json` is malformed or a value is out of range.
  static JobRequest Parse(const Json& json);
  // Equal requests give equal JSON, whichever defaults their submitters spelled out.
  Json ToJson() const;
  // Requires `publish`. The result has no version.
  TransferRequest CreatePublicationRequest() const;

  std::string model;
  std::string request_id;  // Empty if the submitter does not retry.
  InputOptions input;
  TrainingOptions options;
  uint32_t replica_count = 3;
  // The share of an item epoch that a second replica repeats (engine/visit_policy.h).
  std::optional<double> audit_fraction;
  double checkpoint_interval_seconds = 300;
  bool reuses_segments = true;          // Those that an earlier job stored for the same input.
  double deadline_seconds = 24 * 3600;  // From submission, so it includes the time in the queue.
  int32_t priority = 0;                 // A job suspends a running one whose priority is lower.
  std::optional<WarmStartSource> warm_start;
  QualityLimits quality_gate;
  std::optional<uint64_t> keep_versions;  // Empty keeps every version.
  std::optional<std::string> publish;     // Where the workers write the committed version.
  uint32_t publish_top_k = 0;             // 0 publishes no recommendations.
  ItemRestrictions restrictions;          // Of those recommendations.
  bool overwrites = false;                // As in Publication.
};

}  // namespace dsgd
