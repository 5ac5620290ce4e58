#include "model/epochs/item_epoch.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/buffer_concatenation.h"
#include "base/error.h"
#include "base/thread_pool.h"
#include "base/validation.h"
#include "model/epochs/items/item_kernel.h"
#include "model/epochs/items/item_ranges.h"
#include "model/epochs/items/packed_column.h"
#include "model/epochs/items/user_planes.h"
#include "model/epochs/items/whitened_items.h"
#include "model/refit.h"
#include "model/schedule/statistics.h"
#include "model/stripe_errors.h"

namespace dsgd {
namespace {

void AddColumnError(int64_t error, std::string& statistics) {
  StripeErrors errors = StripeErrors::Read(statistics, 0);
  errors.sums.fixed_point_training = AddFixedPoint(errors.sums.fixed_point_training, error);
  errors.Write(statistics);
}

// Trains one column on the stripes of a visit.
class ColumnTrainer {
 public:
  ColumnTrainer(const ItemPlan& plan, bool is_refit, uint32_t column, std::byte* item_rows,
                size_t item_count, std::vector<BlockRuns>& blocks)
      : plan_(plan),
        is_refit_(is_refit),
        column_(column),
        item_rows_(item_rows),
        item_count_(item_count),
        blocks_(blocks) {}

  int64_t GetError() const { return error_; }
  uint64_t GetRatingCount() const { return rating_count_; }

  void TrainStripe(const VisitedStripe& stripe) {
    BlockRuns& block = ReserveBlocks(1).front();
    ReadBlock(stripe, block);
    rating_count_ += block.GetRatingCount();
    error_ = AddFixedPoint(
        error_, SolveItemRuns(plan_, block, block.GetRuns(), stripe.user_rows, item_rows_));
  }

  // Threads decode the blocks of the first stripes, and then each train a range of the items on all
  // of them. Returns the number of stripes that it trained.
  size_t TrainStripesInParallel(std::span<const VisitedStripe> stripes, size_t range_count,
                                Executor& executor) {
    // A decoded rating takes up to 18 bytes.
    constexpr size_t kMaxDecodedRatings = 2 << 20;
    size_t count = 0;
    for (size_t size = 0; count < stripes.size() && size < kMaxDecodedRatings; ++count)
      size += stripes[count].data->training.GetRatingCount(column_);
    const std::span<BlockRuns> blocks = ReserveBlocks(count);
    RunParallelFor(executor, count,
                   [&](size_t index) { ReadBlock(stripes[index], blocks[index]); });
    const auto count_ratings = [](const BlockRuns& block) { return block.GetRatingCount(); };
    for (const BlockRuns& block : blocks) rating_count_ += count_ratings(block);
    const std::vector<ItemRange> ranges =
        PlanItemRanges(*std::ranges::max_element(blocks, {}, count_ratings), range_count);
    std::vector<int64_t> errors(ranges.size());
    RunParallelFor(executor, ranges.size(), [&](size_t range) {
      int64_t error = 0;
      for (size_t index = 0; index < count; ++index) {
        const auto runs = blocks[index].GetRuns(ranges[range].first, ranges[range].end);
        error = AddFixedPoint(
            error, SolveItemRuns(plan_, blocks[index], runs, stripes[index].user_rows, item_rows_));
      }
      errors[range] = error;
    });
    for (const int64_t error : errors) error_ = AddFixedPoint(error_, error);
    return count;
  }

 private:
  std::span<BlockRuns> ReserveBlocks(size_t count) {
    if (blocks_.size() < count) blocks_.resize(count);
    return {blocks_.data(), count};
  }

  void ReadBlock(const VisitedStripe& stripe, BlockRuns& block) const {
    if (is_refit_) {
      block.ReadBlock(MergeRefitBlock(*stripe.data, column_, stripe.items), stripe.items,
                      stripe.item_indices);
    } else {
      block.ReadBlock(stripe.data->training.DecodeBlock(column_, stripe.items), stripe.items,
                      stripe.item_indices);
    }
    RequireValid(block.GetRuns().empty() || block.GetRuns().back().item < item_count_,
                 "a packed column", "number of rows");
  }

