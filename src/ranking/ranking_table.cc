#include "ranking/ranking_table.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <regex>
#include <set>
#include <utility>

#include "base/error.h"
#include "io/query_input.h"
#include "ranking/eligibility_table.h"
#include "ranking/factor_table.h"
#include "ranking/mean_user.h"
#include "ranking/rated_items.h"
#include "ranking/row_group_ranker.h"

namespace dsgd {
namespace {

class TableWriter {
 public:
  TableWriter(const FactorSource& model, const RankingTableOptions& options, Executor& executor)
      : model_(model),
        options_(options),
        executor_(executor),
        selected_ids_(options.selected_ids ? ViewIds(*options.selected_ids) : std::set<IdView>()),
        items_(model, Side::kItems, executor, ViewIds(options.query.excluded_ids)),
        spec_{.model = model.GetInfo(),
              .side = options.side,
              .top_k = std::clamp<size_t>(items_.size(), 1, options.query.top_k),
              .get_mean_user = std::bind_front(&TableWriter::GetMeanUser, this),
              .max_ranking_text_bytes = MeasureRankingText()},
        item_index_(spec_.GetSimilarity(), items_.GetRows(),
                    {spec_.model.dataset.item_id_type, &items_.GetIds()}, &executor) {}

  // `rated_source` may be null.
  RankingTableSummary Write(const QueryInput* rated_source, ModelOutput& output) {
    RankingTableSummary summary;
    if (!options_.rated_input.user_groups.empty()) ReadGroups(summary);
    masks_.emplace(item_index_, ReadItemFlags(summary), executor_);
    if (rated_source != nullptr) {
      ReadRatedItems(*rated_source);
      CheckRatedItems(summary);
      rated_source->AddSkippedRowWarning("--exclude-rated", summary.warnings);
    }
    const RankingTableSchema schema = spec_.GetSchema();
    RunParallelFor(executor_, model_.GetPartCount(), [&](size_t index) {
      const auto part = static_cast<uint32_t>(index);
      output.WriteRankingPart(
          part, schema, [&](const auto& consume) { RankPart(part, summary.groups, consume); });
    });
    if (has_empty_ranking_ && !options_.group_items.empty())
      summary.warnings.emplace_back(kNoEligibleItemWarning);
    summary.row_count = row_count_;
    if (summary.row_count < selected_ids_.size()) {
      summary.warnings.push_back(
          fmt::format("{} of the {} ids are not in the model and have no row",
                      selected_ids_.size() - summary.row_count, selected_ids_.size()));
    }
    return summary;
  }

 private:
  uint64_t MeasureRankingText() const {
    IdLengthCounts counts;
    CountIdLengths(items_.GetIds(), counts);
    return ComputeMaxRankingTextBytes(counts, options_.query.top_k);
  }

  const FactorRow& GetMeanUser() {
    const std::lock_guard lock(mean_user_mutex_);
    if (!mean_user_) mean_user_ = ComputeMeanUser(model_);
    return *mean_user_;
  }

  // Calls visit(batch, row) for each selected row of `part`, in order.
  template <typename Visitor>
  void VisitSelectedRows(uint32_t part, const Visitor& visit) const {
    model_.ScanPart(options_.side, part, selected_ids_, [&](const FactorBatch& batch) {
      for (size_t row = 0; row < batch.size(); ++row) {
        if (!options_.selected_ids || selected_ids_.contains(batch.GetId(row))) visit(batch, row);
      }
    });
  }

  std::vector<IdColumn> ListPartUsers() const {
    std::vector<IdColumn> part_users(model_.GetPartCount());
    RunParallelFor(executor_, part_users.size(), [&](size_t part) {
      VisitSelectedRows(static_cast<uint32_t>(part), [&](const FactorBatch& batch, size_t row) {
        part_users[part].Append(batch.GetId(row));
      });
    });
    return part_users;
  }

  GroupFlags ReadItemFlags(RankingTableSummary& summary) const {
    if (options_.group_items.empty()) return {};
    const EligibilityTable table({.group_items = options_.group_items,
                                  .group_names = summary.groups.names,
                                  .dataset = spec_.model.dataset},
                                 executor_);
    std::ranges::copy(table.GetWarnings(), std::back_inserter(summary.warnings));
    return table.FindFlags(items_.GetIds());
  }

  void ReadGroups(RankingTableSummary& summary) {
    std::vector<IdColumn> part_users = ListPartUsers();
    for (const IdColumn& part : part_users)
      first_users_.push_back(first_users_.back() + part.size());
    const IdColumn users = ConcatenateIds(std::move(part_users));
    const IdIndex index(users, &executor_);
    summary.groups = GroupTable::Read(
        options_.rated_input, model_, users,
        [&](const IdColumn& ids) { return index.FindRows(ids); }, executor_);
    summary.warnings = summary.groups.warnings;
  }

  void ReadRatedItems(const InputSource& source) {
    rated_items_.emplace(source, ListPartUsers(), items_, ViewIds(options_.query.excluded_ids),
                         executor_);
  }

