#include "refresh/refresh_solver.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <memory>

#include "model/epochs/items/item_kernel.h"
#include "model/epochs/items/user_planes.h"
#include "model/epochs/items/whitened_items.h"
#include "model/epochs/users/item_table.h"
#include "model/epochs/users/play_queue.h"
#include "model/epochs/users/user_rows.h"
#include "model/linalg/basis.h"
#include "model/objectives/plays.h"
#include "model/rows/row_math.h"
#include "model/rows/row_transform.h"
#include "model/schedule/statistics.h"

namespace dsgd {
namespace {

// The basis in which the Gramian of one side is diagonal, as the kernels need it.
struct Eigenbasis {
  // `triangle` is as from SumGramian.
  Eigenbasis(const RowLayout& layout, const std::vector<int64_t>& triangle) {
    proto::model::Statistics statistics;
    statistics.mutable_item_gramian()->Assign(triangle.begin(), triangle.end());
    proto::model::Schedule schedule;
    PlanBasisChange(layout, statistics, schedule);
    spectrum.assign(schedule.spectrum().begin(), schedule.spectrum().end());
    rotation.assign(schedule.user_transform().begin(), schedule.user_transform().end());
    for (size_t index = 0; index < rotation.size(); ++index) {
      inverse_rotation.push_back(
          rotation[index % layout.padded_rank * layout.padded_rank + index / layout.padded_rank]);
    }
  }

  std::vector<double> spectrum;
  std::vector<float> rotation;  // Both are padded_rank x padded_rank.
  std::vector<float> inverse_rotation;
};

std::vector<int64_t> ConvertToTriangle(const Matrix& gramian) {
  std::vector<int64_t> triangle;
  for (size_t row = 0; row < gramian.size; ++row) {
    std::transform(gramian[row], gramian[row] + row + 1, std::back_inserter(triangle),
                   ToFixedPoint);
  }
  return triangle;
}

// The pairs of one stripe whose items are new. Their users and items are numbered without gaps.
struct NewItemPairs {
  std::vector<uint32_t> users;                  // Their indices in the stripe.
  std::vector<std::vector<BlockEntry>> blocks;  // By column.
};

// Those of one column.
struct NewItems {
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  std::vector<uint32_t> items;    // Their indices in the column.
  std::vector<uint32_t> indices;  // The inverse: by index in the column, or kNoIndex.
  Buffer rows;
};

class RefreshSolver {
 public:
  RefreshSolver(const ModelMetadata& model, const SegmentData& events, double event_weight,
                TouchedUsers& users, TouchedItems& items, Executor& executor)
      : model_(model),
        events_(events),
        users_(users),
        items_(items),
        executor_(executor),
        layout_(model.options.rank),
        old_sqrt_count_(static_cast<float>(model.dataset.mean_sqrt_user_ratings / event_weight)),
        basis_(layout_, ConvertToTriangle(items.gramian)),
        user_parameters_(PlanSolver(Side::kUsers, basis_, model.fold_in.at("unobserved_weight"))),
        table_(AllocateTable()),
        item_references_(events.grid.size),
        new_items_(events.grid.size),
        new_pairs_(events.grid.size) {
    user_parameters_.prior = RotatePrior();
  }

  void Solve() {
    VisitParts([&](size_t column) { PrepareColumn(column); });
    VisitParts([&](size_t stripe) { StepStripe(stripe); });
    if (std::ranges::any_of(new_items_, [](const NewItems& part) { return !part.items.empty(); })) {
      table_ = std::make_unique<ItemTable>(table_->GetStorage(), ItemTable::kReservedBytes);
      SolveNewItems();
      user_parameters_.prior.clear();  // The first step has counted all weights.
      VisitParts([&](size_t stripe) { StepOnNewItems(stripe); });
    }
    VisitParts([&](size_t index) {
      TransformRows(layout_, kSolverRangeSide, basis_.inverse_rotation, users_.stripes[index].rows);
      NewItems& part = new_items_[index];
      TransformRows(layout_, kSolverRangeSide, basis_.inverse_rotation, part.rows);
      ScatterRows(part.rows, part.items, items_.columns[index].rows);
    });
  }

 private:
  void VisitParts(const std::function<void(size_t)>& visit) const {
    RunParallelFor(executor_, events_.grid.size, visit);
  }

  std::byte* GetRow(Buffer& rows, size_t index) const {
    return rows.mutable_data() + index * layout_.row_bytes;
  }

  void ScatterRows(Buffer& source, std::span<const uint32_t> indices, Buffer& rows) const {
    for (size_t index = 0; index < indices.size(); ++index)
      std::memcpy(GetRow(rows, indices[index]), GetRow(source, index), layout_.row_bytes);
  }

