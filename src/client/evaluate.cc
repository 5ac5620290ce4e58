#include "client/evaluate.h"

#include <atomic>
#include <cmath>
#include <mutex>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/error.h"
#include "client/chart_counter.h"
#include "client/test_leaks.h"
#include "client/test_set.h"
#include "io/query_input.h"
#include "model/objectives/objective.h"
#include "ranking/factor_table.h"
#include "scoring/item_index.h"
#include "scoring/metrics.h"
#include "scoring/tasks.h"
#include "scoring/validation_report.h"

namespace dsgd {
namespace {

constexpr size_t kBlockUserCount = 256;
constexpr uint32_t kNotRanked = UINT32_MAX;

enum class RowKind : uint8_t { kTraining, kTest };

struct RankedUser {
  uint32_t row = 0;
  bool is_uniform_sample = true;
  std::vector<uint32_t> training_items;  // Both are sorted and distinct once all rows are read.
  std::vector<uint32_t> test_items;
};

// Sorts `values`, so that the sum does not depend on their order.
double SumInAscendingOrder(std::vector<double>& values) {
  std::ranges::sort(
      values, [](double left, double right) { return std::is_lt(std::strong_order(left, right)); });
  return std::accumulate(values.begin(), values.end(), 0.0);
}

void SortDistinct(std::vector<uint32_t>& values) {
  std::ranges::sort(values);
  values.erase(std::ranges::unique(values).begin(), values.end());
}

RankingHits FindHits(std::span<const uint32_t> ranking, std::span<const uint32_t> test_items) {
  RankingHits hits{.relevant_count = test_items.size()};
  for (size_t position = 0; position < ranking.size(); ++position) {
    if (std::ranges::binary_search(test_items, ranking[position]))
      hits.positions.push_back(position);
  }
  return hits;
}

std::vector<uint32_t> ListRows(const std::vector<ScoredRow>& ranking) {
  std::vector<uint32_t> rows(ranking.size());
  std::ranges::transform(ranking, rows.begin(), &ScoredRow::row);
  return rows;
}

// A source needs `inputs`, so without training rows the test rows stand in.
std::shared_ptr<const QueryInput> OpenRows(InputOptions input, Objective objective) {
  if (input.validation_after) {
    // The time alone decides which rows are test rows.
    for (std::string& location : std::exchange(input.validation_inputs, {})) {
      if (std::ranges::count(input.inputs, location) == 0)
        input.inputs.push_back(std::move(location));
    }
  } else if (input.inputs.empty()) {
    if (IsValidatedByRanking(objective)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "a plays model needs --train, whose items each user's ranking leaves out");
    }
    std::swap(input.inputs, input.validation_inputs);
  }
  return std::make_shared<QueryInput>(input, objective);
}

class Evaluation {
 public:
  Evaluation(const FactorSource& model, const EvaluationOptions& options, Executor& executor)
      : options_(options),
        executor_(executor),
        info_(model.GetInfo()),
        trained_rows_(ListTrainedRows(model.GetMetadata())),
        source_(OpenRows(options.input, info_.objective)),
        listing_(source_->ListSplits()),
        users_(model, Side::kUsers, executor),
        items_(model, Side::kItems, executor),
        max_cutoff_(std::ranges::max(options.cutoffs)),
        groups_(GroupTable::Read(options.input, model, users_.GetIds(),
                                 std::bind_front(&FactorTable::FindRows, &users_), executor)),
        chart_counter_(users_, items_, groups_, info_.seed) {}

  Json Run() {
    Json result;
    TestSet test_set = ReadTestRows(result);
    if (HasTrainingRows()) {
      SelectUsers(test_set);
      const std::vector<uint64_t> item_row_counts = ReadTrainingRows(test_set);
      for (const TrainedRows& trained : trained_rows_) times_.RefuseTrainedRows(trained);
      AssignTestItems(test_set);
      result["overlapping_test_pair_count"] = test_set.CountTrainingPairs();
      AddRankingMetrics(item_row_counts, result);
    }
    // Otherwise no rows are declared or expected to be held out, as for a training error.
    for (const TrainedRows& trained : trained_rows_) {
      if (HasTrainingRows() || trained.is_refit)
        RefuseTrainedPairs(trained, test_set, users_, items_);
    }
    AddRmse(test_set, result);
    result.update(report_);
    for (size_t group = 0; group < groups_.names.size(); ++group)
      result["groups"][group]["user_count"] = groups_.user_counts[group];
    if (options_.input.max_skipped_rows > 0) {
      result["malformed_row_count"] = source_->GetSkippedRowCount();
    }
    return result;
  }

