#include "engine/blocking_engine.h"

#include <algorithm>
#include <utility>

#include "engine/local_epochs.h"
#include "model/core/core_training.h"

namespace dsgd {

BlockingEngine::BlockingEngine(const TrainingOptions& options,
                               const std::shared_ptr<const SegmentData>& segment,
                               Executor& executor)
    : grid_size_(segment->grid.size),
      uses_barriers_(options.scheduling == Scheduling::kBarrier),
      parent_executor_(executor),
      executor_(std::make_shared<BlockingExecutor>(executor)),
      engine_(options, segment, *executor_, [waiter = executor_.get()] { waiter->NotifyWaiter(); },
              {.blocks_per_update = uses_barriers_ ? 1U : 0U,
               .runs_waves = !uses_barriers_,
               .runs_visits = !uses_barriers_}) {}

std::string BlockingEngine::RunPass(const PassSpec& pass) {
  engine_.StartPass(pass);
  uint32_t common_steps = 0;
  while (true) {
    engine_.SetSubEpochLimits(
        std::vector<uint32_t>(grid_size_, uses_barriers_ ? common_steps + 1 : grid_size_));
    executor_->WaitForNotification();
    EngineUpdate update = engine_.TakeUpdate();
    if (update.error) throw *update.error;
    if (update.lent && pass.solved_side == Side::kUsers) {
      engine_.AddWave(BuildWholeWave(update.lent, parent_executor_));
    } else if (update.lent) {
      std::vector<SolvedColumn> columns = RunWholeVisits(*update.lent, parent_executor_);
      update.lent.reset();  // Otherwise the engine would copy the rows that it changes.
      for (uint32_t index = 0; index < grid_size_; ++index) {
        engine_.ReturnColumn(index, std::move(columns[index]));
      }
    }
    if (update.report) return std::move(update.report->statistics);
    common_steps = std::ranges::min(update.finished_sub_epochs);
  }
}

std::string TrainCoreInEngine(const TrainingOptions& options, const DatasetSummary& summary,
                              const Buffer& core, Executor& executor) {
  const auto train_grid = [&](const TrainingOptions& core_options, const CoreDataset& dataset,
                              const PassLoop& run_passes) {
    const SegmentData segment{.grid = {.size = dataset.summary.grid_size, .segment_count = 1},
                              .summary = dataset.summary,
                              .stripes = dataset.stripes};
    BlockingEngine engine(core_options, std::make_shared<SegmentData>(segment), executor);
    run_passes([&](const PassSpec& pass) { return engine.RunPass(pass); });
    return engine.TakeRows();
  };
  return TrainCore(options, summary, core, train_grid);
}

}  // namespace dsgd
