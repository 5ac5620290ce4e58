// The most recently finished jobs. A summary of each is in the leader's snapshot; the whole status
// and the ledger are in the archive, and are kept for fewer jobs.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/json.h"
#include "meta/meta_store.h"

namespace dsgd {

inline constexpr size_t kFinishedJobCount = 2000;
inline constexpr size_t kArchivedJobCount = 100;

struct FinishedJob {
  std::string id;
  uint64_t revision = 0;
  uint64_t sequence = 0;  // The order of submission.
  std::string request_id;
  std::string request_digest;
  Json status;  // As the release that finished the job encoded its JobStatus.
  bool is_archived = true;
  uint64_t finish_index = 0;  // JobHistory sets it.
};

// Returns a job status without the fields that grow with the epochs or the workers.
Json SummarizeStatus(Json status);

// Returns the bytes that the final status of a job takes in its transaction.
size_t CountStatusBytes(const Json& status);

class JobHistory {
 public:
  JobHistory(MetaStore& store, const KeyValueMap& snapshot);

  // By job id. Each `status` is a summary.
  const std::map<std::string, FinishedJob>& GetJobs() const { return jobs_; }

  // Appends the job's writes, and those that forget older jobs, to `writes`, which the caller
  // commits before it returns to the loop.
  void AddJob(FinishedJob job, std::vector<MetaWrite>& writes);

  // Replaces the `fields` of the job's summary, and appends that write to `writes` likewise.
  void UpdateSummary(const std::string& job_id, const Json& fields, std::vector<MetaWrite>& writes);

  // Makes IsDismissed true for the jobs of `model` that have failed so far. Their records stay
  // final.
  void DismissFailures(const std::string& model);
  bool IsDismissed(const FinishedJob& job) const;

  // Calls `on_read` with all that is kept of the job's status, after every queued transaction.
  void ReadStatus(const std::string& job_id, std::function<void(Json)> on_read) const;

 private:
  MetaStore& store_;
  std::map<std::string, FinishedJob> jobs_;
  std::deque<std::string> finish_order_;
  uint64_t finished_count_ = 0;
  std::map<std::string, uint64_t> dismissed_indexes_;  // By model: the last finish_index.
  // The whole status of the last job that finished in this term, which all its waiters ask for.
  Json newest_status_;
};

}  // namespace dsgd