 private:
  bool HasTrainingRows() const {
    return !options_.input.inputs.empty() || options_.input.validation_after;
  }

  bool IsRanked() const { return IsValidatedByRanking(info_.objective); }

  // Calls visit(row) for each test or training row of `split` whose ids the model has, and
  // returns the number of those with other ids.
  template <typename Visitor>
  uint64_t VisitKnownRows(const InputSplit& split, RowKind kind, const Visitor& visit) {
    const bool is_split_by_time = options_.input.validation_after.has_value();
    const bool needs_test_rows = kind == RowKind::kTest;
    if (!is_split_by_time && HasTrainingRows() && split.is_validation != needs_test_rows) return 0;
    uint64_t unknown_count = 0;
    const RowTime recent_since = listing_.pair_rules.recent_since.value_or(INT64_MAX);
    source_->ReadSplit(split, [&](const RatingBatch& batch) {
      if (batch.is_neutral || (is_split_by_time && batch.is_validation != needs_test_rows)) return;
      needs_test_rows ? times_.AddTestRows(batch.times) : times_.AddTrainingRows(batch.times);
      const std::vector<uint32_t> users = users_.FindRows(batch.users);
      const std::vector<uint32_t> items = items_.FindRows(batch.items);
      for (size_t row = 0; row < batch.values.size(); ++row) {
        if (users[row] != FactorTable::kNoRow && items[row] != FactorTable::kNoRow) {
          const bool is_recent = !batch.times.empty() && batch.times[row] >= recent_since;
          visit(TestRow{users[row], items[row], batch.values[row], batch.is_rating, is_recent});
        } else {
          ++unknown_count;
        }
      }
    });
    return unknown_count;
  }

  TestSet ReadTestRows(Json& result) {
    std::vector<std::vector<TestRow>> rows(splits_.size());
    std::atomic<uint64_t> unknown_count = 0;
    RunParallelFor(executor_, splits_.size(), [&](size_t split) {
      unknown_count += VisitKnownRows(splits_[split], RowKind::kTest,
                                      [&](const TestRow& row) { rows[split].push_back(row); });
    });
    if (std::ranges::all_of(rows, &std::vector<TestRow>::empty)) {
      const InputOptions& input = options_.input;
      if (unknown_count == 0 && (input.since || input.until || input.validation_after)) {
        throw Error(ErrorCode::kInvalidInput,
                    "the time options leave no test rows; --since and --until select the rows of "
                    "--test too, and --validation-after T ends the training rows at T");
      }
      throw Error(ErrorCode::kInvalidInput,
                  "none of the {} test rows has both its user and its item in the model",
                  unknown_count.load());
    }
    result["skipped_test_row_count"] = unknown_count.load();
    return {std::move(rows), users_.size(), info_.objective};
  }

  void AddRmse(const TestSet& test_set, Json& result) {
    // Errors are added in ascending order, because the order of the model's rows varies.
    std::vector<double> user_errors(users_.size());
    std::vector<double> user_fourth_powers(users_.size());
    std::vector<uint64_t> user_row_counts(users_.size());
    RunInTasks(&executor_, users_.size(), kBlockUserCount, [&](size_t user) {
      const QueryScorer scorer(Similarity::kPrediction, users_.GetFeatures(user),
                               info_.global_bias + users_.GetBias(user));
      std::vector<double> errors;
      errors.reserve(test_set.GetRows(user).size());
      for (const TestRow& row : test_set.GetRows(user)) {
        if (row.is_training_pair) continue;
        const double error =
            scorer.ComputeScore(items_.GetFeatures(row.item), items_.GetBias(row.item)) - row.value;
        errors.push_back(error * error);
      }
      user_errors[user] = SumInAscendingOrder(errors);
      user_row_counts[user] = errors.size();
      for (const double square : errors) user_fourth_powers[user] += square * square;
    });
    const uint64_t row_count = std::reduce(user_row_counts.begin(), user_row_counts.end());
    if (row_count == 0) {
      throw Error(ErrorCode::kInvalidInput,
                  "no test row is left to evaluate: {} pairs are also training pairs, and the "
                  "others have no plays, a dislike or an id that the model lacks",
                  test_set.CountTrainingPairs());
    }
    if (!IsRanked()) AddGroupErrors(user_errors, user_fourth_powers, user_row_counts);
    result["rmse"] = std::sqrt(SumInAscendingOrder(user_errors) / static_cast<double>(row_count));
    result["test_row_count"] = row_count;
  }

