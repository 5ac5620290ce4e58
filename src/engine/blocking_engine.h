// The engine for a grid of one segment: that of `dsgd train`, or the core of a job.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/blocking_executor.h"
#include "engine/segment_engine.h"
#include "engine/wave_planner.h"

namespace dsgd {

class BlockingEngine {
 public:
  BlockingEngine(const TrainingOptions& options, const std::shared_ptr<const SegmentData>& segment,
                 Executor& executor);

  // Returns the merged statistics of all stripes. The caller takes part, so a task may call it.
  std::string RunPass(const PassSpec& pass);

  std::vector<Buffer> EncodeShards(const PassSpec& next) { return engine_.EncodeShards(next); }
  std::vector<StripeRows> TakeRows() { return engine_.TakeRows(); }

 private:
  // Returns the finished sub-epochs after the next wave, or nothing if no wave remains.
  std::vector<uint32_t> StartWave(WavePlanner& planner, Buffer& storage);

  const uint32_t grid_size_;
  const uint64_t row_bytes_;  // Of all users and items.
  const bool uses_barriers_;
  Executor& parent_executor_;
  const std::shared_ptr<BlockingExecutor> executor_;
  SegmentEngine engine_;
};

// Runs TrainCore (model/core/core_training.h) in a BlockingEngine.
std::string TrainCoreInEngine(const TrainingOptions& options, const DatasetSummary& summary,
                              const Buffer& core, Executor& executor);

}  // namespace dsgd
