#include "engine/blocking_engine.h"

#include <algorithm>
#include <utility>

#include "engine/buffer_limits.h"
#include "model/core/core_training.h"

namespace dsgd {

BlockingEngine::BlockingEngine(const TrainingOptions& options,
                               const std::shared_ptr<const SegmentData>& segment,
                               Executor& executor)
    : grid_size_(segment->grid.size),
      row_bytes_((segment->summary.user_count + segment->summary.item_count) *
                 GetRowBytes(options)),
      uses_barriers_(options.scheduling == Scheduling::kBarrier),
      parent_executor_(executor),
      executor_(std::make_shared<BlockingExecutor>(executor)),
      engine_(options, segment, *executor_, [waiter = executor_.get()] { waiter->NotifyWaiter(); },
              {.blocks_per_update = uses_barriers_ ? 1U : 0U,
               .runs_waves = !uses_barriers_,
               .runs_visits = !uses_barriers_,
               .solves_columns = true}) {}

std::string BlockingEngine::RunPass(const PassSpec& pass) {
  engine_.StartPass(pass);
  uint32_t common_steps = 0;
  WavePlanner planner;
  Buffer storage;
  std::vector<uint32_t> planned_sub_epochs;
  while (true) {
    engine_.SetSubEpochLimits(
        std::vector<uint32_t>(grid_size_, uses_barriers_ ? common_steps + 1 : grid_size_));
    executor_->WaitForNotification();
    EngineUpdate update = engine_.TakeUpdate();
    if (update.error) throw *update.error;
    if (update.lent) planner.SetSegments({update.lent});
    if (update.lent || update.finished_sub_epochs == planned_sub_epochs) {
      planned_sub_epochs = StartWave(planner, storage);
    }
    if (update.report) return std::move(update.report->statistics);
    common_steps = std::ranges::min(update.finished_sub_epochs);
  }
}

std::vector<uint32_t> BlockingEngine::StartWave(WavePlanner& planner, Buffer& storage) {
  const uint64_t max_bytes = GetLocalWaveBytes(planner.EstimateEpochBytes(), row_bytes_);
  const std::optional<WavePlan> plan = planner.PlanWave(max_bytes);
  if (!plan) return {};
  if (storage.size() < plan->byte_count) {
    storage = {};
    storage = Buffer::Allocate(plan->byte_count);
  }
  const auto& [lent, end_sub_epochs] = plan->participants.front();
  ItemTable table(storage, plan->rows_offset);
  RunParallelFor(parent_executor_, plan->columns.size(), [&](size_t index) {
    plan->FillColumn(index, lent->stripes[plan->columns[index].column].packed_column, table);
  });
  engine_.AddWave(plan->CreateWave(0, storage));
  return end_sub_epochs;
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