  // `basis` is that of the other side, whose Gramian has `gramian_weight` in the loss.
  SolverParameters PlanSolver(Side side, const Eigenbasis& basis, double gramian_weight) const {
    SolverParameters parameters{
        .side = side,
        .rank = layout_.rank,
        .value_multiplier = static_cast<float>(model_.fold_in.at("confidence_scale")),
        .regularization = static_cast<float>(model_.fold_in.at("regularization")),
        .item_count_weight = static_cast<float>(GetItemCountWeight(model_.dataset))};
    for (const double value : basis.spectrum)
      parameters.penalties.push_back(static_cast<float>(gramian_weight * value));
    // The factors of the padding are 0, and any positive penalty keeps them so.
    parameters.penalties.resize(layout_.padded_rank, parameters.penalties[0]);
    return parameters;
  }

  std::vector<float> RotatePrior() const {
    const auto prior_plays = model_.fold_in.find("prior_plays");
    if (prior_plays == model_.fold_in.end()) return {};
    std::vector<float> prior(layout_.padded_rank);
    for (size_t row = 0; row < std::min(model_.mean_item.size(), prior.size()); ++row) {
      const auto factor = static_cast<float>(prior_plays->second * model_.mean_item[row]);
      for (size_t k = 0; k < prior.size(); ++k)
        prior[k] += factor * basis_.rotation[row * prior.size() + k];
    }
    return prior;
  }

  std::unique_ptr<ItemTable> AllocateTable() const {
    size_t item_count = 0;
    for (const TouchedPart& part : items_.columns) item_count += part.ids.size();
    return std::make_unique<ItemTable>(item_count * GetItemTableRowBytes(user_parameters_));
  }

  void PrepareColumn(size_t column) {
    TouchedPart& part = items_.columns[column];
    TransformRows(layout_, kSolverRangeSide, basis_.rotation, part.rows);
    item_references_[column] = table_->AddItems(user_parameters_, part.rows);
    NewItems& new_items = new_items_[column];
    new_items.indices.resize(part.ids.size(), NewItems::kNoIndex);
    for (uint32_t item = 0; item < part.ids.size(); ++item) {
      if (part.origins[item] != RowOrigin::kNew) continue;
      new_items.indices[item] = new_items.items.size();
      new_items.items.push_back(item);
      layout_.GetState(GetRow(part.rows, item))
          .SetInverseSqrtCount(1 / std::sqrt(static_cast<float>(part.pair_counts[item])));
    }
    new_items.rows = SelectRows(layout_, part.rows, new_items.items);
  }

  // A row is the sum of its pairs' steps over sqrt(n), so further pairs shrink the old ones' part.
  void StartUsers(TouchedPart& part) const {
    VisitTransformedRows(layout_, basis_.rotation, part.rows, [&](size_t user, float* factors) {
      const float old_sqrt_count = part.origins[user] == RowOrigin::kModel ? old_sqrt_count_ : 0;
      const float inverse_sqrt_count = 1 / std::sqrt(old_sqrt_count * old_sqrt_count +
                                                     static_cast<float>(part.pair_counts[user]));
      const float scale = old_sqrt_count * inverse_sqrt_count;
      for (size_t k = 0; k < layout_.padded_rank; ++k) factors[k] *= scale;
      std::byte* const row = GetRow(part.rows, user);
      PackFactors(layout_, kSolverRangeSide, factors, 1, row);
      layout_.GetState(row).SetInverseSqrtCount(inverse_sqrt_count);
    });
  }

  // `add_blocks` receives the PlayQueue.
  void StepUsers(Buffer& rows, size_t max_pair_count, const auto& add_blocks) const {
    const std::span<std::byte> bytes = rows.AsMutableSpan<std::byte>();
    StartUserRows(user_parameters_, bytes);
    PlayQueue queue(user_parameters_, table_->GetBytes(), bytes, max_pair_count, executor_);
    add_blocks(queue);
    queue.FinishUsers();
  }

  // The new items are still zeros, so their pairs take no step.
  void StepStripe(size_t index) {
    TouchedPart& part = users_.stripes[index];
    if (part.rows.empty()) return;
    const StripeData& stripe = events_.stripes[index];
    StartUsers(part);
    std::vector<uint32_t> user_indices(part.ids.size(), NewItems::kNoIndex);
    StepUsers(part.rows, stripe.training_count, [&](PlayQueue& queue) {
      for (uint32_t column = 0; column < events_.grid.size; ++column) {
        const DecodedBlock block = stripe.training.DecodeBlock(column);
        queue.AddBlock(block, item_references_[column]);
        AddNewItemBlock(index, block, new_items_[column], user_indices);
      }
    });
  }

