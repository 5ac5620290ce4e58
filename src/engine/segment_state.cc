#include "engine/segment_state.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/concurrency_limiter.h"
#include "base/error.h"
#include "base/hash.h"
#include "engine/blocking_engine.h"
#include "engine/buffer_limits.h"
#include "model/core/core_training.h"
#include "model/epochs/item_epoch.h"

namespace dsgd {
namespace {

void AddToDigest(const Buffer& rows, uint64_t& digest) {
  digest = HashCounter(digest, HashBytes(rows.data(), rows.size()));
}

// All replicas of the process share the limit, which the memory estimate relies on.
ReleaseHandle AcquireFinishingPermit(uint32_t rank, const SegmentData& data) {
  static auto* const limiter = new ConcurrencyLimiter();  // It outlives every task.
  const uint64_t row_count = data.summary.user_count + data.summary.item_count;
  return limiter->AcquirePermit(
      GetMaxFinishingStripeCount(rank, row_count / data.grid.segment_count));
}

}  // namespace

SegmentState::SegmentState(const TrainingOptions& options, std::shared_ptr<const SegmentData> data,
                           Executor& executor, EngineOptions engine_options)
    : options_(options),
      data_(std::move(data)),
      executor_(executor),
      engine_options_(std::move(engine_options)),
      first_stripe_(data_->grid.GetFirstStripe(data_->segment)),
      router_(*data_, options),
      stripes_(data_->stripes.size()),
      visiting_columns_(data_->grid.size) {}

void SegmentState::StartPass(const PassSpec& spec) {
  restores_rows_ = !HasPass() && spec.index != 0;
  spec_ = spec;
  for (Stripe& stripe : stripes_) {
    stripe.phase = StripePhase::kNotBegun;
    stripe.finished_sub_epochs = 0;
    stripe.summary = {};
  }
  if (IsRotating()) router_.StartPass(GetRoutes(), 0);
}

void SegmentState::CreatePass() {
  pass_ = engine_options_.create_pass(options_, data_->summary, *spec_);
}

void SegmentState::AddParcel(Parcel parcel) {
  if (!HasPass() || !IsRotating()) {
    throw Error(ErrorCode::kCorruption,
                "segment {} received a parcel from segment {} outside a rotating pass",
                data_->segment, parcel.source);
  }
  router_.AddParcel(std::move(parcel));
}

void SegmentState::BeginStripe(uint32_t index) {
  Stripe& stripe = stripes_[index];
  if (restores_rows_) stripe.rows = pass_->RestoreStripe(data_->stripes[index]);
  stripe.packed_column = {};
  // Final rows are views of the shards that are being written.
  if (!spec_->has_final_rows) {
    stripe.rows.users.MakeUnique();
    stripe.rows.items.MakeUnique();
  }
  pass_->BeginStripe(data_->stripes[index], stripe.rows);
  if (GetSchedule() == PassSchedule::kWaves) {
    stripe.packed_column = pass_->GetUserEpoch()->PackColumn(stripe.rows.items);
  } else if (GetSchedule() == PassSchedule::kVisits && !SolvesColumns()) {
    stripe.packed_column =
        pass_->GetItemEpoch()->PackColumn(stripe.rows.items, engine_options_.column_part_count);
  }
  stripe.visited_columns.assign((data_->grid.size + 63) / 64, 0);
  stripe.phase = StripePhase::kRunning;
}

void SegmentState::RunBlock(uint32_t index, std::vector<Parcel>& parcels) {
  Stripe& stripe = stripes_[index];
  const uint32_t sub_epoch = GetFinishedSubEpochs(index);
  const uint32_t column = data_->grid.GetColumn(first_stripe_ + index, sub_epoch);
  if (index == 0) ReceiveColumn(sub_epoch);
  stripe.rows.users.MakeUnique();
  GetColumnRows(column).MakeUnique();
  stripe.summary.rating_count +=
      pass_->RunBlock(data_->stripes[index], column, stripe.rows.users.mutable_data(),
                      GetColumnRows(column).mutable_data(), stripe.statistics, executor_);
  if (index + 1 == stripes_.size()) SendColumn(sub_epoch, parcels);
  RecordBlock(index, column);
}

uint64_t SegmentState::RunWave(uint32_t index, const Wave& wave, uint32_t sub_epoch_bound) {
  Stripe& stripe = stripes_[index];
  const Grid& grid = data_->grid;
  const uint32_t next_column = grid.GetColumn(first_stripe_ + index, stripe.finished_sub_epochs);
  const size_t offset = (wave.columns.front().column + grid.size - next_column) % grid.size;
  const size_t count =
      std::min(wave.end_sub_epochs[index], sub_epoch_bound) - stripe.finished_sub_epochs;
  DSGD_CHECK(offset + count <= wave.columns.size(), "the wave lacks column {}", next_column);
  const auto columns = std::span(wave.columns).subspan(offset, count);
  stripe.rows.users.MakeUnique();
  const uint64_t rating_count = pass_->GetUserEpoch()->RunWave(
      data_->stripes[index], columns, wave.storage.data(), stripe.rows.users.mutable_data(),
      stripe.statistics, executor_);
  stripe.summary.rating_count += rating_count;
  for (const WaveColumn& column : columns) RecordBlock(index, column.column);
  return rating_count;
}

void SegmentState::RecordBlock(uint32_t index, uint32_t column) {
  Stripe& stripe = stripes_[index];
  ++stripe.summary.block_count;
  stripe.visited_columns[column / 64] |= uint64_t{1} << (column % 64);
  ++stripe.finished_sub_epochs;
}

void SegmentState::SolveColumn(uint32_t index) {
  const uint32_t grid_size = data_->grid.size;
  std::vector<VisitedStripe> stripes;
  for (uint32_t position = 0; position < grid_size; ++position) {
    const uint32_t stripe = (index + position) % grid_size;
    stripes.push_back({&data_->stripes[stripe], stripes_[stripe].rows.users.data()});
  }
  const ItemEpoch& epoch = *pass_->GetItemEpoch();
  VisitResult result =
      epoch.RunVisit(index, epoch.PackColumn(stripes_[index].rows.items), stripes, executor_);
  UnpackColumn(index, {std::move(result.packed), grid_size, grid_size, result.rating_count});
}

void SegmentState::UnpackColumn(uint32_t index, const SolvedColumn& column) {
  Stripe& stripe = stripes_[index];
  stripe.rows.items.MakeUnique();
  pass_->GetItemEpoch()->UnpackColumn(column.packed, stripe.rows.items, stripe.statistics);
  stripe.packed_column = {};
  stripe.summary.block_count = column.block_count;
  stripe.summary.distinct_column_count = column.distinct_stripe_count;
  stripe.summary.rating_count = column.rating_count;
}

std::shared_ptr<const LentSegment> SegmentState::LendSegment() const {
  auto lent = std::make_shared<LentSegment>(LentSegment{spec_->index, pass_, data_});
  const bool is_item_epoch = GetSchedule() == PassSchedule::kVisits;
  for (const Stripe& stripe : stripes_) {
    lent->stripes.push_back({.user_rows = is_item_epoch ? stripe.rows.users : Buffer(),
                             .packed_column = stripe.packed_column,
                             .finished_sub_epochs = stripe.finished_sub_epochs,
                             .is_solved = is_item_epoch && stripe.phase == StripePhase::kFinished});
  }
  return lent;
}

void SegmentState::FinishStripe(uint32_t index) {
  Stripe& stripe = stripes_[index];
  if (IsRotating() && index == 0) ReceiveColumn(data_->grid.size);
  ReleaseHandle permit = AcquireFinishingPermit(options_.rank, *data_);
  pass_->FinishStripe(data_->stripes[index], stripe.rows, stripe.statistics);
  statistics_sum_.Add(std::exchange(stripe.statistics, {}));
  permit.reset();
  AddToDigest(stripe.rows.users, stripe.summary.digest);
  AddToDigest(stripe.rows.items, stripe.summary.digest);
  // One replica may have served it to all replicas of another segment.
  if (GetSchedule() == PassSchedule::kWaves)
    AddToDigest(stripe.packed_column, stripe.summary.digest);
  if (spec_->ranks_items && engine_options_.ranks_stripes)
    statistics_sum_.Add(pass_->RankStripe(data_->stripes[index], stripe.rows.items));
  if (TrainsCore(*spec_, data_->stripes[index])) {
    statistics_sum_.Add(TrainCoreInEngine(options_, data_->summary, data_->stripes[index].core,
                                          executor_.GetHostExecutor()));
  }
  stripe.finished_sub_epochs = data_->grid.size;
  stripe.phase = StripePhase::kFinished;
}

PassReport SegmentState::TakeReport() {
  PassReport report{.statistics = statistics_sum_.ComputeTotal()};
  statistics_sum_.clear();
  for (uint32_t index = 0; index < stripes_.size(); ++index) {
    StripeSummary& summary = report.stripes.emplace_back(stripes_[index].summary);
    summary.stripe = first_stripe_ + index;
    for (const uint64_t word : stripes_[index].visited_columns) {
      summary.distinct_column_count += std::popcount(word);
    }
  }
  return report;
}

std::vector<Buffer> SegmentState::EncodeShards(const PassSpec& next, size_t first_index,
                                               size_t max_count) {
  const std::unique_ptr<Pass> pass = engine_options_.create_pass(options_, data_->summary, next);
  ReleaseUnusedBuffers();  // This makes room for the shards.
  std::vector<Buffer> shards(std::min(max_count, stripes_.size() - first_index));
  // The memory estimate has room for the copies of one batch, whatever the thread count.
  const size_t batch_size = GetCheckpointBatchSize(stripes_.size());
  for (size_t start = 0; start < shards.size(); start += batch_size) {
    RunParallelFor(executor_, std::min(batch_size, shards.size() - start), [&](size_t offset) {
      const size_t index = start + offset;
      const StripeData& data = data_->stripes[first_index + index];
      StripeRows& rows = stripes_[first_index + index].rows;
      if (next.is_final) stripes_[first_index + index].packed_column = {};
      shards[index] = pass->EncodeShard(data, HasPass() ? rows : pass->RestoreStripe(data));
      if (next.is_final) pass->ShareRowsWithShard(shards[index], rows);
    });
  }
  return shards;
}

std::vector<Buffer> SegmentState::ListValidatedUsers() const {
  std::vector<Buffer> rows;
  rows.reserve(stripes_.size());
  for (const Stripe& stripe : stripes_) rows.push_back(stripe.rows.validated_users);
  return rows;
}

std::vector<Buffer> SegmentState::ListItemRows() const {
  std::vector<Buffer> rows;
  rows.reserve(stripes_.size());
  for (const Stripe& stripe : stripes_) rows.push_back(stripe.rows.items);
  return rows;
}

std::vector<StripeRows> SegmentState::TakeRows() {
  std::vector<StripeRows> rows;
  rows.reserve(stripes_.size());
  for (Stripe& stripe : stripes_) rows.push_back(std::move(stripe.rows));
  return rows;
}

Buffer& SegmentState::GetColumnRows(uint32_t column) {
  return IsHomeColumn(column) ? stripes_[column - first_stripe_].rows.items
                              : visiting_columns_[column];
}

void SegmentState::ReceiveColumn(uint32_t sub_epoch) {
  const uint32_t column = data_->grid.GetColumn(first_stripe_, sub_epoch);
  // The home column's buffer still has the whole rows.
  if (IsHomeColumn(column) && pass_->ReadsOnlyItemFactors()) return router_.DropParcels(sub_epoch);
  if (!IsHomeColumn(column)) visiting_columns_[column] = router_.AllocateColumn(column);
  GetColumnRows(column).MakeUnique();
  router_.MergeParcels(sub_epoch, GetColumnRows(column).mutable_data());
}

void SegmentState::SendColumn(uint32_t sub_epoch, std::vector<Parcel>& parcels) {
  const uint32_t column = data_->grid.GetColumn(data_->stripes.back().index, sub_epoch);
  const size_t first_parcel = parcels.size();
  router_.SplitColumn(sub_epoch, GetColumnRows(column).data(),
                      pass_->ReadsOnlyItemFactors() ? RowContent::kFactors : RowContent::kAll,
                      parcels);
  for (size_t index = first_parcel; index < parcels.size(); ++index) {
    AddToDigest(parcels[index].rows, stripes_.back().summary.digest);
  }
  visiting_columns_[column] = {};
}

}  // namespace dsgd
