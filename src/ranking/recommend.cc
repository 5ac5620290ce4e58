#include "ranking/recommend.h"

#include <mutex>

#include "base/error.h"
#include "io/input_source.h"
#include "io/query_input.h"
#include "ranking/mean_user.h"
#include "scoring/score.h"

namespace dsgd {
namespace {

constexpr size_t kSampledRowsPerSplit = 256;

// One query gains nothing from an ItemIndex, which takes longer to build than a scan.
std::vector<ScoredItem> RankItems(const FactorSource& model, const ItemQuery& query,
                                  const QueryScorer& scorer, Executor& executor) {
  const std::set<IdView> excluded_ids = ViewIds(query.excluded_ids);

  std::mutex mutex;
  TopEntries<ScoredItem> best(query.top_k, {model.GetInfo().dataset.item_id_type});
  const auto rank_batch = [&](const FactorBatch& batch) {
    std::vector<double> scores(batch.size());
    for (size_t row = 0; row < batch.size(); ++row) {
      scores[row] = scorer.ComputeScore(batch.GetFeatures(row), batch.biases[row]);
    }
    const std::lock_guard lock(mutex);
    for (size_t row = 0; row < batch.size(); ++row) {
      if (scores[row] >= best.GetThreshold() && !excluded_ids.contains(batch.GetId(row)) &&
          (!query.is_eligible || query.is_eligible(batch.GetId(row)))) {
        best.Add({scores[row], batch.GetId(row)});
      }
    }
  };
  RunParallelFor(executor, model.GetPartCount(),
                 [&](size_t part) { model.ScanPart(Side::kItems, part, {}, rank_batch); });
  return std::move(best).TakeSorted();
}

std::vector<std::string> SelectKnownItems(const FactorSource& model,
                                          const std::set<std::string>& item_ids,
                                          Executor& executor) {
  std::vector<std::string> known_ids;
  for (const auto& [id, row] : FindRows(model, Side::kItems, ViewIds(item_ids), executor)) {
    known_ids.push_back(id.ToText());
  }
  return known_ids;
}

}  // namespace

RankedItems RecommendForUser(const FactorSource& model, const std::string& user_id,
                             const ItemQuery& query, Executor& executor) {
  const auto rows = FindRows(model, Side::kUsers, {IdView::FromText(user_id)}, executor);
  return RecommendForRow(model, rows.empty() ? nullptr : &rows.begin()->second, query, executor);
}

RankedItems RecommendForRow(const FactorSource& model, const FactorRow* user,
                            const ItemQuery& query, Executor& executor) {
  const ModelInfo& info = model.GetInfo();
  const bool is_fallback = user == nullptr || IsZeroRow(user->features, user->bias);
  const FactorRow row = is_fallback ? ComputeMeanUser(model) : *user;
  const QueryScorer scorer(Similarity::kPrediction, row.features, info.global_bias + row.bias);
  return {RankItems(model, query, scorer, executor), is_fallback};
}

RankedItems FindSimilarItems(const FactorSource& model, const std::string& item_id, ItemQuery query,
                             Executor& executor) {
  const auto rows = FindRows(model, Side::kItems, {IdView::FromText(item_id)}, executor);
  if (rows.empty()) return RecommendForRow(model, nullptr, query, executor);
  const QueryScorer scorer(Similarity::kCosine, rows.begin()->second.features, 0);
  query.excluded_ids.push_back(item_id);
  return {RankItems(model, query, scorer, executor)};
}

std::vector<std::string> ReadRatedItems(const FactorSource& model, const InputOptions& input,
                                        const std::string& user_id, Executor& executor,
                                        std::vector<std::string>& warnings) {
  const IdView user = IdView::FromText(user_id);
  const QueryInput source(input, model.GetInfo().objective);
  const std::vector<InputSplit> splits = source.ListSplits().splits;
  std::mutex mutex;
  std::set<std::string> rated_ids;
  std::set<std::string> sampled_ids;
  RunParallelFor(executor, splits.size(), [&](size_t split) {
    size_t sampled_count = 0;
    source.ReadSplit(splits[split], [&](const RatingBatch& batch) {
      for (size_t row = 0; row < batch.values.size(); ++row) {
        const bool is_rated = batch.users[row] == user;
        if (!is_rated && sampled_count++ >= kSampledRowsPerSplit) continue;
        const std::lock_guard lock(mutex);
        (is_rated ? rated_ids : sampled_ids).insert(batch.items[row].ToText());
      }
    });
  });
  source.AddSkippedRowWarning("--exclude-rated", warnings);
  std::vector<std::string> known_ids = SelectKnownItems(model, rated_ids, executor);
  if (known_ids.empty() && SelectKnownItems(model, sampled_ids, executor).empty()) {
    throw Error(ErrorCode::kInvalidInput,
                "no row of the --exclude-rated input has user {} and an item of the model, and its "
                "item column does not hold the model's ids; check --user-column and --item-column",
                user_id);
  }
  return known_ids;
}

}  // namespace dsgd
