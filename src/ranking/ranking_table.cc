#include "ranking/ranking_table.h"

#include <algorithm>
#include <atomic>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "base/error.h"
#include "ranking/factor_table.h"
#include "ranking/rated_items.h"
#include "scoring/sharded_search.h"

namespace dsgd {
namespace {

// A batch is a row group. These bound its factors and its ranked items.
constexpr size_t kMaxBatchFactorCount = size_t{1} << 21;
constexpr size_t kMaxBatchItemCount = size_t{1} << 18;
constexpr size_t kTaskRowCount = 512;

std::set<IdView> ViewIds(const std::vector<std::string>& texts) {
  std::set<IdView> ids;
  for (const std::string& text : texts) ids.insert(IdView::FromText(text));
  return ids;
}

// Consecutive selected rows of one part.
struct QueryRows {
  size_t first_row = 0;  // Among the selected rows of the part.
  IdColumn ids;
  std::vector<float> features;
  std::vector<float> biases;
};

class TableWriter {
 public:
  TableWriter(const FactorSource& model, const RankingTableOptions& options, ExportShard selection,
              Executor& executor)
      : model_(model),
        selection_(selection),
        options_(options),
        executor_(executor),
        info_(ModelInfo::Parse(model.GetMetadata())),
        similarity_(IsForUsers() ? Similarity::kPrediction : Similarity::kCosine),
        selected_ids_(options.selected_ids ? ViewIds(*options.selected_ids) : std::set<IdView>()),
        items_(model, Side::kItems, executor, ViewIds(options.query.excluded_ids)),
        item_index_(similarity_, items_.GetRows(), {info_.dataset.item_id_type, &items_.GetIds()},
                    &executor),
        top_k_(std::clamp<size_t>(items_.size(), 1, options.query.top_k)) {}

  // `rated_source` may be null.
  RankingTableSummary Write(const InputSource* rated_source, const RankingPartWriter& write_part) {
    RankingTableSummary summary;
    if (rated_source != nullptr) ReadRatedItems(*rated_source);
    if (!options_.rated_input.inputs.empty()) CheckRatedItems(summary);
    const RankingTableSchema schema{
        .id_type = IsForUsers() ? info_.dataset.user_id_type : info_.dataset.item_id_type,
        .item_id_type = info_.dataset.item_id_type,
        .model_digest = model_.GetMetadata().at("digest")};
    RunParallelFor(executor_, model_.GetPartCount(), [&](size_t index) {
      const auto part = static_cast<uint32_t>(index);
      if (!IsSelectedPart(part)) return;
      write_part(part, schema, [&](const auto& consume) { RankPart(part, consume); });
    });
    summary.row_count = row_count_;
    if (summary.row_count < selected_ids_.size()) {
      summary.warnings.push_back(
          fmt::format("{} of the {} ids are not in the model and have no row",
                      selected_ids_.size() - summary.row_count, selected_ids_.size()));
    }
    return summary;
  }

 private:
  bool IsForUsers() const { return options_.side == Side::kUsers; }

  bool IsSelectedPart(size_t part) const { return part % selection_.count == selection_.index; }

  // Calls visit(batch, row) for each selected row of `part`, in order.
  template <typename Visitor>
  void VisitSelectedRows(uint32_t part, const Visitor& visit) const {
    model_.ScanPart(options_.side, part, selected_ids_, [&](const FactorBatch& batch) {
      for (size_t row = 0; row < batch.size(); ++row) {
        if (!options_.selected_ids || selected_ids_.contains(batch.GetId(row))) visit(batch, row);
      }
    });
  }

  void ReadRatedItems(const InputSource& source) {
    std::vector<IdColumn> part_users(model_.GetPartCount());
    RunParallelFor(executor_, part_users.size(), [&](size_t part) {
      if (!IsSelectedPart(part)) return;
      VisitSelectedRows(static_cast<uint32_t>(part), [&](const FactorBatch& batch, size_t row) {
        part_users[part].Append(batch.GetId(row));
      });
    });
    rated_items_.emplace(source, std::move(part_users), items_, executor_);
  }

  void CheckRatedItems(RankingTableSummary& summary) const {
    const RatedItems::RowCounts& counts = rated_items_->GetRowCounts();
    summary.excluded_rated_count = counts.with_known_pair;
    // With a selection, most rows belong to other users, and with excluded ids to other items.
    const uint64_t matched_count =
        options_.selected_ids ? counts.with_known_item : counts.with_known_pair;
    if (matched_count == 0 && options_.query.excluded_ids.empty()) {
      throw Error(ErrorCode::kInvalidInput,
                  "none of the {} rows of the --exclude-rated input has a user and an item of the "
                  "model; check --user-column and --item-column",
                  counts.total);
    }
    if (counts.with_known_pair == 0 || matched_count < counts.total / 2) {
      summary.warnings.push_back(fmt::format(
          "only {} of the {} rows of the --exclude-rated input have a ranked user and an eligible "
          "item; check --user-column and --item-column",
          counts.with_known_pair, counts.total));
    }
  }

