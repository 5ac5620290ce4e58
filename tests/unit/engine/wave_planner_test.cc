#include "engine/wave_planner.h"

#include <gtest/gtest.h>

#include <map>

#include "model/schedule/schedule.h"
#include "support/serial_trainer.h"
#include "unit/engine/engine_ring.h"
#include "unit/engine/property.h"
#include "unit/engine/random_matrix.h"

namespace dsgd {
namespace {

// The engines of all segments of a job whose only epoch solves the users.
class UserEpochJob {
 public:
  UserEpochJob(const Grid& grid, uint32_t seed)
      : matrix_(seed, grid.size),
        options_{.objective = Objective::kPlays, .rank = 1 + seed % 40, .seed = seed, .epochs = 1},
        segments_(matrix_.BuildSegments(grid.segment_count)),
        spec_(CreateFirstPass(options_, matrix_.GetSummary(), nullptr)) {
    for (const auto& data : segments_) engines_.push_back(CreateEngine(data));
    for (StartPass(); !spec_.solved_side; StartPass()) FinishPass();
    for (uint32_t segment = 0; segment < grid.segment_count; ++segment) {
      lent_.push_back(engines_[segment]->TakeUpdate().lent);
      for (const LentStripe& stripe : lent_.back()->stripes)
        columns_.push_back(stripe.packed_column);
    }
  }

  const std::shared_ptr<const LentSegment>& GetLentSegment(uint32_t segment) const {
    return lent_[segment];
  }

  void RunWave(const WavePlan& plan) {
    ItemTable table(Buffer::Allocate(plan.byte_count), plan.rows_offset);
    for (size_t index = 0; index < plan.columns.size(); ++index) {
      const WavePlan::Column& column = plan.columns[index];
      const UserEpoch& epoch = *lent_.front()->pass->GetUserEpoch();
      plan.FillColumn(index, SelectPackedRows(epoch, columns_[column.column], column.bitmap),
                      table);
    }
    for (uint32_t index = 0; index < plan.participants.size(); ++index) {
      engines_[plan.participants[index].lent->data->segment]->AddWave(
          plan.CreateWave(index, table.GetStorage()));
    }
    executor_.RunAllTasks();
  }

  // Replaces the segment's engine by one that has installed its snapshot.
  void MoveSegment(uint32_t segment) {
    std::vector<Buffer> snapshot;
    engines_[segment]->TakeSnapshot([&](std::vector<Buffer> buffers, const EngineUpdate& update) {
      snapshot = std::move(buffers);
      if (update.report) statistics_[segment] = update.report->statistics;
    });
    executor_.RunAllTasks();
    engines_[segment] = CreateEngine(segments_[segment]);
    engines_[segment]->InstallSnapshot(std::move(snapshot));
    ReleaseEngine(segment);
    const EngineUpdate update = engines_[segment]->TakeUpdate();
    lent_[segment] = update.lent;
  }

  bool HasSerialResult() {
    for (FinishPass(); !spec_.is_final; FinishPass()) StartPass();
    const SerialModel expected =
        TrainSerially(options_, matrix_.GetSummary(), matrix_.BuildSegments(1)[0]->stripes);
    std::vector<Buffer> shards;
    for (const auto& engine : engines_) {
      std::ranges::move(engine->EncodeShards(spec_), std::back_inserter(shards));
    }
    return std::ranges::equal(shards, expected.shards, {}, &Buffer::AsText, &Buffer::AsText);
  }

 private:
  std::unique_ptr<SegmentEngine> CreateEngine(const std::shared_ptr<const SegmentData>& data) {
    return std::make_unique<SegmentEngine>(
        options_, data, executor_, [] {}, EngineOptions{.runs_waves = true});
  }

  void ReleaseEngine(uint32_t segment) {
    const SegmentData& data = *segments_[segment];
    engines_[segment]->SetSubEpochLimits(std::vector(data.stripes.size(), data.grid.size));
    executor_.RunAllTasks();
  }

