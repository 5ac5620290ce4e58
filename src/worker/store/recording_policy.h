// Decides which jobs ingest without the cache of partitions (journal/design/partition-cache.md).
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>

#include "base/event_loop.h"

namespace dsgd {

// A job declines once its recorded rows have not fit into memory. If its ingest then succeeds, the
// next jobs of its model would fail in the same way, so they decline for a week.
class RecordingPolicy {
 public:
  void RecordFailure(std::string job_id) { failed_job_id_ = std::move(job_id); }
  void RecordSuccess(const std::string& job_id, const std::string& model, TimePoint now) {
    std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
    if (job_id == failed_job_id_) {
      retry_times_[model] = now + std::chrono::days(7);
    }
  }
  // A job without `reuses_partitions` tries again at once.
  bool DecideToDecline(const std::string& job_id, const std::string& model, bool reuses_partitions,
                       TimePoint now) {
    if (!reuses_partitions) retry_times_.erase(model);
    const auto entry = retry_times_.find(model);
    return job_id == failed_job_id_ || (entry != retry_times_.end() && now < entry->second);
  }

 private:
  std::optional<std::string> failed_job_id_;
  std::map<std::string, TimePoint> retry_times_;  // By model.
};

}  // namespace dsgd