  void RankPart(uint32_t part, const RankingConsumer& consume) {
    const UserItems rated_items = rated_items_ ? rated_items_->ReadPart(part) : UserItems();
    const size_t batch_row_count =
        std::clamp<size_t>(kMaxBatchItemCount / top_k_, 1, kMaxBatchFactorCount / info_.rank);
    QueryRows rows;
    rows.features.reserve(batch_row_count * info_.rank);
    const auto rank_rows = [&] {
      consume(RankRows(rows, rated_items));
      row_count_ += rows.ids.size();
      rows.first_row += rows.ids.size();
      rows.ids = {};
      rows.features.clear();
      rows.biases.clear();
    };
    VisitSelectedRows(part, [&](const FactorBatch& batch, size_t row) {
      const auto features = batch.GetFeatures(row);
      rows.ids.Append(batch.GetId(row));
      rows.features.insert(rows.features.end(), features.begin(), features.end());
      rows.biases.push_back(batch.biases[row]);
      if (rows.ids.size() == batch_row_count) rank_rows();
    });
    if (rows.ids.size() > 0) rank_rows();
  }

  // Threads without a part of their own take tasks of this one.
  RankingBatch RankRows(const QueryRows& rows, const UserItems& rated_items) const {
    std::vector<std::span<const uint32_t>> excluded_rows(rows.ids.size());
    const auto own_rows = IsForUsers() ? std::vector<uint32_t>() : items_.FindRows(rows.ids);
    for (size_t row = 0; row < excluded_rows.size(); ++row) {
      if (rated_items_) excluded_rows[row] = rated_items.GetItems(rows.first_row + row);
      if (!IsForUsers() && own_rows[row] != FactorTable::kNoRow)
        excluded_rows[row] = {&own_rows[row], 1};
    }
    std::vector<std::vector<ScoredItem>> rankings(rows.ids.size());
    RunParallelFor(
        executor_, (rankings.size() + kTaskRowCount - 1) / kTaskRowCount, [&](size_t task) {
          const size_t first = task * kTaskRowCount;
          const size_t count = std::min(kTaskRowCount, rankings.size() - first);
          const FactorRows factors{
              info_.rank, std::span(rows.features).subspan(first * info_.rank, count * info_.rank),
              std::span(rows.biases).subspan(first, count)};
          ShardedSearch search({similarity_, factors, info_.global_bias}, top_k_);
          search.SearchShard(item_index_, std::span(excluded_rows).subspan(first, count));
          std::ranges::move(std::move(search).TakeRankings(), &rankings[first]);
        });
    RankingBatch batch{.ids = rows.ids};
    for (const std::vector<ScoredItem>& ranking : rankings) {
      for (const ScoredItem& item : ranking) {
        batch.items.Append(item.GetId());
        batch.scores.push_back(static_cast<float>(item.score));
      }
      batch.offsets.push_back(static_cast<int32_t>(batch.scores.size()));
    }
    return batch;
  }

  const FactorSource& model_;
  const ExportShard selection_;
  const RankingTableOptions& options_;
  Executor& executor_;
  const ModelInfo info_;
  const Similarity similarity_;
  const std::set<IdView> selected_ids_;
  const FactorTable items_;
  const ItemIndex item_index_;
  const size_t top_k_;
  std::optional<RatedItems> rated_items_;
  std::atomic<uint64_t> row_count_ = 0;
};

}  // namespace

RankingTableSummary WriteRankingTable(const FactorSource& model, const RankingTableOptions& options,
                                      Executor& executor) {
  const auto output = ModelOutput::Open(
      options.output, {.kind = OutputKind::kRankingTable, .top_k = options.query.top_k});
  const auto rated_source =
      options.rated_input.inputs.empty()
          ? nullptr
          : OpenInputSource(options.rated_input, ModelInfo::Parse(model.GetMetadata()).objective,
                            {});
  RankingTableSummary summary =
      TableWriter(model, options, {}, executor)
          .Write(rated_source.get(), std::bind_front(&ModelOutput::WriteRankingPart, output.get()));
  output->Commit("");
  return summary;
}

void WriteRecommendationParts(const FactorSource& model, size_t top_k, ExportShard selection,
                              const InputSource& rated_source, const RankingPartWriter& write_part,
                              Executor& executor) {
  RankingTableOptions options;
  options.query.top_k = top_k;
  TableWriter(model, options, selection, executor).Write(&rated_source, write_part);
}

}  // namespace dsgd
