// The stored record of an unfinished job.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/catalog/version_catalog.h"
#include "coordinator/records/job_request.h"

namespace dsgd {

struct QueuedJob {
  // Returns those of `snapshot` in order of submission.
  static std::vector<QueuedJob> ReadAll(const KeyValueMap& snapshot);
  MetaWrite Encode() const;
  std::string GetKey() const;

  // Returns the versions whose shards the job reads, as far as they are decided.
  std::set<VersionId> ListSourceVersions() const;

  std::string id;
  uint64_t sequence = 0;
  JobRequest request;
  std::string request_digest;
  int64_t submitted_at_ms = 0;
  // Once set, the warm start names a version. At most one started job is not suspended.
  bool is_started = false;
  bool is_suspended = false;
  // With max_regression: the newest version when the job started, whose shards it reads.
  std::optional<uint64_t> compared_version;
  // That version with any gate, as {"version", "metadata"}, since it may be deleted meanwhile. An
  // empty object if there was none, and null if the job has not started or did so before 0.5.0.
  Json baseline;
  // The request names no version for the warm start, and the start has selected the newest.
  bool has_selected_warm_start = false;
  // The request names a version that existed at its submission, or that a later job was about to
  // replace as the newest. It is kept from then on, since that job may apply retention first.
  bool has_reserved_warm_start = false;
  std::string load_error;  // Why a stored job cannot continue.
};

}  // namespace dsgd
