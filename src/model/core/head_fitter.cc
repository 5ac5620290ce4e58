#include "model/core/head_fitter.h"

#include <cstring>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/json.h"
#include "model/core/core_sample.h"
#include "model/core/core_training.h"
#include "model/epochs/users/item_table.h"
#include "model/epochs/users/play_queue.h"
#include "model/epochs/users/user_rows.h"

namespace dsgd {
namespace {

class CallingThreadExecutor final : public Executor {
 public:
  void Submit(std::function<void()> task) override { task(); }
  size_t GetThreadCount() const override { return 1; }
};

// A user without a head item keeps a short random row. Rows of zeros that share their items only
// with each other would stay zero in every epoch.
void ShrinkRows(const RowLayout& layout, Buffer& rows) {
  constexpr float kScale = 1.0F / 64;  // A power of two, so only the quantum changes.
  for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes) {
    RowState& state = layout.GetState(rows.mutable_data() + offset);
    state.SetSquaredBound(state.GetSquaredBound() * kScale * kScale);
  }
}

// Gives the head items of the home column their trained rows. They keep their rating counts.
void CopyHomeRows(const RowLayout& layout, const StripeData& stripe, const Buffer& head_rows,
                  Buffer& home_rows) {
  for (const HeadStop& stop : GetHeadStops(stripe, stripe.index)) {
    std::byte* const row = home_rows.mutable_data() + stop.item * layout.row_bytes;
    const float inverse_sqrt_count = layout.GetState(row).GetInverseSqrtCount();
    std::memcpy(row, head_rows.data() + stop.head_index * layout.row_bytes, layout.row_bytes);
    layout.GetState(row).SetInverseSqrtCount(inverse_sqrt_count);
  }
}

// Calls visit(block) for the ratings of head items in each sub-epoch.
void VisitHeadBlocks(const StripeData& stripe, uint32_t grid_size, const auto& visit) {
  std::vector<BlockEntry> entries;
  for (uint32_t sub_epoch = 0; sub_epoch < grid_size; ++sub_epoch) {
    const uint32_t column = (stripe.index + grid_size - sub_epoch) % grid_size;
    entries.resize(std::max(entries.size(), size_t{2} * stripe.training.GetRatingCount(column)));
    BlockWriter writer(entries.data());
    VisitHeadRatings(stripe, column, [&](uint32_t item, uint32_t user, float value) {
      writer.Append(item, user, value);
    });
    visit(std::span(entries.data(), writer.GetEnd()));
  }
}

}  // namespace

HeadFitter::HeadFitter(const TrainingOptions& options, const DatasetSummary& summary,
                       const proto::model::Head& head)
    : grid_size_(summary.grid_size),
      layout_(options.rank),
      item_rows_(DecodeHeadRows(options.rank, summary.head_item_count, head)),
      core_epoch_(GetCoreOptions(options, summary),
                  ParseJsonText(head.summary_json()).get<DatasetSummary>(), head.schedule()),
      plan_(core_epoch_.GetPlan()) {
  if (!plan_.solver) return;
  plan_.solver->learning_rate = 1;  // The users have no earlier solution.
  plan_.solver->regularization =
      static_cast<float>(*ResolveOptions(options, summary, 0).regularization);
  ItemTable table(summary.head_item_count * GetItemTableRowBytes(*plan_.solver));
  item_references_ = table.AddItems(*plan_.solver, item_rows_);
  item_table_ = table.GetStorage();
}

void HeadFitter::PrepareRows(const StripeData& stripe, StripeRows& rows) const {
  if (plan_.solver) {
    ShrinkRows(layout_, rows.users);
    ShrinkRows(layout_, rows.items);
  }
  CopyHomeRows(layout_, stripe, item_rows_, rows.items);
}

void HeadFitter::FitUsers(const StripeData& stripe, StripeRows& rows) const {
  CallingThreadExecutor executor;
  const auto users = rows.users.AsMutableSpan<std::byte>();
  if (!plan_.solver) {
    Buffer item_rows = Buffer::CopyFrom(item_rows_.AsText());  // Gradient steps write both sides.
    return VisitHeadBlocks(stripe, grid_size_, [&](std::span<const BlockEntry> block) {
      TrainBlock(plan_.kernel, block, users.data(), item_rows.mutable_data(), executor);
    });
  }
  size_t rating_count = 0;
  for (uint32_t column = 0; column < grid_size_; ++column) {
    rating_count += stripe.training.GetRatingCount(column);
  }
  StartUserRows(*plan_.solver, users);
  PlayQueue queue(*plan_.solver, item_table_.data(), users, rating_count, executor);
  VisitHeadBlocks(stripe, grid_size_, [&](std::span<const BlockEntry> block) {
    queue.AddBlock(block, item_references_);
  });
  queue.FinishUsers();
}

}  // namespace dsgd
