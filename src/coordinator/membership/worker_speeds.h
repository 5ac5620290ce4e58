// Predicts how fast each worker trains, from its processors and from earlier jobs
// (journal/design/unequal-segments.md).
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "meta/meta_store.h"
#include "protocol/membership_view.h"

namespace dsgd {

struct TrainingTotals {
  double busy_seconds = 0;
  double block_count = 0;
};
using TrainingTotalsByWorker = std::map<std::string, TrainingTotals>;

class WorkerSpeeds {
 public:
  explicit WorkerSpeeds(const KeyValueMap& snapshot);

  // Returns Node.speed for each of `workers`. All are 0 if any is unknown. They follow the learned
  // speeds only in steps, since any change moves cached partitions and shards between workers.
  std::vector<uint32_t> RateWorkers(const std::vector<const NodeRecord*>& workers) const;

  // Learns from one job, with one factor for all workers of a host, and forgets the workers that
  // are not in `nodes`. Returns the writes that preserve the result for later leaders.
  std::vector<MetaWrite> RecordJob(const std::map<std::string, NodeRecord>& nodes,
                                   const TrainingTotalsByWorker& totals,
                                   bool has_cached_partitions);

 private:
  bool ShouldReplan(const std::vector<const NodeRecord*>& workers) const;

  // By name: the speed in earlier jobs, over the speed that the worker's processors suggest.
  std::map<std::string, double> factors_;
  std::map<std::string, double> planned_factors_;  // Those at the last step.
  // The time, in jobs, that the learned speeds would have saved since then.
  double regret_ = 0;
  bool has_cache_ = false;  // Some job has cached partitions, which a step would move.
};

}  // namespace dsgd