  // `user_indices` is the inverse of NewItemPairs::users.
  void AddNewItemBlock(size_t stripe, std::span<const BlockEntry> block, const NewItems& new_items,
                       std::vector<uint32_t>& user_indices) {
    NewItemPairs& pairs = new_pairs_[stripe];
    std::vector<BlockEntry>& entries = pairs.blocks.emplace_back();
    uint32_t previous_item = 0;
    VisitRatings(block, [&](uint32_t item, uint32_t user, float value) {
      if (new_items.indices[item] == NewItems::kNoIndex) return;
      if (users_.stripes[stripe].origins[user] == RowOrigin::kDropped) return;
      if (user_indices[user] == NewItems::kNoIndex) {
        user_indices[user] = pairs.users.size();
        pairs.users.push_back(user);
      }
      BlockEntry added[2];
      BlockWriter writer(added, std::exchange(previous_item, new_items.indices[item]));
      writer.Append(previous_item, user_indices[user], value);
      entries.insert(entries.end(), added, writer.GetEnd());
    });
  }

  void SolveNewItems() {
    const DatasetSummary& dataset = model_.dataset;
    TransformRows(layout_, kSolverRangeSide, basis_.rotation, users_.sample);
    // The loss weighs each user by sqrt(n), for which the mean stands in here too.
    const Eigenbasis basis(layout_, SumGramian(layout_, users_.sample, /*mean_sqrt_count=*/0));
    const double users_per_sample = static_cast<double>(dataset.user_count * layout_.row_bytes) /
                                    static_cast<double>(users_.sample.size());
    const ItemPlan plan(PlanSolver(Side::kItems, basis,
                                   model_.fold_in.at("unobserved_weight") *
                                       dataset.mean_sqrt_user_ratings * users_per_sample));
    std::vector<StripeRows> planes(new_pairs_.size());
    VisitParts([&](size_t stripe) {
      planes[stripe].users =
          SelectRows(layout_, users_.stripes[stripe].rows, new_pairs_[stripe].users);
      SplitUserRows(plan, basis.rotation, planes[stripe]);
    });
    VisitParts([&](size_t column) {
      Buffer& rows = new_items_[column].rows;
      StartItemRows(plan, basis.rotation, rows);
      BlockRuns block;
      for (size_t stripe = 0; stripe < planes.size(); ++stripe) {
        if (new_pairs_[stripe].users.empty()) continue;
        block.ReadBlock(new_pairs_[stripe].blocks[column], {});
        SolveItemRuns(plan, block, block.GetRuns(), planes[stripe].users.data(),
                      rows.mutable_data());
      }
      FinishItemRows(plan, rows);
      TransformRows(layout_, kSolverRangeSide, basis.inverse_rotation, rows);
      item_references_[column] = table_->AddItems(user_parameters_, rows);
    });
  }

  void StepOnNewItems(size_t stripe) {
    const NewItemPairs& pairs = new_pairs_[stripe];
    if (pairs.users.empty()) return;
    size_t entry_count = 0;
    for (const std::vector<BlockEntry>& block : pairs.blocks) entry_count += block.size();
    Buffer rows = SelectRows(layout_, users_.stripes[stripe].rows, pairs.users);
    StepUsers(rows, entry_count, [&](PlayQueue& queue) {
      for (size_t column = 0; column < item_references_.size(); ++column)
        queue.AddBlock(pairs.blocks[column], item_references_[column]);
    });
    ScatterRows(rows, pairs.users, users_.stripes[stripe].rows);
  }

  const ModelMetadata& model_;
  const SegmentData& events_;
  TouchedUsers& users_;
  TouchedItems& items_;
  Executor& executor_;
  const RowLayout layout_;
  const float old_sqrt_count_;  // Of every user of the model, which does not store their n.
  const Eigenbasis basis_;      // Of the items. All rows have it until the end.
  SolverParameters user_parameters_;
  std::unique_ptr<ItemTable> table_;                    // Of all items, and then of the new ones.
  std::vector<std::vector<uint32_t>> item_references_;  // By column.
  std::vector<NewItems> new_items_;                     // By column.
  std::vector<NewItemPairs> new_pairs_;                 // By stripe.
};

}  // namespace

void SolveTouchedRows(const ModelMetadata& model, const SegmentData& events, double event_weight,
                      TouchedUsers& users, TouchedItems& items, Executor& executor) {
  RefreshSolver(model, events, event_weight, users, items, executor).Solve();
}

}  // namespace dsgd