  void CheckRatedItems(RankingTableSummary& summary) const {
    const RatedItems::RowCounts& counts = rated_items_->GetRowCounts();
    summary.excluded_rated_count = counts.with_known_pair;
    // With a selection, most rows belong to other users, and with excluded ids to other items.
    const uint64_t matched_count =
        options_.selected_ids ? counts.with_known_item : counts.with_known_pair;
    const uint64_t excluded_count =
        options_.selected_ids ? counts.with_excluded_item : counts.with_excluded_pair;
    if (matched_count + excluded_count == 0) {
      throw Error(ErrorCode::kInvalidInput,
                  "none of the {} rows of the --exclude-rated input has a user and an item of the "
                  "model; check --user-column and --item-column",
                  counts.total);
    }
    if (counts.with_known_pair == 0 || matched_count + excluded_count < counts.total / 2) {
      summary.warnings.push_back(fmt::format(
          "only {} of the {} rows of the --exclude-rated input have a ranked user and an eligible "
          "item; check --user-column and --item-column",
          counts.with_known_pair, counts.total));
    }
  }

  void RankPart(uint32_t part, const GroupTable& table, const RankingConsumer& consume) {
    const UserItems rated_items = rated_items_ ? rated_items_->ReadPart(part) : UserItems();
    const size_t row_group_size = spec_.GetRowGroupSize();
    size_t first_row = 0;
    std::optional<RowGroupRanker> ranker;
    VisitSelectedRows(part, [&](const FactorBatch& batch, size_t row) {
      if (!ranker) ranker.emplace(spec_, first_row, row_group_size);
      const size_t index = first_row + ranker->GetIds().size();
      ranker->AddRow(batch.GetId(row), batch.GetFeatures(row), batch.biases[row],
                     table.groups.empty() ? 0 : table.groups.at(first_users_[part] + index));
      if (ranker->GetIds().size() < row_group_size) return;
      consume(RankRowGroup(*ranker, first_row, rated_items));
      first_row += row_group_size;
      ranker.reset();
    });
    if (ranker) consume(RankRowGroup(*ranker, first_row, rated_items));
  }

  // Threads without a part of their own take tasks of this one.
  RankingBatch RankRowGroup(RowGroupRanker& ranker, size_t first_row,
                            const UserItems& rated_items) {
    const bool is_for_items = options_.side == Side::kItems;
    const auto own_rows = is_for_items ? items_.FindRows(ranker.GetIds()) : std::vector<uint32_t>();
    const auto list_excluded = [&](size_t row, std::vector<uint32_t>& excluded_rows) {
      if (rated_items_) {
        const std::span<const uint32_t> rated_rows = rated_items.GetGroup(row);
        excluded_rows.insert(excluded_rows.end(), rated_rows.begin(), rated_rows.end());
      }
      if (is_for_items && own_rows[row - first_row] != FactorTable::kNoRow) {
        excluded_rows.push_back(own_rows[row - first_row]);
      }
    };
    ranker.SearchItems(item_index_, *masks_, list_excluded, executor_);
    row_count_ += ranker.GetIds().size();
    RankingBatch batch = ranker.TakeBatch();
    if (batch.HasEmptyRanking()) has_empty_ranking_ = true;
    return batch;
  }

  const FactorSource& model_;
  const RankingTableOptions& options_;
  Executor& executor_;
  const std::set<IdView> selected_ids_;
  const FactorTable items_;
  const RankingSpec spec_;
  const ItemIndex item_index_;
  std::optional<GroupMasks> masks_;
  std::vector<size_t> first_users_ = {0};  // By part, if the users have groups.
  std::mutex mean_user_mutex_;
  std::optional<FactorRow> mean_user_;  // Computed for the first user with a zero vector.
  std::optional<RatedItems> rated_items_;
  std::atomic<uint64_t> row_count_ = 0;
  std::atomic<bool> has_empty_ranking_ = false;
};

}  // namespace

RankingTableSummary WriteRankingTable(const FactorSource& model, const RankingTableOptions& options,
                                      Executor& executor) {
  // The Python package names a temporary input after its content, in a new directory for each call.
  const std::regex temporary_path(".*/(dsgd-[0-9a-f]{32}[^/]*)");
  InputOptions rated_input = options.rated_input;
  if (options.group_items.empty()) rated_input.user_groups.clear();
  std::vector<std::string> group_items = options.group_items;
  for (auto* inputs : {&rated_input.inputs, &rated_input.user_groups, &group_items}) {
    for (std::string& input : *inputs) input = std::regex_replace(input, temporary_path, "$1");
  }
  std::string query = fmt::format(
      "{} {} {} {} {}", model.GetInfo().digest, GetSideName(options.side),
      options.selected_ids.value_or(std::vector<std::string>()), options.query.excluded_ids,
      Json{model.GetInfo().global_bias, rated_input}.dump(-1, ' ', false,
                                                          Json::error_handler_t::replace));
  if (!group_items.empty()) query += fmt::format("{}", group_items);
  const auto output = ModelOutput::Open(options.output, {.kind = OutputKind::kRankingTable,
                                                         .top_k = options.query.top_k,
                                                         .query = query,
                                                         .overwrites = options.overwrites});
  const auto rated_source =
      options.rated_input.inputs.empty()
          ? nullptr
          : std::make_unique<QueryInput>(options.rated_input, model.GetInfo().objective);
  RankingTableSummary summary =
      TableWriter(model, options, executor).Write(rated_source.get(), *output);
  output->Commit("");
  return summary;
}

}  // namespace dsgd