  // The arguments are by user.
  void AddGroupErrors(std::span<const double> second_powers, std::span<const double> fourth_powers,
                      std::span<const uint64_t> row_counts) {
    struct Terms {
      std::vector<double> second_powers;
      std::vector<double> fourth_powers;
      uint64_t row_count = 0;
    };
    std::vector<Terms> groups(groups_.names.size());
    for (size_t user = 0; user < users_.size(); ++user) {
      if (groups_.groups[user] == groups.size() || row_counts[user] == 0) continue;
      Terms& terms = groups[groups_.groups[user]];
      terms.second_powers.push_back(second_powers[user]);
      terms.fourth_powers.push_back(fourth_powers[user]);
      terms.row_count += row_counts[user];
    }
    for (Terms& terms : groups) {
      const ErrorSums sums = {terms.second_powers.size(), terms.row_count,
                              SumInAscendingOrder(terms.second_powers),
                              SumInAscendingOrder(terms.fourth_powers)};
      report_.groups.push_back(SummarizeErrors(groups_.names[report_.groups.size()], sums, 1));
    }
  }

  // The uniform sample comes first. The others are the next users of the groups that need more.
  void SelectUsers(const TestSet& test_set) {
    std::vector<std::pair<uint64_t, uint32_t>> order;
    for (size_t row = 0; row < users_.size(); ++row) {
      if (test_set.GetRows(row).empty()) continue;
      order.emplace_back(users_.GetId(row).ComputeHash(HashCounter(options_.seed, 0)), row);
    }
    std::ranges::sort(order);
    const uint64_t uniform_count = options_.max_ranked_user_count;
    const size_t group_count = IsRanked() ? groups_.names.size() : 0;
    const uint32_t group_user_count = GetGroupSampleSize(uniform_count, group_count);
    std::vector<uint64_t> user_counts(groups_.user_counts.size());
    ranked_indices_.assign(users_.size(), kNotRanked);
    for (const auto& [hash, row] : order) {
      const GroupIndex group = groups_.groups[row];
      const bool is_needed = group < group_count && user_counts[group]++ < group_user_count;
      const bool is_uniform = ranked_users_.size() < uniform_count;
      if (!is_uniform && !is_needed) continue;
      ranked_indices_[row] = ranked_users_.size();
      ranked_users_.push_back({row, is_uniform});
    }
  }

  // Also drops the users whose test pairs are all training pairs.
  void AssignTestItems(const TestSet& test_set) {
    for (RankedUser& user : ranked_users_) {
      for (const TestRow& row : test_set.GetRows(user.row)) {
        if (!row.is_training_pair) user.test_items.push_back(row.item);
      }
    }
    std::erase_if(ranked_users_, [](const RankedUser& user) { return user.test_items.empty(); });
  }

  // Returns the number of training rows of each item, without dislikes.
  std::vector<uint64_t> ReadTrainingRows(TestSet& test_set) {
    std::mutex mutex;
    std::vector<uint64_t> row_counts(items_.size());
    std::atomic<size_t> next_split = 0;
    std::atomic<bool> has_known_row = false;
    const bool has_dislikes = GetTraits(info_.objective).has_dislikes;
    RunParallelFor(executor_, std::min(executor_.GetThreadCount(), splits_.size()), [&](size_t) {
      std::vector<std::pair<uint32_t, uint32_t>> ranked_pairs;
      std::vector<uint64_t> thread_counts(items_.size());  // Hit items would contend otherwise.
      for (size_t split = next_split++; split < splits_.size(); split = next_split++) {
        std::vector<ChartCounter::Pair> chart_pairs;
        VisitKnownRows(splits_[split], RowKind::kTraining, [&](const TestRow& row) {
          if (IsRanked()) chart_counter_.AddRow(row, chart_pairs);
          if (!has_known_row) has_known_row = true;
          if (!has_dislikes || row.value >= 0) ++thread_counts[row.item];
          test_set.MarkTrainingPair(row.user, row.item);
          if (ranked_indices_[row.user] != kNotRanked) {
            ranked_pairs.emplace_back(row.user, row.item);
          }
        });
        chart_counter_.AddPairs(std::move(chart_pairs));
      }
      const std::lock_guard lock(mutex);
      std::ranges::transform(row_counts, thread_counts, row_counts.begin(), std::plus());
      for (const auto& [user, item] : ranked_pairs) {
        ranked_users_[ranked_indices_[user]].training_items.push_back(item);
      }
    });
    if (!has_known_row) {
      throw Error(ErrorCode::kInvalidInput,
                  "no row of the --train input has both its user and its item in the model");
    }
    return row_counts;
  }