  void StartPass() {
    for (uint32_t segment = 0; segment < engines_.size(); ++segment) {
      engines_[segment]->StartPass(spec_);
      ReleaseEngine(segment);
    }
  }

  void FinishPass() {
    std::vector<std::string_view> parts;
    for (uint32_t segment = 0; segment < engines_.size(); ++segment) {
      const EngineUpdate update = engines_[segment]->TakeUpdate();
      if (update.report) statistics_[segment] = update.report->statistics;
      parts.emplace_back(statistics_.at(segment));
    }
    spec_ = CreateNextPass(options_, matrix_.GetSummary(), spec_, MergeStatistics(parts));
    statistics_.clear();
  }

  ManualExecutor executor_;
  const RandomMatrix matrix_;
  const TrainingOptions options_;
  const std::vector<std::shared_ptr<const SegmentData>> segments_;
  PassSpec spec_;
  std::vector<std::unique_ptr<SegmentEngine>> engines_;
  std::vector<std::shared_ptr<const LentSegment>> lent_;
  std::vector<Buffer> columns_;
  std::map<uint32_t, std::string> statistics_;
};

TEST(WavePlannerTest, AnyWavesAndMovesOfSegmentsGiveTheSerialResult) {
  CheckProperty(100, [] {
    const uint32_t grid_size = GenerateInRange(1, 24);
    const Grid grid{grid_size, GenerateInRange(1, grid_size)};
    UserEpochJob job(grid, GenerateInRange(0, 1 << 30));
    std::vector<WavePlanner> planners(GenerateInRange(1, 4));
    const auto draw_worker = [&] { return GenerateInRange(0, planners.size() - 1); };
    std::vector<uint32_t> workers(grid.segment_count);
    std::ranges::generate(workers, draw_worker);
    const auto run_wave = [&](uint32_t worker) {
      std::vector<std::shared_ptr<const LentSegment>> segments;
      for (uint32_t segment = 0; segment < grid.segment_count; ++segment) {
        if (workers[segment] == worker) segments.push_back(job.GetLentSegment(segment));
      }
      planners[worker].SetSegments(segments);
      const uint64_t max_bytes = uint64_t{1} << GenerateInRange(6, 15);
      const std::optional<WavePlan> plan = planners[worker].PlanWave(max_bytes);
      if (!plan) return false;
      RC_ASSERT(plan->byte_count <= planners[worker].EstimateEpochBytes());
      RC_ASSERT(plan->byte_count <= max_bytes || plan->length == 1 || plan->length > grid.size);
      job.RunWave(*plan);
      return true;
    };
    for (uint32_t count = GenerateInRange(0, 12); count > 0; --count) {
      run_wave(draw_worker());
      const uint32_t segment = GenerateInRange(0, grid.segment_count - 1);
      job.MoveSegment(segment);
      workers[segment] = draw_worker();
    }
    for (uint32_t worker = 0; worker < planners.size(); ++worker) {
      while (run_wave(worker)) {
      }
    }
    RC_ASSERT(job.HasSerialResult());
  });
}

TEST(WavePlannerTest, AdjacentSegmentsPassOnlyTheirHomeColumnsTwice) {
  const Grid grid{24, 8};
  const UserEpochJob job(grid, /*seed=*/1);
  WavePlanner planner;
  planner.SetSegments({job.GetLentSegment(7), job.GetLentSegment(0), job.GetLentSegment(1)});
  std::vector<uint32_t> counts(grid.size);
  while (const std::optional<WavePlan> plan = planner.PlanWave(/*max_bytes=*/1)) {
    for (const WavePlan::Column& column : plan->columns) ++counts[column.column];
  }
  for (uint32_t column = 0; column < grid.size; ++column) {
    EXPECT_EQ(counts[column], column < 6 || column > 21 ? 2 : 1) << column;
  }
}

}  // namespace
}  // namespace dsgd
