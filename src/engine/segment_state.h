// The mutable state of one segment replica, and the operations that a pass consists of.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "engine/parcel_router.h"
#include "engine/segment_data.h"
#include "engine/segment_engine.h"
#include "engine/statistics_sum.h"
#include "engine/stripe_queue.h"
#include "model/pass.h"

namespace dsgd {

namespace proto::engine {
class StripeProgress;
}

// A stripe is named by its `index` in the segment. Operations on distinct stripes that StripeQueue
// has found ready may run concurrently with each other and with AddParcel. All other calls need
// external synchronization.
class SegmentState {
 public:
  SegmentState(const TrainingOptions& options, std::shared_ptr<const SegmentData> data,
               Executor& executor, EngineOptions engine_options);

  void StartPass(const PassSpec& spec);
  // The expensive part of starting a pass. It precedes every operation on a stripe.
  void CreatePass();
  void AddParcel(Parcel parcel);

  bool HasPass() const { return spec_.has_value(); }
  PassSchedule GetSchedule() const { return engine_options_.GetSchedule(*spec_); }
  bool IsRotating() const { return GetSchedule() == PassSchedule::kRing; }
  bool SolvesColumns() const {
    return engine_options_.solves_columns && GetSchedule() == PassSchedule::kVisits;
  }
  StripePhase GetPhase(uint32_t index) const { return stripes_[index].phase; }
  uint32_t GetFinishedSubEpochs(uint32_t index) const {
    return stripes_[index].finished_sub_epochs;
  }
  uint32_t GetCompleteSubEpochCount() const { return router_.GetCompleteSubEpochCount(); }

  void BeginStripe(uint32_t index);
  // Runs the stripe's next block, and appends the rows that leave the segment to `parcels`.
  void RunBlock(uint32_t index, std::vector<Parcel>& parcels);
  // Runs the stripe's blocks of `wave` below `sub_epoch_bound`. Returns the ratings that it
  // trained.
  uint64_t RunWave(uint32_t index, const Wave& wave, uint32_t sub_epoch_bound);
  void SolveColumn(uint32_t index);  // After every stripe has begun.
  void UnpackColumn(uint32_t index, const SolvedColumn& column);
  void FinishStripe(uint32_t index);

  // Call it when every stripe has begun, and none is running.
  std::shared_ptr<const LentSegment> LendSegment() const;

  // Call it once per pass, after every stripe has finished.
  PassReport TakeReport();

  std::vector<Buffer> EncodeShards(const PassSpec& next, size_t first_index, size_t max_count);
  std::vector<Buffer> ListValidatedUsers() const;
  std::vector<Buffer> ListItemRows() const;
  std::vector<StripeRows> TakeRows();

  // A snapshot is taken in two calls, so that AddParcel may continue during the second. It shares
  // the rows, so every operation calls Buffer::MakeUnique before it changes them.
  std::vector<Parcel> GetUnconsumedParcels() const { return router_.GetUnconsumedParcels(); }
  std::vector<Buffer> EncodeSnapshot(const std::vector<Parcel>& unconsumed_parcels) const;
  // Throws kCorruption.
  void InstallSnapshot(std::vector<Buffer> snapshot);

 private:
  struct Stripe {
    StripePhase phase = StripePhase::kNotBegun;
    uint32_t finished_sub_epochs = 0;
    StripeSummary summary;
    std::vector<uint64_t> visited_columns;  // A bit set.
    std::string statistics;
    Buffer packed_column;         // As in LentStripe.
    alignas(64) StripeRows rows;  // Other stripes read rows.items, so it has its own cache line.
  };

  const Routes& GetRoutes() const { return data_->GetRoutes(spec_->trained_epoch > 0); }
  bool IsHomeColumn(uint32_t column) const { return column - first_stripe_ < stripes_.size(); }
  Buffer& GetColumnRows(uint32_t column);
  void ReceiveColumn(uint32_t sub_epoch);
  void SendColumn(uint32_t sub_epoch, std::vector<Parcel>& parcels);
  void RecordBlock(uint32_t index, uint32_t column);
  void InstallStripe(uint32_t index, const proto::engine::StripeProgress& progress,
                     StripeRows rows);

  const TrainingOptions options_;
  const std::shared_ptr<const SegmentData> data_;
  Executor& executor_;
  const EngineOptions engine_options_;
  const uint32_t first_stripe_;
  ParcelRouter router_;

  std::optional<PassSpec> spec_;
  std::shared_ptr<const Pass> pass_;
  bool restores_rows_ = false;  // This pass resumes a job from a checkpoint.
  std::vector<Stripe> stripes_;
  std::vector<Buffer> visiting_columns_;  // By column; empty unless it is inside the segment.

  StatisticsSum statistics_sum_;  // Of the finished stripes.
};

}  // namespace dsgd