  void AddRankingMetrics(const std::vector<uint64_t>& item_row_counts, Json& result) {
    const RankingOrder order{info_.dataset.item_id_type, &items_.GetIds()};
    const ItemIndex item_index(Similarity::kPrediction, items_.GetRows(), order, &executor_);
    const PopularityRanking popularity(item_row_counts, order);
    charts_ = chart_counter_.TakeCharts();
    std::vector<UserHits> hits(ranked_users_.size());
    std::vector<uint8_t> is_recommended(items_.size());
    RunParallelFor(executor_, CountGroups(hits.size(), kBlockUserCount), [&](size_t block) {
      const size_t first = block * kBlockUserCount;
      const auto users =
          std::span(ranked_users_).subspan(first, std::min(hits.size() - first, kBlockUserCount));
      const auto rankings = RankItems(users, item_index);
      for (size_t index = 0; index < users.size(); ++index) {
        const std::vector<uint32_t> ranking = ListRows(rankings[index]);
        hits[first + index] = FindUserHits(users[index], ranking, popularity);
        if (!users[index].is_uniform_sample) continue;
        for (const uint32_t item : ranking | std::views::take(options_.cutoffs.front()))
          std::atomic_ref(is_recommended[item]).store(1, std::memory_order_relaxed);
      }
    });
    std::vector<const UserHits*> uniform_users;
    for (const UserHits& user : hits) {
      if (user.is_uniform_sample) uniform_users.push_back(&user);
    }
    const RankingCutoffs cutoffs = {options_.cutoffs, options_.cutoffs};
    for (const auto& [name, value] : AverageRankings(uniform_users, &UserHits::model, cutoffs))
      result[name] = value;
    for (const auto& [name, value] : AverageRankings(uniform_users, &UserHits::popularity, cutoffs))
      result["popularity_" + name] = value;
    result["ranked_user_count"] = uniform_users.size();
    if (!IsRanked() || uniform_users.empty()) return;
    report_ = SummarizeRankings(hits, cutoffs, groups_.names);
    report_.ranking->catalog_coverage = static_cast<double>(std::ranges::count(is_recommended, 1)) /
                                        static_cast<double>(items_.size());
  }

  UserHits FindUserHits(const RankedUser& user, std::span<const uint32_t> ranking,
                        const PopularityRanking& popularity) const {
    const GroupIndex group = groups_.groups[user.row];
    std::vector<uint32_t> chart;
    for (const uint32_t item : charts_[group]) {
      if (chart.size() == max_cutoff_) break;
      if (!std::ranges::binary_search(user.training_items, item)) chart.push_back(item);
    }
    std::vector<uint32_t> new_items = user.test_items;
    std::erase_if(new_items, [&](uint32_t item) { return !chart_counter_.IsNewItem(item); });
    return {group,
            user.is_uniform_sample,
            user.training_items.size(),
            FindHits(ranking, user.test_items),
            FindHits(ranking, new_items),
            FindHits(chart, user.test_items),
            FindHits(ListRows(popularity.SelectRows(max_cutoff_, user.training_items)),
                     user.test_items)};
  }

  std::vector<std::vector<ScoredRow>> RankItems(std::span<RankedUser> users,
                                                const ItemIndex& item_index) const {
    std::vector<float> features;
    std::vector<float> biases;
    std::vector<ItemFilter> filters;
    for (RankedUser& user : users) {
      SortDistinct(user.training_items);
      SortDistinct(user.test_items);
      std::ranges::copy(users_.GetFeatures(user.row), std::back_inserter(features));
      biases.push_back(users_.GetBias(user.row));
      filters.push_back({user.training_items});
    }
    const QueryBatch queries(Similarity::kPrediction, {info_.rank, features, biases},
                             info_.global_bias);
    return item_index.Search(queries, max_cutoff_, filters);
  }

  const EvaluationOptions& options_;
  Executor& executor_;
  const ModelInfo info_;
  const std::vector<TrainedRows> trained_rows_;
  const std::shared_ptr<const QueryInput> source_;
  const InputListing listing_;
  const std::vector<InputSplit>& splits_ = listing_.splits;
  const FactorTable users_;
  const FactorTable items_;
  const size_t max_cutoff_;
  const GroupTable groups_;
  ChartCounter chart_counter_;  // Only for plays.
  std::vector<std::vector<uint32_t>> charts_;
  ValidationReport report_;
  TestTimes times_;
  std::vector<RankedUser> ranked_users_;
  std::vector<uint32_t> ranked_indices_;  // By user row: the index in ranked_users_.
};

}  // namespace

Json EvaluateModel(const FactorSource& model, const EvaluationOptions& options,
                   Executor& executor) {
  return Evaluation(model, options, executor).Run();
}

}  // namespace dsgd