  const ItemPlan& plan_;
  const bool is_refit_;
  const uint32_t column_;
  std::byte* const item_rows_;
  const size_t item_count_;
  std::vector<BlockRuns>& blocks_;
  int64_t error_ = 0;
  uint64_t rating_count_ = 0;
};

}  // namespace

struct ItemEpoch::Workspace {
  ColumnCodec codec;
  std::vector<BlockRuns> blocks;
};

ItemEpoch::ItemEpoch(SolverParameters parameters, bool is_refit)
    : plan_(std::move(parameters)), is_refit_(is_refit) {}

ItemEpoch::~ItemEpoch() = default;

std::shared_ptr<ItemEpoch::Workspace> ItemEpoch::AcquireWorkspace() const {
  std::unique_ptr<Workspace> workspace;
  if (const std::lock_guard lock(mutex_); !free_workspaces_.empty()) {
    workspace = std::move(free_workspaces_.back());
    free_workspaces_.pop_back();
  }
  if (!workspace) workspace = std::make_unique<Workspace>(Workspace{ColumnCodec(plan_.layout)});
  ++used_workspace_count_;
  return {workspace.release(), [this](Workspace* released) {
            --used_workspace_count_;
            const std::lock_guard lock(mutex_);
            free_workspaces_.emplace_back(released);
          }};
}

void ItemEpoch::BeginStripe(std::span<const float> rotation, StripeRows& rows) const {
  SplitUserRows(plan_, rotation, rows);
  StartItemRows(plan_, rotation, rows.items);
}

void ItemEpoch::FinishStripe(StripeRows& rows) const { FinishItemRows(plan_, rows.items); }

Buffer ItemEpoch::PackColumn(const Buffer& item_rows, uint32_t part_count) const {
  ThreadPool executor(/*thread_count=*/0);
  const auto workspace = AcquireWorkspace();
  const size_t row_bytes = plan_.layout.row_bytes;
  std::vector<Buffer> parts;
  for (uint32_t index = 0; index < part_count; ++index) {
    const auto [first, end] = GetPartItems(item_rows.size() / row_bytes, index, part_count);
    parts.push_back(workspace->codec.Encode(
        {.rows = item_rows.Slice(first * row_bytes, (end - first) * row_bytes)}, executor));
  }
  return ConcatenateBuffers(parts);
}

VisitResult ItemEpoch::RunVisit(uint32_t column, const Buffer& packed,
                                std::span<const VisitedStripe> stripes, Executor& executor) const {
  const auto workspace = AcquireWorkspace();
  ColumnCodec::Column state = workspace->codec.Decode(packed, executor);
  ColumnTrainer trainer(plan_, is_refit_, column, state.rows.mutable_data(),
                        state.rows.size() / plan_.layout.row_bytes, workspace->blocks);
  if (!stripes.empty()) trainer.TrainStripe(stripes.front());
  // Ranges cost more CPU time than whole blocks, so they get only threads that no visit needs. Each
  // call of the kernel costs as much as 100 ratings.
  constexpr size_t kMinRangeRatings = 400;
  const size_t max_range_count = trainer.GetRatingCount() / kMinRangeRatings;
  for (size_t index = 1; index < stripes.size();) {
    const size_t range_count =
        std::min(max_range_count, executor.GetThreadCount() / used_workspace_count_);
    if (range_count > 1) {
      index += trainer.TrainStripesInParallel(stripes.subspan(index), range_count, executor);
    } else {
      trainer.TrainStripe(stripes[index++]);
    }
  }
  state.error = AddFixedPoint(state.error, trainer.GetError());
  return {workspace->codec.Encode(state, executor), trainer.GetRatingCount()};
}

void ItemEpoch::UnpackColumn(const Buffer& packed, Buffer& item_rows,
                             std::string& statistics) const {
  ThreadPool executor(/*thread_count=*/0);
  const auto workspace = AcquireWorkspace();
  item_rows.MakeUnique();
  const RowLayout& layout = plan_.layout;
  size_t end = 0;
  for (const Buffer& part : SplitPackedColumn(packed)) {
    const ColumnCodec::Column state = workspace->codec.Decode(part, executor);
    const size_t start = std::exchange(end, end + state.rows.size());
    if (end > item_rows.size()) break;
    for (size_t offset = 0; offset < state.rows.size(); offset += layout.row_bytes) {
      std::byte* const row = item_rows.mutable_data() + start + offset;
      // Only the class of the rating count has travelled.
      const float inverse_sqrt_count = layout.GetState(row).GetInverseSqrtCount();
      std::copy_n(state.rows.data() + offset, layout.row_bytes, row);
      layout.GetState(row).SetInverseSqrtCount(inverse_sqrt_count);
    }
    AddColumnError(state.error, statistics);
  }
  if (end != item_rows.size()) {
    throw Error(ErrorCode::kCorruption, "a column has {} bytes of rows, expected {}", end,
                item_rows.size());
  }
}

uint64_t ItemEpoch::RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                             std::byte* item_rows, std::string& statistics) const {
  const auto workspace = AcquireWorkspace();
  ColumnTrainer trainer(plan_, is_refit_, column, item_rows, SIZE_MAX, workspace->blocks);
  trainer.TrainStripe({.data = &stripe, .user_rows = user_rows});
  AddColumnError(trainer.GetError(), statistics);
  return trainer.GetRatingCount();
}

}  // namespace dsgd
