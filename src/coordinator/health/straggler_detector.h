// Finds the workers whose replacement saves more time than it costs (journal/design/stragglers.md).
// It does no I/O.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/health/usage_window.h"
#include "coordinator/membership/worker_speeds.h"

namespace dsgd {

struct ProgressEstimate {
  // The time of one ingest and its first standbys, which is the scale of a replacement's cost.
  // Empty before the attempt's first pass.
  std::optional<double> ingest_seconds;
  double remaining_sub_epochs = 0;
  double join_seconds = 0;  // As EstimateJoinSeconds.
};

struct Straggler {
  uint32_t node = 0;
  std::string reason;  // Follows the worker's name in a sentence.
};

// The ring advances at the highest cost of any worker. What a worker costs above the highest cost
// that would remain after the possible replacements is time that the job loses to it.
class StragglerDetector {
 public:
  struct Input {
    const Placement& placement;
    const ProgressEstimate& estimate;
    const std::vector<uint32_t>& nodes;  // The healthy ones that have work.
    uint32_t replica_count = 0;
    std::function<size_t()> count_spares;  // Hosts that have no work.
  };

  void RecordStatus(uint64_t incarnation, uint32_t thread_count,
                    const UsageWindow::Status& status) {
    window_.RecordStatus(incarnation, thread_count, status);
    history_.RecordStatus(incarnation, thread_count, status);
    ++new_status_count_;
  }
  void ForgetUsage() { RestartWindows(/*is_training=*/false); }
  // Call it once when a retired worker has restarted, since its new process fills a vacancy.
  void RecordStragglerRestart() { vacancy_count_ -= vacancy_count_ > 0 ? 1 : 0; }

  // Call it periodically, and retire the workers that it returns.
  std::vector<Straggler> DetectStragglers(const Input& input);

  // Returns the totals of training outside repairs.
  const TrainingTotalsByWorker& GetTrainingTotals() const { return totals_; }

 private:
  void RestartWindows(bool is_training);

  UsageWindow window_{/*is_training=*/false};
  UsageWindow history_{/*is_training=*/false};  // Older windows weigh less in it.
  size_t new_status_count_ = 0;
  std::map<uint32_t, double> lost_seconds_;  // By node, since its cost in `history_` has been high.
  size_t vacancy_count_ = 0;                 // The hosts that lost workers without a spare.
  TrainingTotalsByWorker totals_;
};

}  // namespace dsgd
